#!/usr/bin/env python3
"""A setting that is meant to give a password must not silently give none, or another one (lead J-24, promise G2).

`--set auth.password_file=$FILE` with an unset variable must not start a loopback node that accepts every client.
In a config file, `auth.password = ; unused` must not make `; unused` the password. Refusing to start is correct
in both cases. Run it from the project root.

--control  names a real password file in both cases.
"""
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, log_message, run_main, wait_until


def start_and_execute(cluster, node, commands, settings=(), **options):
    """Return the last reply, or None if the node refuses to start."""
    cluster.assign_port(node, len(cluster.ports))
    cluster.start_node(node, settings, seeds="%s:%d" % cluster.get_address(node), **options)
    wait_until(lambda: node in cluster.list_exited_nodes() or cluster.execute_command(node, "PING"), 40)
    reply = None if node in cluster.list_exited_nodes() else cluster.execute_pipeline(node, commands)[-1]
    log_message(f"{node}: {commands[-1]} got {reply!r}")
    return reply


def run_scenario():
    with Cluster() as cluster:
        password_file, config_file = cluster.directory / "password", cluster.directory / "weir.conf"
        password_file.write_text("client-Zq81xk\n")
        config_file.write_text(
            f"auth.password_file = {password_file}\n" if IS_CONTROL else "auth.password = ; unused\n"
        )
        failures = []
        setting = f"auth.password_file={password_file if IS_CONTROL else ''}"
        if isinstance(start_and_execute(cluster, "empty", [("CLIENT", "LIST")], [setting]), bytes):
            failures.append("with an empty auth.password_file, the node serves a client that has no password")
        if start_and_execute(cluster, "comment", [("AUTH", "; unused")], config=config_file) == "OK":
            failures.append("the node accepts the comment `; unused` as the client password")
        return failures


run_main(run_scenario)
