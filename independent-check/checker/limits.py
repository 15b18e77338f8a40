"""Tells which violations docs/guarantees.md lists as limits. They are counted apart, not ignored."""

import functools
import itertools

from checker.availability import RECOVERY_SECONDS, TICK_SECONDS
from checker.decidability import OBSERVATION_SECONDS, Decidability
from checker.finding_rules import CLOSE_TIMEOUT_SECONDS, DETECTION_TIMEOUT_SECONDS
from checker.listings import list_named_keys
from checker.verdict_rules import get_window
from deployment.topology import COPY_AGENT, MONITORS, PRODUCT_NODES, SOURCE_AGENTS
from workload.sources import get_shard

# A rebuild gives a copy that is behind the history this long to catch up.
REBUILD_GRACE_SECONDS = 10
# Any more unconfirmed gaps are listed as ranges.
MAX_SINGLE_GAP_COUNT = 32
AGENTS = [COPY_AGENT, *SOURCE_AGENTS]


class Limits:
    def __init__(self, truth, listings):
        # One gap can be in thousands of violations, which share its case's cache.
        self._get_case = functools.cache(functools.partial(_Case, truth, listings))

    def find_limit(self, rule, reply, detail):
        """Returns the name of the first limit that covers the violation, or None."""
        if rule == "status healthy_with_gap" and detail["verdict"]["status"] == "LAGGING":
            case = self._get_case(detail["verdict"]["view"], detail["detail"])
            evidence_time, _ = get_window(reply, detail["verdict"]["age_seconds"])
            return "history_or_compaction" if case.is_lagging_excused(evidence_time) else None
        if rule not in _LIMITS or not detail["gap"]:
            return None
        case = self._get_case(detail["view"], detail["gap"])
        time = reply["sent"] if reply else case.gap.end
        return next((name for name, is_covered in _LIMITS[rule].items() if is_covered(case, time)), None)


class _Case:
    """One gap, with the condition of each limit."""

    def __init__(self, truth, listings, view, gap):
        self._view, self.gap, self._availability = view, gap, truth.availability
        view_shard = view, get_shard(truth.plan, gap.key)
        self._truth, self._listings = truth, listings[view_shard]
        self._decidability = Decidability(truth, truth.histories[view_shard], gap.key)

    def is_unseen_gap_excused(self, end):
        """Behind the history, and Compaction: new damage waits, but a gap that was seen stands."""
        return self._count_decidable_seconds(self.gap.start, end) <= DETECTION_TIMEOUT_SECONDS

    def is_lagging_excused(self, time):
        """Compaction: a superseded version that the copy lacks is lag, unless the gap was seen earlier."""
        is_lag = self._decidability.is_lag_by_compaction(self.gap.row, time)
        return is_lag and self._count_decidable_seconds(self.gap.start, time) <= OBSERVATION_SECONDS

    def is_seen_gap_excused(self, end):
        """Behind the history: a gap that was seen waits too if every source agent missed entries."""
        return self._count_decidable_seconds(self.gap.start, end, can_seen_gap_wait=True) <= DETECTION_TIMEOUT_SECONDS

    def is_age_restart_excused(self, end):
        """Two failures at once: all nodes crashed, and the copy agent also lost its disk."""
        losses = self._availability.list_disk_losses([COPY_AGENT], self.gap.start, end)
        return self._is_timely_between([time for time in losses if self._is_total_crash(time)], end)

    def is_range_excused(self, end):
        """Behind the history: when an agent fails, a rewritten key in a range of unconfirmed gaps loses its age."""
        outages = [outage for outage in self._availability.outages if outage["process"] in AGENTS]
        times = [outage["start"] for outage in outages if self.gap.start < outage["start"] < end]
        return self._is_timely_between(sorted(filter(self._is_rewritten_in_range, times)), end)

    def is_loss_excused(self, time):
        """Loss of most disks: the copy agent lost its disk too, and no reply has named the key since the rebuild."""
        monitor_losses = self._availability.list_disk_losses(MONITORS, self.gap.start, time)
        if not monitor_losses or not self._availability.list_disk_losses([COPY_AGENT], self.gap.start, time):
            return False
        listings = self._select_listings(monitor_losses[-1] + 1, time)
        if any(self.gap.key in list_named_keys(item) for item in listings):
            return False
        rebuild_end = next((item.reply["sent"] for item in listings if item.is_complete), time)
        lag_seconds = rebuild_end - self._decidability.get_watermark_time(rebuild_end)
        stays_behind = lag_seconds >= REBUILD_GRACE_SECONDS or self._decidability.is_on_compacted_log(rebuild_end)
        is_timely = self._count_decidable_seconds(rebuild_end, time) <= DETECTION_TIMEOUT_SECONDS
        return stays_behind and self._is_undecidable(rebuild_end) and is_timely

    def is_late_closing_excused(self, time):
        """Late closing: an undecidable key or, after an agent's restart, a range or a repair that no quorum saw."""
        instants = time, time - CLOSE_TIMEOUT_SECONDS
        return self._is_listed_before_repair(time) and any(map(self._may_stay_open, instants))

    def is_failover_excused(self, time):
        """Failover: a range that was repaired during one stays open beside an unconfirmed gap."""
        repair_window = self.gap.end - OBSERVATION_SECONDS, self.gap.end + OBSERVATION_SECONDS
        return (
            self._availability.is_source_read_interrupted(*repair_window)
            and any(item.unconfirmed_gap_count for item in self._select_listings(time - CLOSE_TIMEOUT_SECONDS, time))
            and self._is_listed_before_repair(time)
            and self._is_listed_in_range(time)
        )

    def _is_listed_before_repair(self, time):
        """A key that was first listed after the close timeout is a false finding, not a late closing."""
        clock_ticks = sorted(self._availability.get_clock_ticks(self._view, self.gap.end, time))
        close_deadline = clock_ticks[: int(CLOSE_TIMEOUT_SECONDS / TICK_SECONDS)][-1] * TICK_SECONDS
        return any(self.gap.key in item.keys for item in self._select_listings(self.gap.start, close_deadline))

    def _may_stay_open(self, time):
        if self._decidability.is_history_unavailable(time):
            return True
        is_behind = self._decidability.is_on_compacted_log(time) or self._decidability.list_agents_without_history(time)
        restarts = self._availability.list_restarts(AGENTS, self.gap.start, time)
        return bool(is_behind and restarts) and (self._is_repair_unreported() or self._is_listed_in_range(time))

    def _is_repair_unreported(self):
        """The monitors were down at the repair, and an agent restarted before they returned."""
        report_time = self.gap.end + OBSERVATION_SECONDS
        return_time = self._availability.get_next_quorum_time(report_time)
        restarts = self._availability.list_restarts(AGENTS, self.gap.end, return_time)
        return return_time > report_time and bool(restarts)

    def _is_listed_in_range(self, end):
        listings = self._select_listings(self.gap.start, end)
        ranges = [finding for item in listings for finding in item.findings if finding["record_count"] > 1]
        range_ids = {finding["id"] for finding in ranges}
        lines = (line for item in listings for line in item.export_lines if line["key"] == self.gap.key)
        is_first_key = any(finding["first_key"] == self.gap.key for finding in ranges)
        return is_first_key or any(line["finding_id"] in range_ids for line in lines)

    def _is_rewritten_in_range(self, time):
        listings = self._select_listings(time - OBSERVATION_SECONDS, time + OBSERVATION_SECONDS)
        has_ranges = any(item.unconfirmed_gap_count > MAX_SINGLE_GAP_COUNT for item in listings)
        failover_time = time + RECOVERY_SECONDS
        is_behind = bool(self._decidability.list_agents_without_history(failover_time))
        return has_ranges and is_behind and self._decidability.is_superseded(failover_time)

    def _select_listings(self, start, end):
        return [item for item in self._listings if start < item.reply["sent"] and item.reply["received"] < end]

    def _is_total_crash(self, time):
        outages = self._availability.list_restarts(PRODUCT_NODES, time, time + 1)
        return {outage["process"] for outage in outages if outage["end"] > time - 1} == set(PRODUCT_NODES)

    def _is_timely_between(self, age_restart_times, end):
        pairs = itertools.pairwise([self.gap.start, *age_restart_times, end])
        return all(self._count_decidable_seconds(*pair) <= DETECTION_TIMEOUT_SECONDS for pair in pairs)

    def _count_decidable_seconds(self, start, end, can_seen_gap_wait=False):
        """Returns the seconds on P2's clock that no limit covers."""
        seconds = 0
        for tick in sorted(self._availability.get_clock_ticks(self._view, start, end)):
            time, is_seen = tick * TICK_SECONDS, seconds > OBSERVATION_SECONDS
            if can_seen_gap_wait and self._decidability.may_hidden_entry_end_gap(self.gap.start, time):
                continue
            if is_seen or not self._is_undecidable(time):
                seconds += TICK_SECONDS
        return seconds

    @functools.cache
    def _is_undecidable(self, time):
        is_lag = self._decidability.is_lag_by_compaction(self.gap.row, time)
        return is_lag or self._decidability.is_history_unavailable(time)


_CLOSING_LIMITS = {"late_closing": _Case.is_late_closing_excused, "failover": _Case.is_failover_excused}
_LIMITS = {
    "P2 gap_not_reported": {
        "history_or_compaction": _Case.is_unseen_gap_excused,
        "missed_entries": _Case.is_seen_gap_excused,
        "unconfirmed_range": _Case.is_range_excused,
        "two_failures": _Case.is_age_restart_excused,
    },
    "P4 finding_forgotten": {"loss_of_most_disks": _Case.is_loss_excused},
    "findings not_closed": _CLOSING_LIMITS,
    "explain missing_for_intact_record": _CLOSING_LIMITS,
}
