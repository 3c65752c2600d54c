"""Cassandra with a synced commit log. CassandraAdapter.java has the schema."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from .common import run_command
from .system import System

# 32 write threads, the peak configuration, limit a node with 20 ms syncs to 1,600 writes/s.
SLOW_DISK_WRITE_THREADS = 128
OPENED_PACKAGES = {
    "java.base": [
        *("java.io", "java.lang", "java.lang.module", "java.lang.reflect", "java.math", "java.net", "java.nio"),
        *("java.util", "java.util.concurrent", "java.util.concurrent.atomic", "sun.nio.ch"),
        *(f"jdk.internal.{name}" for name in ("loader", "math", "misc", "module", "ref", "reflect", "util.jar")),
    ],
    "java.management": ["com.sun.jmx.remote.security"],
    "java.management.rmi": ["com.sun.jmx.remote.internal.rmi"],
    "java.rmi": ["sun.rmi.registry", "sun.rmi.server"],
    "java.sql": ["java.sql"],
    "jdk.management": ["com.sun.management.internal"],
}
SERVER_OPTIONS = [
    *("-Xss256k", "-XX:MaxDirectMemorySize=4G", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages", "-XX:+UseG1GC"),
    *("-XX:+ParallelRefProcEnabled", "-XX:MaxTenuringThreshold=2", "-XX:G1HeapRegionSize=16m"),
    *("-XX:MaxGCPauseMillis=300", "-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=50"),
    *("-XX:InitiatingHeapOccupancyPercent=70", "-Djdk.attach.allowAttachSelf=true"),
    *("-Dio.netty.tryReflectionSetAccessible=true", "-Djava.net.preferIPv4Stack=true"),
    *("-Djava.rmi.server.hostname=127.0.0.1", "-Dcassandra-foreground=yes"),
    "-Dcassandra.skip_wait_for_gossip_to_settle=0",
]
SETTINGS = {
    "cluster_name": "comparison",
    "partitioner": "org.apache.cassandra.dht.Murmur3Partitioner",
    "endpoint_snitch": "SimpleSnitch",
    "num_tokens": 1,
    "auto_bootstrap": False,
    "crypto_provider": {"class_name": "org.apache.cassandra.security.JREProvider"},
    "storage_compatibility_mode": "NONE",
    "commitlog_sync": "batch",
    "commitlog_disk_access_mode": "direct",
    "commitlog_total_space": "1024MiB",
    "memtable": {"configurations": {"trie": {"class_name": "TrieMemtable"}, "default": {"inherits": "trie"}}},
    "memtable_allocation_type": "offheap_objects",
    "memtable_offheap_space": "2048MiB",
    "flush_compression": "table",
    "sstable": {"selected_format": "bti"},
    "default_compaction": {"class_name": "UnifiedCompactionStrategy", "parameters": {"scaling_parameters": "T4"}},
    "uuid_sstable_identifiers_enabled": True,
    "column_index_size": "4KiB",
    "key_cache_size": "0MiB",
    "trickle_fsync": True,
    "auto_snapshot": False,
    "internode_compression": "none",
    "concurrent_writes": 32,
    "native_transport_max_threads": 256,
}
LOG_SETTINGS = """<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%date{ISO8601} %level [%thread] %logger{0} %msg%n</pattern></encoder>
  </appender>
  <root level="INFO"><appender-ref ref="console"/></root>
</configuration>
"""


class Cassandra(System):
    initial_concurrency = 384
    # The preceding reports take about two minutes, and compile the same code.
    warmup_seconds = 20

    def list_addresses(self):
        return [(f"127.0.0.{101 + index}", self.get_port(0)) for index in self.node_indexes]

    def get_java_command(self):
        return [
            *("java", "-XX:-UsePerfData", "-cp", f"{self.options.cache_directory}/cassandra/*"),
            *(
                f"--add-opens={module}/{name}=ALL-UNNAMED"
                for module, names in OPENED_PACKAGES.items()
                for name in names
            ),
            *(f"-D{name}={self.directory}" for name in ("java.io.tmpdir", "jna.tmpdir", "user.home")),
            f"-Dlogback.configurationFile={self.directory}/logback.xml",
        ]

    def write_settings(self, index):
        hosts = [host for host, _ in self.list_addresses()]
        seed_provider = {
            "class_name": "org.apache.cassandra.locator.SimpleSeedProvider",
            "parameters": [{"seeds": ",".join(hosts[:2])}],
        }
        settings = {
            **SETTINGS,
            "initial_token": str(1 - 2**63 + index * (2**64 // len(hosts))),
            "listen_address": hosts[index],
            "rpc_address": hosts[index],
            "native_transport_port": self.get_port(0),
            "storage_port": self.get_port(0, 1),
            "seed_provider": [seed_provider],
        }
        settings_file = self.directory / f"output/n{index}.yaml"
        settings_file.write_text(json.dumps(settings, indent=2))
        return settings_file

    def start_cluster(self):
        (self.directory / "logback.xml").write_text(LOG_SETTINGS)
        heap_size = "1g" if self.options.small else "4g"
        (agent_file,) = (self.options.cache_directory / "cassandra").glob("jamm-*.jar")
        for index, address in enumerate(self.list_addresses()):
            directory = self.get_node_directory(index)
            (directory / "triggers").mkdir()
            command = [
                *(*self.get_java_command(), *SERVER_OPTIONS, f"-Xms{heap_size}", f"-Xmx{heap_size}"),
                *(f"-javaagent:{agent_file}", f"-Dcassandra.config={self.write_settings(index).as_uri()}"),
                *(f"-Dcassandra.storagedir={directory}", f"-Dcassandra.triggers_dir={directory}/triggers"),
                f"-Dcassandra.jmx.local.port={self.get_port(index, 2)}",
                "org.apache.cassandra.service.CassandraDaemon",
            ]
            self.start_process(index, f"n{index}", command, address)
        self.wait_for_ports()
        self.wait_for_condition(
            "gossip", lambda: all(text.count("\nUN ") == len(self.node_cpus) for text in self.run_nodetool("status"))
        )

    def run_nodetool(self, *arguments, check=True):
        """Runs on every node at once, and returns the outputs."""

        def run_on_node(index):
            command = ["nice", *self.get_java_command(), "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
            command += ["org.apache.cassandra.tools.NodeTool", "-h", "127.0.0.1", "-p", self.get_port(index, 2)]
            return run_command(*command, *arguments, check=check, capture_output=True, text=True).stdout

        with ThreadPoolExecutor(len(self.node_cpus)) as pool:
            return list(pool.map(run_on_node, self.node_indexes))

    def compact_data(self):
        def are_compactions_done():
            return all(re.search(r"^pending tasks\s+0\b", text, re.M) for text in self.run_nodetool("compactionstats"))

        self.run_nodetool("flush", "fleet")
        self.wait_for_condition("the compactions", are_compactions_done)

    def list_fixed_files(self):
        return self.directory.glob("data/*/commitlog/*")

    def prepare_slow_disk(self):
        self.run_nodetool("setconcurrency", "MutationStage", SLOW_DISK_WRITE_THREADS)

    def run_repair(self):
        # Repair sessions time out under overload; that is a result, and the run goes on.
        self.run_nodetool("repair", "--full", "-pr", "fleet", "latest", check=False)
