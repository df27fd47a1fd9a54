// Prints the rate of unrelated trades that 200 callers make over one ioredis connection.
// Usage: NODE_PATH=DIRECTORY_WITH_IOREDIS node ioredis_trades.cjs PORT [WORKLOAD_NAME_PREFIX ...]
// Point it at a scratch cluster: it overwrites keys named key:*. See journal/token-groups.md.
const { randomUUID } = require("node:crypto");
const Redis = require("ioredis");

const RUN_MS = 2000;
const CALLER_COUNT = 200;
const KEY_COUNT = 1_000_000;

const TOKEN_FORMATS = {
  "no token": () => null,
  "untagged token": () => randomUUID(),
  "tagged token": (key) => `{${key}}${randomUUID()}`,
};

async function buildGuardedTrade(_redis, source, target) {
  return [["call", "CHECK", source, "MIN", -KEY_COUNT], ["decr", source], ["incr", target]];
}

async function buildVersionedTrade(redis, ...keys) {
  const reads = await Promise.all(keys.map((key) => redis.call("GETV", key)));
  return [
    ...keys.map((key, index) => ["call", "CHECK", key, "VERSION", reads[index][1]]),
    ...keys.map((key, index) => ["set", key, Number(reads[index][0]) + 2 * index - 1]),
  ];
}

function drawKey() {
  return `key:wallet:${Math.floor(Math.random() * KEY_COUNT)}`;
}

async function measureRate(redis, buildTrade, formatToken) {
  const startMs = performance.now();
  let commitCount = 0;
  const runCaller = async () => {
    while (performance.now() < startMs + RUN_MS) {
      const source = drawKey();
      const commands = await buildTrade(redis, source, drawKey());
      const token = formatToken(source);
      if (token !== null) commands.unshift(["call", "TXN.ID", token]);
      try {
        await redis.multi(commands).exec();
        commitCount += 1;
      } catch (error) {
        if (!error.message.startsWith("CHECKFAILED")) throw error;
      }
    }
  };
  await Promise.all(Array.from({ length: CALLER_COUNT }, runCaller));
  return (1000 * commitCount) / (performance.now() - startMs);
}

async function main(port, ...prefixes) {
  const redis = new Redis(Number(port));
  const trades = { guarded: buildGuardedTrade, versioned: buildVersionedTrade };
  for (const [tradeName, buildTrade] of Object.entries(trades)) {
    for (const [tokenName, formatToken] of Object.entries(TOKEN_FORMATS)) {
      const name = `${tradeName}, ${tokenName}`;
      if (prefixes.length > 0 && !prefixes.some((prefix) => name.startsWith(prefix))) continue;
      const rate = await measureRate(redis, buildTrade, formatToken);
      console.log(name.padEnd(40) + rate.toFixed(0).padStart(10));
    }
  }
  redis.disconnect();
}

main(...process.argv.slice(2));
