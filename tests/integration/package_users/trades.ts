// Checks each outcome, then trades until its input ends. Prints how many trades of each kind.
import assert from "node:assert/strict";
import { Client, CommandError } from "pairkv";

const WORKER_COUNT = 4;
const MOVE_SCRIPT =
  "redis.call('DECRBY', KEYS[1], ARGV[1]) return redis.call('INCRBY', KEYS[2], ARGV[1])";
const FAILING_SCRIPT = "redis.call('DEL', KEYS[1]) return redis.error_reply(ARGV[1])";
const client = new Client(process.argv[2], { timeoutMs: 60000 });
let isDone = false;
process.stdin.on("end", () => (isDone = true)).resume();

async function checkOutcomes() {
  const token = { id: "node:order", issueTimeMs: Date.now(), retentionSeconds: 3600 };
  assert.equal(await client.getOutcome(token), "NOTFOUND");
  for (let sendIndex = 0; sendIndex < 2; sendIndex++) {
    const result = await client.commit([["INCRBY", "node:}é", 5]], token);
    assert.deepEqual(result.outcome === "committed" && result.replies, [5]);
  }
  assert.equal(await client.getOutcome(token), "COMMITTED");
  const failure = await client.commit([["CHECK", "node:absent", "EXISTS"], ["DEL", "node:}é"]]);
  assert.equal(failure.outcome, "check_failed");
  assert.equal(await client.getOutcome(failure.token), "FAILED");
  assert.deepEqual(await client.read([["GET", "node:}é"], ["GET", "node:absent"]]), ["5", null]);
  await assert.rejects(client.commit([["INCRBY", "node:absent"]]), /wrong number of arguments/);
  await assert.rejects(client.commit([["SET", "node:absent", NaN]]), CommandError);
  const large = await client.commit([["INCRBY", "node:large", 2n ** 60n + 1n]]);
  assert.deepEqual(large.outcome === "committed" && large.replies, [2n ** 60n + 1n]);
  const refusal = await client.commit([["DEL", "node:absent"]], { id: "future", issueTimeMs: 4e12 });
  assert.match(refusal.outcome === "unknown" ? refusal.message : "", /ahead/);
  assert.throws(() => new Client(process.argv[2], { redisOptions: { keyPrefix: "a" } }), TypeError);
}

async function checkScripts() {
  const token = { id: "node:script" };
  for (let sendIndex = 0; sendIndex < 2; sendIndex++) {
    const result = await client.runScript(MOVE_SCRIPT, ["node:from", "node:to"], [5], token);
    assert.deepEqual(result.outcome === "committed" && result.replies, [5]);
  }
  const failure = await client.runScript(FAILING_SCRIPT, ["node:to"], ["CHECKFAILED no coins"]);
  assert.equal(failure.outcome, "check_failed");
  for (const url of process.argv.slice(2)) {
    const other = new Client(url, { timeoutMs: 60000 });
    await assert.rejects(other.runScript(FAILING_SCRIPT, ["node:to"], ["BROKEN rule"]), /BROKEN rule/);
    other.close();
  }
  await assert.rejects(client.runScript(MOVE_SCRIPT, ["node:from", "node:to"], [NaN]), CommandError);
  assert.deepEqual(await client.read([["GET", "node:to"]]), ["5"]);
}

async function runWorker() {
  let commitCount = 0;
  for (; !isDone; commitCount++) {
    const trade = await client.commit([["DECR", "node:buyer"], ["INCR", "node:seller"]]);
    assert.equal(trade.outcome, "committed");
    const update = await client.update(["node:payer", "node:payee"], ([payer, payee]) => [
      ["node:payer", Number(payer) - 1],
      ["node:payee", Number(payee) + 1],
    ]);
    assert.equal(update.outcome, "committed");
    const script = await client.runScript(MOVE_SCRIPT, ["node:donor", "node:bank"], [1]);
    assert.equal(script.outcome, "committed");
  }
  return commitCount;
}

checkOutcomes().then(checkScripts).then(async () => {
  const counts = await Promise.all(Array.from({ length: WORKER_COUNT }, runWorker));
  console.log(counts.reduce((sum, count) => sum + count));
  client.close();
});
