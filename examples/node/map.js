#!/usr/bin/env node
// Serves a live map of the fleet on localhost. Each browser gets the change feed as server-sent
// events, and never sees the cluster's password.
"use strict";

const { readFileSync } = require("node:fs");
const { createServer } = require("node:http");
const { pipeline } = require("node:stream/promises");
const { isTransient, openClient } = require("./connection");

const PAGE = readFileSync(`${__dirname}/map.html`);
const LOOPBACK_HOST = /^(localhost|127\.0\.0\.1|\[::1\])(:\d+)?$/i;
const FEED_OPTIONS = ["MATCH", "vehicle:*:position", "BLOCK", 1000, "WITHEXPIRY"];

/** A blocked read delays the later replies of its connection, so each stream has its own. */
async function* generateEvents(address, cursor) {
  const client = await openClient(address);
  try {
    for (;;) {
      const [nextCursor, entries] = await client.call("KV.CHANGES", cursor, ...FEED_OPTIONS);
      cursor = nextCursor;
      const values = entries.map(([key, [, siblings], expiryTimesMs]) => [
        key,
        siblings.map(([value], index) => [value, expiryTimesMs[index]]),
      ]);
      yield `id: ${cursor}\ndata: ${JSON.stringify(values)}\n\n`;
    }
  } catch (error) {
    console.error(`${address}: ${error.message}`);
    // The browser reconnects with its last id. After CURSOREXPIRED it must start again.
    yield isTransient(error) ? "retry: 500\n\n" : "id: START\nevent: reset\ndata:\n\n";
  } finally {
    client.disconnect();
  }
}

function handleRequest(address, request, response) {
  // After DNS rebinding, another site's page reaches this server under that site's host name.
  if (!LOOPBACK_HOST.test(request.headers.host ?? "")) {
    response.writeHead(403).end("Host must be localhost or 127.0.0.1\n");
    return;
  }
  if (request.url !== "/positions") {
    response.writeHead(200, { "content-type": "text/html; charset=utf-8" }).end(PAGE);
    return;
  }
  response.writeHead(200, { "content-type": "text/event-stream", "x-accel-buffering": "no" });
  pipeline(generateEvents(address, request.headers["last-event-id"] ?? "START"), response).catch(
    (error) => console.error(`a stream has ended: ${error.message}`),
  );
}

const [address, port] = process.argv.slice(2);
if (!/^\d+$/.test(port)) {
  console.error("usage: map.js HOST:PORT HTTP_PORT");
  process.exit(2);
}
openClient(address).then(
  (client) => {
    client.disconnect();
    // A cursor in Last-Event-ID grows with the cluster.
    const server = createServer({ maxHeaderSize: 128 * 1024 }, (request, response) =>
      handleRequest(address, request, response),
    );
    server.listen(Number(port), "127.0.0.1", () => console.log(`open http://127.0.0.1:${port}/`));
  },
  (error) => {
    console.error(`${address}: ${error.message}`);
    process.exit(1);
  },
);
