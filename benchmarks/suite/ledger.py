"""A writer that remembers its acknowledged writes, so that another cluster can be checked for them."""

import base64
import http.client
import json
import random
import time
import urllib.request
from collections import defaultdict

from .cluster import HOST, HTTP, REQUEST_TIMEOUT_SECONDS
from .processes import POLL_INTERVAL_SECONDS, BenchmarkError

KEY_COUNT = 2000
DELETE_SHARE = 0.2
READ_BATCH_KEY_COUNT = 100


class Ledger:
    """Overwrites and deletes keys of its own with rising sequences. Each value is its sequence."""

    def __init__(self, writer):
        self.writer = writer
        self.sequence = 0
        # By key, the highest sequence that got OK.
        self.acknowledged = {}
        # By key and sequence, the HTTP method of every request.
        self.attempts = defaultdict(dict)

    def write_keys(self, nodes, stop_event):
        while not stop_event.is_set():
            self.sequence += 1
            key = f"{self.writer}:{random.randrange(KEY_COUNT)}"
            method, body = ("DELETE", None) if random.random() < DELETE_SHARE else ("PUT", b"%d" % self.sequence)
            self.attempts[key][self.sequence] = method
            url = f"http://{HOST}:{random.choice(nodes).port + 1}/v1/kv/{key}?writer={self.writer}&seq={self.sequence}"
            try:
                with HTTP.open(
                    urllib.request.Request(url, body, method=method), None, REQUEST_TIMEOUT_SECONDS
                ) as reply:
                    if json.load(reply)["outcome"] == "OK":
                        self.acknowledged[key] = self.sequence
            except (OSError, http.client.HTTPException):
                time.sleep(POLL_INTERVAL_SECONDS / 10)

    def copy_acknowledged(self):
        return self.acknowledged.copy()

    def list_lost_keys(self, covered, node):
        """Lists the keys whose quorum read reflects neither their sequence in covered nor a later request."""
        keys, lost_keys = list(covered), []
        for first_index in range(0, len(keys), READ_BATCH_KEY_COUNT):
            batch = keys[first_index : first_index + READ_BATCH_KEY_COUNT]
            entries = node.send_request("GET", "/v1/kv?" + "&".join(f"key={key}" for key in batch))["entries"]
            for key, entry in zip(batch, entries):
                if "error" in entry:
                    raise BenchmarkError(f"the read of {key} failed: {entry}")
                later = {sequence: each for sequence, each in self.attempts[key].items() if sequence >= covered[key]}
                methods = [later.get(int(base64.b64decode(sibling["value"]))) for sibling in entry["siblings"]]
                if not (methods == ["PUT"] or (not methods and "DELETE" in later.values())):
                    lost_keys.append(key)
        return lost_keys
