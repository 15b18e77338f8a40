"""The findings that the previous release left open. Each rule yields (rule name, reply, detail) for each violation."""

from collections import Counter
from datetime import datetime

from deployment.topology import COPY_AGENT


def check_upgrade(truth, replies):
    """Each finding keeps its ID and its note until it closes. If it closes as merged, another inherits the note."""
    if not truth.availability.upgrades:
        return
    reply = _get_last_reply(replies, ["findings", {"state": "closed"}], truth.end["end"])
    inherited_findings = _list_inherited_findings(truth, replies)
    if not inherited_findings:
        yield "upgrade no_finding_to_keep", None, None
    final_findings = _index_final_findings(truth, replies)
    (copy_agent_upgrade,) = (outage for outage in truth.availability.upgrades if outage["process"] == COPY_AGENT)
    for finding in inherited_findings:
        final = final_findings.get(finding["id"])
        if not final or final["first_seen"] != finding["first_seen"] or final["resolution"] == "unresolved":
            yield "upgrade finding_lost", reply, {"before": finding, "after": final}
        elif finding["acknowledgement"]:
            note = finding["acknowledgement"]["note"]
            holder_ids = {other["id"] for other in final_findings.values() if note in _list_notes(other)}
            # The previous release passes no note on, and only its copy agent lets it merge.
            needs_heir = final["resolution"] == "merged" and _get_closing_time(final) > copy_agent_upgrade["start"]
            if finding["id"] not in holder_ids or (needs_heir and len(holder_ids) == 1):
                yield "upgrade note_lost", reply, {"before": finding, "after": final}


def summarize_upgrade(truth, replies):
    """Counts the inherited findings by their form and their outcome."""
    counts, final_findings = Counter(), _index_final_findings(truth, replies)
    for finding in _list_inherited_findings(truth, replies):
        counts.update(["open", "range" if finding["record_count"] > 1 else "single"])
        counts["with_note"] += bool(finding["acknowledgement"])
        if (final := final_findings.get(finding["id"])) and final["closed_at"]:
            is_during = _get_closing_time(final) < truth.availability.upgrade_end
            counts[f"{final['resolution']}_{'during' if is_during else 'after'}_upgrade"] += 1
    return counts


def _list_inherited_findings(truth, replies):
    reply = _get_last_reply(replies, ["findings"], truth.availability.upgrade_start)
    return reply["body"]["findings"] if reply else []


def _index_final_findings(truth, replies):
    """The list of closed findings is the older one, so the open ones are taken from just before it."""
    closed_reply = _get_last_reply(replies, ["findings", {"state": "closed"}], truth.end["end"])
    open_reply = _get_last_reply(replies, ["findings"], closed_reply["sent"])
    return {finding["id"]: finding for reply in (open_reply, closed_reply) for finding in reply["body"]["findings"]}


def _get_last_reply(replies, request, time):
    matches = (reply for reply in replies if reply["request"] == request and reply["code"] == 200)
    return max((reply for reply in matches if reply["received"] < time), key=lambda reply: reply["sent"], default=None)


def _get_closing_time(finding):
    return datetime.fromisoformat(finding["closed_at"]).timestamp()


def _list_notes(finding):
    return [note["text"] for note in finding["notes"]]
