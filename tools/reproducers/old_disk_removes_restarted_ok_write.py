#!/usr/bin/env python3
"""A restarted sequence that got OK must survive an expired higher sequence of an old disk (docs/repair.md, Watermark).

n2 and a Java client are cut off, and n2 stores sequence 100 with a TTL, without an acknowledgement. It gets an empty disk, and the watermark passes that
write. Sequence 1 gets OK. n2 stops, and starts on its first disk after the TTL and grace period. Sequence 1 must stay.

--control starts n2 on its first disk before the TTL ends. --fence keeps the disk: n2 is one of 4 nodes, and stays cut off until it is
fenced. n1 misses sequence 1 in another partition, and reaches n2 before the others. tombstone.grace_ms is 5000.
"""
import subprocess
import sys
import time

from lib.clients_java import find_class_path, find_java
from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
    wait_until,
)
from lib.namespaces import NamespaceCluster, enter_private_namespaces, run_shell

IS_FENCED = "--fence" in sys.argv
TTL_S = 300 if IS_CONTROL else 45
SETTINGS = {"tombstone.grace_ms": 5000, **({"node.absence_timeout_ms": 10000} if IS_FENCED else {})}
CLIENT_SOURCE = r"""
import dev.weir.client.*;
import java.time.Duration;
import java.util.*;

/** Each input line lists the keys to which it writes sequence 100. */
public class ReportClient {
  public static void main(String[] arguments) {
    var options = WriteOptions.ofWriter("gateway", 100).withTtl(Duration.ofSeconds(Long.parseLong(arguments[1])));
    try (var client = WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      for (var input = new Scanner(System.in); input.hasNextLine(); ) {
        var replies = Arrays.stream(input.nextLine().split(" "))
            .map(key -> client.put(key.getBytes(), "report-100".getBytes(), options).thenApply(String::valueOf)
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
    for node in set(cluster.members) - {2}:
        run_shell(f"ip rule {action} iif lo to {cluster.get_address(node)[0]} blackhole")


def get_watermark_ms(cluster):
    members = cluster.call_api(0, "/v1/repair/status").get("nodes", [])
    return min((it["repair"]["oldest_watermark_millis"] for it in members if it.get("repair")), default=0)


def count_restarts(cluster, node, command, keys):
    replies = cluster.execute_pipeline(node, [(command, key) for key in keys])
    require_precondition(all(isinstance(reply, list) for reply in replies), f"{command} failed")
    return sum(any(b"/1/" in sibling[0] for sibling in reply[1]) for reply in replies)


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(4 if IS_FENCED else 3, settings=SETTINGS) as cluster:
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 400))
        keys = [key for key in placements if 2 in placements[key]][:200]
        with start_client(cluster) as client:
            for round_index in range(40):
                write_through_client(client, build_keys(f"warm-up:{round_index}", 10))
                time.sleep(0.1)
            change_client_rules(cluster, "add")
            cluster.block_links([2], cluster.members)
            written_s = time.time()
            log_message(f"sequence 100: {write_through_client(client, keys)}")
        time.sleep(4)
        change_client_rules(cluster, "del")
        replies = cluster.execute_pipeline(2, [("KV.LOCAL", key) for key in keys])
        log_message(f"n2 holds it for {sum(bool(reply[1]) for reply in replies)} keys")
        if not IS_FENCED:
            cluster.kill_node(2)
            cluster.copy_data_directory(2, "first-disk")
            cluster.replace_data_directory(2)
            cluster.unblock_links()
            cluster.start_node(2)
        require_precondition(
            wait_until(lambda: get_watermark_ms(cluster) > 1000 * written_s + 3000, 65), "the watermark stalled"
        )
        if IS_FENCED:
            time.sleep(0 if IS_CONTROL else max(0, written_s + TTL_S - 3 - time.time()))
            cluster.block_links([1], [0, 3])
            time.sleep(2)
        replies = cluster.execute_pipeline(0, [build_put(key, 1, None, 20) for key in keys])
        counts = count_reply_codes(replies)
        keys = [key for key, reply in zip(keys, replies) if reply == "OK"]
        require_precondition(keys, f"sequence 1 got {counts}")
        log_message(f"sequence 1: {counts}; KV.GET shows {count_restarts(cluster, 0, 'KV.GET', keys)}")
        if not IS_FENCED:
            cluster.kill_node(2)
            cluster.replace_data_directory(2, "first-disk")
        time.sleep(10 if IS_CONTROL else max(0, written_s + (TTL_S + 5) * 17 / 16 + 3 - time.time()))
        if IS_FENCED:
            reopened_links = {(1, 2), (2, 1)}
            cluster.change_rules("del", reopened_links)
            cluster.blocked_links -= reopened_links
            time.sleep(12)
            cluster.unblock_links()
        else:
            cluster.start_node(2)
        require_precondition(cluster.wait_until_healthy(90), "not HEALTHY after the return of n2")
        time.sleep(20)
        log_message(f"warnings: {[cluster.read_log(it).count('higher sequences') for it in cluster.members]}")
        log_message(f"KV.LOCAL shows {[count_restarts(cluster, it, 'KV.LOCAL', keys) for it in cluster.members]}")
        lost_count = len(keys) - count_restarts(cluster, 0, "KV.GET", keys)
        return [f"{lost_count} of {len(keys)} keys lack sequence 1, which got OK"] if lost_count else []


run_main(run_scenario)
