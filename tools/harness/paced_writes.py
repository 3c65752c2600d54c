"""Open-loop writes to one key, and their effect on concurrent writes to other keys."""
import collections
import contextlib
import dataclasses
import math
import socket
import threading
import time

from .resp import HOST, encode_command, read_reply
from .scenario import build_put, wait_until

WRITES_PER_SECOND = 50
LATENCY_LIMIT_S = 2
DRAIN_TIMEOUT_S = 5
REPORT_INTERVAL_S = 10


@dataclasses.dataclass
class Write:
    send_time: float
    latency_s: float = math.inf
    outcome: str = "NO_REPLY"


class WriteConnection:
    """Sends without waiting for replies. A background thread records each reply in `writes`."""

    def __init__(self, port):
        self.socket = socket.create_connection((HOST, port), 60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.writes = []
        threading.Thread(target=self.read_replies, daemon=True).start()

    def send_write(self, command):
        self.writes.append(Write(time.monotonic()))
        try:
            self.socket.sendall(encode_command(command))
        except OSError:
            self.close()

    def read_replies(self):
        with contextlib.suppress(OSError), self.socket.makefile("rb") as stream:
            for index, reply in enumerate(iter(lambda: read_reply(stream), None)):
                write = self.writes[index]
                write.latency_s, write.outcome = time.monotonic() - write.send_time, reply.split()[0]

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()


def count_outcomes(writes):
    return dict(collections.Counter(write.outcome for write in writes))


def check_other_keys(port, hot_commands, hot_commands_per_second, duration_s):
    """Send hot_commands while writing new keys at WRITES_PER_SECOND for duration_s. Return the failures.

    Any reply to hot_commands is correct. Each other write must be acknowledged within LATENCY_LIMIT_S.
    """
    with contextlib.closing(WriteConnection(port)) as hot, contextlib.closing(WriteConnection(port)) as other:
        start_time = time.monotonic()
        for index in range(WRITES_PER_SECOND * duration_s):
            time.sleep(max(0, start_time + index / WRITES_PER_SECOND - time.monotonic()))
            for command in hot_commands[len(hot.writes) : (index + 1) * hot_commands_per_second // WRITES_PER_SECOND]:
                hot.send_write(command)
            other.send_write(build_put(f"vehicle-{index}"))
        wait_until(lambda: other.writes[-1].outcome != "NO_REPLY", DRAIN_TIMEOUT_S)
    interval_size = WRITES_PER_SECOND * REPORT_INTERVAL_S
    for offset in range(0, len(other.writes), interval_size):
        writes = other.writes[offset : offset + interval_size]
        latencies_ms = sorted(write.latency_s * 1000 for write in writes)
        print(
            f"t={offset // WRITES_PER_SECOND:3} s other keys: p50={latencies_ms[len(writes) // 2]:.0f} ms "
            f"max={latencies_ms[-1]:.0f} ms {count_outcomes(writes)}"
        )
    print(f"hot key: {count_outcomes(hot.writes)}")
    failed_count = sum(
        write.latency_s > LATENCY_LIMIT_S or write.outcome not in ("OK", "HINTED") for write in other.writes
    )
    if failed_count:
        return [
            f"expected every write to another key to be acknowledged within {LATENCY_LIMIT_S} s; {failed_count} of "
            f"{len(other.writes)} were not, outcomes={count_outcomes(other.writes)}"
        ]
    return []
