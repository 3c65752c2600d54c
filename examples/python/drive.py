#!/usr/bin/env python3
"""Drives simulated vehicles in circles around Berlin, and overwrites each one's position every second."""

import argparse
import json
import math
import random
import time

import redis

from connection import open_client
from gateway import PIPELINE_DEPTH, put_with_retries


def create_position_put(vehicle_id, time_ms):
    route = random.Random(vehicle_id)
    angle = route.uniform(0, math.tau) + time_ms / route.uniform(5_000, 20_000)
    position = {
        "latitude": round(route.gauss(52.52, 0.04) + 0.03 * math.sin(angle), 5),
        "longitude": round(route.gauss(13.40, 0.07) + 0.05 * math.cos(angle), 5),
    }
    identity = ("WRITER", f"vehicle-{vehicle_id}", "SEQ", time_ms)
    return (f"vehicle:{{{vehicle_id}}}:position", json.dumps(position), *identity)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a proxy, or of any node")
    parser.add_argument("vehicle_count", type=int)
    parser.add_argument("duration_seconds", type=int)
    options = parser.parse_args()
    with open_client(options.address, redis.Redis) as client:
        for _ in range(options.duration_seconds):
            time_ms = time.time_ns() // 1_000_000
            puts = [create_position_put(vehicle_id, time_ms) for vehicle_id in range(options.vehicle_count)]
            for index in range(0, len(puts), PIPELINE_DEPTH):
                put_with_retries(client, puts[index : index + PIPELINE_DEPTH])
            time.sleep(1)


if __name__ == "__main__":
    main()
