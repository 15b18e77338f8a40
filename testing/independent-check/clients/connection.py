"""A TCP connection for request-response protocols."""

import socket


class Connection:
    """Has no read timeout: a request abandoned at a paused server could execute after later ones."""

    def __init__(self, address):
        self._socket = socket.create_connection(tuple(address), timeout=5)
        self._socket.settimeout(None)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Keepalive probes detect a server that lost power without closing the connection.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        self._reader = self._socket.makefile("rb")

    def send_bytes(self, data):
        self._socket.sendall(data)

    def read_bytes(self, byte_count):
        data = self._reader.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError(f"Connection closed after {len(data)} of {byte_count} bytes")
        return data
