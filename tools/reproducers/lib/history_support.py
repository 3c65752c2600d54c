"""Shared steps of the scripts in which a node returns with an unacknowledged higher sequence."""
import time

from .harness import IS_CONTROL, log_message, require_precondition, wait_until


def get_values(reply):
    return reply if isinstance(reply, str) else sorted(sibling[0].decode() for sibling in reply[1])


def select_nodes(cluster, key):
    """Return (replicas, other nodes) of key."""
    replicas = cluster.locate_replicas(cluster.members[0], [key])[key]
    return replicas, [index for index in cluster.members if index not in replicas]


def store_unacknowledged_writes(cluster, node, keys, sequence):
    """Cut node off, and send it writes that get UNAVAILABLE but stay on its disk."""
    cluster.block_links([node], cluster.members)
    replies = cluster.execute_pipeline(
        node, [("KV.PUT", key, "unacknowledged", "WRITER", "tracker", "SEQ", sequence) for key in keys]
    )
    require_precondition(
        all(reply.startswith("UNAVAILABLE") for reply in replies), f"isolated writes got {set(replies)}"
    )
    require_precondition(
        wait_until(lambda: count_local_copies(cluster, node, keys, "unacknowledged") == len(keys), 5),
        f"n{node} did not store the unacknowledged writes",
    )
    time.sleep(4)  # The peers close their connections, so TCP cannot deliver the writes after the links return.


def count_local_copies(cluster, node, keys, value):
    return sum(
        value in get_values(reply) for reply in cluster.execute_pipeline(node, [("KV.LOCAL", key) for key in keys])
    )


def wait_for_watermark(cluster, nodes, timeout_s):
    """Wait until the watermarks of nodes have passed the present."""
    now_ms = time.time() * 1000

    def has_passed():
        members = cluster.call_api(nodes[0], "/v1/repair/status").get("nodes", [])
        watermarks_ms = {
            member["name"]: (member.get("repair") or {}).get("oldest_watermark_millis", 0) for member in members
        }
        return all((watermarks_ms.get(f"n{node}") or 0) > now_ms for node in nodes)

    require_precondition(wait_until(has_passed, timeout_s, 1), f"the watermark did not advance within {timeout_s} s")
    log_message("the watermark has passed the unacknowledged writes")


def restart_sequences(cluster, replicas, fallback, coordinator, keys):
    """Start fallback, which reaches only the last replica, and write sequence 1 to the other two.

    The links stay blocked.
    """
    cluster.block_links([fallback], replicas[:2])
    cluster.start_node(fallback)
    if not IS_CONTROL:
        require_precondition(
            wait_until(lambda: count_local_copies(cluster, replicas[2], keys, "unacknowledged") == len(keys), 60, 0.05),
            f"n{fallback} did not hand its writes to n{replicas[2]} within 60 s",
        )
    else:
        time.sleep(5)
    cluster.block_links([coordinator], [replicas[2]])
    replies = cluster.execute_pipeline(
        coordinator, [("KV.PUT", key, "acknowledged", "WRITER", "tracker", "SEQ", 1) for key in keys]
    )
    require_precondition(set(replies) == {"OK"}, f"the writes of sequence 1 got {set(replies)}")


def count_missing(replies):
    """Count the KV.GET replies that lack the acknowledged value. An error reply is no wrong answer."""
    return sum(not isinstance(reply, str) and "acknowledged" not in get_values(reply) for reply in replies)
