#!/usr/bin/env python3
"""The metadata log must commit over a link whose delay is below the peer timeout.

One of three voters is down. The packets from node 0 to node 1 then take 2.7 s. --control uses 2.3 s.
"""
import fcntl
import os
import queue
import struct
import sys
import threading
import time

from lib.harness import log_message, run_main
from lib.namespaces import SETTINGS, NamespaceCluster, enter_private_namespaces, run_shell

DELAY_MS = 2300 if "--control" in sys.argv else 2700
RAMP_S = 15
TIMEOUT_S = 90
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def delay_packets():
    """Route the packets through a TUN device, whose delay grows to DELAY_MS within RAMP_S."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN | IFF_NO_PI))
    packets, start_time = queue.SimpleQueue(), time.monotonic()

    def read_packets():
        while packet := os.read(device, 65536):
            now = time.monotonic()
            packets.put((now + DELAY_MS / 1000 * min(1, (now - start_time) / RAMP_S), packet))

    def write_packets():
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(device, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()
    run_shell(
        "ip link set delay0 up; echo 0 | tee /proc/sys/net/ipv4/conf/{all,delay0}/rp_filter > /dev/null;"
        "ip route add default dev delay0 table 100; ip rule add iif v0 to 10.77.1.2 table 100"
    )
    time.sleep(RAMP_S + 5)


def run_scenario():
    enter_private_namespaces()
    SETTINGS["fault_injection.enabled"] = "true"
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        cluster.kill_node(2)
        time.sleep(8)
        delay_packets()
        initial_epoch = cluster.call_api(0, "/v1/ring")["epoch"]
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            for index in (0, 1):
                log_message(cluster.call_api(index, "/v1/faults/hang-transfer?count=1", "POST", 40))
                if cluster.call_api(0, "/v1/ring")["epoch"] > initial_epoch:
                    return []
            time.sleep(1)
        return [f"no command was committed in {TIMEOUT_S} s with delay_ms={DELAY_MS}"]


if __name__ == "__main__":
    run_main(run_scenario)
