"""Tells which violations docs/guarantees.md lists as limits. They are counted apart, not ignored."""

from checker.availability import TICK_SECONDS
from checker.finding_rules import CLOSE_TIMEOUT_SECONDS, DETECTION_TIMEOUT_SECONDS
from deployment.topology import COPY_AGENT, MONITORS
from workload.sources import get_shard

# An audit round has certainly seen a gap, or an entry, of this age.
OBSERVATION_SECONDS = 3


def find_limit(truth, rule, reply, detail):
    """Returns the name of the limit that covers the violation, or None. Each needs a copy that is behind."""
    if rule not in _LIMITS or not detail["gap"] or truth.plan["source"] == "kafka":
        return None
    name, is_covered = _LIMITS[rule]
    case = _Case(truth, detail["view"], detail["gap"])
    if not is_covered(case, reply["sent"] if reply else case.gap.end):
        return None
    return name or ("behind_history" if truth.plan["source"] == "postgresql" else "compaction")


class _Case:
    """One gap, on a PostgreSQL source or a compacted topic."""

    def __init__(self, truth, view, gap):
        self._view, self.gap, self._availability = view, gap, truth.availability
        self._is_compacted = truth.plan["source"] == "kafka-compacted"
        self._history = truth.histories[view, get_shard(truth.plan, gap.key)]

    def is_detection_excused(self, end):
        ticks = self._availability.get_clock_ticks(self._view, self.gap.start, end)
        remaining_tick_count = sum(not self._is_undecidable(tick * TICK_SECONDS) for tick in ticks)
        return remaining_tick_count * TICK_SECONDS <= DETECTION_TIMEOUT_SECONDS

    def is_loss_excused(self, time):
        outages = [outage for outage in self._availability.outages if self.gap.start < outage["start"] < time]
        lost_disks = {outage["process"] for outage in outages if outage["action"].endswith("_disk")}
        restarts = {outage["process"] for outage in outages if outage["action"] != "pause"}
        return lost_disks >= set(MONITORS) and COPY_AGENT in restarts and self._is_undecidable(time)

    def is_late_closing_excused(self, time):
        is_behind = any(self._is_behind_history(instant) for instant in (time, time - CLOSE_TIMEOUT_SECONDS))
        repair_time = self.gap.end
        return is_behind and self._availability.has_agent_failure(repair_time - 1, repair_time + OBSERVATION_SECONDS)

    def _is_behind_history(self, time):
        """PostgreSQL: the copy lacks an entry from before the last time that a source agent lost the source."""
        commit_time = self._history.source_log.get_entry_above(self._history.get_progress(time)).latest
        if commit_time > time - OBSERVATION_SECONDS:
            return False
        return self._is_compacted or self._availability.is_source_read_interrupted(commit_time, time)

    def _is_undecidable(self, time):
        """Compaction explains a gap whose key was written again, but one that was seen must survive one failure."""
        if not self._is_compacted:
            return self._is_behind_history(time)
        versions, progress = self._history.source_log.get_versions(self.gap.key), self._history.get_progress(time)
        later_version = next((entry for entry in versions if entry.position > progress), None)
        if later_version is None or later_version.latest > time - OBSERVATION_SECONDS:
            return False
        visible_seconds = self._availability.count_clock_seconds(self._view, self.gap.start, later_version.earliest)
        return visible_seconds <= OBSERVATION_SECONDS or self._availability.has_double_failure(self.gap.start, time)


# For each rule: the limit's name if it is the same for both sources, and its condition.
_LIMITS = {
    "P2 gap_not_reported": (None, _Case.is_detection_excused),
    "P4 finding_forgotten": ("loss_of_most_disks", _Case.is_loss_excused),
    "findings not_closed": ("late_closing", _Case.is_late_closing_excused),
    "explain missing_for_intact_record": ("late_closing", _Case.is_late_closing_excused),
}
