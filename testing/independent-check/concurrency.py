"""Threads, deadlines and retries."""

import os
import signal
import threading
import time
import traceback

RETRY_INTERVAL_SECONDS = 0.2


def start_thread(function, *arguments):
    """Starts a daemon thread. An exception interrupts the main thread, because the record would be incomplete."""

    def run_function():
        try:
            function(*arguments)
        except Exception:
            traceback.print_exc()
            os.kill(os.getpid(), signal.SIGTERM)

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    return thread


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.time()))


def wait_until(predicate, deadline):
    while time.time() < deadline and not predicate():
        time.sleep(RETRY_INTERVAL_SECONDS)


def retry_call(function, *arguments):
    """Repeats an idempotent call until it raises no OSError, and returns its result."""
    while True:
        try:
            return function(*arguments)
        except OSError:
            time.sleep(RETRY_INTERVAL_SECONDS)
