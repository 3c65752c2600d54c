#!/usr/bin/env python3
"""Restarted sequences that got OK must survive the upgrade of 0.4.0 copies with unequal bounds (VE-51, VE-52).

On 0.4.0, sequence 10 has a TTL, and is retried in a partition: only on n2 for the "orphan" keys, and only on n0 and n1 for the "missed"
keys. The nodes are upgraded one by one. Meanwhile each key gets sequence 1, at its own time. Every read path must show each one that got OK,
and the writer's delete must remove it.

--control leaves out the retries. tombstone.grace_ms is 5000. It needs WEIR_0_4_0_LAUNCHER.
"""
import os
import subprocess
import threading
import time

from lib.clients_java import find_class_path, find_java
from lib.harness import IS_CONTROL, LAUNCHER, count_reply_codes, log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces, run_shell

TTL_S, RETRY_DELAY_S, KEY_COUNT = 50, 45, 240
GROUPS = {name: [f"{name}:{{17}}:{index}" for index in range(KEY_COUNT)] for name in ("orphan", "missed")}
KEYS = GROUPS["orphan"] + GROUPS["missed"]
CLIENT_SOURCE = r"""
import dev.weir.client.*;
import java.time.Duration;
import java.util.*;

/** Each input line lists the keys to which it writes sequence 10. */
public class ReportClient {
  public static void main(String[] arguments) {
    var options = WriteOptions.ofWriter("vehicle-17", 10).withTtl(Duration.ofSeconds(Long.parseLong(arguments[1])));
    try (var client = WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      for (var input = new Scanner(System.in); input.hasNextLine(); ) {
        var replies = Arrays.stream(input.nextLine().split(" "))
            .map(key -> client.put(key.getBytes(), "report-10".getBytes(), options).thenApply(String::valueOf)
                .exceptionally(failure -> ((WeirException) failure.getCause()).getCode().name()))
            .toList();
        System.out.println(String.join(" ", replies.stream().map(reply -> reply.join()).toList()));
      }
    }
  }
}
"""


def start_client(cluster):
    source_path = cluster.directory / "ReportClient.java"
    source_path.write_text(CLIENT_SOURCE)
    command = [
        find_java(),
        "-Xmx128m",
        "-XX:-UsePerfData",
        "-cp",
        find_class_path(),
        source_path,
        cluster.get_seeds(),
        str(TTL_S),
    ]
    return subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )


def write_through_client(client, keys):
    print(*keys, file=client.stdin, flush=True)
    return count_reply_codes(client.stdout.readline().split())


def change_client_rules(cluster, action):
    for node in (0, 1):
        run_shell(f"ip rule {action} iif lo to {cluster.get_address(node)[0]} blackhole")


def list_keys(cluster, *command):
    keys, cursor = set(), ()
    while True:
        reply = cluster.execute_command(0, *command, *cursor)
        require_precondition(isinstance(reply, list), f"{command[0]} got {reply}")
        keys |= {entry[0] for entry in reply[1]}
        if reply[0] is None:
            return keys
        cursor = ("CURSOR", reply[0])


def build_report(key, sequence, *options):
    return ("KV.PUT", key, f"report-{sequence}", "WRITER", "vehicle-17", "SEQ", sequence, *options)


def write_restarts(cluster, start_s, outcomes):
    for index in range(KEY_COUNT):
        time.sleep(max(0, start_s + index / 4 - time.time()))
        keys = [group[index] for group in GROUPS.values()]
        try:
            outcomes.update(zip(keys, cluster.execute_pipeline(index % 3, [build_report(key, 1) for key in keys])))
        except OSError:
            outcomes.update((key, "TRANSPORT") for key in keys)


def read_values(cluster, node, command):
    replies = cluster.execute_pipeline(node, [(command, key) for key in KEYS])
    require_precondition(all(isinstance(reply, list) for reply in replies), f"{command} failed")
    return {key: sorted(it[0] for it in reply[1]) for key, reply in zip(KEYS, replies)}


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3, settings={"tombstone.grace_ms": 5000}) as cluster:
        cluster.launcher = os.environ["WEIR_0_4_0_LAUNCHER"]
        cluster.form_ring()
        with start_client(cluster) as client:
            write_through_client(client, ["warm-up"])
            require_precondition(
                wait_until(lambda: set(write_through_client(client, KEYS)) <= {"OK", "HINTED"}, 15),
                "sequence 10 failed",
            )
            written_s = time.time()
            while time.time() < written_s + RETRY_DELAY_S:
                write_through_client(client, [f"other:{time.time()}"])
                time.sleep(0.1)
            change_client_rules(cluster, "add")
            cluster.block_links([2], cluster.members)
            if not IS_CONTROL:
                log_message(f"retry on n2: {write_through_client(client, GROUPS['orphan'])}")
        time.sleep(3)
        change_client_rules(cluster, "del")
        if not IS_CONTROL:
            retries = [build_report(key, 10, "TTL", TTL_S) for key in GROUPS["missed"]]
            log_message(f"retry on n0 and n1: {count_reply_codes(cluster.execute_pipeline(0, retries))}")
        cluster.unblock_links()
        outcomes = {}
        writer = threading.Thread(target=write_restarts, args=(cluster, written_s + TTL_S + 8, outcomes))
        writer.start()
        time.sleep(max(0, written_s + TTL_S + 20 - time.time()))
        cluster.launcher = LAUNCHER
        for node in (2, 1, 0):
            cluster.kill_node(node)
            cluster.start_node(node)
            require_precondition(cluster.wait_until_healthy(60), f"not HEALTHY after the upgrade of n{node}")
            log_message(f"upgraded n{node} at {time.time() - written_s:.0f} s")
        writer.join()
        time.sleep(15)
        for name, group in GROUPS.items():
            log_message(f"sequence 1 of the {name} keys: {count_reply_codes(outcomes[key] for key in group)}")
        acknowledged = {key for key in KEYS if outcomes[key] == "OK"}
        shown = {
            "KV.RANGE": {key.decode() for key in list_keys(cluster, "KV.RANGE", "17")},
            "KV.SCAN": {key.decode() for key in list_keys(cluster, "KV.SCAN")},
            "KV.GET": {key for key, values in read_values(cluster, 0, "KV.GET").items() if values},
        }
        failures = [
            f"{name} omits {sorted(acknowledged - keys)}" for name, keys in shown.items() if acknowledged - keys
        ]
        superseded = [key for key in shown["KV.GET"] if outcomes[key].startswith("SUPERSEDED")]
        failures += [f"KV.GET shows sequence 1, which got SUPERSEDED, in {sorted(superseded)}"] if superseded else []

        def list_unequal_keys():
            copies = [read_values(cluster, node, "KV.LOCAL") for node in cluster.members]
            return [key for key in KEYS if any(copy[key] != copies[0][key] for copy in copies)]

        if not wait_until(lambda: not list_unequal_keys(), 30):
            failures.append(f"the copies of {list_unequal_keys()} differ")
        log_message(f"verification: {cluster.call_api(0, '/v1/repair/verify?timeout_ms=10000', 'POST')}"[:400])
        duplicates = [key for key, values in read_values(cluster, 0, "KV.GET").items() if len(values) > 1]
        failures += [f"{duplicates} have a value twice"] if duplicates else []
        cluster.execute_pipeline(0, [("KV.DEL", key, "WRITER", "vehicle-17", "SEQ", 11) for key in KEYS])
        survivors = [key for key, values in read_values(cluster, 0, "KV.GET").items() if values]
        return failures + ([f"{survivors} keep a value after their writer's delete"] if survivors else [])


run_main(run_scenario)
