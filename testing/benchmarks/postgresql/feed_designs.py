#!/usr/bin/env python3
"""Compares ways to read a logical slot by their effect on the primary's p99, with imitated readers.

`run` appends one JSON line per block of windows to a file, and `report` pools such files. The server,
the load and the statistic are those of `catchup testbed latency`. Needs Linux, gcc and idle CPUs.
"""

import argparse
import array
import bisect
import contextlib
import itertools
import json
import math
import os
import random
import select
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from compare import PROGRAM_DIRECTORY, PROJECT_DIRECTORY

ROW_COUNT = 500_000
WRITES_PER_SECOND = 10_000
SETTLING_SECONDS = 0.15
READY = b"Z\0\0\0\5"
COMMIT = b"d\0\0\0\x37w"
STATUS = b"d\0\0\0\x26r" + bytes(33)
SETTINGS = (
    "listen_addresses=127.0.0.1 unix_socket_directories= wal_level=logical shared_buffers=512MB max_connections=150"
    " min_wal_size=64GB max_wal_size=128GB checkpoint_timeout=1h autovacuum=off commit_siblings=0 commit_delay=500"
    " max_wal_senders=30 max_replication_slots=30 wal_sender_timeout=0"
)
SLOT_NUMBERS = itertools.count()

# Runs until the given time, and returns the commits that it has read.
Reader = Callable[[float], int]


class Connection:
    def __init__(self, port: int, buffer_kib: int = 0, is_replication: bool = False) -> None:
        self.socket = socket.socket()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if buffer_kib:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_kib << 10)
        self.socket.connect(("127.0.0.1", port))
        self.exchange(b"", "\0\3\0\0user\0postgres\0" + "replication\0database\0" * is_replication)

    def exchange(self, kind: bytes, text: str, end: bytes = READY) -> None:
        self.socket.sendall(kind + struct.pack("!i", len(text) + 5) + text.encode() + b"\0")
        reply = b""
        while end not in reply:
            reply += self.socket.recv(1 << 18)
            if b"SERROR" in reply or b"SFATAL" in reply:
                raise RuntimeError(reply)


class Feed(Connection):
    """A stream whose sender waits for the rest of a status message until `resume` is called."""

    def __init__(self, port: int, buffer_kib: int) -> None:
        super().__init__(port, buffer_kib, is_replication=True)
        slot = f"s{next(SLOT_NUMBERS)}"
        self.exchange(b"Q", f"CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')")
        options = "(proto_version '2', streaming 'on', publication_names 'p')"
        self.exchange(b"Q", f"START_REPLICATION SLOT {slot} LOGICAL 0/0 {options}", b"W\0\0\0\7")
        self.socket.setblocking(False)
        self.suspend()

    def suspend(self) -> None:
        self.socket.send(STATUS[:1])

    def resume(self) -> None:
        self.socket.send(STATUS[1:])

    def read_commits(self, max_byte_count: int = 1 << 30) -> int:
        data = bytearray()
        with contextlib.suppress(BlockingIOError):
            while len(data) < max_byte_count:
                data += self.socket.recv(min(1 << 18, max_byte_count - len(data)))
        return data.count(COMMIT)


def sleep_until(deadline: float) -> int:
    time.sleep(max(0, deadline - time.monotonic()))
    return 0


def spin_until(deadline: float) -> None:
    while time.monotonic() < deadline:
        pass


def create_follower(port: int, buffer_kib: int, interval_seconds: float) -> Reader:
    """Stays at the head, and drains the socket at intervals."""

    def read(end: float) -> int:
        feed, count = Feed(port, buffer_kib), 0
        with feed.socket:
            feed.resume()
            start = time.monotonic()
            while time.monotonic() < end:
                sleep_until(min(end, time.monotonic() + interval_seconds))
                # Reads up to the commits that were due, as a reader does up to a head.
                due_count = (time.monotonic() - start - 0.01) * WRITES_PER_SECOND
                while count < due_count and select.select([feed.socket], [], [], 0.001)[0] and time.monotonic() < end:
                    count += feed.read_commits(1 << 16)
        return count

    return read


def create_window_reader(port: int, buffer_kib: int, speed: float) -> Reader:
    """Reads a backlog at `speed` times the write rate, and leaves the sender to TCP's flow control."""
    feed = Feed(port, buffer_kib)

    def read(end: float) -> int:
        feed.resume()
        start, count = time.monotonic(), 0
        while (now := time.monotonic()) < end:
            if count < (now - start) * speed * WRITES_PER_SECOND:
                count += feed.read_commits(2048)
            else:
                time.sleep(0.0001)
        feed.suspend()
        return count

    return read


def create_gated_reader(port: int, period_micros: int, speed: float) -> Reader:
    """Reads a backlog with a sender that runs once per period, and that no commit wakes."""
    feed = Feed(port, 16)
    period = period_micros / 1e6
    open_seconds = period * speed / 10

    def read(end: float) -> int:
        nonlocal open_seconds
        count = 0
        while (start := time.monotonic()) < end:
            for index in range(round(0.02 / period)):
                spin_until(start + index * period)
                feed.resume()
                spin_until(time.monotonic() + open_seconds)
                feed.suspend()
            new_count = feed.read_commits()
            spin_until(start + 0.02)
            count += new_count
            error = 1 - new_count / ((time.monotonic() - start) * speed * WRITES_PER_SECOND)
            open_seconds = min(0.9 * period, open_seconds * (1 + 0.1 * max(-1, error)))
        return count

    return read


def create_scanner(port: int, block_count: int, mib_per_second: float) -> Reader:
    connection = Connection(port)
    connection.exchange(b"Q", "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off")
    connection.exchange(b"Q", "PREPARE scan(tid, tid) AS SELECT * FROM t WHERE ctid >= $1 AND ctid < $2")
    blocks = itertools.cycle(range(0, 20_000, block_count))
    period = block_count / 128 / mib_per_second

    def read(end: float) -> int:
        while (now := time.monotonic()) < end:
            block = next(blocks)
            connection.exchange(b"Q", f"EXECUTE scan('({block},0)', '({block + block_count},0)')")
            sleep_until(min(end, now + period))
        return 0

    return read


def create_readers(port: int, names: list[str]) -> dict[str, Reader]:
    """A name is KIND:NUMBER:NUMBER, with the arguments of that kind's function."""
    factories = {
        "follow": create_follower,
        "window": create_window_reader,
        "gate": create_gated_reader,
        "scan": create_scanner,
    }
    readers = dict.fromkeys(["off1", "off2", "off3", "off4", "control"], sleep_until)
    for name in names:
        kind, size, rate = name.split(":")
        readers[name] = factories[kind](port, int(size), float(rate))
    return readers


def start_server(stack: contextlib.ExitStack, port: int, cpus: str, seconds: int) -> None:
    def run_program(program: str, *arguments: str) -> None:
        command = ["taskset", "-c", cpus, PROJECT_DIRECTORY / "scripts/run-unprivileged.sh"]
        subprocess.run([*command, PROGRAM_DIRECTORY / program, "-D", "data", *arguments], check=True, stdout=-3)

    run_program("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "-N")
    run_program("pg_ctl", "start", "-l", "log", "-o", f"-p {port} -c " + " -c ".join(SETTINGS.split()))
    stack.callback(run_program, "pg_ctl", "stop", "-m", "immediate")
    connection = Connection(port)
    for sql in [
        "CREATE TABLE t (key text PRIMARY KEY, document jsonb NOT NULL); CREATE PUBLICATION p FOR TABLE t",
        f"INSERT INTO t SELECT 'key-' || i, jsonb_build_object('body', repeat('x', 320)) FROM generate_series(0, {ROW_COUNT}) i",
        # The checkpoint recycles these segments, so that no commit creates one.
        *["SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()"] * (seconds // 2),
        "CHECKPOINT",
    ]:
        connection.exchange(b"Q", sql)


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_blocks(options: argparse.Namespace) -> None:
    output = options.file.resolve()
    with contextlib.ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        Path().chmod(0o777)
        prefix = PROGRAM_DIRECTORY.parent
        source = PROJECT_DIRECTORY / "testing/benchmarks/postgresql/feed_designs_load.c"
        program = Path(stack.enter_context(tempfile.TemporaryDirectory()), "load")
        flags = [f"-I{prefix}/include", f"{prefix}/lib/libpq.so", f"-Wl,-rpath,{prefix}/lib", "-lm"]
        subprocess.run(["gcc", "-O2", "-o", program, source, *flags], check=True)
        start_server(stack, options.port, options.server_cpus, options.seconds)
        os.sched_setaffinity(0, [options.reader_cpu])
        readers = create_readers(options.port, options.arms)
        info = f"host=127.0.0.1 user=postgres port={options.port}"
        arguments = [info, str(ROW_COUNT), str(options.seconds), "samples"]
        load = stack.enter_context(subprocess.Popen(["taskset", "-c", options.load_cpu, program, *arguments]))
        end = time.monotonic() + options.seconds - 1.5
        time.sleep(5)
        blocks = []
        while time.monotonic() < end:
            block, steal_seconds = {}, read_steal_seconds()
            for name in random.sample(list(readers), len(readers)):
                if (start := time.monotonic() + SETTLING_SECONDS) < end:
                    block[name] = (start, readers[name](start + 1) / (1 + SETTLING_SECONDS))
            steal_percent = 100 * (read_steal_seconds() - steal_seconds) / max(1, len(block)) / os.cpu_count()
            print(f"{steal_percent:.1f}", end=" ")
            if steal_percent <= options.max_steal_percent:
                blocks.append(block)
        if load.wait():
            raise RuntimeError("a write has failed")
        samples = array.array("q", Path("samples").read_bytes())
    times, latencies = samples[::2], samples[1::2]
    with output.open("a") as file:
        for block in blocks:
            for name, (start, rate) in block.items():
                index = bisect.bisect(times, start * 1e9)
                window = sorted(latencies[index : index + WRITES_PER_SECOND])
                block[name] = [window[len(window) * 99 // 100] / 1e3, window[len(window) // 2] / 1e3, rate]
            print(json.dumps(block), file=file)


def compute_change(log_ratios_by_block: list[list[float]]) -> float:
    ratios = sorted(itertools.chain(*log_ratios_by_block))
    kept = ratios[len(ratios) // 5 : len(ratios) - len(ratios) // 5]
    return 100 * math.expm1(sum(kept) / len(kept))


def list_log_ratios(blocks: list[dict], name: str, index: int) -> list[list[float]]:
    return [[math.log(block[name][index] / block[off][index]) for off in block if "off" in off] for block in blocks]


def print_report(options: argparse.Namespace) -> None:
    blocks = [json.loads(line) for line in options.file.read_text().splitlines() if "off" in line]
    off_micros = sorted(block["off1"][0] for block in blocks if "off1" in block)
    print(f"off p99 {off_micros[len(off_micros) // 2]:.0f} us; arm, windows, commits/s, p50 %, p99 %")
    for name in sorted({name for block in blocks for name in block if "off" not in name}):
        own = [block for block in blocks if name in block]
        ratios = list_log_ratios(own, name, 0)
        changes = sorted(compute_change(random.choices(ratios, k=len(ratios))) for _ in range(400))
        rate = sum(block[name][2] for block in own) / len(own)
        print(
            f"{name} {len(own)} {rate:.0f} {compute_change(list_log_ratios(own, name, 1)):.1f}"
            f" {compute_change(ratios):.1f} ({changes[10]:.1f} to {changes[-11]:.1f})"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "report"])
    parser.add_argument("file", type=Path)
    parser.add_argument("--arms", nargs="+", default=[])
    parser.add_argument("--port", type=int, default=25432)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--max-steal-percent", type=float, default=0.5, help="discards a block with more")
    parser.add_argument("--load-cpu", default="1")
    parser.add_argument("--reader-cpu", type=int, default=2)
    parser.add_argument("--server-cpus", default="4-7")
    parsed = parser.parse_args()
    (run_blocks if parsed.command == "run" else print_report)(parsed)
