#!/usr/bin/env python3
"""Follows the change feed, and records each vehicle that enters or leaves the center of Berlin.

Each page and its cursor are saved in one SQLite transaction, so a restart after a crash loses and repeats no
alert. The feed has current positions only: a vehicle that enters and leaves during the outage raises none.
"""

import argparse
import json
import sqlite3
import sys
import time

import redis

from connection import open_client
from gateway import is_transient

BLOCK_MS = 500  # With the read itself, this must stay below the connection's socket timeout.
RETRY_DELAY_SECONDS = 0.2
FEED_OPTIONS = ("MATCH", "vehicle:*:position", "BLOCK", BLOCK_MS, "WITHEXPIRY")
CAUGHT_UP_PREFIXES = (b"c", b"d")
SCHEMA = """
    CREATE TABLE IF NOT EXISTS feed AS SELECT 'START' AS cursor;
    CREATE TABLE IF NOT EXISTS inside (key TEXT PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS expiries (key TEXT PRIMARY KEY, expires_at_ms INTEGER, positions TEXT);
    CREATE TABLE IF NOT EXISTS alerts (key TEXT, event TEXT, recorded_at DEFAULT CURRENT_TIMESTAMP);
"""


def is_inside_fence(value):
    """A value that is no position counts as outside."""
    try:
        position = json.loads(value)
        return 52.50 <= position["latitude"] <= 52.54 and 13.36 <= position["longitude"] <= 13.44
    except (LookupError, RecursionError, TypeError, ValueError):
        return False


def apply_positions(database, key, positions):
    """Returns the event, or None. An entry that is delivered again changes no row.

    `positions` has (is_inside, expires_at_ms) for each sibling, newest first. A deleted key has none.
    """
    is_inside, expires_at_ms = positions[0] if positions else (False, None)
    database.execute("DELETE FROM expiries WHERE key = ?", (key,))
    if expires_at_ms is not None:
        database.execute("INSERT INTO expiries VALUES (?, ?, ?)", (key, expires_at_ms, json.dumps(positions)))
    if is_inside:
        event, statement = "entered", "INSERT OR IGNORE INTO inside VALUES (?)"
    else:
        event, statement = "left", "DELETE FROM inside WHERE key = ?"
    return event if database.execute(statement, (key,)).rowcount else None


def apply_page(database, cursor, entries, request_time_ms):
    """Yields each key with its event. No entry reports an expiry, so it deletes the expired positions itself."""
    for key_bytes, (_, siblings, _), expiry_times_ms in entries:
        key = key_bytes.decode(errors="backslashreplace")
        positions = [(is_inside_fence(sibling[0]), time_ms) for sibling, time_ms in zip(siblings, expiry_times_ms)]
        yield key, apply_positions(database, key, positions)
    if not cursor.startswith(CAUGHT_UP_PREFIXES):
        return  # A later page can have the report that replaced an expired position in time.
    query = "SELECT key, positions FROM expiries WHERE expires_at_ms <= ?"
    for key, text in database.execute(query, (request_time_ms,)).fetchall():
        live_positions = [each for each in json.loads(text) if each[1] is None or each[1] > request_time_ms]
        yield key, apply_positions(database, key, live_positions)


def read_page(client, cursor):
    while True:
        try:
            return client.execute_command("KV.CHANGES", cursor, *FEED_OPTIONS)
        except redis.RedisError as error:
            if not is_transient(error):
                raise
            print(f"retrying after: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def follow_feed(client, database):
    (cursor,) = database.execute("SELECT cursor FROM feed").fetchone()
    while True:
        request_time_ms = time.time_ns() // 1_000_000
        cursor, entries = read_page(client, cursor)
        with database:
            alerts = [(key, event) for key, event in apply_page(database, cursor, entries, request_time_ms) if event]
            database.executemany("INSERT INTO alerts (key, event) VALUES (?, ?)", alerts)
            database.execute("UPDATE feed SET cursor = ?", (cursor.decode(),))
        for key, event in alerts:
            print(key, event, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a proxy, or of any node")
    parser.add_argument("database_file", help="created if it is missing; use a new one after CURSOREXPIRED")
    options = parser.parse_args()
    database = sqlite3.connect(options.database_file)
    database.executescript(SCHEMA)
    with open_client(options.address, redis.Redis, decode_responses=False) as client:
        follow_feed(client, database)


if __name__ == "__main__":
    main()
