"""The RESP2 and RESP3 encoding, and a blocking client."""

import socket
from dataclasses import dataclass


@dataclass(frozen=True)
class ErrorReply:
    code: str
    message: str


def encode_command(*arguments):
    parts = [part if isinstance(part, bytes) else str(part).encode() for part in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


def read_reply(reader):
    """`reader` is a binary file. The most frequent types are tested first."""
    line = reader.readline()
    if line[-2:] != b"\r\n":
        raise ConnectionError("the connection closed before the reply")
    marker, body = line[:1], line[1:-2]
    if marker == b"$" or marker == b"=":
        if (length := int(body)) == -1:
            return None
        data = reader.read(length)
        if reader.read(2) != b"\r\n":
            raise ConnectionError("the connection closed inside a bulk string")
        return data
    if marker == b"*" or marker == b"~":
        return None if body == b"-1" else [read_reply(reader) for _ in range(int(body))]
    if marker == b":":
        return int(body)
    if marker == b"+":
        return body.decode()
    if marker == b"-":
        return ErrorReply(body.split()[0].decode(), body.decode())
    if marker == b"_":
        return None
    if marker == b"%":
        return {read_reply(reader): read_reply(reader) for _ in range(int(body))}
    raise ValueError(f"unknown RESP type in {line!r}")


class Connection:
    """Network failures raise OSError; error replies are returned."""

    def __init__(self, address, timeout_seconds, tls_context, password):
        self.socket = socket.create_connection(address, timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=address[0])
        self.reader = self.socket.makefile("rb", 1 << 16)
        if password and (reply := self.run_command("AUTH", password)) != "OK":
            raise ConnectionError(f"{address} answered AUTH with {reply}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.reader.close()
        self.socket.close()

    def run_command(self, *arguments):
        self.socket.sendall(encode_command(*arguments))
        return read_reply(self.reader)

    def run_pipeline(self, commands, batch_size=200):
        replies = []
        for offset in range(0, len(commands), batch_size):
            batch = commands[offset : offset + batch_size]
            self.socket.sendall(b"".join(encode_command(*command) for command in batch))
            replies += [read_reply(self.reader) for _ in batch]
        return replies
