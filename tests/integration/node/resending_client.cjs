// Transfers with ioredis's defaults until standard input closes, and prints how many succeeded.
// Usage: node resending_client.cjs PORT
const Redis = require("ioredis");

const WORKER_COUNT = 16;
const client = new Redis({ host: "127.0.0.1", port: Number(process.argv[2]) });
let acknowledgedCount = 0;

async function runTransfers(_, index) {
  while (!process.stdin.readableEnded) {
    const reply = index % 2 ? client.incr("transfers") : client.multi().incr("transfers").exec();
    if (await reply.catch(() => null)) acknowledgedCount++;
  }
}

client.on("error", () => {});
process.stdin.resume();
Promise.all(Array.from({ length: WORKER_COUNT }, runTransfers)).then(() => {
  console.log(String(acknowledgedCount));
  client.disconnect();
});
