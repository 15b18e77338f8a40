"""Draws the process outages of a run from its seed."""

import itertools

from deployment.topology import COPY, COPY_AGENT, MONITORS, PRODUCT_NODES, SOURCE, SOURCE_AGENTS

# Each monitor resolves this target by asking itself whether it leads.
LEADER = "leader"


def _list_redundant_outages(random):
    """Outages that a replica covers, so that they do not stop P2's clock."""
    targets = [[LEADER], [random.choice(MONITORS)], SOURCE_AGENTS[:1], SOURCE_AGENTS[1:]]
    return list(itertools.product(targets, ["kill", "pause", "empty_disk", "old_disk"]))


def _list_disk_losses(random):
    targets = [
        MONITORS + [COPY_AGENT],
        PRODUCT_NODES,
        MONITORS,
        random.sample(MONITORS, 2),
        SOURCE_AGENTS,
        [COPY_AGENT],
    ]
    return list(itertools.product(targets, ["empty_disk", "old_disk"]))


def _list_mixed_outages(random):
    targets = [MONITORS, random.sample(MONITORS, 2), SOURCE_AGENTS, [COPY_AGENT], [SOURCE], [COPY]]
    outages = list(itertools.product(targets, ["kill", "pause"])) + [
        (PRODUCT_NODES, "kill"),
        (PRODUCT_NODES, "terminate"),
    ]
    return outages + random.sample(_list_redundant_outages(random), 6) + random.sample(_list_disk_losses(random), 4)


# The outages to draw from, and the range of seconds between two of them.
PROFILES = {
    "none": (lambda random: [], None),
    "redundant": (_list_redundant_outages, (8, 16)),
    "mixed": (_list_mixed_outages, (6, 22)),
    "disk-loss": (_list_disk_losses, (25, 60)),
}


def draw_outages(profile, duration_seconds, random):
    """Returns one event for each target, with seconds since the start of the load. Each has its own end."""
    list_outages, interval_range = PROFILES[profile]
    outages = list_outages(random)
    random.shuffle(outages)
    events, start = [], 20
    for targets, action in itertools.cycle(outages):
        ends = [start + random.choice([random.uniform(0.5, 4), random.uniform(12, 20)]) for _ in targets]
        if max(ends) > duration_seconds:
            break
        events += [{"target": name, "action": action, "start": start, "end": end} for name, end in zip(targets, ends)]
        start = max(ends) + random.uniform(*interval_range)
    return events
