#!/usr/bin/env node
// Stores one simulated report for each vehicle, in pipelines through `weir proxy`.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");
const { isTransient, openClient } = require("./connection");

const REPORT_TTL_SECONDS = 6 * 3600;
const PIPELINE_DEPTH = 500;
const MAX_ATTEMPT_COUNT = 8;

function createReportPut(vehicleId, reportTimeMs, report) {
  // The hash tag keeps a vehicle's keys together, and the fixed width sorts them by time.
  const key = `vehicle:{${vehicleId}}:report:${String(reportTimeMs).padStart(13, "0")}`;
  // With a writer and a sequence, a retry adds no sibling.
  const identity = ["WRITER", `vehicle-${vehicleId}`, "SEQ", reportTimeMs];
  return [key, report, ...identity, "TTL", REPORT_TTL_SECONDS];
}

/** Sends `puts` as one pipeline, and repeats those that have failed transiently. */
async function putWithRetries(client, puts) {
  for (let attempt = 1; ; attempt++) {
    const results = await client.pipeline(puts.map((put) => ["call", "KV.PUT", ...put])).exec();
    const errors = results.map(([error]) => error);
    const finalError = errors.find(
      (error) => error && (attempt === MAX_ATTEMPT_COUNT || !isTransient(error)),
    );
    if (finalError) {
      throw finalError;
    }
    puts = puts.filter((_, index) => errors[index]);
    if (puts.length === 0) {
      return;
    }
    await sleep(Math.random() * 50 * 2 ** attempt);
  }
}

async function storeReports(address, vehicleCount) {
  const client = await openClient(address);
  for (let firstId = 0; firstId < vehicleCount; firstId += PIPELINE_DEPTH) {
    const length = Math.min(PIPELINE_DEPTH, vehicleCount - firstId);
    const puts = Array.from({ length }, (_, index) =>
      createReportPut(firstId + index, Date.now(), `speed=${Math.floor(Math.random() * 90)}`),
    );
    await putWithRetries(client, puts);
  }
  client.disconnect();
  console.log(`stored the reports of ${vehicleCount} vehicles`);
}

const [address, command, vehicleCount] = process.argv.slice(2);
if (command !== "reports" || !/^\d+$/.test(vehicleCount)) {
  console.error("usage: gateway.js HOST:PORT reports VEHICLE_COUNT");
  process.exit(2);
}
storeReports(address, Number(vehicleCount)).catch((error) => {
  console.error(`${address}: ${error.message}`);
  process.exit(1);
});
