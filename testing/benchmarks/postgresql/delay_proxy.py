"""A loopback TCP proxy that delays what the server sends.

Usage: delay_proxy.py LISTEN_PORT SERVER_PORT DELAY_SECONDS
"""

import asyncio
import sys
import time

BATCH_SECONDS = 0.005
MAX_QUEUED_CHUNK_COUNT = 10_000


async def forward_bytes(reader, writer, delay_seconds):
    queue = asyncio.Queue(MAX_QUEUED_CHUNK_COUNT)

    async def receive_chunks():
        while chunk := await reader.read(1 << 20):
            await queue.put((time.monotonic() + delay_seconds, chunk))
            await asyncio.sleep(BATCH_SECONDS)
        await queue.put((0, b""))

    async def send_chunks():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
        writer.close()

    await asyncio.gather(receive_chunks(), send_chunks())


async def run_proxy(listen_port, server_port, delay_seconds):
    async def serve_client(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port, limit=1 << 22)
        await asyncio.gather(
            forward_bytes(client_reader, server_writer, 0),
            forward_bytes(server_reader, client_writer, delay_seconds),
            return_exceptions=True,
        )

    server = await asyncio.start_server(serve_client, "127.0.0.1", listen_port)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(run_proxy(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])))
