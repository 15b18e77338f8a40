"""Extracts, from every kind of reply, the open findings and the keys that they name."""

from dataclasses import dataclass, field

from checker.verdict_rules import get_window, list_verdicts


@dataclass
class Listing:
    """The findings of one view-shard in one reply. is_complete: the reply claims that there are no others."""

    reply: dict
    findings: list
    keys: set
    is_complete: bool
    export_lines: list = field(default_factory=list)
    evidence_window: tuple = ()
    overdue_records: list = field(default_factory=list)
    overdue_keys: set = field(default_factory=set)


def extract_listings(truth, replies):
    """Returns {view-shard: listings}."""
    listings = {view_shard: [] for view_shard in truth.histories}
    for reply in replies:
        for verdict in list_verdicts(reply):
            view_shard = verdict["view"], verdict["shard"]
            keys = list_covered_keys(truth, view_shard, verdict["findings"], reply)
            listing = Listing(reply, verdict["findings"], keys, verdict["reason"] != "no_quorum")
            listing.evidence_window = get_window(reply, verdict["age_seconds"] or 0)
            listing.overdue_records = verdict.get("overdue_records", [])
            listing.overdue_keys = list_covered_keys(truth, view_shard, listing.overdue_records, reply)
            listings[view_shard].append(listing)
        path, body = reply["request"][0], reply["body"]
        for view_shard in listings if reply["code"] == 200 else []:
            if reply["request"] == ["findings"]:
                findings = _select_view_shard(body["findings"], view_shard)
                listings[view_shard].append(
                    Listing(reply, findings, list_covered_keys(truth, view_shard, findings, reply), True)
                )
            elif path.endswith("/ack"):
                findings = _select_view_shard([body], view_shard)
                listings[view_shard].append(
                    Listing(reply, findings, list_covered_keys(truth, view_shard, findings, reply), False)
                )
            elif path == "findings/export":
                lines = _select_view_shard(body[:-1], view_shard)
                keys = {line["key"] for line in lines} - {None}
                listings[view_shard].append(Listing(reply, [], keys, body[-1]["summary"]["complete"], lines))
    return listings


def list_named_keys(listing):
    """Returns the keys that the reply states literally, as opposed to those that a range may cover."""
    return {finding["first_key"] for finding in listing.findings} - {None} if listing.findings else listing.keys


def list_stated_positions(listing, key):
    positions = [finding["to_position"] for finding in listing.findings if finding["first_key"] == key]
    return positions + [line["expected_position"] for line in listing.export_lines if line["key"] == key]


def _select_view_shard(items, view_shard):
    return [item for item in items if (item["view"], item["shard"]) == view_shard]


def list_covered_keys(truth, view_shard, findings, reply):
    """A range covers a faulty key that has a version in it, or whose version only a later snapshot has dated."""
    history = truth.histories[view_shard]
    keys = {finding["first_key"] for finding in findings} - {None}
    for finding in findings:
        if finding["record_count"] > 1 or finding["first_key"] is None:
            for key in history.certain_gaps:
                versions = history.source_log.get_versions(key)
                if not versions or any(_may_be_in_range(truth, entry, finding, reply) for entry in versions):
                    keys.add(key)
    return keys


def _may_be_in_range(truth, entry, finding, reply):
    is_undated = truth.plan["source"] == "postgresql" and truth.is_before_hole(entry, reply["received"])
    return entry.position <= finding["to_position"] and (is_undated or entry.position >= finding["from_position"])
