#!/usr/bin/python3
"""The steps of docs/security.md (Rotation) must work for every valid password, and so must the rollback of step 4.

hash: the password is #Zq81xk, which a node accepts. Step 1 puts '#value ' before it and adds a second line.
rollback: step 4 removes the password that a Java client still uses, and the operator puts it back. 3 s later, which is
three times the reload time, the client writes 100 keys.

--control omits the '#', and keeps the old password in step 4.
"""
import os
import sys
import time

from harness.clients_java import JavaClient
from harness.guards_cluster import CLIENT_PASSWORD, SecuredCluster
from harness.resp import HOST
from harness.scenario import log_message, run_main


def write_passwords(cluster, passwords, delay_s):
    (cluster.directory / "password.tmp").write_text("".join(password + "\n" for password in passwords))
    (cluster.directory / "password.tmp").rename(cluster.directory / "password")
    time.sleep(delay_s)


def check_hash_password(cluster, is_control):
    old_password = "Zq81xk" if is_control else "#Zq81xk"
    write_passwords(cluster, [old_password], 3)
    if cluster.get_failed_checks():
        return []
    write_passwords(cluster, [old_password if is_control else "#value " + old_password, "new-Kd93ma"], 3)
    failures = [f"step 1 raised {code}" for code in cluster.get_failed_checks()]
    if not failures:
        for password in (old_password, "new-Kd93ma"):
            cluster.open_connection("n0", password).close()
    return failures


def check_rollback(cluster, is_control):
    os.environ["WEIR_PASSWORD"] = CLIENT_PASSWORD
    with JavaClient(cluster.directory, f"{HOST}:{cluster.ports['n0']}") as client:
        client.run_operation("put_with_writer", "before", 100)
        write_passwords(cluster, [CLIENT_PASSWORD] * is_control + ["new-Kd93ma"], 2)
        write_passwords(cluster, [CLIENT_PASSWORD, "new-Kd93ma"], 3)
        log_message(f"a new connection gets {cluster.execute_command('n0', 'PING')}")
        counts = client.run_operation("put_with_writer", "after", 100)
        time.sleep(8)
        log_message(f"after 3 s: {counts}; after 11 s: {client.run_operation('put_with_writer', 'later', 100)}")
        return [] if set(counts) <= {"OK", "HINTED"} else [f"writes 3 s after the rollback: {counts}"]


def run_scenario():
    with SecuredCluster(is_small=True) as cluster:
        cluster.form_cluster(3)
        return (check_hash_password if "hash" in sys.argv else check_rollback)(cluster, "--control" in sys.argv)


run_main(run_scenario)
