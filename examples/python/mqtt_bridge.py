#!/usr/bin/env python3
"""Stores the JSON reports that vehicles publish to fleet/ID/report with QoS 1.

The broker gets a report's acknowledgement only after Weir has stored it, and keeps the
unacknowledged ones in this client's session. A crash therefore repeats reports and loses none.
"""

import argparse
import json
import sys
import time

import paho.mqtt.client as mqtt
import redis

from connection import open_client
from gateway import create_report_put, is_transient

RETRY_DELAY_SECONDS = 0.5


def store_report(_bridge, weir, message):
    """paho sends the acknowledgement when this function returns, and none if it raises."""
    vehicle_id = message.topic.split("/")[1]
    try:
        put = create_report_put(vehicle_id, int(json.loads(message.payload)["time_ms"]), message.payload)
    except (ValueError, KeyError, TypeError, OverflowError, RecursionError) as error:
        print(f"skipped a report on {message.topic}: {error!r}", file=sys.stderr)
        return
    while True:
        try:
            weir.execute_command("KV.PUT", *put, "LATEST", f"vehicle:{{{vehicle_id}}}:status")
            return
        except redis.RedisError as error:
            if is_invalid_report(error):
                print(f"skipped a report on {message.topic}: {error}", file=sys.stderr)
                return
            if not is_transient(error):
                raise
            print(f"retrying: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def is_invalid_report(error):
    """redis-py removes the code ERR from its message."""
    return str(error).startswith(("SUPERSEDED", "SIBLINGS", "TOOLARGE", "SEQ ", "the key and the LATEST key"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a proxy, or of any node")
    parser.add_argument("broker", help="HOST:PORT of the MQTT broker")
    parser.add_argument("--client-id", default="weir-bridge", help="names the session at the broker")
    options = parser.parse_args()
    host, _, port = options.broker.rpartition(":")
    with open_client(options.address, redis.Redis) as weir:
        bridge = mqtt.Client(client_id=options.client_id, clean_session=False, userdata=weir)
        bridge.on_connect = lambda *_: bridge.subscribe("fleet/+/report", qos=1)
        bridge.on_subscribe = lambda *_: print("subscribed", flush=True)
        bridge.on_message = store_report
        bridge.connect(host, int(port))
        bridge.loop_forever()


if __name__ == "__main__":
    main()
