"""A TCP relay on loopback that adds a round-trip time: relay.py ROUND_TRIP_MS LISTEN_HOST TARGET_HOST PORT..."""

import asyncio
import sys
from contextlib import closing, suppress

CHUNK_BYTES = 1 << 20


async def forward_bytes(reader, writer, delay_seconds):
    loop = asyncio.get_running_loop()
    with closing(writer), suppress(OSError):
        while chunk := await reader.read(CHUNK_BYTES):
            loop.call_later(delay_seconds, writer.write, chunk)
        await asyncio.sleep(delay_seconds)


async def serve_ports(round_trip_seconds, listen_host, target_host, ports):
    async def relay_connection(client_reader, client_writer):
        with closing(client_writer), suppress(OSError):
            # The TCP handshake.
            await asyncio.sleep(round_trip_seconds)
            port = client_writer.get_extra_info("sockname")[1]
            server_reader, server_writer = await asyncio.open_connection(target_host, port, limit=CHUNK_BYTES)
            await asyncio.gather(
                forward_bytes(client_reader, server_writer, round_trip_seconds / 2),
                forward_bytes(server_reader, client_writer, round_trip_seconds / 2),
            )

    servers = [await asyncio.start_server(relay_connection, listen_host, port) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(serve_ports(float(sys.argv[1]) / 1000, sys.argv[2], sys.argv[3], list(map(int, sys.argv[4:]))))
