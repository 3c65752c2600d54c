#!/usr/bin/env python3
"""Shows the status of the first vehicles and the history of vehicle 0, and adds a job to it."""

import argparse
import time

import redis

from connection import open_client

HISTORY_LENGTH_MS = 20 * 60_000


def print_statuses(client, vehicle_count):
    keys = [f"vehicle:{{{vehicle_id}}}:status" for vehicle_id in range(vehicle_count)]
    # KV.MGET goes to the node of its first key, which answers for keys of any slots.
    replies = client.execute_command("KV.MGET", *keys)
    for vehicle_id, reply in enumerate(replies):
        if isinstance(reply, redis.ResponseError):
            status = f"unknown ({reply})"
        else:
            _, siblings, _ = reply
            status = siblings[0][0] if siblings else "no status"
        print(f"vehicle {vehicle_id}: {status}")


def print_history(client, vehicle_id):
    """Prints the vehicle's recent reports, newest first."""
    prefix = f"vehicle:{{{vehicle_id}}}:report:"
    start_ms = time.time_ns() // 1_000_000 - HISTORY_LENGTH_MS
    query = (vehicle_id, "PREFIX", prefix, "FROM", f"{prefix}{start_ms:013}", "ORDER", "DESC")
    position = ()
    while True:
        cursor, entries = client.execute_command("KV.RANGE", *query, *position)
        for key, (_, siblings, _) in entries:
            for report, *_ in siblings:
                print(key, report)
        if cursor is None:  # Only this ends the range. A page before it can be empty.
            return
        position = ("CURSOR", cursor)


def add_job(client, vehicle_id, job):
    """Returns the vehicle's jobs, including `job`. They are stored one per line."""
    key = f"vehicle:{{{vehicle_id}}}:jobs"
    context, siblings, _ = client.execute_command("KV.GET", key)
    # Dispatchers that wrote at the same time left one sibling each. Their union loses no job.
    jobs = sorted({job}.union(*(value.split("\n") for value, *_ in siblings)) - {""})
    # The context replaces only the siblings read above. A concurrent write stays as a new one.
    client.execute_command("KV.PUT", key, "\n".join(jobs), "CONTEXT", context)
    return jobs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of any node")
    parser.add_argument("vehicle_count", type=int)
    parser.add_argument("job")
    options = parser.parse_args()
    with open_client(options.address) as client:
        print_statuses(client, options.vehicle_count)
        print_history(client, 0)
        print("jobs of vehicle 0:", ", ".join(add_job(client, 0, options.job)))


if __name__ == "__main__":
    main()
