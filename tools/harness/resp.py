"""The RESP2 and RESP3 encoding, and a blocking client."""

import socket

HOST = "127.0.0.1"


class ErrorReply(str):
    """The text of an error reply. A status reply is a plain str."""

    @property
    def code(self):
        return self.partition(" ")[0]


def encode_command(arguments):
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
        return ErrorReply(body.decode())
    if marker == b"_":
        return None
    if marker == b"%":
        return {read_reply(reader): read_reply(reader) for _ in range(int(body))}
    raise ValueError(f"unknown RESP type in {line!r}")


def open_socket(port, timeout_s=15, receive_buffer_bytes=None, host=HOST):
    client = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    if receive_buffer_bytes:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    client.settimeout(timeout_s)
    try:
        client.connect((host, port))
    except OSError:
        client.close()
        raise
    return client


class Connection:
    """Network failures raise OSError, and error replies are returned. A password of None skips AUTH."""

    def __init__(self, port, timeout_s=15, host=HOST, password=None, tls_context=None):
        self.socket = open_socket(port, timeout_s, host=host)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.stream = self.socket.makefile("rb", 1 << 16)
        if password is not None and (reply := self.execute_command("AUTH", password)) != "OK":
            self.close()
            raise ConnectionError(f"{host}:{port} answered AUTH with {reply!r}")

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.close()

    def send_commands(self, commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self):
        return read_reply(self.stream)

    def execute_pipeline(self, commands):
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def execute_command(self, *arguments):
        self.socket.sendall(encode_command(arguments))
        return read_reply(self.stream)

    def close(self):
        self.stream.close()
        self.socket.close()
