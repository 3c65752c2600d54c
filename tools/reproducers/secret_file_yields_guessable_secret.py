#!/usr/bin/python3
"""A secret file, as editors and shells save it, must not make a node accept a secret that nobody chose.

Three nodes run with all secrets. Each variant replaces the client password file, as in step 1 of a rotation. The node
may refuse the file, or ignore its invisible characters. It must still accept the old password, and no guessable one.
Then the peer secret file gets the UTF-16 variant, and a node without any peer secret tries to join.

Arguments select groups: nul, invisible and peer. The default is all three.
--control saves the same passwords as UTF-8 with a byte order mark, CRLF and ASCII blank lines.
"""
import sys
import time

from lib.guards_cluster import CLIENT_PASSWORD, PEER_SECRET, SecuredCluster
from lib.harness import log_message, run_main, wait_until

OLD_LINE = CLIENT_PASSWORD.encode() + b"\n"
UTF16_LINE = "new-Kd93ma\r\n".encode("utf-16-le")  # What `>>` of Windows PowerShell 5.1 appends.
NBSP, ZERO_WIDTH_SPACE, BOM = "\u00a0".encode(), "\u200b".encode(), "\ufeff".encode()
# (group, description, file content, password that must be rejected)
VARIANTS = [
    ("nul", "second line appended as UTF-16LE", OLD_LINE + UTF16_LINE, b"\0"),
    ("invisible", "blank line with U+00A0", OLD_LINE + NBSP + b"\n", NBSP),
    ("invisible", "blank line with U+200B", OLD_LINE + ZERO_WIDTH_SPACE + b"\n", ZERO_WIDTH_SPACE),
    ("invisible", "comment indented with U+00A0", OLD_LINE + NBSP + b"# old\n", NBSP + b"# old"),
    ("invisible", "password followed by U+00A0", OLD_LINE[:-1] + NBSP + b"\n", NBSP),
    ("invisible", "two byte order marks", BOM + BOM + OLD_LINE, BOM),
]


def replace_file(path, content):
    path.with_suffix(".tmp").write_bytes(content)
    path.with_suffix(".tmp").rename(path)
    time.sleep(2.5)


def try_write(cluster, password):
    try:
        with cluster.open_connection("n0", password) as connection:
            return connection.execute_command("KV.PUT", f"key:{time.time_ns()}", "value") in ("OK", "HINTED")
    except ConnectionError:
        return False


def run_scenario():
    is_control = "--control" in sys.argv
    groups = [argument for argument in sys.argv[1:] if argument != "--control"] or ["nul", "invisible", "peer"]
    failures = []
    with SecuredCluster(is_small=True) as cluster:
        cluster.form_cluster(3)
        path = cluster.directory / "password"
        for group, description, content, guess in VARIANTS:
            if group not in groups:
                continue
            # An editor adds the final line feed. Without it, the file takes effect at the next start.
            content = BOM + OLD_LINE[:-1] + b" \r\n \r\nnew-Kd93ma\r\n" if is_control else content.rstrip(b"\n") + b"\n"
            replace_file(path, content)
            accepts_old, accepts_guess = try_write(cluster, CLIENT_PASSWORD), try_write(cluster, guess)
            log_message(f"{description}: {accepts_old=} {accepts_guess=} checks={cluster.get_failed_checks()}")
            if accepts_guess:
                failures.append(f"{description}: AUTH {guess!r} permits writes")
            if not accepts_old:
                failures.append(f"{description}: the unchanged password is rejected")
            replace_file(path, OLD_LINE)
        if "nul" in groups:
            cluster.stop_node("n0")
            path.write_bytes(OLD_LINE + (b"new-Kd93ma\r\n" if is_control else UTF16_LINE))
            cluster.start_node("n0")
            wait_until(lambda: "n0" in cluster.list_exited_nodes() or try_write(cluster, CLIENT_PASSWORD), 60)
            if "n0" not in cluster.list_exited_nodes() and try_write(cluster, b"\0"):
                failures.append("start with an unedited UTF-16LE second line: AUTH b'\\x00' permits writes")
            cluster.stop_node("n0")
            replace_file(path, OLD_LINE)
            cluster.start_nodes(["n0"])
        if "peer" in groups:
            new_line = b"peer-Kd93ma\r\n" if is_control else "peer-Kd93ma\r\n".encode("utf-16-le") + b"\n"
            replace_file(cluster.directory / "peer_secret", PEER_SECRET.encode() + b"\n" + new_line)
            cluster.settings = [setting for setting in cluster.settings if "peer_secret" not in setting]
            cluster.assign_port("n3", 3)
            cluster.start_nodes(["n3"])
            time.sleep(4)
            exit_status, output = cluster.run_cli("n0", "node", "add", "n3")
            log_message(f"node add of a node without a peer secret: {exit_status=} {output[:150]}")
            if exit_status == 0:
                failures.append("a node without a peer secret passed the peer handshake and joined")
    return failures


run_main(run_scenario)
