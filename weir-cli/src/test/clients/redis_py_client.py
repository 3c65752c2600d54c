"""Usage: python3 redis_py_client.py plain|cluster PORT

Reads commands as lines of space-separated words, and prints one reply or error for each.
"""

import os
import sys

import redis

mode, port = sys.argv[1:]
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(
    host="127.0.0.1",
    port=int(port),
    password=os.environ["WEIR_PASSWORD"],
    socket_timeout=2,
    decode_responses=True,
)
for line in sys.stdin:
    try:
        print(client.execute_command(*line.split()), flush=True)
    except redis.RedisError as error:
        print(f"error: {error!r}", flush=True)
