// Uses redlock and rate-limiter-flexible, which send scripts. Usage: node script_libraries.cjs PORT
const assert = require("node:assert/strict");
const Redis = require("ioredis");
const { RateLimiterRedis, RateLimiterRes } = require("rate-limiter-flexible");
const { createClient } = require("redis");
const Redlock = require("redlock");

const port = Number(process.argv[2]);

async function checkRedlock(client) {
  const redlock = new Redlock([client], { retryCount: 0 });
  const resources = ["free:redlock:1", "free:redlock:2"];
  const lock = await redlock.lock(resources, 600_000);
  await assert.rejects(redlock.lock(resources[1], 600_000), Redlock.LockError);
  await lock.extend(6_000_000);
  assert.ok((await client.pttl(resources[1])) > 600_000);
  await lock.unlock();
  assert.equal(await client.exists(resources), 0);
  await assert.rejects(lock.unlock(), Redlock.LockError);
}

async function checkRateLimiter(keyPrefix, options) {
  const limiter = new RateLimiterRedis({ points: 10, duration: 600, keyPrefix, ...options });
  const attempts = await Promise.allSettled(Array.from({ length: 25 }, () => limiter.consume("a")));
  const refusals = attempts.filter(({ status }) => status === "rejected");
  assert.equal(refusals.length, 15);
  assert.ok(refusals.every(({ reason }) => reason instanceof RateLimiterRes));
  const state = await limiter.get("a");
  assert.equal(state.consumedPoints, 25);
  assert.ok(state.msBeforeNext > 0 && state.msBeforeNext <= 600_000);
  assert.equal((await limiter.reward("a", 20)).remainingPoints, 5);
  await limiter.block("b", 600);
  await assert.rejects(limiter.consume("b"), RateLimiterRes);
  assert.ok(await limiter.delete("b"));
}

async function main() {
  const ioredis = new Redis({ host: "127.0.0.1", port });
  const nodeRedis = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
  await checkRedlock(ioredis);
  await checkRateLimiter("free:ioredis", { storeClient: ioredis });
  await checkRateLimiter("free:node-redis", { storeClient: nodeRedis, useRedisPackage: true });
  ioredis.disconnect();
  nodeRedis.destroy();
}

main();
