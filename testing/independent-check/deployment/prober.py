"""Records which processes accept connections from this host, which reveals crashes and partitions."""

import socket
import time

from concurrency import sleep_until

PROBE_INTERVAL_SECONDS = 1


def probe_process(host, process, address, probe_writer):
    while True:
        probe_time = time.time()
        try:
            socket.create_connection(tuple(address), timeout=PROBE_INTERVAL_SECONDS).close()
            connected = True
        except OSError:
            connected = False
        probe_writer.append(host=host, process=process, time=probe_time, connected=connected)
        sleep_until(probe_time + PROBE_INTERVAL_SECONDS)
