"""Exception 4 of docs/guarantees.md: when a key is undecidable, or compaction excuses its version."""

import math
from dataclasses import dataclass

from checker.availability import RECOVERY_SECONDS
from deployment.topology import COMPACTION_LAG_SECONDS, SOURCE_AGENTS

# A source agent writes a checkpoint every 60 rounds.
MAX_CHECKPOINT_AGE_SECONDS = 70
WATERMARK_DELAY_SECONDS = 2
# An inferred watermark passes a hole within this many writes of the copy. A compacted entry causes no write.
INFERENCE_SLACK_WRITE_COUNT = 100


@dataclass
class Hole:
    """No source agent kept the entries of this interval, and no slot or log does. It is known from loss_time on."""

    start: float
    loss_time: float
    end: float


def list_holes(plan, availability, load_start):
    """One agent's failure leaves no hole, since its peer has the history. Nor does any while a slot is durable."""
    if plan["source"] == "kafka":
        return []
    holes = [Hole(-math.inf, -math.inf, load_start)]
    for start, end in availability.list_common_outages(SOURCE_AGENTS):
        if availability.list_disk_losses(SOURCE_AGENTS, start - RECOVERY_SECONDS, end):
            holes.append(Hole(-math.inf, start, end))
        elif plan["source"] == "kafka-compacted" and availability.list_restarts(SOURCE_AGENTS, start, end):
            holes.append(Hole(start - MAX_CHECKPOINT_AGE_SECONDS, start, end))
        elif plan["source"] == "kafka-compacted" and end - start > COMPACTION_LAG_SECONDS + RECOVERY_SECONDS:
            holes.append(Hole(start, start, end))
    return holes


def is_undecidable(truth, history, key, time):
    """The copy's watermark is before the end of a hole, which may hide one of the key's versions."""
    watermark = history.get_watermark(time)
    watermark_time = history.source_log.get_entry_above(watermark).earliest
    for hole in truth.holes:
        if hole.loss_time <= time and watermark_time < hole.end:
            versions = [entry for entry in history.source_log.get_versions(key) if entry.earliest <= hole.end]
            is_absent = not versions or versions[-1].changes[key] is None
            # A PostgreSQL snapshot dates no row, so any may have been written in the hole.
            if truth.plan["source"] == "postgresql" or is_absent or versions[-1].position > watermark:
                return True
    return False


def may_be_undecidable(truth, history, key, start, end):
    """Like is_undecidable, for evidence that was read in an interval. An external watermark is read a round earlier."""
    return any(is_undecidable(truth, history, key, time) for time in (start - WATERMARK_DELAY_SECONDS, start, end))


def may_hold_unknown_version(truth, history, key, start, end):
    """The key's row was outdated before a hole ended, and the copy's writes may not yet show that it is past that."""
    start -= WATERMARK_DELAY_SECONDS
    limit = history.get_lowest_key_limit(key, start, end)
    for hole in truth.holes:
        position = history.source_log.find_first_position_after(hole.end)
        if hole.loss_time <= end and history.source_log.get_entry_above(limit).earliest <= hole.end:
            has_few_writes = history.count_writes_since(position, start) < INFERENCE_SLACK_WRITE_COUNT
            if has_few_writes or history.get_watermark(start) < position:
                return True
    return False


def is_version_compacted(history, gap, time):
    """The log was seen to lack the superseded version at the watermark, and the copy never held it."""
    if gap.is_damage:
        return False
    versions = history.source_log.get_versions(gap.key)
    # The true watermark lies in this range, so the version at it is one of these.
    lowest_watermark, highest_watermark = history.get_watermark(time), history.get_highest_watermark(time)
    return any(
        entry.removal_time <= time
        and entry.position <= highest_watermark
        and successor.position > lowest_watermark
        and not history.has_held_version(gap.key, entry, time)
        for entry, successor in zip(versions, versions[1:])
    )
