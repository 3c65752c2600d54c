"""Reads every acknowledged write back: from each replica's own copy, or through a quorum."""

import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from cluster import compute_slot
from fleet import ABSENT, INVALID
from history import Read, build_histories
from workload import parse_read

CONVERGENCE_SECONDS = 60
READ_TIMEOUT_SECONDS = 10
BATCH_SIZE = 200


def read_keys(cluster, address, command, keys, parse_reply):
    """Returns `parse_reply(key, start time, reply)` for each key. The reply is None after a network failure."""
    results = []
    try:
        with cluster.open_connection(address, READ_TIMEOUT_SECONDS) as connection:
            for offset in range(0, len(keys), BATCH_SIZE):
                batch, start = keys[offset : offset + BATCH_SIZE], time.monotonic()
                replies = connection.run_pipeline([(command, key) for key in batch], BATCH_SIZE)
                results += [parse_reply(key, start, reply) for key, reply in zip(batch, replies)]
    except OSError:
        results += [parse_reply(key, time.monotonic(), None) for key in keys[len(results) :]]
    return results


def read_copies(cluster, keys, is_local, parse_reply, is_final, deadline):
    """Returns the last result by address for each key. Repeats a read until `is_final(key, result)` or `deadline`.

    With `is_local`, it reads every replica of the current ring, without read repair. Otherwise it reads one quorum.
    """
    results = {key: {} for key in keys}
    pending_keys = list(keys)
    while True:
        slot_table = cluster.fetch_slot_table()
        keys_by_address = defaultdict(list)
        for key in pending_keys:
            addresses = slot_table[compute_slot(key)][: None if is_local else 1]
            earlier = results[key]
            results[key] = {
                each: earlier[each] for each in addresses if each in earlier and is_final(key, earlier[each])
            }
            for address in addresses:
                if address not in results[key]:
                    keys_by_address[address].append(key)
        command = "KV.LOCAL" if is_local else "KV.GET"
        with ThreadPoolExecutor() as executor:
            futures = {
                address: executor.submit(read_keys, cluster, address, command, node_keys, parse_reply)
                for address, node_keys in keys_by_address.items()
            }
        for address, future in futures.items():
            for key, result in zip(keys_by_address[address], future.result()):
                results[key][address] = result
        pending_keys = [key for key in pending_keys if not all(is_final(key, each) for each in results[key].values())]
        if not pending_keys or time.monotonic() > deadline:
            return results
        time.sleep(0.5)


def read_fleet(cluster, log, required, is_local, deadline):
    """Returns the observations for `check_observations`. A wrong answer is never read again."""
    key_ids = {log.format_key(key_id): key_id for key_id in required}

    def is_final(key, result):
        _, sequence = result
        return sequence == INVALID or sequence >= (required[key_ids[key]] if is_local else ABSENT)

    results = read_copies(
        cluster,
        key_ids,
        is_local,
        lambda _, __, reply: (time.monotonic(), log.parse_sequence(reply)),
        is_final,
        deadline,
    )
    return {key_ids[key]: [(address, *result) for address, result in copies.items()] for key, copies in results.items()}


def read_shared_keys(cluster, writes, is_local, deadline):
    """Returns reads that must reflect every acknowledged write. A failed one has the source FAILED."""
    histories = build_histories(writes) if is_local else {}

    def parse_reply(key, start, reply):
        if isinstance(reply, list):
            return parse_read(key, start, reply, "", True)
        return Read(key, start, time.monotonic(), "FAILED", [], str(reply))

    def is_final(key, read):
        if read.source == "FAILED":
            return False
        kinds = {violation.kind for violation in histories[key].check_read(read)} if is_local else set()
        return not kinds or "invented value" in kinds

    results = read_copies(cluster, {write.key for write in writes}, is_local, parse_reply, is_final, deadline)
    for copies in results.values():
        for (host, port), read in copies.items():
            read.node = f"{host}:{port} {read.node}".strip()
    return [read for copies in results.values() for read in copies.values()]
