"""Connects the examples to a cluster through an unmodified redis-py."""

import contextlib
import os
import sys

import redis


@contextlib.contextmanager
def open_client(address):
    """Yields a client of the node at `address`. A failure ends the program with its cause."""
    trust_file = os.environ.get("WEIR_TRUST_FILE")
    url = f"{'rediss' if trust_file else 'redis'}://{address}"
    options = {"password": os.environ.get("WEIR_PASSWORD"), "socket_timeout": 2}
    if trust_file:
        options.update(ssl_ca_certs=trust_file, ssl_check_hostname=True)
    try:
        # A plain client names the cause of a failed connection, and the cluster client does not.
        redis.Redis.from_url(url, **options).ping()
        yield redis.RedisCluster.from_url(url, decode_responses=True, **options)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        sys.exit(f"{address}: {error}")
