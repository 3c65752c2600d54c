"""Valkey: each node runs the primary of one shard, and replicas of the two preceding ones."""

from suite.cluster import HOST, REPLICA_COUNT

from .common import run_command
from .system import System

SETTINGS = {
    "bind": HOST,
    "appendonly": "yes",
    "appendfsync": "always",
    "save": "",
    # The default of 64 MB would fork several times in each trial.
    "auto-aof-rewrite-min-size": "1gb",
    "client-output-buffer-limit": "replica 0 0 0",
    "repl-diskless-sync-delay": "0",
    # Ends the timeouts of ValkeyAdapter.pollReplicas on an idle server.
    "hz": "500",
}


class Valkey(System):
    initial_concurrency = 3072
    warmup_seconds = 5

    def start_cluster(self):
        self.ports = []
        for index in self.node_indexes:
            for copy_index in range(REPLICA_COUNT):
                directory, port = self.get_node_directory(index) / str(copy_index), self.get_port(index, copy_index)
                directory.mkdir()
                command = ["valkey-server", "--port", port, "--dir", directory]
                command += [argument for name, value in SETTINGS.items() for argument in (f"--{name}", value)]
                if copy_index:
                    command += ["--replicaof", HOST, self.get_port(self.node_indexes[index - copy_index])]
                self.start_process(index, f"n{index}-{copy_index}", command, (HOST, port))
                self.ports.append(port)
        self.wait_for_ports()
        self.wait_for_condition("the replicas", self.are_replicas_online)
        self.wait_for_rewrites()

    def send_command(self, port, *arguments):
        return run_command("valkey-cli", "-e", "-p", port, *arguments, capture_output=True, text=True).stdout

    def are_replicas_online(self):
        replies = (self.send_command(port, "INFO", "replication") for _, port in self.list_addresses())
        return all(reply.count("state=online") == REPLICA_COUNT - 1 for reply in replies)

    def wait_for_rewrites(self):
        def is_idle(port):
            reply = self.send_command(port, "INFO", "persistence")
            return "aof_rewrite_in_progress:0" in reply and "aof_rewrite_scheduled:0" in reply

        self.wait_for_condition("the AOF rewrites", lambda: all(map(is_idle, self.ports)))

    def compact_data(self):
        """A rewrite compresses each value with LZF."""
        for port in self.ports:
            self.send_command(port, "BGREWRITEAOF")
        self.wait_for_rewrites()
