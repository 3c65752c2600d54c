"""The HTTP data API, presented as the RESP commands and replies that the workload records."""

import http.client
import json
from base64 import b64decode
from urllib.parse import quote, urlencode

from harness.resp import ErrorReply
from harness.running_cluster import open_http_connection


def format_request(command, key, *arguments):
    """Returns the method, URL and body of a KV.PUT, KV.DEL, KV.GET, KV.RANGE or KV.CHANGES."""
    body, options = (arguments[0], arguments[1:]) if command == "KV.PUT" else (None, arguments)
    if options == ("STALE",):
        options = ("STALE", "true")
    query = urlencode({name.lower(): value for name, value in zip(options[::2], options[1::2], strict=True)})
    if command == "KV.CHANGES":
        return "GET", f"/v1/changes?cursor={quote(key)}&{query}", None
    method = {"KV.PUT": "PUT", "KV.DEL": "DELETE", "KV.GET": "GET", "KV.RANGE": "GET"}[command]
    return method, f"/v1/{'range' if command == 'KV.RANGE' else 'kv'}/{quote(key)}?{query}", body


def convert_read(body):
    siblings = [
        [b64decode(each["value"]), each["writer"] and b64decode(each["writer"]), each["sequence"], each["timestamp_ms"]]
        for each in body["siblings"]
    ]
    return [body["context"].encode(), siblings, body["source"].encode()]


def convert_reply(body):
    if "error" in body:
        return ErrorReply(f"{body['error']} {body['message']}")
    if "entries" in body:
        entries = [[b64decode(entry["key"]), convert_read(entry)] for entry in body["entries"]]
        # A page of the change feed gets `caught_up` as a third element, which RESP lacks.
        return [body["cursor"], entries, *([body["caught_up"]] if "caught_up" in body else [])]
    return body["outcome"] if "outcome" in body else convert_read(body)


class HttpConnection:
    """Network failures raise OSError; error replies are returned."""

    def __init__(self, address, timeout_seconds, tls_context, password):
        self.connection = open_http_connection(address, timeout_seconds, tls_context)
        self.connection.connect()
        self.socket = self.connection.sock
        self.headers = {"Authorization": f"Bearer {password}"} if password else {}

    def close(self):
        self.connection.close()

    def execute_command(self, *arguments):
        try:
            self.connection.request(*format_request(*arguments), self.headers)
            return convert_reply(json.load(self.connection.getresponse()))
        except http.client.HTTPException as error:
            raise ConnectionError(f"incomplete HTTP reply: {error!r}") from error


class HttpEndpoint:
    """Shares the lists of `cluster`, so that it follows changes of the membership."""

    client_name = "HTTP"

    def __init__(self, cluster):
        self.cluster = cluster
        self.addresses, self.members, self.paused_names = cluster.addresses, cluster.members, cluster.paused_names

    def open_connection(self, node, timeout_s):
        return HttpConnection(self.addresses[node], timeout_s, self.cluster.tls_context, self.cluster.password)
