#!/usr/bin/env python3
"""Stores one simulated report for each vehicle, or a change of one vehicle's status.

It sends pipelines on one plain connection, and leaves routing and failover to `weir proxy`.
"""

import argparse
import random
import sys
import time

import redis

from connection import open_client

REPORT_TTL_SECONDS = 6 * 3600  # What the disks of the sizing guide in docs/deployment.md hold.
PIPELINE_DEPTH = 500
MAX_ATTEMPT_COUNT = 8


def store_reports(client, vehicle_count):
    for first_id in range(0, vehicle_count, PIPELINE_DEPTH):
        puts = [
            create_report_put(vehicle_id, time.time_ns() // 1_000_000, f"speed={random.randrange(90)}")
            for vehicle_id in range(first_id, min(first_id + PIPELINE_DEPTH, vehicle_count))
        ]
        put_with_retries(client, puts)


def create_report_put(vehicle_id, report_time_ms, report):
    # One key per report. The hash tag keeps a vehicle's keys together, and the fixed width sorts
    # them by time, so a range read finds both the history and the latest report.
    key = f"vehicle:{{{vehicle_id}}}:report:{report_time_ms:013}"
    # With a writer and a sequence, a retry adds no sibling.
    identity = ("WRITER", f"vehicle-{vehicle_id}", "SEQ", report_time_ms)
    return (key, report, *identity, "TTL", REPORT_TTL_SECONDS)


def store_status(client, vehicle_id, epoch, sequence, status):
    """The tracker counts its status changes in `sequence`, and its resets in `epoch`."""
    # A newer status replaces an older one in any order of arrival, with no read.
    identity = ("WRITER", f"vehicle-{vehicle_id}", "EPOCH", epoch, "SEQ", sequence)
    try:
        put_with_retries(client, [(f"vehicle:{{{vehicle_id}}}:status", status, *identity)])
    except redis.ResponseError as error:
        if not str(error).startswith("SUPERSEDED"):
            raise
        # Only the tracker knows whether it was reset. If the gateway raised the epoch by itself, a
        # late message would replace a newer status.
        sys.exit(f"{error}\nIf the tracker's counter was reset, send again with a higher EPOCH.")


def put_with_retries(client, puts):
    """Sends `puts` as one pipeline, and repeats those that have failed transiently."""
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
        pipeline = client.pipeline(transaction=False)
        for put in puts:
            pipeline.execute_command("KV.PUT", *put)
        try:
            replies = pipeline.execute(raise_on_error=False)
        except (redis.ConnectionError, redis.TimeoutError) as error:
            replies = [error] * len(puts)
        failures = [(put, reply) for put, reply in zip(puts, replies) if isinstance(reply, redis.RedisError)]
        if not failures:
            return
        for _, error in failures:
            if attempt == MAX_ATTEMPT_COUNT or not is_transient(error):
                raise error
        puts = [put for put, _ in failures]
        time.sleep(random.uniform(0, 0.05 * 2**attempt))


def is_transient(error):
    return isinstance(error, (redis.ConnectionError, redis.TimeoutError)) or str(error).startswith(
        ("OVERLOADED", "UNAVAILABLE")
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a proxy, or of any node")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("reports").add_argument("vehicle_count", type=int)
    status_parser = commands.add_parser("status")
    for name in ("vehicle_id", "epoch", "sequence"):
        status_parser.add_argument(name, type=int)
    status_parser.add_argument("text")
    options = parser.parse_args()
    with open_client(options.address, redis.Redis) as client:
        if options.command == "reports":
            store_reports(client, options.vehicle_count)
            print(f"stored the reports of {options.vehicle_count} vehicles")
        else:
            store_status(client, options.vehicle_id, options.epoch, options.sequence, options.text)
            print(f"stored the status of vehicle {options.vehicle_id}")


if __name__ == "__main__":
    main()
