"""A namespace cluster with zones and host ids, and queries of its ring."""
import collections
import time
import uuid

from .cluster import Cluster
from .history_cluster import FaultCluster
from .scenario import count_reply_codes, log_message, require_precondition, wait_until


class NamedHostCluster(Cluster):
    """Loopback nodes, each with its name as --host-id."""

    def start_node(self, node, settings=(), **options):
        super().start_node(node, settings, **{"host-id": node, **options})


class TopologyCluster(FaultCluster):
    """`zones` and `host_ids` map a node index to its --zone and --host-id."""

    def __init__(self, node_count, partition_count=32, settings=None, zones=None, host_ids=None):
        super().__init__(node_count, partition_count, settings)
        self.zones, self.host_ids = zones or {}, host_ids or {}

    def form_ring(self):
        super().form_ring()
        require_precondition(
            wait_until(lambda: self.get_leader_index(0) is not None, 30), "no metadata leader after 30 s"
        )

    def get_boot_id_path(self, index):
        return self.directory / f"{self.host_ids.get(index, index)}.boot_id"

    def prepare_host(self, index):
        """Also give the node its host's own boot id, in the node's private mount namespace."""
        super().prepare_host(index)
        path = self.get_boot_id_path(index)
        if not path.exists():
            path.write_text(f"{uuid.uuid4()}\n")
        prefix = self.command_prefixes[index]
        prefix[-2] = f"mount --bind {path} /proc/sys/kernel/random/boot_id; {prefix[-2]}"

    def remove_evidence(self, index):
        super().remove_evidence(index)
        self.get_boot_id_path(index).unlink(missing_ok=True)

    def start_node(self, index, wait=True, **options):
        if index in self.zones:
            options["zone"] = self.zones[index]
        if index in self.host_ids:
            options["host-id"] = self.host_ids[index]
        return super().start_node(index, wait, **options)

    def reboot_node(self, index):
        """Kill the node and delete its /dev/shm. The caller starts it again."""
        self.kill_node(index)
        self.remove_evidence(index)

    def get_ring(self, index):
        return self.call_api(index, "/v1/ring")

    def get_absences(self, index):
        return {absence["node"]: absence for absence in self.get_status(index).get("absences", [])}

    def get_voters(self, index):
        return sorted(int(voter["name"][1:]) for voter in self.get_status(index)["metadata"]["voters"])

    def get_leader_index(self, index):
        leader = (self.get_status(index).get("metadata") or {}).get("leader")
        return int(leader[1:]) if leader else None

    def list_check_codes(self, index):
        return sorted({check["code"] for check in self.get_status(index).get("health", [{"code": "NO_STATUS"}])})

    def put_keys(self, index, keys, sequence=1):
        """Write each key once and return {reply code: count}."""
        commands = [("KV.PUT", key, f"{key}/{sequence}", "WRITER", "vehicle", "SEQ", sequence) for key in keys]
        return count_reply_codes(self.execute_pipeline(index, commands))

    def require_ok_writes(self, index, keys):
        """Repeat the same writes until all get OK, which cold nodes may not give at once."""
        is_written = wait_until(lambda: self.put_keys(index, keys) == {"OK": len(keys)}, 30, 1)
        require_precondition(is_written, "the first writes did not get OK within 30 s")

    def read_keys(self, index, keys):
        """Return the number of quorum reads by result: present, absent, or an error code."""
        replies = self.execute_pipeline(index, [("KV.GET", key) for key in keys])
        return dict(
            collections.Counter(
                reply.partition(" ")[0] if isinstance(reply, str) else "present" if reply[1] else "absent"
                for reply in replies
            )
        )

    def require_state(self, predicate, timeout_s, description):
        start_time = time.monotonic()
        require_precondition(wait_until(predicate, timeout_s), f"not within {timeout_s} s: {description}")
        log_message(f"after {time.monotonic() - start_time:.1f} s: {description}")

    def move_leader_to(self, indexes):
        """Pause metadata leaders until one of `indexes` leads, and wait until the cluster is healthy."""
        for _ in range(12):
            require_precondition(self.wait_until_healthy(60), "the cluster is not HEALTHY after an election")
            leader = self.get_leader_index(self.members[0])
            if leader in indexes:
                return leader
            if leader is not None:
                self.pause_node(leader)
                time.sleep(4.5)
                self.resume_node(leader)
                time.sleep(2)
        require_precondition(False, f"none of {indexes} became the metadata leader")

    def select_replica_set(self, keys):
        """Return the keys of one replica set with the fewest voters, one of its replicas, the other two, and a non-replica."""
        voters = self.get_voters(self.members[0])
        keys_by_replicas = collections.defaultdict(list)
        for key, replicas in self.locate_replicas(self.members[0], keys).items():
            keys_by_replicas[frozenset(replicas)].append(key)
        replicas = min(keys_by_replicas, key=lambda it: (len(it.intersection(voters)), -len(keys_by_replicas[it])))
        first, *others = sorted(replicas, key=lambda node: node not in voters)
        require_precondition(not set(others) <= set(voters), f"replicas={sorted(replicas)} are all voters")
        return keys_by_replicas[replicas], first, others, min(set(self.members) - replicas)
