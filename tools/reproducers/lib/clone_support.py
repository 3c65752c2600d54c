"""A 5-node namespace cluster in which a second machine (index 9) can run under a member's name."""

from .harness import build_keys, log_message, wait_until
from .membership_support import TopologyCluster
from .namespaces import run_shell

CLONE = 9


class CloneCluster(TopologyCluster):
    def __init__(self, node_count=5, settings=None):
        super().__init__(node_count, 16, settings)

    def select_nodes(self, key_count):
        """Return two replicas, a third node, and keys that both replicas own."""
        original, partner = 3, 4
        located = self.locate_replicas(0, build_keys("vehicle", key_count))
        return original, partner, [key for key, replicas in located.items() if {original, partner} <= set(replicas)]

    def start_clone(self, original, has_same_address, wait=True):
        """Disconnect the machine of `original`, whose process keeps running, and start index 9 under its name."""
        run_shell(f"ip link set v{original} down")
        options = {"name": f"n{original}"}
        if has_same_address:
            prefix = " ".join(self.get_namespace_prefix(CLONE))
            run_shell(
                f"{prefix} ip address add 10.77.{original}.2/32 dev eth0;"
                f"ip route add 10.77.{original}.2/32 via 10.77.{CLONE}.2"
            )
            options["listen"] = "%s:%d" % self.get_address(original)
        self.start_node(CLONE, wait=False, **options)
        if wait:
            self.wait_for_ping(original if has_same_address else CLONE)

    def reconnect_original(self, original):
        run_shell(f"ip route del 10.77.{original}.2/32 2>/dev/null || true; ip link set v{original} up")

    def get_recorded_address(self, index):
        return next(
            (str(it.get("address")) for it in self.get_status(0).get("nodes", []) if it["name"] == f"n{index}"), ""
        )

    def wait_for_verdict(self, timeout_s):
        """Wait for DATA_LOSS, or for 8 s after HEALTHY, and return the failed checks."""
        wait_until(lambda: self.list_check_codes(0) == [] or "DATA_LOSS" in self.list_check_codes(0), timeout_s)
        wait_until(lambda: "DATA_LOSS" in self.list_check_codes(0), 8)
        return self.list_check_codes(0)

    def restore_name(self, original):
        """Give the name back to the machine of `original`, with --accept-data-loss only after a refusal."""
        if wait_until(lambda: f"10.77.{original}.2" in self.get_recorded_address(original), 10):
            return
        for options in ((), ("--accept-data-loss",)):
            result = self.run_cli(0, "node", "replace", f"n{original}", *options)
            log_message(f"node replace {options}: {result}")
            if result[0] == 0:
                return
