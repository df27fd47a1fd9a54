// Exercises ioredis and node-redis against a RESP port. Usage: node clients.mjs LIBRARY PORT
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient, WatchError } from "redis";

const [library, portText] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(portText) };
const makeKey = (name) => `${library}:${name}`;
const COUNTS = Array.from({ length: 500 }, (_, index) => index + 1);

async function testIoredis() {
  const client = new Redis({ ...address, connectionName: "test", enableAutoPipelining: true });
  const [wallet, items, counter] = ["wallet", "items", "counter"].map(makeKey);
  assert.equal(await client.set(wallet, "100", "EX", 100), "OK");
  await client.hset(items, { sword: 1, shield: 2 });
  assert.deepEqual(await client.hgetall(items), { sword: "1", shield: "2" });
  assert.deepEqual(await Promise.all(COUNTS.map(() => client.incr(counter))), COUNTS);
  assert.deepEqual(await client.multi().decrby(wallet, 30).hincrby(items, "sword", 1).exec(), [
    [null, 70],
    [null, 2],
  ]);
  await assert.rejects(client.multi().call("CHECK", wallet, "MIN", 71).exec(), /CHECKFAILED/);
  await client.watch(wallet);
  await client.incr(wallet);
  assert.equal(await client.multi().set(wallet, "0").exec(), null);
  const keys = (await client.scanStream({ match: makeKey("*"), count: 1000 }).toArray()).flat();
  assert.deepEqual(keys.sort(), [counter, items, wallet]);
  await client.quit();
}

async function testNodeRedis(protocol) {
  const client = await createClient({ socket: address, RESP: protocol, name: "test" }).connect();
  const [wallet, items, counter] = ["wallet", "items", "counter"].map(makeKey);
  assert.equal(await client.set(wallet, "100", { NX: true }), "OK");
  assert.deepEqual(await client.mGet([wallet, counter]), ["100", null]);
  await client.hSet(items, { sword: 1, shield: 2 });
  assert.deepEqual({ ...(await client.hGetAll(items)) }, { sword: "1", shield: "2" });
  assert.equal(await client.sendCommand(["CLIENT", "ORDERING", "KEY"]), "OK");
  assert.deepEqual(await Promise.all(COUNTS.map(() => client.incr(counter))), COUNTS);
  assert.deepEqual(await client.multi().decrBy(wallet, 30).hLen(items).exec(), [70, 2]);
  await client.watch(wallet);
  await client.incr(wallet);
  await assert.rejects(client.multi().set(wallet, "0").exec(), WatchError);
  await client.close();
}

await {
  ioredis: testIoredis,
  "node-redis-resp2": () => testNodeRedis(2),
  "node-redis-resp3": () => testNodeRedis(3),
}[library]();
console.log("passed");
