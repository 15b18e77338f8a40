"""P2, P4 and the life of a finding. Each rule yields (rule name, reply, detail) for each violation."""

import bisect
import itertools
import math
from datetime import datetime

from checker.decidability import list_snapshot_ranges, may_be_undecidable
from checker.listings import list_covered_keys, list_named_keys, list_stated_positions
from checker.verdict_rules import MAX_VERDICT_AGE_SECONDS
from deployment.topology import COPY_AGENT, MONITORS, has_table_source, has_watermark

DETECTION_TIMEOUT_SECONDS = 60
CLOSE_TIMEOUT_SECONDS = 15
GAP_TIMEOUT_SECONDS = 45
HISTORY_RETENTION_SECONDS = 300


def measure_detection(truth, listings):
    """Yields each gap with its view, its first listing or None, and the seconds on P2's clock until then."""
    for (view, shard), history in truth.histories.items():
        for gaps in history.certain_gaps.values():
            for gap in gaps:
                candidates = _select_listings(listings[view, shard], gap.start, gap.end)
                first = next((item for item in candidates if _is_gap_reported(truth, view, history, gap, item)), None)
                end = first.reply["received"] if first else gap.end
                yield gap, view, first, truth.availability.count_clock_seconds(view, gap.start, end)


def _select_listings(listings, start, end):
    first, last = (bisect.bisect(listings, time, key=lambda item: item.reply["received"]) for time in (start, end))
    return listings[first:last]


def check_findings(truth, listings):
    for gap, view, first, clock_seconds in measure_detection(truth, listings):
        if clock_seconds > DETECTION_TIMEOUT_SECONDS:
            detail = {"view": view, "gap": gap, "clock_seconds": clock_seconds}
            yield "P2 gap_not_reported", first and first.reply, detail
    for (view, shard), history in truth.histories.items():
        yield from _check_durability(view, history, listings[view, shard])
        yield from _check_foundation(truth, view, history, listings[view, shard])
        yield from _check_kinds(truth, view, history, listings[view, shard])
        yield from _check_overdue_records(truth, view, history, listings[view, shard])
        yield from _check_stalls(truth, view, history, listings[view, shard])
        yield from _check_inherited_notes(truth, (view, shard), listings[view, shard])
    yield from _check_identity(truth, [listing for items in listings.values() for listing in items])


def check_closures(truth, replies):
    """A finding closes as repaired only after its key was correct. One that is merged falls under P4."""
    checked_findings = set()
    for reply in replies:
        if reply["code"] == 200 and reply["request"] == ["findings", {"state": "closed"}]:
            for finding in reply["body"]["findings"]:
                identity = finding["id"], finding["closed_at"]
                if finding["resolution"] == "repaired" and finding["first_key"] and identity not in checked_findings:
                    checked_findings.add(identity)
                    start, end = (
                        datetime.fromisoformat(finding[name]).timestamp() for name in ("first_seen", "closed_at")
                    )
                    history = truth.histories[finding["view"], finding["shard"]]
                    limit = history.get_key_limit(finding["first_key"], start - MAX_VERDICT_AGE_SECONDS, end)
                    if limit < 0 or limit < min(finding["from_position"], _get_last_position(history, finding)):
                        yield "P4 closed_unrepaired", reply, finding


def _get_last_position(history, finding):
    """Returns the position of the key's last version through the finding's, which may be a snapshot's."""
    positions = [entry.position for entry in history.source_log.get_versions(finding["first_key"])]
    return max((position for position in positions if position <= finding["from_position"]), default=0)


def _is_gap_reported(truth, view, history, gap, listing):
    is_overdue = not truth.is_claimed(view, gap) and gap.key in listing.overdue_keys
    return is_overdue or _is_gap_listed(history, gap, listing)


def _is_gap_listed(history, gap, listing):
    """The finding of a key's earlier gap, at a position through which the key is now correct, does not count."""
    if gap.key not in listing.keys:
        return False
    if not any(other.limit < gap.limit for other in history.certain_gaps[gap.key]):
        return True
    return max(list_stated_positions(listing, gap.key), default=math.inf) > gap.limit


def _check_durability(view, history, listings):
    first_listing_times = {}
    for listing in listings:
        reply, named_keys = listing.reply, list_named_keys(listing)
        for gap in history.list_certain_gaps(reply["sent"], reply["received"]):
            if gap.key in named_keys and _is_gap_listed(history, gap, listing):
                first_listing_times.setdefault(id(gap), reply["received"])
            elif gap.key not in listing.keys and listing.is_complete:
                if first_listing_times.get(id(gap), math.inf) < reply["sent"]:
                    yield "P4 finding_forgotten", reply, {"view": view, "gap": gap}


def _check_foundation(truth, view, history, listings):
    checked_findings = set()
    for listing in listings:
        reply = listing.reply
        for key in list_named_keys(listing):
            gap = history.get_last_possible_gap(key, reply["received"])
            # Before its fault a key can lack only a compacted version, which is lag.
            if not gap or reply["received"] < truth.first_fault_times.get((view, key), 0):
                yield "P2 false_finding", reply, {"view": view, "key": key}
            elif not _may_be_finding(truth, view, history, key, listing):
                yield "P2 finding_without_claim", reply, {"view": view, "key": key}
            elif listing.is_complete and gap.end < reply["sent"] - CLOSE_TIMEOUT_SECONDS:
                if truth.count_repaired_seconds(view, history, gap, reply["sent"]) > CLOSE_TIMEOUT_SECONDS:
                    yield "findings not_closed", reply, {"view": view, "gap": gap}
        for finding in listing.findings:
            identity = tuple(
                finding[name] for name in ("id", "first_key", "from_position", "to_position", "record_count")
            )
            if identity not in checked_findings:
                checked_findings.add(identity)
                if not _has_true_position(truth, history, finding, reply):
                    yield "P2 wrong_position", reply, {"view": view, "finding": finding}
                faulty_key_count = sum(gaps[0].start <= reply["received"] for gaps in history.possible_gaps.values())
                if finding["record_count"] > faulty_key_count:
                    yield "P2 false_finding", reply, {"view": view, "finding": finding}


def _check_kinds(truth, view, history, listings):
    """An exported key is absent if and only if the copy has no row for it."""
    for listing in listings:
        reply, kinds = listing.reply, {line["key"]: line["kind"] for line in listing.export_lines}
        for gap in history.list_certain_gaps(reply["sent"], reply["received"]) if kinds else []:
            if gap.key in kinds and (kinds[gap.key] == "absent") != (gap.row is None):
                if truth.availability.count_clock_seconds(view, gap.start, reply["sent"]) > CLOSE_TIMEOUT_SECONDS:
                    yield "P2 wrong_kind", reply, {"view": view, "gap": gap, "kind": kinds[gap.key]}


def _may_be_finding(truth, view, history, key, listing):
    """Without a claim that takes damage: a lost row, or content that no version in the history explains."""
    time, log = listing.reply["received"], history.source_log
    if truth.plan["views"][view]["watermark"] != "none" or history.first_damage_times.get(key, math.inf) <= time:
        return True
    # The finding of an earlier gap may still be closing.
    start = history.get_last_possible_gap(key, time).start
    for gap in (gap for gap in reversed(history.possible_gaps[key]) if gap.start < start):
        if gap.end < listing.reply["sent"] - CLOSE_TIMEOUT_SECONDS:
            break
        start = gap.start
    held_rows = history.list_rows(key, start, time)
    progress_time = log.get_entry_above(history.get_highest_watermark(time)).latest
    history_start = max(
        [time - HISTORY_RETENTION_SECONDS, *(hole.end for hole in log.holes if hole.start <= min(time, progress_time))]
    )
    # A version that a topic still has shows that the row is a replay.
    return any(
        entry.changes[key] and tuple(entry.changes[key]) in held_rows and successor.earliest <= history_start
        for entry, successor in itertools.pairwise(log.get_versions(key))
        if has_table_source(truth.plan) or entry.removal_time <= time
    )


def _check_overdue_records(truth, view, history, listings):
    """Only a copy without a watermark has overdue records, and lag makes one only before the history or in a stall."""
    for listing in listings:
        for key in {record["first_key"] for record in listing.overdue_records} - {None}:
            is_founded = _may_have_timed_out(truth, view, history, key, *listing.evidence_window)
            is_founded = is_founded or may_be_undecidable(truth, history, key, *listing.evidence_window, stated_watermark=listing.watermark)
            is_founded = is_founded or _may_be_stalled(truth, history, key, *listing.evidence_window)
            if history.source_log.is_joined:
                is_founded = _may_be_moving_for_too_long(history, key, *listing.evidence_window)
            elif has_watermark(truth.plan, view):
                is_founded = False
            if not is_founded:
                yield "P2 false_overdue_record", listing.reply, {"view": view, "key": key}


def _may_be_moving_for_too_long(history, key, start, end):
    """The joined record has lacked an entry below the watermark for gap_timeout, and a pending move excuses that."""
    time = end - GAP_TIMEOUT_SECONDS
    is_late = history.get_lowest_key_limit(key, start, end) < history.get_highest_watermark(time)
    return is_late and (history.is_moving(key, start) or history.is_moving(key, end))


def _may_be_stalled(truth, history, key, start, end):
    """The key ends the verified prefix, which has not risen for gap_timeout, and its pending entry is as old."""
    limit = history.get_lowest_key_limit(key, start, end)
    is_oldest = limit <= history.get_verified_position(start, end)
    stall_start = end - GAP_TIMEOUT_SECONDS
    # No node knows of a rise that preceded the loss of every disk.
    losses = truth.availability.list_disk_losses([COPY_AGENT, *MONITORS], stall_start, end)
    observation_start = max([stall_start, *(loss.time for loss in losses)])
    is_unchanged = limit <= history.get_verified_position(observation_start, observation_start)
    return is_oldest and is_unchanged and history.source_log.get_entry_above(limit).earliest <= stall_start


def _check_stalls(truth, view, history, listings):
    """Without a watermark, an entry that stays the oldest pending one may be lost, so the status is not healthy."""
    if has_watermark(truth.plan, view):
        return
    for listing in listings:
        if listing.status in ("CAUGHT_UP", "LAGGING"):
            start, end = listing.evidence_window
            stall_start = history.find_stall_start(start, end)
            seconds = truth.availability.count_clock_seconds(view, min(stall_start, start), start)
            if seconds > DETECTION_TIMEOUT_SECONDS:
                yield "P2 healthy_in_stall", listing.reply, {"view": view, "clock_seconds": seconds}


def _may_have_timed_out(truth, view, history, key, start, end):
    """The key's first gap began gap_timeout ago, and its last one did not end long before the evidence was read."""
    gap = history.get_last_possible_gap(key, end)
    if not gap or end - history.possible_gaps[key][0].start < GAP_TIMEOUT_SECONDS:
        return False
    return start <= gap.end or truth.availability.count_clock_seconds(view, gap.end, start) <= CLOSE_TIMEOUT_SECONDS


def _has_true_position(truth, history, finding, reply):
    versions = history.source_log.get_versions(finding["first_key"])
    if history.source_log.is_joined and finding["kind"] == "corrupt":
        # No write explains such content, and a write of the root is a version of its record even if it changes no cell.
        versions = versions + history.source_log.base_log.get_versions(finding["first_key"])
    if not versions or any(entry.position == finding["from_position"] for entry in versions):
        return True
    ranges = list_snapshot_ranges(truth, history.source_log, finding["first_key"], reply["received"])
    return any(lowest <= finding["from_position"] <= highest for lowest, highest in ranges)


def _check_inherited_notes(truth, view_shard, listings):
    """A gap that was in an acknowledged finding stays in one, also if that finding is merged into others."""
    history, acknowledgement_times = truth.histories[view_shard], {}
    for listing in (item for item in listings if item.reply["request"] == ["findings"]):
        reply = listing.reply
        findings = [finding for finding in listing.findings if finding["acknowledgement"]]
        covered_keys = list_covered_keys(truth, view_shard, findings, reply)
        for gap in history.list_certain_gaps(reply["sent"], reply["received"]):
            time = acknowledgement_times.get(id(gap), math.inf)
            if any(finding["first_key"] == gap.key and finding["from_position"] > gap.limit for finding in findings):
                acknowledgement_times[id(gap)] = min(time, reply["received"])
            elif time < reply["sent"] and gap.key in listing.keys - covered_keys:
                losses = truth.availability.list_disk_losses(MONITORS, gap.start, reply["received"])
                if all(time < loss.log_time for loss in losses):
                    yield "P4 notes_not_inherited", reply, {"view": view_shard[0], "key": gap.key}


def _check_identity(truth, listings):
    """An ID names one finding and keeps its acknowledgement, unless every disk that held either was lost."""
    losses = truth.availability.list_disk_losses(MONITORS, 0, math.inf)
    first_listings, acknowledgement_times = {}, {}
    for listing in sorted(listings, key=lambda item: item.reply["received"]):
        reply = listing.reply
        for finding in listing.findings if listing.is_complete or reply["request"][0].endswith("/ack") else []:
            while losses and losses[0].time < reply["sent"]:
                log_time = losses.pop(0).log_time
                first_listings = {key: value for key, value in first_listings.items() if value[0] < log_time}
                acknowledgement_times = {key: time for key, time in acknowledgement_times.items() if time < log_time}
            identity = finding["id"]
            _, first_seen = first_listings.setdefault(identity, (reply["received"], finding["first_seen"]))
            if first_seen != finding["first_seen"]:
                yield "findings id_reused", reply, finding
            if finding.get("acknowledgement"):
                acknowledgement_times.setdefault(identity, reply["received"])
            elif "acknowledgement" in finding and acknowledgement_times.get(identity, math.inf) < reply["sent"]:
                yield "findings acknowledgement_lost", reply, finding
