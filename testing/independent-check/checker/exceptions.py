"""Tells which violations fall under an exception of docs/guarantees.md. They are counted apart, not ignored.

Exceptions 1, 2 and 5 are part of the definitions of a gap and of P2's clock. No run causes 3 or 6.
"""

import functools

from checker.availability import TICK_SECONDS
from checker.decidability import is_undecidable, is_version_compacted
from checker.finding_rules import CLOSE_TIMEOUT_SECONDS, DETECTION_TIMEOUT_SECONDS
from checker.inference import OBSERVATION_SECONDS
from checker.listings import list_named_keys
from checker.verdict_rules import get_window
from deployment.topology import COPY_AGENT, MONITORS, get_shard


class Exceptions:
    def __init__(self, truth, listings):
        self._upgrade_start = truth.availability.upgrade_start
        # One gap can be in thousands of violations, which share its case's cache.
        self._get_case = functools.cache(functools.partial(_Case, truth, listings))

    def find_exception(self, rule, reply, detail):
        """Returns the name of the exception that covers the violation, or None."""
        if reply and reply["received"] < self._upgrade_start:
            return "none: a reply of the previous release"
        if rule == "status healthy_with_gap" and detail["verdict"]["status"] == "LAGGING":
            case = self._get_case(detail["verdict"]["view"], detail["detail"])
            evidence_time, _ = get_window(reply, detail["verdict"]["age_seconds"])
            return "4: compaction" if case.is_lagging_excused(evidence_time) else None
        if rule not in _EXCEPTIONS or not detail["gap"]:
            return None
        case = self._get_case(detail["view"], detail["gap"])
        time = reply["sent"] if reply else case.gap.end
        return next((name for name, is_covered in _EXCEPTIONS[rule].items() if is_covered(case, time)), None)


class _Case:
    """One gap, with the conditions of each exception."""

    def __init__(self, truth, listings, view, gap):
        self._truth, self._view, self.gap = truth, view, gap
        view_shard = view, get_shard(truth.plan, gap.key)
        self._history, self._listings = truth.histories[view_shard], listings[view_shard]

    def is_detection_excused(self, end):
        return self._count_clock_seconds(self.gap.start, end) <= DETECTION_TIMEOUT_SECONDS

    def is_lagging_excused(self, time):
        is_unseen = self._count_clock_seconds(self.gap.start, time) <= OBSERVATION_SECONDS
        return is_unseen and is_version_compacted(self._history, self.gap, time)

    def is_closing_excused(self, time):
        """An undecidable key closes only by matching a version that a source agent knows."""
        ticks = self._truth.availability.get_clock_ticks(self._view, min(self.gap.end, time), time)
        decidable_count = sum(not self._is_undecidable(tick * TICK_SECONDS) for tick in ticks)
        return decidable_count * TICK_SECONDS <= CLOSE_TIMEOUT_SECONDS

    def is_closing_lost(self, time):
        """Every monitor returned with a disk from while the finding was open, and no verdict since has claimed an audit."""
        return any(
            self.gap.start < loss.log_time < self.gap.end + CLOSE_TIMEOUT_SECONDS
            and self._was_named(self.gap.start, loss.time)
            and self._truth.availability.count_clock_seconds(self._view, loss.time, time) <= CLOSE_TIMEOUT_SECONDS
            and not self._was_audited(loss.time + 1, time)
            for loss in self._truth.availability.list_disk_losses(MONITORS, self.gap.end, time)
        )

    def _was_audited(self, start, end):
        """Includes the reply to the request that was sent at end, and no other reply that arrived later."""
        return any(
            item.status not in (None, "UNKNOWN") and start < item.reply["sent"] and (item.reply["received"] < end or item.reply["sent"] == end)
            for item in self._listings
        )

    def is_found_again_in_time(self, end):
        return max(self._count_kept_seconds(end)) <= DETECTION_TIMEOUT_SECONDS

    def is_omission_excused(self, time):
        """Every disk that held the finding was lost, no reply has named the key since, and it is not yet due."""
        losses = self._list_total_losses(time)
        if not losses:
            return False
        loss = losses[-1]
        was_named = self._was_named(self.gap.start, loss.log_time) or self._was_named(loss.time + 1, time)
        return not was_named and self._count_kept_seconds(time)[-1] <= DETECTION_TIMEOUT_SECONDS

    def _was_named(self, start, end):
        listings = (item for item in self._listings if start < item.reply["sent"] and item.reply["received"] < end)
        return any(self.gap.key in list_named_keys(item) for item in listings)

    def _count_kept_seconds(self, end):
        """Returns the gap's age before each loss of every disk, and at end. An old disk keeps the age that it has."""
        ages, kept_seconds, start = [], 0, self.gap.start
        for loss in self._list_total_losses(end):
            ages.append(self._count_clock_seconds(start, loss.time, kept_seconds))
            kept_seconds = self._count_clock_seconds(self.gap.start, max(loss.table_time, self.gap.start))
            start = loss.time
        return [*ages, self._count_clock_seconds(start, end, kept_seconds)]

    def _list_total_losses(self, end):
        return self._truth.availability.list_disk_losses([COPY_AGENT, *MONITORS], self.gap.start, end)

    def _count_clock_seconds(self, start, end, seconds=0):
        """Adds the seconds on P2's clock, without those of exception 4. Compaction ends no gap that was seen."""
        for tick in sorted(self._truth.availability.get_clock_ticks(self._view, start, end)):
            time, is_seen = tick * TICK_SECONDS, seconds > OBSERVATION_SECONDS
            if not self._is_undecidable(time) and (is_seen or not self._is_version_compacted(time)):
                seconds += TICK_SECONDS
        return seconds

    @functools.cache
    def _is_undecidable(self, time):
        return is_undecidable(self._truth, self._history, self.gap.key, time)

    @functools.cache
    def _is_version_compacted(self, time):
        return is_version_compacted(self._history, self.gap, time)


_CLOSING_EXCEPTIONS = {"4: undecidable": _Case.is_closing_excused}
_EXCEPTIONS = {
    "P2 gap_not_reported": {
        "4: undecidable or compaction": _Case.is_detection_excused,
        "7: every disk lost": _Case.is_found_again_in_time,
    },
    "P4 finding_forgotten": {"7: every disk lost": _Case.is_omission_excused},
    "findings not_closed": _CLOSING_EXCEPTIONS | {"old disks: a finding awaits its first audit": _Case.is_closing_lost},
    "explain missing_for_intact_record": _CLOSING_EXCEPTIONS,
}
