"""Runs one process, and applies the outages that the plan schedules for it."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from clients.monitor import MonitorClient
from concurrency import sleep_until
from deployment.outage_schedule import LEADER
from deployment.servers import prepare_command
from deployment.topology import MONITORS, PRODUCT_NODES

# The product starts this long before the load, and after the initial rows were written.
PRODUCT_LEAD_SECONDS = 25


class Supervisor:
    def __init__(self, plan, run_directory, name, outage_writer):
        self._plan, self._run_directory, self._name = plan, run_directory, name
        self._outage_writer = outage_writer
        self._data_directory = Path(plan["data_directory"], name)
        self._old_directory = Path(plan["data_directory"], f"{name}.old")
        self._process = None
        self._start_lock = threading.Lock()

    def run_schedule(self, start_time):
        """Skips events in the past, so that it can be started again after a power loss."""
        if self._name in PRODUCT_NODES:
            sleep_until(start_time - PRODUCT_LEAD_SECONDS)
        self._start_process()
        if self._name in PRODUCT_NODES and time.time() < start_time:
            sleep_until(start_time + 15)
            self._send_signal(signal.SIGSTOP)
            shutil.copytree(self._data_directory, self._old_directory)
            self._send_signal(signal.SIGCONT)
        targets = [self._name, LEADER] if self._name in MONITORS else [self._name]
        for event in self._plan["outages"]:
            if event["target"] in targets and start_time + event["start"] > time.time() - 1:
                sleep_until(start_time + event["start"])
                if event["target"] == self._name or self._is_leader():
                    self._apply_outage(event["action"], start_time + event["end"])

    def shut_down(self):
        self._start_lock.acquire()  # Never released: no restart may follow.
        if self._process:
            self._kill_process()

    def _apply_outage(self, action, end_time):
        if self._process.poll() is not None:
            self._outage_writer.append(process=self._name, action="exited", start=time.time(), end=time.time())
        if action == "pause":
            self._send_signal(signal.SIGSTOP)
        elif action == "terminate":
            self._process.terminate()
            self._process.wait()
        else:
            self._kill_process()
        self._outage_writer.append(process=self._name, action=action, start=time.time(), end=end_time)
        if action in ("empty_disk", "old_disk"):
            shutil.rmtree(self._data_directory, ignore_errors=True)
        if action == "old_disk":
            shutil.copytree(self._old_directory, self._data_directory)
        sleep_until(end_time)
        if action == "pause":
            self._send_signal(signal.SIGCONT)
        else:
            self._start_process()

    def _is_leader(self):
        code, body = MonitorClient(self._run_directory, self._plan["addresses"][self._name]).send_request("cluster")
        return code == 200 and body["leader"] == self._name

    def _start_process(self):
        command = prepare_command(self._plan, self._run_directory, self._name)
        with self._start_lock, open(self._run_directory / f"{self._name}.log", "a") as log_file:
            self._process = subprocess.Popen(**command, stdout=log_file, stderr=log_file)

    def _kill_process(self):
        self._send_signal(signal.SIGSTOP)
        self._send_signal(signal.SIGKILL)
        self._process.wait()

    def _send_signal(self, signal_number):
        """Includes the children, because PostgreSQL's backends leave the process group."""
        if self._process.poll() is not None:
            return
        process_id = self._process.pid
        children = subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True).stdout.split()
        for target_id in [process_id, *map(int, children)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(target_id, signal_number)
