// A guarded trade that applies at most once. Usage: node safe_trade.cjs PORT TOKEN
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");

const PRICE = 30;
const MAX_SEND_COUNT = 5;
const BALANCE_INDEX = 3;

// Returns the buyer's new balance.
async function sendTrade(client, token) {
  const replies = await client
    .multi()
    .call("TXN.ID", token)
    .call("CHECK", "wallet:1", "MIN", PRICE)
    .call("HCHECK", "inventory:2", "sword", "MIN", 1)
    .decrby("wallet:1", PRICE)
    .incrby("wallet:2", PRICE)
    .hincrby("inventory:2", "sword", -1)
    .hincrby("inventory:1", "sword", 1)
    .exec();
  const [, balance] = replies[BALANCE_INDEX];
  return balance;
}

// Returns the exit status.
async function buySword(client, token) {
  for (let sendIndex = 0; sendIndex < MAX_SEND_COUNT; sendIndex++) {
    if (sendIndex > 0) {
      console.error("no definite answer, sending again");
      await sleep(100 * sendIndex);
    }
    try {
      if (client.status !== "ready") await client.connect();
      console.log(`committed, balance ${await sendTrade(client, token)}`);
      return 0;
    } catch (error) {
      if (error.message.startsWith("CHECKFAILED")) {
        console.log("check_failed");
        return 1;
      }
      // Any other error is about this send only; an earlier one may have applied.
      console.error(error.message);
    }
  }
  console.log("unknown");
  return 2;
}

// By default ioredis reconnects by itself. It then resends every unanswered command, and runs a
// transaction without the WATCH of the old connection.
const client = new Redis({
  host: "127.0.0.1",
  port: Number(process.argv[2]),
  lazyConnect: true,
  retryStrategy: null,
});
client.on("error", (error) => console.error(error.message));
buySword(client, process.argv[3])
  .then((exitStatus) => (process.exitCode = exitStatus))
  .finally(() => client.disconnect());
