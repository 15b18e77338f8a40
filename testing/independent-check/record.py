"""The record of a run: JSON Lines files whose times are seconds since the Unix epoch."""

import json
import threading


class RecordWriter:
    """Appends to one file of the record, from any thread. Each line is flushed, so it survives SIGKILL."""

    def __init__(self, run_directory, name):
        (run_directory / "record").mkdir(exist_ok=True)
        self._file = open(run_directory / "record" / f"{name}.jsonl", "a", buffering=1, encoding="utf-8")
        self._lock = threading.Lock()

    def append(self, **fields):
        line = json.dumps(fields, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_records(run_directory, name_pattern):
    paths = sorted((run_directory / "record").glob(f"{name_pattern}.jsonl"))
    return [json.loads(line) for path in paths for line in path.read_text(encoding="utf-8").splitlines()]


def read_plan(run_directory):
    return json.loads((run_directory / "plan.json").read_text())
