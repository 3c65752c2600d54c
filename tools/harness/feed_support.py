"""A change feed consumer and cluster operations that the feed and scan reproducers share."""
import base64
import json
import time
import urllib.parse

from .scenario import count_reply_codes, require_precondition, wait_until

TRANSIENT_CODES = ("UNAVAILABLE", "OVERLOADED")


def require_writes(cluster, node, commands, batch_size=200):
    """Send the commands, and repeat each until it gets OK. They must be safe to repeat."""
    for offset in range(0, len(commands), batch_size):
        batch = commands[offset : offset + batch_size]
        for _ in range(30):
            replies = cluster.execute_pipeline(node, batch)
            batch = [command for command, reply in zip(batch, replies) if reply != "OK"]
            if not batch:
                break
            time.sleep(0.3)
        require_precondition(not batch, f"{len(batch)} writes did not get OK: {count_reply_codes(replies)}")


def require_health(cluster, node="n0", timeout_s=90):
    require_precondition(
        wait_until(lambda: cluster.is_healthy(node), timeout_s), f"the cluster is not HEALTHY after {timeout_s} s"
    )


def wait_for_watermark(cluster, timeout_s=120):
    """Wait until the watermark of every node has passed all earlier writes."""
    target_ms = time.time() * 1000 + 1000
    require_precondition(
        wait_until(lambda: min(cluster.get_watermarks_ms().values()) > target_ms, timeout_s, 1),
        f"the watermark did not pass the writes within {timeout_s} s",
    )


class Consumer:
    """Applies the entries of /v1/changes in order, as docs/change-feed.md describes."""

    def __init__(self, cluster, node, cursor="START", **options):
        self.cluster, self.nodes, self.cursor, self.options = cluster, [node], cursor, options
        self.values = {}
        self.entry_count = self.page_count = 0
        self.is_caught_up = False
        self.error = None

    def read_page(self):
        """Return whether the request succeeded. Otherwise `error` has the body of the reply."""
        query = urllib.parse.urlencode({"cursor": self.cursor, **self.options}, quote_via=urllib.parse.quote)
        self.nodes.append(self.nodes.pop(0))
        status, body = self.cluster.send_http(self.nodes[-1], "GET", f"/v1/changes?{query}", self.cluster.password)
        page = json.loads(body)
        self.error = None if status == 200 else page
        self.is_caught_up = status == 200 and page["caught_up"]
        if status != 200:
            return False
        for entry in page["entries"]:
            key = base64.b64decode(entry["key"])
            self.values[key] = sorted(base64.b64decode(sibling["value"]) for sibling in entry["siblings"])
            if not entry["siblings"]:
                del self.values[key]
        self.cursor = page["cursor"]
        self.entry_count += len(page["entries"])
        self.page_count += 1
        return True

    def read_until_caught_up(self, timeout_s=30):
        """Return whether a page had caught_up. It repeats only the errors that the documentation says to repeat."""
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            if not self.read_page():
                if self.error["error"] not in TRANSIENT_CODES:
                    return False
                time.sleep(0.1)
            elif self.is_caught_up:
                return True
        return False
