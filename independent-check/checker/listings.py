"""Extracts, from every kind of reply, the open findings and the keys that they name."""

from dataclasses import dataclass, field

from checker.verdict_rules import list_verdicts


@dataclass
class Listing:
    """The findings of one view-shard in one reply. is_complete: the reply claims that there are no others."""

    reply: dict
    findings: list
    keys: set
    is_complete: bool
    export_lines: list = field(default_factory=list)
    unconfirmed_gap_count: int = 0


def extract_listings(truth, replies):
    """Returns {view-shard: listings}."""
    listings = {view_shard: [] for view_shard in truth.histories}
    for reply in replies:
        for verdict in list_verdicts(reply):
            view_shard = verdict["view"], verdict["shard"]
            keys = _list_covered_keys(truth, view_shard, verdict["findings"])
            listing = Listing(reply, verdict["findings"], keys, verdict["reason"] != "no_quorum")
            listing.unconfirmed_gap_count = sum(gap["record_count"] for gap in verdict["unconfirmed_gaps"])
            listings[view_shard].append(listing)
        path, body = reply["request"][0], reply["body"]
        for view_shard in listings if reply["code"] == 200 else []:
            if path == "findings":
                findings = _select_view_shard(body["findings"], view_shard)
                listings[view_shard].append(
                    Listing(reply, findings, _list_covered_keys(truth, view_shard, findings), True)
                )
            elif path.endswith("/ack"):
                findings = _select_view_shard([body], view_shard)
                listings[view_shard].append(
                    Listing(reply, findings, _list_covered_keys(truth, view_shard, findings), False)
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


def _list_covered_keys(truth, view_shard, findings):
    """A range covers a faulty key that has a version in it, or that a PostgreSQL snapshot may have placed in it."""
    history = truth.histories[view_shard]
    keys = {finding["first_key"] for finding in findings} - {None}
    for finding in findings:
        if finding["record_count"] > 1 or finding["first_key"] is None:
            lowest_position = 0 if truth.plan["source"] == "postgresql" else finding["from_position"]
            for key in history.certain_gaps:
                positions = [entry.position for entry in history.source_log.get_versions(key)] or [lowest_position]
                if any(lowest_position <= position <= finding["to_position"] for position in positions):
                    keys.add(key)
    return keys
