#!/usr/bin/env python3
"""Behind nginx with only `proxy_pass`, an event stream must still deliver an event at least every 5 s (F9).

docs/change-feed.md tells browsers to use a reverse proxy. The script writes one small record, and expects its event
within 10 s. It needs nginx on PATH or in $NGINX_BINARY. --control adds `proxy_buffering off`.
"""
import base64
import os
import shutil
import subprocess
import time

from harness.cluster import Cluster
from harness.resp import HOST, open_socket
from harness.scenario import IS_CONTROL, log_message, require_precondition, run_main, wait_until

CONFIGURATION = """daemon off; master_process off; pid {0}/nginx.pid; events {{}}
http {{ access_log off; client_body_temp_path {0}/body; proxy_temp_path {0}/proxy; fastcgi_temp_path {0}/fastcgi;
  uwsgi_temp_path {0}/uwsgi; scgi_temp_path {0}/scgi;
  server {{ listen {1}:{2}; location /v1/changes {{ proxy_pass http://{1}:{3}; {4} }} }} }}"""


def read_until(connection, received, marker, timeout_s):
    """Return the seconds until `received` contains marker, or None after timeout_s."""
    start = time.monotonic()
    while marker not in received:
        if time.monotonic() - start > timeout_s:
            return None
        try:
            received += connection.recv(65536)
        except TimeoutError:
            pass
    return round(time.monotonic() - start, 1)


def run_scenario():
    nginx_path = os.environ.get("NGINX_BINARY") or shutil.which("nginx")
    require_precondition(nginx_path, "nginx is not installed")
    with Cluster() as cluster:
        cluster.form_cluster(3, timeout_s=90)
        node_port, nginx_port = cluster.ports["n0"] + 1, cluster.base_port + 39
        path = cluster.directory / "nginx.conf"
        path.write_text(
            CONFIGURATION.format(cluster.directory, HOST, nginx_port, node_port, "proxy_buffering off;" * IS_CONTROL)
        )
        nginx = subprocess.Popen([nginx_path, "-e", "stderr", "-c", path])
        try:
            require_precondition(wait_until(lambda: open_socket(nginx_port).close() is None, 10), "nginx did not start")
            with open_socket(nginx_port, 0.2) as connection:
                connection.sendall(
                    b"GET /v1/changes?cursor=NOW HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\n\r\n"
                )
                received = bytearray()
                first_delay_s = read_until(connection, received, b"\ndata: ", 6)
                reply = cluster.execute_command("n1", "KV.PUT", "vehicle:17", "speed=40", "WRITER", "17", "SEQ", 1)
                require_precondition(reply == "OK", f"the write got {reply}")
                delay_s = read_until(connection, received, base64.b64encode(b"speed=40"), 100)
                log_message(
                    f"first event after {first_delay_s} s, the write's after {delay_s} s; {bytes(received[:60])}"
                )
                if first_delay_s is None or delay_s is None or delay_s > 10:
                    return [
                        f"first_delay_s={first_delay_s} (limit 6), and the write arrived after delay_s={delay_s} (limit 10)"
                    ]
                return []
        finally:
            nginx.kill()
            nginx.wait()


run_main(run_scenario)
