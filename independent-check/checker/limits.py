"""Tells which violations docs/guarantees.md lists as limits. They are counted apart, not ignored."""

import itertools

from checker.availability import TICK_SECONDS
from checker.finding_rules import CLOSE_TIMEOUT_SECONDS, DETECTION_TIMEOUT_SECONDS
from deployment.topology import COPY_AGENT, MONITORS
from workload.sources import get_shard

# An audit round has certainly seen a gap, or an entry, of this age.
OBSERVATION_SECONDS = 3


def find_limit(truth, rule, reply, detail):
    """Returns the name of the first limit that covers the violation, or None."""
    if rule not in _LIMITS or not detail["gap"]:
        return None
    case = _Case(truth, detail["view"], detail["gap"])
    time = reply["sent"] if reply else case.gap.end
    return next((name for name, is_covered in _LIMITS[rule].items() if is_covered(case, time)), None)


class _Case:
    """One gap, with the condition of each limit."""

    def __init__(self, truth, view, gap):
        self._view, self.gap, self._availability = view, gap, truth.availability
        self._source = truth.plan["source"]
        self._history = truth.histories[view, get_shard(truth.plan, gap.key)]

    def is_detection_excused(self, end):
        ticks = self._availability.get_clock_ticks(self._view, self.gap.start, end)
        remaining_tick_count = sum(not self._is_undecidable(tick * TICK_SECONDS) for tick in ticks)
        return remaining_tick_count * TICK_SECONDS <= DETECTION_TIMEOUT_SECONDS

    def is_age_restart_excused(self, end):
        failure_ticks = sorted(self._availability.get_double_failure_ticks(self.gap.start, end))
        times = [self.gap.start, *(tick * TICK_SECONDS for tick in failure_ticks), end]
        durations = (self._availability.count_clock_seconds(self._view, *pair) for pair in itertools.pairwise(times))
        return max(durations) <= DETECTION_TIMEOUT_SECONDS

    def is_loss_excused(self, time):
        outages = [outage for outage in self._availability.outages if self.gap.start < outage["start"] < time]
        lost_disks = {outage["process"] for outage in outages if outage["action"].endswith("_disk")}
        restarts = {outage["process"] for outage in outages if outage["action"] != "pause"}
        return lost_disks >= set(MONITORS) and COPY_AGENT in restarts and self._is_undecidable(time)

    def is_late_closing_excused(self, time):
        is_behind = any(self._is_behind_history(instant) for instant in (time, time - CLOSE_TIMEOUT_SECONDS))
        clock_ticks = sorted(self._availability.get_clock_ticks(self._view, self.gap.end, time))
        observation_time = clock_ticks[int(OBSERVATION_SECONDS / TICK_SECONDS)] * TICK_SECONDS
        return is_behind and self._availability.has_agent_failure(self.gap.end - 1, observation_time)

    def _is_behind_history(self, time):
        """PostgreSQL: the copy lacks an entry from before the last time that a source agent lost the source."""
        commit_time = self._history.source_log.get_entry_above(self._history.get_progress(time)).latest
        if commit_time > time - OBSERVATION_SECONDS or self._source == "kafka":
            return False
        return self._source == "kafka-compacted" or self._availability.is_source_read_interrupted(commit_time, time)

    def _is_undecidable(self, time):
        """Compaction explains a gap whose key was written again, but one that was seen must survive one failure."""
        if self._source != "kafka-compacted":
            return self._is_behind_history(time)
        versions, progress = self._history.source_log.get_versions(self.gap.key), self._history.get_progress(time)
        later_version = next((entry for entry in versions if entry.position > progress), None)
        if later_version is None or later_version.latest > time - OBSERVATION_SECONDS:
            return False
        visible_seconds = self._availability.count_clock_seconds(self._view, self.gap.start, later_version.earliest)
        return visible_seconds <= OBSERVATION_SECONDS or bool(
            self._availability.get_double_failure_ticks(self.gap.start, time)
        )


_LIMITS = {
    "P2 gap_not_reported": {
        "history_or_compaction": _Case.is_detection_excused,
        "two_failures": _Case.is_age_restart_excused,
    },
    "P4 finding_forgotten": {"loss_of_most_disks": _Case.is_loss_excused},
    "findings not_closed": {"late_closing": _Case.is_late_closing_excused},
    "explain missing_for_intact_record": {"late_closing": _Case.is_late_closing_excused},
}
