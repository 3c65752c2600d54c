"""Delays the packets that the nodes of a NamespaceCluster send to each other. The kernel needs no netem."""
import collections
import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import threading
import time

from .namespaces import run_shell

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


class PacketDelay:
    """Routes peer packets through a TUN device, which returns each after delay_s, or up to that if is_random.

    Each flow stays in order.
    """

    def __init__(self, cluster, is_random=False):
        self.delay_s = 0
        self.is_random = is_random
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN | IFF_NO_PI))
        threading.Thread(target=self.forward_packets, daemon=True).start()
        run_shell(
            "ip link set delay0 txqueuelen 10000 up; echo 0 | tee /proc/sys/net/ipv4/conf/{all,delay0}/rp_filter > /dev/null;"
            + "".join(f"ip rule add iif v{node} table 100 priority 32000;" for node in cluster.members)
        )

    def set_delay(self, delay_s):
        if bool(delay_s) != bool(self.delay_s):
            run_shell(f"ip route {'add' if delay_s else 'del'} default dev delay0 table 100")
        self.delay_s = delay_s

    def forward_packets(self):
        queue, last_due_s, counter = [], collections.defaultdict(float), itertools.count()
        while True:
            if select.select([self.device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
                packet = os.read(self.device, 65536)
                flow = packet[12:24]
                delay_s = random.uniform(0, self.delay_s) if self.is_random else self.delay_s
                last_due_s[flow] = max(last_due_s[flow], time.monotonic() + delay_s)
                heapq.heappush(queue, (last_due_s[flow], next(counter), packet))
            while queue and queue[0][0] <= time.monotonic():
                os.write(self.device, heapq.heappop(queue)[2])
