"""An agent's PostgreSQL feed continues as soon as the agent does."""
import signal
import time

from harness.monitors import poll_until
from harness.nodes import register_case
from harness.procedures import run_periodically
from harness.stores import VerdictError, sleep_seconds
from steps.named_replicas import FOLDER_PROJECTION, FOLDER_QUERY, FOLDER_SCHEMA, JoinedSink

# Only some pauses show the bug.
PAUSE_COUNT = 12
MAX_RECOVERY_SECONDS = 6


@register_case(control={"pause_seconds": 1})
def check_feed_after_agent_pause(case, pause_seconds=16):
    """record-r10-11: the copy agent is paused while its sink is rewritten ten times per second. It has a verdict soon after it continues."""
    cluster = JoinedSink(case, FOLDER_SCHEMA, FOLDER_PROJECTION, FOLDER_QUERY)
    cluster.config["agents"].append(cluster.build_agent("s1", source=True))
    cluster.write_config()
    with cluster.advance_watermark():
        cluster.start_cluster()
    with run_periodically(lambda: cluster.apply_change("UPDATE documents SET title = random() WHERE id = 1"), 0.1):
        for index in range(PAUSE_COUNT):
            cluster.processes["c0"].send_signal(signal.SIGSTOP)
            sleep_seconds(pause_seconds)
            cluster.processes["c0"].send_signal(signal.SIGCONT)
            start_time = time.monotonic()
            poll_until(lambda: cluster.list_statuses() == {"CAUGHT_UP"}, 60)
            if (recovery_seconds := time.monotonic() - start_time) > MAX_RECOVERY_SECONDS:
                raise VerdictError(f"after pause {index + 1}, the next CAUGHT_UP took {recovery_seconds:.0f} s")
            sleep_seconds(2)
