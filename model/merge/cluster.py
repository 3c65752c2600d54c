"""One key on 3 replicas and 2 fallbacks, checked against the history that clients see."""

import random
from collections import Counter
from dataclasses import dataclass, field

from lattice import ABSENT, GRACE, PERMANENT, compute_bound, create_entry, join_states, remove_entry

REPLICA_COUNT = 3
NODE_COUNT = 5
PROFILES = {
    "network": set(),
    "disks": {"reboot", "disk"},
    "restores": {"reboot", "disk", "restore"},
    "rollbacks": {"reboot", "disk", "restore", "rollback"},
    "wall_clocks": {"reboot", "disk", "wall"},
    "all": {"reboot", "disk", "restore", "rollback", "wall", "stall"},
}


@dataclass
class Disk:
    state: dict = field(default_factory=dict)
    uncollected_state: dict = field(default_factory=dict)  # The reference: the same joins, no collection.
    stored_uptimes: dict = field(default_factory=dict)
    freed_dots: set = field(default_factory=set)
    attempt_ids: set = field(default_factory=set)  # For the oracle only.
    stamp: int = 0
    saved_wall: int = 0
    uptime: int = 0
    floor: int = 0

    def copy(self):
        return Disk(
            dict(self.state),
            dict(self.uncollected_state),
            dict(self.stored_uptimes),
            set(self.freed_dots),
            set(self.attempt_ids),
            self.stamp,
            self.saved_wall,
            self.uptime,
            self.floor,
        )


@dataclass(eq=False)
class Node:
    index: int
    disk: Disk = field(default_factory=Disk)
    wall_error: int = 0
    is_running: bool = True
    has_clock: bool = True
    is_confirmed: bool = True
    is_caught_up: bool = True
    snapshots: list = field(default_factory=list)


@dataclass(eq=False)
class Attempt:
    attempt_id: int
    dot: tuple
    time: int
    ttl: int
    shown_dots: frozenset
    context_time: int
    delta: dict
    is_monotonic: bool
    answer: str = "UNAVAILABLE"
    is_orphan: bool = False
    has_two_slow_clocks: bool = False  # This field and the next select the two limits of early expiry.
    has_slow_wall: bool = False

    def get_bound(self):
        return compute_bound(self.time, self.ttl)

    def get_period_end(self):
        return self.time + self.ttl + GRACE


def is_delete(dot):
    return dot[2] == "delete"


class Simulation:
    def __init__(self, seed, profile, mutant, is_traced=False):
        self.random = random.Random(seed)
        self.faults, self.mutant, self.is_traced = PROFILES[profile], mutant, is_traced
        self.nodes = [Node(index) for index in range(NODE_COUNT)]
        self.replicas = self.nodes[:REPLICA_COUNT]
        self.now = self.cluster_uptime = self.watermark = self.horizon = 0
        self.horizon_uptimes = []
        self.attempts, self.requests, self.delayed_messages, self.contexts, self.backups = [], [], [], [], []
        self.positions = {"a": (0, 0), "b": (0, 0)}
        self.has_clock_fault = self.has_stall = self.has_unrepaired_disk = self.has_restored = False
        self.has_stamp_jump = self.has_disk_fault = False
        self.cluster_snapshot = None
        self.violations, self.observations = Counter(), Counter()
        self.ttls = self.random.choice([[PERMANENT], [3], [12], [3, 12], [3, PERMANENT], [3, 12, PERMANENT]])
        self.restart_rate = self.random.choice([0, 0.15, 0.4])
        self.delete_rate = self.random.choice([0, 0.2])
        self.context_rate = self.random.choice([0, 0.3])

    def log(self, *values):
        if self.is_traced:
            print(f"t={self.now}", *values)

    def report_violation(self, name, *details):
        self.violations[name] += 1
        self.log("VIOLATION", name, *details)

    # Clocks

    def get_wall(self, node):
        return self.now + node.wall_error

    def advance_time(self, duration, stalled_nodes=()):
        self.now += duration
        running_nodes = [
            node for node in self.nodes if node.is_running and node.has_clock and node not in stalled_nodes
        ]
        self.cluster_uptime += duration if running_nodes else 0
        for node in stalled_nodes:
            node.wall_error -= duration
        for node in running_nodes:
            node.disk.stamp += duration
            node.disk.uptime += duration
            node.disk.saved_wall = self.get_wall(node)

    def estimate_stamp(self, node):
        disk, wall = node.disk, self.get_wall(node)
        if self.mutant == "no_downtime_credit":
            return disk.stamp
        return max(disk.stamp, min(wall, disk.stamp + wall - disk.saved_wall))

    def exchange_clocks(self, group):
        """Returns False if `group` has no stamp clock, which takes a running node or two starting ones."""
        stamp = max(node.disk.stamp for node in group)
        if not any(node.has_clock for node in group):
            if len(group) < 2:
                return False
            stamp = max(stamp, min(self.estimate_stamp(node) for node in group))
        self.has_stamp_jump |= (
            stamp > self.now
            or any(node.has_clock and node.disk.stamp < stamp for node in group)
            or (stamp > max(node.disk.stamp for node in group) and self.has_clock_fault)
        )
        is_confirmed = len(group) == NODE_COUNT or any(node.has_clock and node.is_confirmed for node in group)
        floor = max(node.disk.floor for node in group)
        for node in group:
            node.disk.stamp, node.disk.floor, node.disk.saved_wall = stamp, floor, self.get_wall(node)
            node.has_clock, node.is_confirmed = True, is_confirmed
        return True

    def get_proven_age(self, node, dot, entry):
        age = node.disk.uptime - node.disk.stored_uptimes.get(dot, node.disk.uptime)
        for horizon, uptime in self.horizon_uptimes:
            if horizon > entry.lifetime.arrival_stamp:
                return max(age, self.cluster_uptime - uptime)
        return age

    def is_expired(self, node, dot, entry):
        lifetime = entry.lifetime
        if lifetime.ttl == PERMANENT:
            return False
        if dot in node.disk.freed_dots or self.get_proven_age(node, dot, entry) >= lifetime.ttl:
            return True
        if lifetime.is_unconfirmed and self.mutant != "no_unconfirmed_flag":
            return False
        has_stamp_passed = node.disk.stamp >= lifetime.expiry_stamp or self.mutant == "hide_by_wall"
        has_wall_passed = self.get_wall(node) >= lifetime.expiry_wall or self.mutant == "hide_by_stamp"
        return has_stamp_passed and has_wall_passed

    # Storage

    def merge_delta(self, node, delta, uncollected_delta, attempt_ids, freed_dots=()):
        disk, previous = node.disk, node.disk.state
        if self.mutant == "ended_never_removes":
            previous, delta = (
                {dot: entry for dot, entry in state.items() if entry.lifetime.bound >= disk.stamp}
                for state in (previous, delta)
            )
        disk.state = join_states(previous, delta, self.mutant)
        disk.uncollected_state = join_states(disk.uncollected_state, uncollected_delta, self.mutant)
        disk.attempt_ids |= attempt_ids
        for dot, entry in disk.state.items():
            held = previous.get(dot)
            if held is None or held.lifetime[1:] != entry.lifetime[1:] or held.stamp < entry.stamp:
                disk.stored_uptimes[dot] = disk.uptime
                has_value = held is not None and held.stamp != ABSENT and dot not in disk.freed_dots
                if dot in freed_dots and not has_value:
                    disk.freed_dots.add(dot)
                else:
                    disk.freed_dots.discard(dot)

    def sync_nodes(self, source, target):
        if source.is_running and target.is_running and self.exchange_clocks([source, target]):
            disk = source.disk
            self.merge_delta(target, disk.state, disk.uncollected_state, disk.attempt_ids, disk.freed_dots)

    def apply_client_write(self, node, attempt):
        entry = attempt.delta[attempt.dot]
        if entry.stamp < node.disk.floor and self.mutant != "no_floor":
            return "STALE_STAMP"
        admission_mutant = "" if self.mutant == "grace_window" else self.mutant
        joined = join_states(node.disk.state, attempt.delta, admission_mutant).get(attempt.dot)
        if joined is None or joined.stamp == ABSENT:
            return "SUPERSEDED"
        delta = dict(attempt.delta)
        if self.mutant != "no_observed_removal":
            for dot, held in node.disk.state.items():
                if (
                    dot[0] == attempt.dot[0]
                    and dot[1] < attempt.dot[1]
                    and held.stamp != ABSENT
                    and (held.stamp <= entry.stamp or self.mutant == "observed_removal_of_later_writes")
                ):
                    delta[dot] = remove_entry(held)
        self.merge_delta(node, delta, delta, {attempt.attempt_id})
        return "STORED"

    def collect_key(self, node):
        disk = node.disk
        for dot, entry in list(disk.state.items()):
            lifetime = entry.lifetime
            if lifetime.ttl == PERMANENT:
                continue
            age = self.get_proven_age(node, dot, entry)
            if age >= lifetime.ttl or (self.mutant == "free_by_wall" and self.get_wall(node) >= lifetime.expiry_wall):
                disk.freed_dots.add(dot)
            limit = disk.stamp if self.mutant == "collect_without_watermark" else self.watermark
            has_age = age >= lifetime.ttl + GRACE or self.mutant == "collect_without_age"
            if max(lifetime.bound, lifetime.arrival_stamp) < limit and has_age:
                self.log("collect", node.index, dot)
                self.observations["collections"] += 1
                del disk.state[dot]
                disk.freed_dots.discard(dot)

    def list_shown_dots(self, group, is_uncollected=False):
        states = [node.disk.uncollected_state if is_uncollected else node.disk.state for node in group]
        merged = {}
        for state in states:
            merged = join_states(merged, state, self.mutant)
        shown = set()
        for dot, entry in merged.items():
            holders = [
                node
                for node in group
                if dot in node.disk.state and node.disk.state[dot].lifetime[1:] == entry.lifetime[1:]
            ]
            if entry.stamp != ABSENT and not any(self.is_expired(node, dot, entry) for node in holders or group):
                shown.add(dot)
        return shown, merged

    # Actions

    def select_group(self):
        running_nodes = [node for node in self.nodes if node.is_running]
        mode = self.random.random()
        if mode < 0.35:
            return [node for node in running_nodes if node.index < REPLICA_COUNT]
        return self.random.sample(running_nodes, min(len(running_nodes), 1 if mode < 0.45 else 2))

    def create_request(self):
        shown, context, context_time = frozenset(), {}, 0
        if self.contexts and self.random.random() < self.context_rate:
            shown, context, context_time = self.random.choice(self.contexts[-3:])
        digest = "delete" if self.random.random() < self.delete_rate else self.random.choice("xxxy")
        ttl = PERMANENT if digest == "delete" else self.random.choice(self.ttls)
        if context and self.random.random() < 0.5:
            dot = (f"generated{len(self.attempts)}", (0, 1), digest)
            return dot, 0 if digest == "delete" else ttl, shown, context, context_time
        writer = self.random.choice("aaab")
        epoch, sequence = self.positions[writer]
        if self.random.random() < self.restart_rate:
            epoch, sequence = epoch + (self.random.random() < 0.15), self.random.randint(0, 1)
        self.positions[writer] = (epoch, sequence + 1)
        if context:
            digest = digest if digest == "delete" else f"context{len(self.attempts)}"
        request = ((writer, self.positions[writer], digest), ttl, shown, context, context_time)
        self.requests.append(request)
        return request

    def send_write(self):
        is_retry = self.requests and self.random.random() < 0.3
        dot, ttl, shown, context, context_time = (
            self.random.choice(self.requests[-4:]) if is_retry else self.create_request()
        )
        if is_retry and ttl != PERMANENT:
            ttl = self.random.choice([ttl, *(other for other in self.ttls if other != PERMANENT)])
        group = self.select_group()
        if not group or not self.exchange_clocks(group):
            return
        coordinator = group[0]
        stamp, wall = coordinator.disk.stamp, self.get_wall(coordinator)
        is_unconfirmed = not coordinator.is_confirmed or (wall < stamp and self.mutant != "no_flag_for_slow_wall")
        entry = create_entry(stamp, ttl, wall, is_unconfirmed)
        if self.mutant == "grace_window":
            entry = entry._replace(lifetime=entry.lifetime._replace(arrival_stamp=stamp))
        delta = join_states(context, {dot: entry}, self.mutant)
        if dot not in delta or delta[dot].stamp == ABSENT:
            return
        is_monotonic = all(other.dot[0] != dot[0] or other.dot[1] < dot[1] for other in self.attempts)
        attempt = Attempt(len(self.attempts), dot, self.now, ttl, shown, context_time, delta, is_monotonic)
        attempt.has_two_slow_clocks = stamp < self.now and wall < self.now and coordinator.is_confirmed
        attempt.has_slow_wall = wall < self.now
        self.attempts.append(attempt)
        is_delayed = self.random.random() < 0.08
        results = {node: "DELAYED" if is_delayed else self.apply_client_write(node, attempt) for node in group}
        if is_delayed or self.random.random() < 0.2:
            self.delayed_messages.append((self.random.choice(self.nodes), attempt))
        stored = [node for node in group if results[node] == "STORED"]
        voters = [node for node in group if node.index < REPLICA_COUNT and node.is_caught_up]
        if self.random.random() < 0.85:
            if sum(node in stored for node in voters) >= 2:
                attempt.answer = "OK"
            elif sum(results[node] == "SUPERSEDED" for node in voters) >= 2:
                attempt.answer = "SUPERSEDED"
            elif len(stored) >= (1 if self.mutant == "acknowledge_one_copy" else 2):
                attempt.answer = "HINTED"
        self.observations["acknowledged_restarts_or_retries"] += attempt.answer in ("OK", "HINTED") and not is_monotonic
        self.log(
            "write",
            dot,
            f"ttl={ttl}",
            entry.stamp,
            entry.lifetime,
            "context",
            sorted(shown),
            {node.index: result for node, result in results.items()},
            attempt.answer,
        )

    def deliver_message(self):
        if self.delayed_messages:
            node, attempt = self.delayed_messages.pop(self.random.randrange(len(self.delayed_messages)))
            if node.is_running and node.has_clock:
                node.disk.stamp = max(node.disk.stamp, attempt.delta[attempt.dot].stamp)
                self.log("late message", attempt.dot, node.index, self.apply_client_write(node, attempt))

    def select_quorum(self):
        voters = [
            node
            for node in self.replicas
            if node.is_running and (node.is_caught_up or self.mutant == "vote_before_catch_up")
        ]
        quorum = self.random.sample(voters, 2) if len(voters) >= 2 else None
        return quorum if quorum and self.exchange_clocks(quorum) else None

    def read_key(self):
        quorum = self.select_quorum()
        if quorum:
            shown, merged = self.list_shown_dots(quorum)
            self.log("read", [node.index for node in quorum], sorted(shown))
            self.check_read(quorum, shown, ("OK",))
            context = {
                dot: entry if entry.stamp == ABSENT else remove_entry(entry)
                for dot, entry in merged.items()
                if entry.stamp == ABSENT or dot in shown or self.mutant == "context_covers_hidden"
            }
            self.contexts.append((frozenset(shown), context, self.now))

    def sync_random_pair(self):
        source, target = self.random.choice(self.nodes), self.random.choice(self.replicas)
        self.log("sync", source.index, target.index)
        self.sync_nodes(source, target)

    def catch_up_replica(self):
        target = self.random.choice(self.replicas)
        if all(node.is_running for node in self.replicas) and self.exchange_clocks(self.replicas):
            self.log("catch up", target.index)
            for source in self.replicas:
                self.sync_nodes(source, target)
            target.is_caught_up = True

    def raise_horizon(self):
        if all(node.is_running for node in self.nodes) and self.exchange_clocks(self.nodes):
            self.horizon = self.nodes[0].disk.stamp
            self.horizon_uptimes.append((self.horizon, self.cluster_uptime))
            self.log("horizon", self.horizon)
            for node in self.nodes:
                node.disk.floor = self.horizon

    def advance_watermark(self, is_final=False):
        if not all(node.is_running for node in self.nodes) or not self.exchange_clocks(self.nodes):
            return
        sources = self.replicas if self.mutant == "watermark_ignores_hints" and not is_final else self.nodes
        for source in sources[1:]:
            self.sync_nodes(source, self.replicas[0])
        for target in self.replicas:
            self.sync_nodes(self.replicas[0], target)
            target.is_caught_up = True
        for fallback in sources[REPLICA_COUNT:]:
            fallback.disk.state, fallback.disk.uncollected_state, fallback.disk.attempt_ids = {}, {}, set()
        self.watermark = self.horizon
        self.has_unrepaired_disk &= len(sources) < NODE_COUNT
        self.log("watermark", self.watermark)

    def collect_random_replica(self):
        node = self.random.choice(self.replicas)
        if node.is_running and node.has_clock:
            self.collect_key(node)

    def run_healthy_round(self):
        self.start_nodes(self.nodes)
        self.raise_horizon()
        self.advance_time(self.random.choice([1, 8, 17]))
        self.raise_horizon()
        self.advance_watermark()
        for node in self.random.sample(self.replicas, self.random.randint(1, 3)):
            self.collect_key(node)

    def start_nodes(self, group):
        for node in group:
            node.is_running = True

    def stop_node(self, node):
        node.is_running = node.has_clock = node.is_confirmed = node.is_caught_up = False

    def reboot_nodes(self):
        group = self.random.sample(self.nodes, self.random.choice([1, 2, 2, 3, 5]))
        for node in group:
            self.stop_node(node)
        self.advance_time(self.random.choice([0, 2, 9, 20]))
        if "wall" in self.faults and self.random.random() < 0.4:
            self.set_wall_clocks(group)
        started_nodes = [node for node in group if self.random.random() < 0.9]
        self.start_nodes(started_nodes)
        self.log("reboot", [node.index for node in group], "started", [node.index for node in started_nodes])
        if len(started_nodes) >= 2 and self.random.random() < 0.6:
            self.exchange_clocks(started_nodes)

    def take_snapshot(self):
        node = self.random.choice(self.nodes)
        node.snapshots.append(node.disk.copy())
        self.log("snapshot", node.index)

    def replace_disk(self):
        if self.has_unrepaired_disk:
            return
        node = self.random.choice(self.nodes)
        disk = self.random.choice(node.snapshots + [Disk()]).copy()
        node.snapshots.append(node.disk.copy())
        present_ids = set().union(*(other.disk.attempt_ids for other in self.nodes))
        for attempt_id in disk.attempt_ids - present_ids:
            self.attempts[attempt_id].is_orphan = True
        self.stop_node(node)
        node.disk, node.is_running, self.has_unrepaired_disk, self.has_disk_fault = disk, True, True, True
        self.log("replace disk", node.index, disk.state)

    def snapshot_or_roll_back_cluster(self):
        if self.cluster_snapshot is None:
            self.log("snapshot of all disks")
            self.cluster_snapshot = (
                [node.disk.copy() for node in self.nodes],
                len(self.attempts),
                self.horizon,
                self.watermark,
                list(self.horizon_uptimes),
                self.cluster_uptime,
                self.has_unrepaired_disk,
            )
            return
        self.log("rollback of all disks")
        (
            disks,
            attempt_count,
            self.horizon,
            self.watermark,
            self.horizon_uptimes,
            self.cluster_uptime,
            self.has_unrepaired_disk,
        ) = self.cluster_snapshot
        self.cluster_snapshot, self.delayed_messages, self.has_disk_fault = None, [], True
        for attempt in self.attempts[attempt_count:]:
            attempt.answer, attempt.is_orphan = "ROLLED_BACK", True
        for node, disk in zip(self.nodes, disks):
            self.stop_node(node)
            node.disk, node.snapshots, node.is_running = disk, [], True

    def set_wall_clocks(self, group=None):
        error = self.random.choice([0, 0, -25, -6, 6, 25])
        group = group or self.random.sample(self.nodes, self.random.choice([1, 2, 5, 5]))
        for node in group:
            node.wall_error = error
        self.has_clock_fault |= error != 0
        self.log("wall error", error, [node.index for node in group])

    def stall_clocks(self):
        group = self.random.sample(self.nodes, self.random.choice([1, 2, 5]))
        self.has_clock_fault = self.has_stall = True
        self.advance_time(self.random.choice([2, 9, 20]), group)
        self.log("stall", [node.index for node in group])

    def take_backup(self):
        quorum = self.select_quorum()
        if quorum:
            for source, target in (quorum, quorum[::-1]):
                self.sync_nodes(source, target)
            self.backups.append(quorum[0].disk.copy())
            self.log("backup", quorum[0].disk.state)

    def import_backup(self, backup, node):
        if self.mutant != "import_without_clock":
            node.disk.stamp = max(node.disk.stamp, backup.stamp)
        delta = {}
        for dot, entry in backup.state.items():
            held = node.disk.state.get(dot)
            if self.mutant != "import_keeps_flag":
                entry = entry._replace(lifetime=entry.lifetime._replace(is_unconfirmed=False))
            if entry.lifetime.ttl == PERMANENT or self.mutant == "import_keeps_arrival":
                delta[dot] = entry
            elif held is not None and held.lifetime[:3] == entry.lifetime[:3]:
                delta[dot] = entry._replace(lifetime=held.lifetime)
            else:
                delta[dot] = entry._replace(lifetime=entry.lifetime._replace(arrival_stamp=node.disk.stamp))
        self.merge_delta(node, delta, delta, backup.attempt_ids, backup.freed_dots)

    def restore_backup(self):
        quorum = self.select_quorum()
        if quorum and self.backups:
            backup = self.random.choice(self.backups)
            self.log("restore", [node.index for node in quorum], backup.state)
            self.has_restored = True
            self.has_stamp_jump |= any(backup.stamp > node.disk.stamp for node in quorum)
            for node in quorum:
                self.import_backup(backup, node)

    # The oracle derives its expectations from requests, answers and real time. Stamps only select a limit.

    def may_be_replaced(self, attempt):
        """Returns the sent writes that the contract allows to replace `attempt`."""
        has_lag = self.has_clock_fault and not attempt.is_monotonic
        copies = [other for other in self.attempts if other.dot == attempt.dot]
        replacers = []
        for other in self.attempts:
            if other.dot[0] == attempt.dot[0] and other.dot[1] > attempt.dot[1]:
                if (
                    attempt.time <= other.get_bound()
                    or has_lag
                    or any(copy.time <= other.time and attempt.time <= copy.get_bound() for copy in copies)
                ):
                    replacers.append(other)
            if attempt.dot in other.shown_dots and (
                has_lag or any(copy.time <= other.context_time and attempt.time <= copy.get_bound() for copy in copies)
            ):
                replacers.append(other)
        return replacers

    def is_retry_of_replaced_write(self, attempt):
        """Returns whether an earlier attempt got OK, and the writer's only higher write did so in between."""
        higher = [other for other in self.attempts if other.dot[0] == attempt.dot[0] and other.dot[1] > attempt.dot[1]]
        return (
            len(higher) == 1
            and higher[0].answer == "OK"
            and not self.has_disk_fault
            and not self.has_clock_fault
            and any(
                copy.dot == attempt.dot
                and copy.answer == "OK"
                and copy.attempt_id < higher[0].attempt_id < attempt.attempt_id
                and attempt.time <= copy.get_period_end()
                for copy in self.attempts
            )
        )

    def must_be_replaced(self, attempt, answers):
        # Only the replicas that stored both writes know that the retry is replaced, until repair tells the third.
        if "HINTED" in answers and self.is_retry_of_replaced_write(attempt):
            return True
        for other in self.attempts:
            if other.answer not in answers or (self.has_clock_fault and other.ttl + attempt.ttl < 2 * PERMANENT):
                continue
            if (
                other.dot[0] == attempt.dot[0]
                and other.dot[1] > attempt.dot[1]
                and attempt.time <= other.get_period_end()
            ):
                return True
            if (
                attempt.dot in other.shown_dots
                and (attempt.time < other.context_time or attempt.ttl == PERMANENT)
                and sum(copy.dot == attempt.dot for copy in self.attempts) == 1
            ):
                return True
        return False

    def check_read(self, quorum, shown, answers, prefix=""):
        has_orphan = any(attempt.is_orphan for attempt in self.attempts)
        for attempt in self.attempts:
            if attempt.answer not in answers or is_delete(attempt.dot) or attempt.dot in shown:
                continue
            if self.now >= attempt.time + attempt.ttl:
                continue
            replacers = self.may_be_replaced(attempt)
            if replacers:
                if sum(other.dot == attempt.dot for other in self.attempts) == 1 and all(
                    other.answer not in ("OK", "HINTED") and other.time + GRACE < attempt.time for other in replacers
                ):
                    self.observations["old_unacknowledged_write_replaced_lower_sequence"] = 1
                continue
            if self.has_clock_fault and any(
                other.dot == attempt.dot and other is not attempt and self.now >= other.time + other.ttl
                for other in self.attempts
            ):
                continue  # A retry with a lagging stamp does not extend the TTL.
            entry = self.list_shown_dots(quorum)[1].get(attempt.dot)
            if (
                entry is None
                or entry.stamp == ABSENT
                or not any(
                    attempt.dot in node.disk.state and attempt.dot not in node.disk.freed_dots for node in quorum
                )
            ):
                self.report_violation(prefix + "lost", attempt.dot)
            elif self.has_stamp_jump and any(node.wall_error > 0 for node in quorum):
                self.observations["hidden_while_wall_is_fast"] = 1
            elif (prefix or self.has_restored) and any(
                other.dot == attempt.dot and other.has_slow_wall for other in self.attempts
            ):
                self.observations["restored_value_of_slow_wall_hidden_early"] = 1
            elif any(other.dot == attempt.dot and other.has_two_slow_clocks for other in self.attempts):
                self.observations["hidden_early_after_stall" if self.has_stall else "hidden_early_after_slow_start"] = 1
            else:
                self.report_violation(prefix + "hidden_early", attempt.dot)
        for dot in shown:
            copies = [attempt for attempt in self.attempts if attempt.dot == dot]
            if is_delete(dot):
                continue
            if (
                all(attempt.answer == "SUPERSEDED" for attempt in copies)
                and not has_orphan
                and not self.has_clock_fault
            ):
                self.report_violation(prefix + "superseded_shown", dot)
            if all(self.must_be_replaced(attempt, answers) for attempt in copies):
                if any(attempt.is_orphan for attempt in copies):
                    self.observations["orphan_revived"] = 1
                else:
                    self.report_violation(prefix + "revived", dot)
            if all(self.now >= attempt.time + attempt.ttl for attempt in copies):
                if self.has_clock_fault or any(attempt.delta[dot].lifetime.is_unconfirmed for attempt in copies):
                    self.observations["hidden_late"] = 1
                else:
                    self.report_violation(prefix + "shown_after_expiry", dot)
        if not prefix and not has_orphan and not self.has_clock_fault:
            unexpired = {attempt.dot for attempt in self.attempts if self.now < attempt.time + attempt.ttl}
            if (shown ^ self.list_shown_dots(quorum, is_uncollected=True)[0]) & unexpired:
                self.report_violation("collection_visible")

    def check_second_cluster(self):
        """Restores all backups in a random order into a cluster with another stamp offset."""
        self.take_backup()
        target = Node(9, Disk(stamp=self.now + self.random.choice([-30, 0, 30])))
        source_uptimes, self.horizon_uptimes = self.horizon_uptimes, [(target.disk.stamp - 1, self.cluster_uptime - 1)]
        if target.disk.stamp > self.now:
            self.horizon_uptimes.insert(0, (self.now + 1, self.cluster_uptime - 29))
        for backup in self.random.sample(self.backups, len(self.backups)):
            self.import_backup(backup, target)
        shown = self.list_shown_dots([target])[0]
        self.log("second cluster", sorted(shown))
        self.check_read([target], shown, ("OK", "HINTED"), "restore_")
        self.horizon_uptimes = source_uptimes

    def check_final_state(self):
        self.start_nodes(self.nodes)
        for node in self.nodes:
            node.wall_error = 0
        self.advance_watermark(is_final=True)
        shown = self.list_shown_dots(self.replicas[:2])[0]
        self.log("final read", sorted(shown))
        self.check_read(self.replicas[:2], shown, ("OK", "HINTED"))
        if "restore" in self.faults:
            self.check_second_cluster()
        for _ in range(3):
            self.advance_time(100)
            self.raise_horizon()
            self.advance_watermark(is_final=True)
            for node in self.replicas:
                self.collect_key(node)
        if any(node.disk.state != self.replicas[0].disk.state for node in self.replicas):
            self.report_violation("diverged")
        if all(attempt.ttl != PERMANENT for attempt in self.attempts) and any(node.disk.state for node in self.nodes):
            self.report_violation("state_left")

    def run_history(self):
        weights = {
            self.send_write: 24,
            self.read_key: 14,
            self.sync_random_pair: 8,
            self.deliver_message: 3,
            lambda: self.advance_time(self.random.choice([1, 1, 2, 4, 8])): 14,
            self.raise_horizon: 4,
            self.collect_random_replica: 5,
        }
        repair_weight = self.random.choice([0.5, 3])
        weights.update({self.advance_watermark: repair_weight, self.run_healthy_round: repair_weight})
        for fault, actions in (
            ("reboot", {self.reboot_nodes: 4, self.catch_up_replica: 8}),
            ("disk", {self.take_snapshot: 3, self.replace_disk: 4}),
            ("restore", {self.take_backup: 3, self.restore_backup: 2}),
            ("rollback", {self.snapshot_or_roll_back_cluster: 3}),
            ("wall", {self.set_wall_clocks: 2}),
            ("stall", {self.stall_clocks: 1.5}),
        ):
            if fault in self.faults:
                weights.update(actions)
        for action in self.random.choices(
            list(weights), list(weights.values()), k=self.random.choice([12, 25, 50, 90])
        ):
            action()
        self.check_final_state()
