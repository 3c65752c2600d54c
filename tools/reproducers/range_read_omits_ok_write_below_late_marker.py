#!/usr/bin/env python3
"""KV.RANGE and KV.SCAN must show every write that got OK, as KV.GET does (docs/range-reads.md, docs/scans.md).

Sequence 10 has a TTL. A Java client retries it while a partition cuts off that client and n2, and gets UNAVAILABLE. The partition heals.
After the first attempt's TTL and grace period, sequence 1 gets OK. n1 then stops, and n0 and n2 answer the reads.

--control has the partition without the retry. tombstone.grace_ms is 20000.
"""
import subprocess
import time

from lib.clients_java import find_class_path, find_java
from lib.harness import IS_CONTROL, count_reply_codes, log_message, require_precondition, run_main, wait_until
from lib.namespaces import NamespaceCluster, enter_private_namespaces, run_shell

GRACE_S, TTL_S, RETRY_DELAY_S = 20, 30, 40
KEYS = [f"vehicle:{{17}}:sensor:{index}" for index in range(100)]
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
    command = [find_java(), "-Xmx128m", "-cp", find_class_path(), source_path, cluster.get_seeds(), str(TTL_S)]
    return subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )


def write_through_client(client, keys):
    print(*keys, file=client.stdin, flush=True)
    return count_reply_codes(client.stdout.readline().split())


def change_client_rules(cluster, action):
    for node in (0, 1):
        run_shell(f"ip rule {action} iif lo to {cluster.get_address(node)[0]} blackhole")


def write_sequence(cluster, node, sequence, *options):
    commands = [
        ("KV.PUT", key, f"report-{sequence}", "WRITER", "vehicle-17", "SEQ", sequence, *options) for key in KEYS
    ]
    replies = cluster.execute_pipeline(node, commands)
    log_message(f"sequence {sequence} through n{node}: {count_reply_codes(replies)}")
    return {key.encode() for key, reply in zip(KEYS, replies) if reply == "OK"}


def list_keys(cluster, *command):
    keys, cursor = set(), ()
    while True:
        reply = cluster.execute_command(0, *command, *cursor)
        require_precondition(isinstance(reply, list), f"{command[0]} got {reply}")
        keys |= {entry[0] for entry in reply[1]}
        if reply[0] is None:
            return keys
        cursor = ("CURSOR", reply[0])


def run_scenario():
    enter_private_namespaces()
    with NamespaceCluster(3, settings={"tombstone.grace_ms": 1000 * GRACE_S}) as cluster:
        cluster.form_ring()

        def wait_for_watermark(time_s):
            require_precondition(
                wait_until(lambda: min(cluster.get_watermarks_ms(0).values()) > 1000 * time_s, 120, 0.1),
                "the watermark did not advance",
            )

        with start_client(cluster) as client:
            write_through_client(client, ["warm-up"])
            require_precondition(write_through_client(client, KEYS) == {"OK": len(KEYS)}, "sequence 10 failed")
            written_s = time.time()
            wait_for_watermark(written_s + 1)
            while time.time() < written_s + RETRY_DELAY_S:
                write_through_client(client, [f"other:{time.time()}"])
                time.sleep(0.1)
            change_client_rules(cluster, "add")
            cluster.block_links([2], cluster.members)
            if not IS_CONTROL:
                log_message(f"retry of sequence 10: {write_through_client(client, KEYS)}")
        time.sleep(4)
        change_client_rules(cluster, "del")
        cluster.unblock_links()
        require_precondition(cluster.wait_until_healthy(60), "not HEALTHY after the partition")
        wait_for_watermark(written_s + (TTL_S + GRACE_S) * 17 / 16)
        acknowledged = write_sequence(cluster, 0, 1)
        cluster.kill_node(1)
        time.sleep(20)
        failures = []
        for command in (("KV.RANGE", "17"), ("KV.SCAN",)):
            missing_count = len(acknowledged - list_keys(cluster, *command))
            if missing_count:
                failures.append(f"{command[0]} omits {missing_count} of {len(acknowledged)} keys whose write got OK")
        replies = cluster.execute_pipeline(0, [("KV.GET", key) for key in acknowledged])
        log_message(f"KV.GET shows {sum(isinstance(it, list) and bool(it[1]) for it in replies)} of them")
        return failures


run_main(run_scenario)
