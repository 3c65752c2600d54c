// Usage: node ioredis-client.js plain|cluster PORT
// Reads commands as lines of space-separated words, and prints one reply or error for each.
const readline = require('node:readline');
const Redis = require('ioredis');

async function main(mode, port) {
  const address = { host: '127.0.0.1', port: Number(port) };
  const redisOptions = { password: process.env.WEIR_PASSWORD, commandTimeout: 2000 };
  const client =
    mode === 'cluster'
      ? new Redis.Cluster([address], { redisOptions, slotsRefreshInterval: 1000 })
      : new Redis({ ...address, ...redisOptions });
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await client.call(...line.split(' ')).catch((error) => `error: ${error.message}`));
  }
  client.disconnect();
}

main(...process.argv.slice(2));
