"""Shows which failed reads the injected outages explain."""

import unittest

from availability import FailedRead, check_failed_reads
from cluster import Outage

# The slot of "key" is 12539, in the second partition.
RINGS = [(1, (("c", "d", "e"), ("a", "b", "c")))]


def count_violations(faulty_nodes, start=10, node="e", allows_stale=False):
    read = FailedRead("key", start, start + 1, node, "RESP KV.GET", "UNAVAILABLE", allows_stale)
    outages = [Outage(name, (name, 1), 5, 5, 15) for name in faulty_nodes]
    return len(list(check_failed_reads([read], outages, RINGS)))


class AvailabilityTest(unittest.TestCase):
    def test_requires_outage_of_two_replicas(self):
        self.assertEqual([count_violations(nodes) for nodes in ("", "a", "aa", "ad", "ab")], [1, 1, 1, 1, 0])

    def test_requires_outage_of_three_replicas_for_stale_read(self):
        self.assertEqual([count_violations(nodes, allows_stale=True) for nodes in ("ab", "abc")], [1, 0])

    def test_accepts_outage_of_receiving_node(self):
        self.assertEqual([count_violations("d", node=node) for node in ("d", "Java")], [0, 1])

    def test_ignores_outage_at_another_time(self):
        self.assertEqual([count_violations("ab", start) for start in (3, 4.5, 14.5, 16)], [1, 0, 0, 1])
