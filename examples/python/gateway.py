#!/usr/bin/env python3
"""Stores simulated vehicle reports through redis-py: the latest state, and a day of history."""

import argparse
import os
import random
import time

import redis

HISTORY_TTL_SECONDS = 86_400
MAX_ATTEMPT_COUNT = 8


def store_report(client, vehicle_id, report_time_ms, report):
    # The vehicle is the writer and the report time its sequence. A newer report replaces an
    # older one in any order of arrival, with no read, and a retry changes nothing.
    identity = ("WRITER", f"vehicle-{vehicle_id}", "SEQ", report_time_ms)
    prefix = f"vehicle:{{{vehicle_id}}}"  # The hash tag keeps a vehicle's keys on the same nodes.
    put_with_retries(client, f"{prefix}:status", report, *identity)
    history_key = f"{prefix}:history:{report_time_ms}"
    put_with_retries(client, history_key, report, *identity, "TTL", HISTORY_TTL_SECONDS)


def put_with_retries(client, *arguments):
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        try:
            client.execute_command("KV.PUT", *arguments)
            return
        except redis.RedisError as error:
            if str(error).startswith("SUPERSEDED"):
                return  # A newer report is already stored.
            if attempt == MAX_ATTEMPT_COUNT or not is_transient(error):
                raise
        time.sleep(random.uniform(0, 0.05 * 2**attempt))


def is_transient(error):
    return isinstance(error, (redis.ConnectionError, redis.TimeoutError)) or str(error).startswith(
        ("OVERLOADED", "UNAVAILABLE")
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of any node")
    parser.add_argument("vehicle_count", type=int)
    options = parser.parse_args()
    client = redis.RedisCluster.from_url(
        f"redis://{options.address}", password=os.environ.get("WEIR_PASSWORD"), socket_timeout=2
    )
    for vehicle_id in range(options.vehicle_count):
        report = f"speed={random.randrange(90)}"
        store_report(client, vehicle_id, time.time_ns() // 1_000_000, report)
    print(f"stored the reports of {options.vehicle_count} vehicles")


if __name__ == "__main__":
    main()
