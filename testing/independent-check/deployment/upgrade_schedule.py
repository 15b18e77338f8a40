"""Draws the order and the times in which the nodes change from the previous release to the present version."""

from deployment.topology import COPY_AGENT, MONITORS, PRODUCT_NODES, SOURCE_AGENTS

UPGRADE = "upgrade"
# The node starts the present version on an empty disk. RESTORING_MONITOR takes a backup first, and restores it.
REINSTALL = "reinstall"
RESTORING_MONITOR = MONITORS[0]
ORDERS = ["monitors-first", "agents-first", "random", "backup"]
# By then each view has several open findings.
START_SECONDS = 80


def draw_upgrade(order, random):
    """Returns one event for each node, in the form of the outage schedule."""
    if order == "backup":
        return [_build_reinstallation(name) for name in PRODUCT_NODES]
    monitors, agents = (random.sample(names, len(names)) for names in (MONITORS, [*SOURCE_AGENTS, COPY_AGENT]))
    names = agents + monitors if order == "agents-first" else monitors + agents
    if order == "random":
        random.shuffle(names)
    events, start = [], START_SECONDS
    for name in names:
        events.append({"target": name, "action": UPGRADE, "start": start, "end": start + random.uniform(0.5, 3)})
        start = events[-1]["end"] + random.uniform(14, 24)
    return events


def list_upgrades(outages):
    return [outage for outage in outages if outage["action"] in (UPGRADE, REINSTALL)]


def _build_reinstallation(name):
    """The agents stop first, so that no finding is newer than the backup."""
    delay_seconds = 3 if name == RESTORING_MONITOR else 5 if name in MONITORS else 0
    return {"target": name, "action": REINSTALL, "start": START_SECONDS + delay_seconds, "end": START_SECONDS + 12}
