// Sends an increment every 0.1 s with ioredis's defaults, reads no reply meanwhile, and prints how
// many succeeded. Usage: slow_pipeline_client.cjs PORT COUNTER_COUNT
const { randomUUID } = require("crypto");
const Redis = require("ioredis");

async function main() {
  const client = new Redis(Number(process.argv[2]), "127.0.0.1");
  client.on("error", () => {});
  await client.ping();
  const replies = [];
  for (let index = 0; index < Number(process.argv[3]); ++index) {
    replies.push(client.call("TXN.RUN", randomUUID(), "INCR", `counter:${index}`));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
  }
  const results = await Promise.allSettled(replies);
  console.log(results.filter((result) => result.status === "fulfilled").length);
  client.disconnect();
}

main();
