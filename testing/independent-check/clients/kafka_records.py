"""Kafka's record batch format, version 2, without compression or headers."""

import io
import struct
import time

BATCH_HEADER_SIZE = 61


def _compute_table_entry(value):
    for _ in range(8):
        value = (value >> 1) ^ (0x82F63B78 if value & 1 else 0)
    return value


_CRC_TABLE = [_compute_table_entry(value) for value in range(256)]


def _compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = _CRC_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def _encode_varint(value):
    value, encoded = (value << 1) ^ (value >> 63), bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def _read_varint(stream):
    value = shift = 0
    while True:
        byte = stream.read(1)[0]
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return (value >> 1) ^ -(value & 1)


def _encode_bytes(data):
    return _encode_varint(-1) if data is None else _encode_varint(len(data)) + data


def _read_bytes(stream):
    length = _read_varint(stream)
    return None if length < 0 else stream.read(length)


def encode_batch(records):
    """Encodes (key, value) pairs. A value of None is a tombstone."""
    timestamp, count = int(time.time() * 1000), len(records)
    body = struct.pack(">hiqqqhii", 0, count - 1, timestamp, timestamp, -1, -1, -1, count)
    for index, (key, value) in enumerate(records):
        body += _encode_bytes(b"\0\0" + _encode_varint(index) + _encode_bytes(key) + _encode_bytes(value) + b"\0")
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, _compute_crc32c(body)) + body


def decode_batches(data):
    """Yields (offset, key, value). Ignores a truncated last batch, which a fetch may return."""
    start = 0
    while start + BATCH_HEADER_SIZE <= len(data):
        base_offset, length = struct.unpack_from(">qi", data, start)
        end = start + 12 + length
        if end > len(data):
            return
        batch = io.BytesIO(data[start + BATCH_HEADER_SIZE - 4 : end])
        for _ in range(struct.unpack(">i", batch.read(4))[0]):
            record = io.BytesIO(_read_bytes(batch)[1:])
            _read_varint(record)  # The timestamp delta.
            yield base_offset + _read_varint(record), _read_bytes(record), _read_bytes(record)
        start = end
