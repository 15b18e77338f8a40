"""PostgreSQL's simple query protocol, with trust authentication."""

import struct
import threading

from clients.connection import Connection

# SQLSTATE classes: connection, rollback, resources, object in use, operator intervention.
TRANSIENT_ERROR_CLASSES = ("08", "40", "53", "55", "57")


class PostgresqlClient:
    """Connects on demand. Raises OSError for a transient failure, and RuntimeError for any other."""

    def __init__(self, address):
        self._address = address
        self._connection = None
        self._lock = threading.Lock()

    def execute_sql(self, sql):
        """Runs the statements as one transaction, and returns all their rows as lists of strings."""
        with self._lock:
            try:
                if self._connection is None:
                    self._connection = Connection(self._address)
                    self._exchange_messages(b"", struct.pack(">i", 3 << 16) + b"user\0postgres\0\0")
                return self._exchange_messages(b"Q", sql.encode() + b"\0")
            except OSError:
                self._connection = None
                raise

    def _exchange_messages(self, request_type, request_body):
        self._connection.send_bytes(request_type + struct.pack(">i", len(request_body) + 4) + request_body)
        rows = []
        while True:
            message_type, length = struct.unpack(">ci", self._connection.read_bytes(5))
            body = self._connection.read_bytes(length - 4)
            if message_type == b"Z":
                return rows
            if message_type == b"D":
                rows.append(_decode_row(body))
            elif message_type == b"E":
                fields = {field[0]: field[1:] for field in body.decode().split("\0") if field}
                error_type = ConnectionError if fields["C"].startswith(TRANSIENT_ERROR_CLASSES) else RuntimeError
                raise error_type(f"SQLSTATE {fields['C']} from {self._address}: {fields['M']}")


def _decode_row(body):
    values, offset = [], 2
    while offset < len(body):
        (length,) = struct.unpack_from(">i", body, offset)
        values.append(None if length < 0 else body[offset + 4 : offset + 4 + length].decode())
        offset += 4 + max(length, 0)
    return values
