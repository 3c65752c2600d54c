// Connects the examples to a proxy or a node through an unmodified ioredis.
"use strict";

const { readFileSync } = require("node:fs");
const Redis = require("ioredis");

function isTransient(error) {
  return !(error instanceof Redis.ReplyError) || /^(OVERLOADED|UNAVAILABLE)/.test(error.message);
}

async function openClient(address) {
  const trustFile = process.env.WEIR_TRUST_FILE;
  const client = new Redis(`redis://${address}`, {
    password: process.env.WEIR_PASSWORD,
    tls: trustFile ? { ca: readFileSync(trustFile) } : undefined,
    commandTimeout: 3000, // Longer than the proxy's deadline.
  });
  // Later connection errors reach the commands, and ioredis reconnects.
  try {
    await new Promise((resolve, reject) => client.once("ready", resolve).on("error", reject));
  } catch (error) {
    client.disconnect();
    throw error;
  }
  return client;
}

module.exports = { isTransient, openClient };
