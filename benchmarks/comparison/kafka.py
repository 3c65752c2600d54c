"""Kafka brokers, of which the first is also the controller. KafkaAdapter.java has the topic's settings."""

from suite.cluster import HOST

from .common import run_command
from .system import System

CLUSTER_ID = "Y29tcGFyaXNvbi1rYWZrYQ"
# Those of kafka-run-class.sh, and huge pages.
JAVA_OPTIONS = [
    *("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35"),
    *("-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages", "-XX:-UsePerfData"),
]


class Kafka(System):
    initial_concurrency = 3072
    warmup_seconds = 25

    def write_settings(self, index):
        listener, controller_address = f"PLAINTEXT://{HOST}:{self.get_port(index)}", f"{HOST}:{self.get_port(0, 1)}"
        settings = {
            "node.id": index,
            "process.roles": "broker" if index else "broker,controller",
            "listeners": listener if index else f"{listener},CONTROLLER://{controller_address}",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"0@{controller_address}",
            "log.dirs": self.get_node_directory(index),
            "log.initial.task.delay.ms": 0,
            "log.retention.check.interval.ms": 2000,
            # The kernel sizes the socket buffers.
            "socket.send.buffer.bytes": -1,
            "socket.receive.buffer.bytes": -1,
            "replica.socket.receive.buffer.bytes": -1,
            "replica.fetch.max.bytes": 8 << 20,
        }
        settings_file = self.directory / f"output/n{index}.properties"
        settings_file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        return settings_file

    def start_cluster(self):
        heap_size = "512m" if self.options.small else "4g"
        java = ["java", f"-Djava.io.tmpdir={self.directory}", "-cp", f"{self.options.cache_directory}/kafka/*"]
        for index, address in enumerate(self.list_addresses()):
            settings_file = self.write_settings(index)
            format_command = [*java, "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", settings_file]
            run_command(*format_command, capture_output=True, text=True)
            command = [*java, f"-Xms{heap_size}", f"-Xmx{heap_size}", *JAVA_OPTIONS, "kafka.Kafka", settings_file]
            self.start_process(index, f"n{index}", command, address)
        self.wait_for_condition(
            "the brokers to start",
            lambda: all("Kafka Server started" in process.log_file.read_text() for process in self.processes),
        )
