"""A cluster whose nodes each run in a private network namespace, for network partitions. Needs root."""
import http.client
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time

from .cluster import Cluster
from .scenario import record_fault, require_precondition, wait_until

CLIENT_PORT = 8500
SETTINGS = {
    "storage.state_cache_mib": 8,
    "storage.value_cache_mib": 8,
    "storage.block_cache_mib": 4,
    "storage.key_filter_mib": 2,
    "storage.segment_kib": 4096,
    "storage.checkpoint_kib": 16384,
}
SECRET_NAMES = ("WEIR_PASSWORD", "WEIR_OPERATOR_PASSWORD", "WEIR_PEER_SECRET")


def enter_private_namespaces():
    """Re-execute this script in new network and mount namespaces, with new random secrets."""
    if os.environ.get("NAMESPACE_OWNER_PID") != str(os.getpid()):
        require_precondition(os.geteuid() == 0, "creating network namespaces needs root")
        os.environ.update({name: secrets.token_hex(16) for name in SECRET_NAMES}, NAMESPACE_OWNER_PID=str(os.getpid()))
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    run_shell("ip link set lo up; ip address add 10.77.255.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")


def run_shell(command):
    subprocess.run(["bash", "-ec", command], check=True)


def is_stale_read(reply, acknowledged_sequence):
    """Return whether a KV.GET reply lacks acknowledged_sequence and every later one. An error reply is not stale."""
    return isinstance(reply, list) and all(int(sibling[2]) < acknowledged_sequence for sibling in reply[1])


class NamespaceCluster(Cluster):
    """Node `index` is named n<index> and listens on 10.77.<index>.2. This process's namespace is the router."""

    def __init__(self, node_count, partition_count=32, settings=None):
        super().__init__()
        self.settings = [f"{setting}={value}" for setting, value in {**SETTINGS, **(settings or {})}.items()]
        self.password, self.operator_password = os.environ["WEIR_PASSWORD"], os.environ["WEIR_OPERATOR_PASSWORD"]
        self.members, self.partition_count = list(range(node_count)), partition_count
        self.namespaces, self.blocked_links = {}, set()

    def __exit__(self, *exception):
        super().__exit__(*exception)
        for holder in self.namespaces.values():
            holder.kill()
            holder.wait()

    def form_ring(self):
        for index in self.members:
            self.start_node(index, wait=False)
        path = f"/v1/cluster/init?expect_nodes={len(self.members)}&partitions={self.partition_count}"
        require_precondition(
            wait_until(lambda: "error" not in self.call_api(0, path, "POST", 40), 90, 1), "cluster init failed"
        )
        require_precondition(self.wait_until_healthy(60), "the new cluster is not HEALTHY after 60 s")

    def get_name(self, index):
        return f"n{index}"

    def get_seeds(self):
        return ",".join("%s:%d" % self.get_address(member) for member in self.members)

    def get_address(self, index):
        return f"10.77.{index}.2", CLIENT_PORT

    def get_namespace_prefix(self, index):
        if index not in self.namespaces:
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 7200"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.namespaces[index] = holder
            run_shell(
                f"ip link add name v{index} type veth peer name eth0 netns {holder.pid};"
                f"ip address add 10.77.{index}.1/24 dev v{index}; ip link set v{index} up;"
                f"nsenter -t {holder.pid} -n sh -ec 'ip link set lo up; ip address add 10.77.{index}.2/24 dev eth0;"
                f"ip link set eth0 up; ip route add default via 10.77.{index}.1'"
            )
        return ["nsenter", "-t", str(self.namespaces[index].pid), "-n"]

    def prepare_host(self, index):
        """Set the command prefix and the environment of the node's next start."""
        self.command_prefixes[index] = self.get_namespace_prefix(index)
        self.environments[index]["WEIR_JAVA_OPTS"] = f"-Djava.io.tmpdir={self.directory}"

    def start_node(self, index, wait=True, **options):
        self.prepare_host(index)
        super().start_node(index, **options)
        return not wait or self.wait_for_ping(index)

    def kill_node(self, index, signal_number=signal.SIGKILL):
        process = self.processes.pop(index)
        process.send_signal(signal_number)
        process.wait()
        self.destroy_blocked_sockets(index)

    def destroy_blocked_sockets(self, index):
        """The kernel retransmits an exited process's data, which would cross a blocked link once it is unblocked."""
        for source, target in self.blocked_links:
            if source == index:
                command = [*self.get_namespace_prefix(index), "ss", "-tnH", "dst", f"10.77.{target}.2"]
                subprocess.run([*command, "--kill"], check=True, stdout=subprocess.DEVNULL)
                remaining = subprocess.check_output([*command], text=True)
                assert not remaining, remaining

    def copy_data_directory(self, index, copy_name):
        """Take a crash-consistent copy. A running node is paused during the copy."""
        is_running = index in self.processes
        shutil.rmtree(self.directory / copy_name, ignore_errors=True)
        if is_running:
            self.pause_node(index)
            time.sleep(0.1)
        subprocess.run(["cp", "-a", self.get_data_directory(index), self.directory / copy_name], check=True)
        if is_running:
            self.resume_node(index)

    def replace_data_directory(self, index, copy_name=None):
        """Replace a stopped node's directory with copy_name, or with an empty directory if it is None."""
        shutil.rmtree(self.get_data_directory(index), ignore_errors=True)
        if copy_name:
            subprocess.run(["cp", "-a", self.directory / copy_name, self.get_data_directory(index)], check=True)

    def block_links(self, sources, targets, one_way=False):
        record_fault()
        links = {(source, target) for source in sources for target in targets if source != target}
        links |= set() if one_way else {(target, source) for source, target in links}
        self.change_rules("add", links - self.blocked_links)
        self.blocked_links |= links

    def unblock_links(self):
        self.change_rules("del", self.blocked_links)
        self.blocked_links = set()

    @staticmethod
    def change_rules(action, links):
        rules = "".join(
            f"rule {action} from 10.77.{source}.2 to 10.77.{target}.2 blackhole\n" for source, target in links
        )
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)

    def call_api(self, index, path, method="GET", timeout_s=12):
        try:
            return super().call_api(index, path, method, timeout_s)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"error": "TRANSPORT", "message": repr(error)}

    def is_healthy(self):
        status = self.get_status(self.members[0])
        if "nodes" not in status:
            return False
        return (
            sorted(node["name"] for node in status["nodes"] if node["state"] == "healthy")
            == sorted(node["name"] for node in status["nodes"])
            == sorted(f"n{index}" for index in self.members)
            and not status["health"]
            and self.call_api(self.members[0], "/v1/transfers").get("transfers") == []
        )

    def wait_until_healthy(self, timeout_s):
        return wait_until(self.is_healthy, timeout_s, 0.5)

    def locate_replicas(self, index, keys):
        replies = self.execute_pipeline(index, [("KV.REPLICAS", key) for key in keys])
        return {key: [int(name[1:]) for name in reply] for key, reply in zip(keys, replies)}
