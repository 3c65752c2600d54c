#!/usr/bin/env python3
"""Shows the status of the first vehicles, and adds a job to vehicle 0, through redis-py."""

import argparse
import os

import redis


def print_statuses(client, vehicle_count):
    keys = [f"vehicle:{{{vehicle_id}}}:status" for vehicle_id in range(vehicle_count)]
    # Any node answers KV.MGET for keys of any slots.
    replies = client.execute_command("KV.MGET", *keys, target_nodes=client.get_random_node())
    for vehicle_id, reply in enumerate(replies):
        if isinstance(reply, redis.ResponseError):
            status = f"unknown ({reply})"
        else:
            _, siblings, _ = reply
            status = siblings[0][0] if siblings else "no report"
        print(f"vehicle {vehicle_id}: {status}")


def add_job(client, vehicle_id, job):
    """Returns the vehicle's jobs, including `job`. They are stored one per line."""
    key = f"vehicle:{{{vehicle_id}}}:jobs"
    context, siblings, _ = client.execute_command("KV.GET", key)
    # Dispatchers that wrote at the same time left one sibling each. Their union loses no job.
    jobs = sorted({job}.union(*(value.splitlines() for value, *_ in siblings)))
    # The context replaces only the siblings read above. A concurrent write stays as a new one.
    client.execute_command("KV.PUT", key, "\n".join(jobs), "CONTEXT", context)
    return jobs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of any node")
    parser.add_argument("vehicle_count", type=int)
    parser.add_argument("job")
    options = parser.parse_args()
    client = redis.RedisCluster.from_url(
        f"redis://{options.address}",
        password=os.environ.get("WEIR_PASSWORD"),
        socket_timeout=2,
        decode_responses=True,
    )
    print_statuses(client, options.vehicle_count)
    print("jobs of vehicle 0:", ", ".join(add_job(client, 0, options.job)))


if __name__ == "__main__":
    main()
