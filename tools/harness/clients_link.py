"""A client namespace whose link to a NamespaceCluster has an adjustable delay and packet loss."""
import collections
import fcntl
import multiprocessing
import os
import random
import select
import struct
import time

from .namespaces import run_shell

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


def open_tun(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
    return descriptor


class DelayedLink:
    """Relays the packets of namespace `index`, in order, between two TUN devices."""

    def __init__(self, cluster, index, mtu_bytes=32000):
        self.round_trip_s = multiprocessing.RawValue("d", 0)
        self.loss_probability = multiprocessing.RawValue("d", 0)
        self.command_prefix = cluster.get_namespace_prefix(index)
        self.descriptors = [open_tun(f"outer{index}"), open_tun(f"inner{index}")]
        holder_id = cluster.namespaces[index].pid
        options = f"mtu {mtu_bytes} txqueuelen 10000 up"
        run_shell(
            f"ip link set outer{index} {options}; ip route add 10.77.{index}.2/32 dev outer{index};"
            f"ip link set inner{index} netns {holder_id};"
            f"nsenter -t {holder_id} -n sh -ec 'ip link set inner{index} {options};"
            f"ip route replace default dev inner{index} src 10.77.{index}.2'"
        )
        self.process = multiprocessing.get_context("fork").Process(target=self.relay_packets, daemon=True)
        self.process.start()

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.kill()
        self.process.join()

    def set_conditions(self, round_trip_ms, loss_probability=0):
        self.round_trip_s.value, self.loss_probability.value = round_trip_ms / 1000, loss_probability

    def relay_packets(self):
        packets = collections.deque()
        while True:
            timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
            for source in select.select(self.descriptors, [], [], timeout_s)[0]:
                target = sum(self.descriptors) - source
                try:
                    for _ in range(64):
                        packet = os.read(source, 65536)
                        if random.random() >= self.loss_probability.value:
                            packets.append((time.monotonic() + self.round_trip_s.value / 2, target, packet))
                except BlockingIOError:
                    pass
            while packets and packets[0][0] <= time.monotonic():
                os.write(*packets.popleft()[1:])
