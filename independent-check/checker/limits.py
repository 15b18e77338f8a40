"""Tells which violations of P2 and P4 the manual lists as limits. They are counted apart, not ignored."""

from checker.availability import TICK_SECONDS
from checker.finding_rules import DETECTION_TIMEOUT_SECONDS
from deployment.topology import COPY_AGENT, MONITORS
from workload.sources import get_shard

# An audit round has certainly seen a gap of this age.
OBSERVATION_SECONDS = 3


def find_limit(truth, rule, reply, detail):
    """Returns the name of the limit in docs/guarantees.md that covers the violation, or None."""
    if rule not in ("P2 gap_not_reported", "P4 finding_forgotten") or truth.plan["source"] == "kafka":
        return None
    gap, view, availability = detail["gap"], detail["view"], truth.availability
    history = truth.histories[view, get_shard(truth.plan, gap.key)]
    name, applies = (
        ("behind_history", _is_behind_snapshot)
        if truth.plan["source"] == "postgresql"
        else ("compaction", _is_superseded_above_progress)
    )
    end = reply["sent"] if reply else gap.end
    if rule == "P4 finding_forgotten":
        outages = [outage for outage in availability.outages if gap.start < outage["start"] < end]
        lost_disks = {outage["process"] for outage in outages if outage["action"].endswith("_disk")}
        restarts = {outage["process"] for outage in outages if outage["action"] != "pause"}
        is_lost_everywhere = lost_disks >= set(MONITORS) and COPY_AGENT in restarts
        return f"loss_of_most_disks, {name}" if is_lost_everywhere and applies(truth, view, history, gap, end) else None
    times = [tick * TICK_SECONDS for tick in availability.get_clock_ticks(view, gap.start, end)]
    remaining_seconds = TICK_SECONDS * sum(not applies(truth, view, history, gap, time) for time in times)
    return name if remaining_seconds <= DETECTION_TIMEOUT_SECONDS else None


def _is_behind_snapshot(truth, view, history, gap, time):
    """Tells whether the copy lacks an entry from before the last time that a source agent lost the source."""
    first_unapplied_entry = history.source_log.get_entry_above(history.get_progress(time))
    is_lagging = first_unapplied_entry.latest < time - 2
    return is_lagging and truth.availability.is_source_read_interrupted(first_unapplied_entry.latest, time)


def _is_superseded_above_progress(truth, view, history, gap, time):
    """Tells whether compaction could explain the gap. A gap that was seen earlier must survive one failure."""
    versions = history.source_log.get_versions(gap.key)
    later_version = next((entry for entry in versions if entry.position > history.get_progress(time)), None)
    if later_version is None or later_version.latest > time - 2:
        return False
    was_seen = truth.availability.count_clock_seconds(view, gap.start, later_version.earliest) > OBSERVATION_SECONDS
    return not was_seen or truth.availability.count_agent_failures(gap.start, time) > 1
