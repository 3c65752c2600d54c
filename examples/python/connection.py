"""Connects the examples to a cluster through an unmodified redis-py."""

import contextlib
import os
import sys
import time

import redis

REFRESH_INTERVAL_SECONDS = 10


class ClusterClient(redis.RedisCluster):
    """Sends a KV.PUT without a writer once, and refreshes the slot table periodically.

    RedisCluster repeats a command after a timeout, and each such attempt is a new write, which can
    take effect after a later delete. Version 4.3 has no option that turns those retries off.
    It refreshes its table only after an error, so it would keep a slow node and ignore new ones.
    """

    refresh_time = None

    def __deepcopy__(self, _memo):
        """Version 4.3 copies the client after a node fails, and cannot copy its locks."""
        return self

    def refresh_slots_if_due(self):
        now = time.monotonic()
        if self.refresh_time is None:  # The constructor has just loaded the table.
            self.refresh_time = now
        elif now - self.refresh_time >= REFRESH_INTERVAL_SECONDS:
            self.refresh_time = now
            self.nodes_manager.initialize()

    def execute_command(self, *arguments, **options):
        self.refresh_slots_if_due()
        if arguments[0] != "KV.PUT" or "WRITER" in arguments[3::2]:
            return super().execute_command(*arguments, **options)
        try:
            return self.execute_once(*arguments, **options)
        except redis.exceptions.MovedError:  # The node stored nothing.
            self.nodes_manager.initialize()
            return self.execute_once(*arguments, **options)
        except (redis.ConnectionError, redis.TimeoutError):
            self.nodes_manager.initialize()  # Routes later commands by the current slot table.
            raise

    def execute_once(self, *arguments, **options):
        node = self.get_node_from_key(arguments[1])
        return self.get_redis_connection(node).execute_command(*arguments, **options)


@contextlib.contextmanager
def open_client(address, client_class=ClusterClient, decode_responses=True):
    """Yields a client of the node or proxy at `address`. A failure ends the program with its cause."""
    trust_file = os.environ.get("WEIR_TRUST_FILE")
    url = f"{'rediss' if trust_file else 'redis'}://{address}"
    options = {"password": os.environ.get("WEIR_PASSWORD"), "socket_timeout": 2}
    if trust_file:
        options.update(ssl_ca_certs=trust_file, ssl_check_hostname=True)
    try:
        # A plain client names the cause of a failed connection, and the cluster client does not.
        # Its timeout includes the TLS handshake, and the first one of a server is slow.
        redis.Redis.from_url(url, **{**options, "socket_timeout": 10}).ping()
        yield client_class.from_url(url, decode_responses=decode_responses, **options)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        sys.exit(f"{address}: {error}")
