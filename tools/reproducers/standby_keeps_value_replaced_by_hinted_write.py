#!/usr/bin/env python3
"""A standby keeps, for ever, a value that an acknowledged higher sequence has replaced or deleted in the primary.

A network partition separates n0 and n1 from the other three nodes. Sequence 3 of each key, a value or a delete, gets
HINTED on that side. 8 s later, the delayed sequence 2 gets OK on the other side, and the link copies it. After healing,
the primary has only sequence 3. The standby must agree once `replication wait` succeeds.
--control sends sequence 2 before sequence 3, in the same partition.
"""
import time

from lib.backup_support import Link, compare_values, read_values, share_secrets, write_until_acknowledged
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

MINORITY, MAJORITY = [0, 1], [2, 3, 4]
DELAY_S = 8


def run_scenario():
    with NamespaceCluster(5, 16) as primary, Cluster() as standby, Link(primary, standby) as link:
        share_secrets(standby)
        primary.form_ring()
        standby.form_cluster(3, 8, 90)
        replicas = primary.locate_replicas(0, build_keys("vehicle", 400))
        keys = [key for key, nodes in replicas.items() if len(set(nodes) & set(MINORITY)) == 1]
        replaced_keys, deleted_keys = keys[::2], keys[1::2]
        write_until_acknowledged(primary, 2, [("KV.PUT", key, "report 1", "WRITER", "w", "SEQ", 1) for key in keys])
        link.start_process()
        link.require_wait()

        def write_higher_sequence():
            commands = [("KV.PUT", key, "report 3", "WRITER", "w", "SEQ", 3) for key in replaced_keys]
            commands += [("KV.DEL", key, "WRITER", "w", "SEQ", 3) for key in deleted_keys]
            write_until_acknowledged(primary, 0, commands, ("HINTED",))

        def write_lower_sequence():
            write_until_acknowledged(primary, 2, [("KV.PUT", key, "report 2", "WRITER", "w", "SEQ", 2) for key in keys])

        primary.block_links(MINORITY, MAJORITY)
        first, second = (write_lower_sequence, write_higher_sequence)[:: 1 if IS_CONTROL else -1]
        first()
        time.sleep(DELAY_S)
        second()
        # The link needs a quorum for all slots of a stream, so only some streams follow during the partition.
        time.sleep(DELAY_S)
        copied_count = sum(values == [b"report 2"] for values in read_values(standby, "n0", keys).values())
        log_message(f"the standby has sequence 2 for {copied_count} of {len(keys)} keys")
        require_precondition(copied_count > 0, "the link copied no key during the partition")
        primary.unblock_links()
        require_precondition(primary.wait_until_healthy(90), "the primary is not HEALTHY after healing")
        primary.require_cli(2, "status", "--wait")
        expected = {**{key: [b"report 3"] for key in replaced_keys}, **{key: [] for key in deleted_keys}}
        require_precondition(read_values(primary, 2, keys) == expected, "the primary does not show sequence 3 alone")
        link.require_wait()
        actual = read_values(standby, "n0", keys)
        return compare_values("replaced keys", actual, {key: expected[key] for key in replaced_keys}) + compare_values(
            "deleted keys", actual, {key: expected[key] for key in deleted_keys}
        )


enter_private_namespaces()
run_main(run_scenario)
