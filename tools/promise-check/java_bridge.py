"""The Java client, presented as a cluster of one node through JavaClientBridge.java."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from cluster import SLOT_COUNT, Cluster
from history import JAVA_CLIENT


class JavaBridge(Cluster):
    client_name = JAVA_CLIENT

    def fetch_slot_table(self):
        return [list(self.addresses.values())] * SLOT_COUNT


@contextmanager
def run_java_bridge(cluster, jar_directory, class_directory):
    """Compiles the bridge against the launcher's client, and runs it with the one in `jar_directory`, if given."""
    root = Path(cluster.launcher).resolve().parents[1]
    launcher_jars = f"{root}/lib/*:{root}/weir-cli/target/lib/*"
    source = Path(__file__).with_name("JavaClientBridge.java")
    subprocess.run(["javac", "-proc:none", "-cp", launcher_jars, "-d", class_directory, source], check=True)
    jars = f"{jar_directory}/*" if jar_directory else launcher_jars
    seeds = ",".join(f"{host}:{port}" for host, port in cluster.addresses.values())
    command = ["java", "-Xms1g", "-Xmx1g", "-cp", f"{class_directory}:{jars}", "JavaClientBridge", seeds]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment) as process:
        try:
            bridge = JavaBridge(cluster.launcher, {JAVA_CLIENT: ("127.0.0.1", int(process.stdout.readline()))}, {})
            bridge.may_lack_commands = jar_directory is not None
            yield bridge
        finally:
            process.kill()
