"""The writes to the source."""

import itertools
import time

from concurrency import retry_call, sleep_until
from record import RecordWriter
from workload.sources import list_key_update_rows

# Only faults write a cold key after the start. Hot keys are never deleted; churn keys are, and get archived.
COLD_KEYS = [f"cold-{index}" for index in range(3000)]
HOT_KEYS = [f"hot-{index}" for index in range(60)]
CHURN_KEYS = [f"churn-{index}" for index in range(400)]
# These alternate between two rows, so their content does not identify a position.
TOGGLE_KEYS = [f"toggle-{index}" for index in range(10)]
# A row moves between the keys of a pair. They are at opposite ends of the key order, so a scan can miss both.
KEY_PAIRS = [(f"a-moved-{index}", f"z-moved-{index}") for index in range(40)]
TRANSACTIONS_PER_SECOND = 60


class Load:
    def __init__(self, run_directory, source, random):
        self._source, self._random = source, random
        self._writer = RecordWriter(run_directory, "writes")
        self._versions = itertools.count(1)
        self.inserted_keys = []

    def create_row(self, state="open"):
        """Returns a row whose version is positive, and unique in the run."""
        return [next(self._versions), state, f"é {self._random.getrandbits(64):x}"]

    def write_rows(self, rows):
        sent = time.time()
        retry_call(self._source.write_rows, rows)
        self._writer.append(sent=sent, received=time.time(), rows=rows)

    def write_initial_rows(self):
        """Writes each cold key twice, so that it has an older version."""
        keys = COLD_KEYS + COLD_KEYS + HOT_KEYS
        for index in range(0, len(keys), 20):
            self.write_rows([(key, self.create_row()) for key in keys[index : index + 20]])

    def write_until(self, stop_event):
        while not stop_event.is_set():
            deadline = time.time() + 1 / TRANSACTIONS_PER_SECOND
            rows = [self._draw_write() for _ in range(self._random.choice([1, 1, 2, 4]))]
            self.write_rows(rows)
            self.inserted_keys += [key for key, _ in rows if key.startswith("new-")]
            sleep_until(deadline)

    def update_keys_until(self, stop_event, random):
        """Updates primary keys in multi-row transactions. Some stay open while others commit and agents start."""
        states = [(key, other_key, self.create_row()) for key, other_key in KEY_PAIRS]
        self.write_rows([(key, row) for key, _, row in states])
        while not stop_event.wait(0.1):
            updates = []
            for index in random.sample(range(len(states)), random.choice([1, 1, 1, 6])):
                old_key, key, old_row = states[index]
                row = self.create_row()
                states[index] = key, old_key, row
                updates.append((old_key, old_row, key, row))
            sent = time.time()
            retry_call(self._source.update_keys, updates, random.choices([0, 0.2, 1.5], [85, 12, 3])[0])
            self._writer.append(sent=sent, received=time.time(), rows=list_key_update_rows(updates))

    def _draw_write(self):
        random, draw = self._random, self._random.random()
        if draw < 0.55:
            return HOT_KEYS[int(len(HOT_KEYS) * random.random() ** 3)], self.create_row()
        if draw < 0.60:
            return random.choice(TOGGLE_KEYS), [0, "open", random.choice(["on", "off"])]
        if draw < 0.65:
            row = self.create_row()
            return f"new-{row[0]}", row
        state = random.choice(["open", "open", "archived", None])
        return random.choice(CHURN_KEYS), state and self.create_row(state)
