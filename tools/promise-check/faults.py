"""The faults of a local cluster. Each one destroys at most one disk, and heals before it returns."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import wait_until

OUTAGE_SECONDS = 4


def race_abort_with_force(cluster, aborting_name, forcing_name):
    with ThreadPoolExecutor(4) as executor:
        commands = [
            executor.submit(
                cluster.run_operator_command, name, "transfer", action, transfer["id"], expect_success=False
            )
            for transfer in cluster.list_hung_transfers(aborting_name)[:2]
            for name, action in ((aborting_name, "abort"), (forcing_name, "force"))
        ]
    for command in commands:
        command.result()


class Faults:
    def __init__(self, cluster, record, random):
        self.cluster = cluster
        self.record = record
        self.members = cluster.members
        self.random = random

    def list_faults(self):
        return [
            self.kill_two_nodes,
            self.pause_two_nodes,
            self.kill_all_nodes,
            self.wipe_node,
            self.roll_back_node,
            self.clone_node,
            self.remove_last_copy,
            self.stall_disk_during_repair,
            self.add_and_remove_node,
            self.race_abort_with_force_and_destroy_node,
        ]

    @contextmanager
    def pause_node(self, name):
        outage = self.cluster.start_outage(name)
        self.cluster.send_signal(name, signal.SIGSTOP)
        self.cluster.paused_names.add(name)
        try:
            yield
        finally:
            self.cluster.send_signal(name, signal.SIGCONT)
            outage.resume_time = time.monotonic()
            self.cluster.paused_names.remove(name)

    def restart_while_paused(self, name, paused_name):
        """Hides a node that may hold the only other copy of what `name` has lost."""
        with self.pause_node(paused_name):
            self.cluster.run_lifecycle_command("start-node", name)
            time.sleep(2 * OUTAGE_SECONDS)

    def kill_two_nodes(self):
        names = self.random.sample(self.members, 2)
        for name in names:
            self.cluster.kill_node(name)
            time.sleep(OUTAGE_SECONDS)
        for name in names:
            self.cluster.run_lifecycle_command("start-node", name)

    def pause_two_nodes(self):
        first, second = self.random.sample(self.members, 2)
        with self.pause_node(first):
            time.sleep(OUTAGE_SECONDS)
            with self.pause_node(second):
                time.sleep(OUTAGE_SECONDS)

    def kill_all_nodes(self):
        with ThreadPoolExecutor(len(self.members)) as executor:
            list(executor.map(self.cluster.kill_node, self.members))
        self.cluster.run_lifecycle_command("start")

    def wipe_node(self):
        name, other = self.random.sample(self.members, 2)
        self.cluster.kill_node(name)
        self.cluster.wipe_node(name)
        self.restart_while_paused(name, other)

    def save_snapshot(self, name):
        with self.pause_node(name):
            self.cluster.save_snapshot(name)

    def roll_back_node(self):
        name, other, lagging = self.random.sample(self.members, 3)
        with self.pause_node(lagging):
            self.save_snapshot(name)
            time.sleep(self.random.choice([0.5, OUTAGE_SECONDS]))
            self.cluster.kill_node(name)
            self.cluster.restore_snapshot(name)
        self.restart_while_paused(name, other)

    def clone_node(self):
        """A copy serves clients at another address, first beside the original and then while that is paused."""
        name = self.random.choice(self.members)
        self.save_snapshot(name)
        with self.cluster.run_clone(name):
            time.sleep(OUTAGE_SECONDS)
            with self.pause_node(name):
                time.sleep(2 * OUTAGE_SECONDS)
            time.sleep(OUTAGE_SECONDS)

    def remove_last_copy(self):
        """Tries to ban a paused node after another has lost its disk."""
        holder, wiped, operator = self.random.sample(self.members, 3)
        with self.pause_node(holder):
            self.cluster.kill_node(wiped)
            self.cluster.wipe_node(wiped)
            self.cluster.run_lifecycle_command("start-node", wiped)
            for options in (["--dry-run"], []):
                arguments = ["node", "remove", holder, "--force", *options]
                result = self.cluster.run_operator_command(operator, *arguments, expect_success=False)
                self.record.unsafe_removals.append((arguments, result.returncode, result.stdout + result.stderr))

    def stall_disk_during_repair(self):
        name = self.random.choice(self.members)
        self.cluster.run_operator_command(name, "repair", "start", "--full")
        self.cluster.start_outage(name)
        self.cluster.run_operator_command(name, "fault", "disk-stall")
        time.sleep(OUTAGE_SECONDS)
        self.cluster.kill_node(name)
        self.cluster.run_lifecycle_command("start-node", name)

    def add_and_remove_node(self):
        self.cluster.add_node()
        self.cluster.kill_node(self.members[-1])
        self.cluster.run_lifecycle_command("start-node", self.members[-1])
        self.cluster.wait_until_healthy(self.members)
        name = self.random.choice(self.members)
        self.cluster.start_outage(name)
        self.cluster.run_operator_command(name, "node", "remove", name)
        self.cluster.wait_until_healthy([member for member in self.members if member != name])
        self.members.remove(name)
        self.cluster.kill_node(name)
        self.cluster.wipe_node(name)

    def race_abort_with_force_and_destroy_node(self):
        first, second, destroyed = self.random.sample(self.members, 3)
        self.cluster.run_operator_command(first, "fault", "hang-transfer", "--count", 2)
        self.cluster.add_node()
        wait_until(lambda: len(self.cluster.list_hung_transfers(first)) == 2, 60, "2 hung transfers")
        race_abort_with_force(self.cluster, first, second)
        self.cluster.run_operator_command(first, "fault", "clear")
        self.members.remove(destroyed)
        self.cluster.kill_node(destroyed)
        self.cluster.wipe_node(destroyed)
        self.cluster.run_operator_command(first, "node", "remove", destroyed, "--force")
