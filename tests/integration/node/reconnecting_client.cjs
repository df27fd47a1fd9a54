// Stores a large value, waits for a line of input, and prints the results of three blocks as JSON.
// Usage: reconnecting_client.cjs LIBRARY PORT
const { once } = require("events");

async function main() {
  const [name, port] = process.argv.slice(2);
  const library = require(name);
  const url = `redis://127.0.0.1:${port}`;
  const isIoredis = name.startsWith("ioredis");
  const client = isIoredis ? new library(url) : library.createClient({ url });
  client.on("error", () => {});
  if (!isIoredis) await client.connect();
  await client.set("wallet", "1000");
  await client.set("inventory", "i".repeat(5000));
  console.log("ready");
  await once(process.stdin, "data");
  const results = [];
  for (let index = 0; index < 3; ++index) {
    const [reply] = await client.multi().get("wallet").exec();
    results.push(isIoredis ? reply[1] : reply);
  }
  console.log(JSON.stringify(results));
  process.exit(0);
}

main();
