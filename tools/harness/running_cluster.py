"""A running cluster, as clients and operators reach it: RESP and HTTP."""
import contextlib
import http.client
import json

from .resp import Connection


def open_http_connection(address, timeout_s, tls_context):
    """`address` is the node's (host, client port)."""
    host, client_port = address
    if tls_context:
        return http.client.HTTPSConnection(host, client_port + 1, timeout=timeout_s, context=tls_context)
    return http.client.HTTPConnection(host, client_port + 1, timeout=timeout_s)


class RunningCluster:
    """A subclass supplies get_address, which maps a node to its (host, client port)."""

    password = operator_password = tls_context = None

    def open_connection(self, node, password=None, timeout_s=15):
        host, port = self.get_address(node)
        return Connection(port, timeout_s, host, self.password if password is None else password, self.tls_context)

    def execute_pipeline(self, node, commands, timeout_s=15):
        with self.open_connection(node, timeout_s=timeout_s) as connection:
            return connection.execute_pipeline(commands)

    def execute_command(self, node, *arguments):
        return self.execute_pipeline(node, [arguments])[0]

    def send_http(self, node, method, path, password=None, body=None, headers=(), timeout_s=30):
        """Return (status, body). A password of None selects the operator's."""
        password = self.operator_password if password is None else password
        authorization = {"Authorization": f"Bearer {password}"} if password else {}
        with contextlib.closing(open_http_connection(self.get_address(node), timeout_s, self.tls_context)) as client:
            client.request(method, path, body, {**authorization, **dict(headers)})
            response = client.getresponse()
            return response.status, response.read()

    def call_api(self, node, path, method="GET", timeout_s=40):
        return json.loads(self.send_http(node, method, path, timeout_s=timeout_s)[1])

    def get_status(self, node="n0"):
        return self.call_api(node, "/v1/status", timeout_s=10)

    def get_node_states(self, node):
        return {member["name"]: member["state"] for member in self.get_status(node)["nodes"]}

    def get_failed_checks(self, node="n0"):
        return sorted({check["code"] for check in self.get_status(node)["health"]})
