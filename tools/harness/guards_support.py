"""Loads keys, and repeats the writes that an overloaded node refuses."""

from .scenario import build_put, count_reply_codes, require_precondition, wait_until


def load_keys(cluster, node, keys, value_bytes=1000):
    for offset in range(0, len(keys), 500):
        commands = [build_put(key, value_bytes=value_bytes) for key in keys[offset : offset + 500]]
        is_stored = wait_until(
            lambda: set(count_reply_codes(cluster.execute_pipeline(node, commands))) <= {"OK", "HINTED"}, 20
        )
        require_precondition(is_stored, f"the writes through {node} failed for 20 s")
