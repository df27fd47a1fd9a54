// The trades of ../token_client.py, with a Node library at its default settings. All workers share
// one connection, except that the last one of ioredis sends its blocks command by command.
// Usage: node token_client.cjs ioredis|node-redis PORT
const { setTimeout: sleep } = require("timers/promises");
const IoRedis = require("ioredis");
const { createClient, ErrorReply } = require("redis");

const WORKER_COUNT = 4;
const MAX_SEND_COUNT = 3;
const [name, port] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;
const ignoreError = () => {};

function createIoRedisClient(isPipelined) {
  const client = new IoRedis(url).on("error", ignoreError);
  return {
    runCommand: (command) => client.call(...command),
    async runBlock(commands) {
      if (isPipelined) return client.multi(commands.map((each) => ["call", ...each])).exec();
      await client.multi({ pipeline: false });
      for (const command of commands) client.call(...command).catch(ignoreError);
      return client.exec();
    },
  };
}

async function createNodeRedisClient() {
  const client = await createClient({ url }).on("error", ignoreError).connect();
  return {
    runCommand: (command) => client.sendCommand(command),
    runBlock: (commands) => commands.reduce((block, each) => block.addCommand(each), client.multi()).exec(),
  };
}

async function runTrade(client, prefix, index) {
  const increment = (key) => ["HINCRBY", `${prefix}:${key}`, String(index), "1"];
  const token = `${prefix}:${index}`;
  for (let sendCount = 0; sendCount < MAX_SEND_COUNT; ++sendCount) {
    try {
      if (index % 2 === 0) {
        await client.runBlock([["TXN.ID", token], increment("first"), increment("second")]);
      } else {
        client.runCommand(increment("plain")).catch(ignoreError);
        await client.runCommand(["TXN.RUN", token, ...increment("single")]);
      }
      return "committed";
    } catch (error) {
      const isReply = error instanceof IoRedis.ReplyError || error instanceof ErrorReply;
      if (isReply && !error.message.startsWith("UNKNOWN")) return error.message;
      await sleep(50);
    }
  }
  return "unknown";
}

async function main() {
  const sharedClient = name === "ioredis" ? createIoRedisClient(true) : await createNodeRedisClient();
  process.stdin.resume();
  const workers = Array.from({ length: WORKER_COUNT }, async (_, workerIndex) => {
    const isShared = name !== "ioredis" || workerIndex < WORKER_COUNT - 1;
    const client = isShared ? sharedClient : createIoRedisClient(false);
    const outcomes = [];
    while (!process.stdin.readableEnded) {
      outcomes.push(await runTrade(client, `${name}:${workerIndex}`, outcomes.length));
      await sleep(1);
    }
    return outcomes;
  });
  process.stdout.write(JSON.stringify(await Promise.all(workers)), () => process.exit(0));
}

main();
