// Increments "wallet" under WATCH with ioredis, and resends after -TRYAGAIN. It prints a line after
// its first read, and continues with a new password once standard input closes.
// Usage: node watching_client.cjs PORT OLD_PASSWORD NEW_PASSWORD [SECOND_KEY]
const { once } = require("events");
const { setTimeout: sleep } = require("timers/promises");
const Redis = require("ioredis");

const [port, password, newPassword, secondKey] = process.argv.slice(2);
const client = new Redis({ host: "127.0.0.1", port: Number(port), password });

async function sendUntilAccepted(sendCommand) {
  for (;;) {
    try {
      return await sendCommand();
    } catch (error) {
      if (error.message !== "TRYAGAIN") throw error;
      await sleep(20);
    }
  }
}

async function runTrade() {
  await client.watch("wallet");
  const balance = Number(await client.get("wallet"));
  client.options.password = newPassword;
  console.log("watching");
  await once(process.stdin.resume(), "end");
  if (secondKey) await sendUntilAccepted(() => client.get(secondKey));
  return sendUntilAccepted(() => client.multi().set("wallet", balance + 1).exec());
}

client.on("error", () => {});
runTrade()
  .then(JSON.stringify, (error) => error.message)
  .then((outcome) => {
    console.log(outcome);
    client.disconnect();
  });
