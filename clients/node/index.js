// A client of pairkv whose writes apply at most once. index.d.ts describes the interface.
"use strict";

const { createHash, randomBytes } = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const { Redis, ReplyError } = require("ioredis");

const SOCKET_TIMEOUT_MS = 5000; // Above the server's reply timeout.
const MIN_BACKOFF_MS = 2;
const MAX_BACKOFF_MS = 250;
const MAX_TAG_BYTES = 960; // A token has at most 1,024 bytes.
const ISSUE_TIME_ERROR_PREFIX = "UNKNOWN the token"; // Too old, or in the future. No resend helps.

class CommandError extends Error {
  name = "CommandError";
}

class UnavailableError extends Error {
  name = "UnavailableError";
}

function createToken(key = "") {
  const keyBytes = Buffer.from(Buffer.isBuffer(key) ? key : String(key)).toString("latin1");
  const tag = /^[^{]*\{([^}]+)\}/.exec(keyBytes)?.[1] ?? keyBytes;
  const isUsable = tag.length > 0 && tag.length <= MAX_TAG_BYTES && !tag.includes("}");
  const id = (isUsable ? `{${tag}}` : "") + randomBytes(16).toString("base64url");
  return { id: Buffer.from(id, "latin1"), issueTimeMs: Date.now() };
}

function listTokenArguments({ id, issueTimeMs, retentionSeconds }) {
  return [
    id,
    ...(issueTimeMs ? ["ISSUED", issueTimeMs] : []),
    ...(retentionSeconds ? ["RETAIN", retentionSeconds] : []),
  ];
}

// Yields the index of a send: at once, and then after each backoff that ends before `deadline`.
async function* iterateSends(deadline) {
  for (let sendIndex = 0; ; sendIndex++) {
    yield sendIndex;
    const delayMs = Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** sendIndex, MAX_BACKOFF_MS);
    if (performance.now() + delayMs >= deadline) return;
    await sleep(delayMs);
  }
}

// Returns undefined for a refusal that a resend would not change.
function classifyError(error) {
  if (!(error instanceof ReplyError) || error.message.startsWith("UNKNOWN")) return "unknown";
  if (error.message.startsWith("TRYAGAIN")) return "conflict";
  return /^(EXECABORT )?CHECKFAILED/.test(error.message) ? "check_failed" : undefined;
}

async function repeatRead(send, deadline) {
  let lastError;
  for await (const _ of iterateSends(deadline)) {
    try {
      return await send();
    } catch (error) {
      if (error instanceof CommandError) throw error;
      const isFinal = error.message.startsWith(ISSUE_TIME_ERROR_PREFIX);
      if (isFinal || !["unknown", "conflict"].includes(classifyError(error))) {
        throw new CommandError(error.message, { cause: error });
      }
      lastError = error;
    }
  }
  throw new UnavailableError(lastError.message, { cause: lastError });
}

// ioredis would send undefined and null as empty strings, and an object as "[object Object]".
function checkArguments(commandArguments) {
  for (const argument of commandArguments) {
    if (["string", "bigint"].includes(typeof argument) || Number.isFinite(argument)) continue;
    if (!Buffer.isBuffer(argument)) throw new CommandError(`invalid argument: ${argument}`);
  }
}

// A -TRYAGAIN while connecting must not pass for the outcome of a token.
function checkErrorOrigin(error, commandName) {
  if (classifyError(error) === "conflict" && error.command?.name.toUpperCase() !== commandName) {
    throw new Error(`connecting: ${error.message}`);
  }
}

function decodeReply(reply, returnsBuffers) {
  if (Array.isArray(reply)) return reply.map((item) => decodeReply(item, returnsBuffers));
  if (typeof reply === "string") return Number.isSafeInteger(+reply) ? +reply : BigInt(reply);
  return Buffer.isBuffer(reply) && !returnsBuffers ? reply.toString() : reply;
}

class Client {
  #redis;
  #timeoutMs;
  #returnsBuffers;

  constructor(url, { timeoutMs = 10000, returnsBuffers = false, redisOptions = {} } = {}) {
    this.#timeoutMs = timeoutMs;
    this.#returnsBuffers = returnsBuffers;
    this.#redis = new Redis(url, {
      socketTimeout: SOCKET_TIMEOUT_MS,
      retryStrategy: (count) => Math.min(MIN_BACKOFF_MS * 2 ** count, MAX_BACKOFF_MS),
      ...redisOptions,
      // Rejects every open command when the connection closes. A hidden resend could make the
      // refusal of one send pass for that of all.
      maxRetriesPerRequest: 0,
      stringNumbers: true, // A number cannot hold every integer.
    });
    // ioredis would add it to the keys of SET, but not to those of GETV or CHECK.
    if (this.#redis.options.keyPrefix) {
      this.close();
      throw new TypeError("keyPrefix is not supported; pass whole keys");
    }
    this.#redis.on("error", () => {}); // The calls report it.
    // Concurrent calls are unordered, so a stalled key need not delay the others.
    this.#redis.on("ready", () => this.#redis.call("CLIENT", "ORDERING", "KEY").catch(() => {}));
  }

  close() {
    this.#redis.disconnect();
  }

  read(commands) {
    return this.#readBlock(commands, this.#getDeadline());
  }

  commit(commands, token) {
    return this.#commitBlock(commands, token, this.#getDeadline());
  }

  async update(keys, computeWrites) {
    const deadline = this.#getDeadline();
    let result;
    for await (const _ of iterateSends(deadline)) {
      const reads = keys.map((key) => ["GETV", key]);
      const records = await this.#readBlock(reads, deadline);
      const commands = keys.map((key, index) => ["CHECK", key, "VERSION", records[index][1]]);
      for (const [key, value] of await computeWrites(records.map(([value]) => value))) {
        commands.push(value === null ? ["DEL", key] : ["SET", key, value, "KEEPTTL"]);
      }
      result = await this.#commitBlock(commands, undefined, deadline);
      if (result.outcome === "committed") return { ...result, replies: [] };
      if (result.outcome !== "check_failed") return result;
    }
    return { ...result, outcome: "conflict" };
  }

  async runScript(source, keys, scriptArguments = [], token = undefined) {
    const suffix = [keys.length, ...keys, ...scriptArguments];
    checkArguments([source, ...suffix]);
    const digest = createHash("sha1").update(source).digest("hex");
    const send = async (sendToken) => {
      const run = (...script) =>
        this.#redis.callBuffer("TXN.RUN", ...listTokenArguments(sendToken), ...script, ...suffix);
      try {
        const reply = await run("EVALSHA", digest).catch((error) =>
          error.message.startsWith("NOSCRIPT") ? run("EVAL", source) : Promise.reject(error),
        );
        return [decodeReply(reply, this.#returnsBuffers)];
      } catch (error) {
        checkErrorOrigin(error, "TXN.RUN");
        throw error;
      }
    };
    return this.#commitWrite(send, keys[0], token, this.#getDeadline());
  }

  getOutcome(token) {
    return this.#readOutcome(token, this.#getDeadline());
  }

  #readOutcome(token, deadline) {
    const send = () => this.#redis.call("TXN.RESULT", ...listTokenArguments(token));
    return repeatRead(send, deadline);
  }

  async #hasFailed(token, deadline) {
    return (await this.#readOutcome(token, deadline).catch(() => undefined)) === "FAILED";
  }

  #getDeadline() {
    return performance.now() + this.#timeoutMs;
  }

  async #sendBlock(commands) {
    checkArguments(commands.flat());
    const pipeline = this.#redis.pipeline();
    for (const command of [["MULTI"], ...commands, ["EXEC"]]) pipeline.callBuffer(...command);
    const results = await pipeline.exec();
    const [error, replies] = results.at(-1);
    if (!error) return decodeReply(replies, this.#returnsBuffers);
    checkErrorOrigin(error, "EXEC");
    // Only the reply of EXEC is an outcome. An earlier error explains it.
    const [firstError] = results.find(([eachError]) => eachError);
    if (firstError === error || classifyError(error)) throw error;
    throw new ReplyError(`${error.message} ${firstError.message}`);
  }

  #readBlock(commands, deadline) {
    return repeatRead(() => this.#sendBlock(commands), deadline);
  }

  async #commitBlock(commands, token, deadline) {
    const key = commands.find((command) => command.length > 1)?.[1];
    const send = async (sendToken) =>
      (await this.#sendBlock([["TXN.ID", ...listTokenArguments(sendToken)], ...commands])).slice(1);
    return this.#commitWrite(send, key, token, deadline);
  }

  async #commitWrite(send, key, token, deadline) {
    let result;
    for await (const _ of iterateSends(deadline)) {
      result = await this.#sendUntilKnown(send, token ?? createToken(key), deadline);
      if (result.outcome !== "conflict" || token) break;
    }
    return result;
  }

  async #sendUntilKnown(send, token, deadline) {
    let result;
    for await (const sendIndex of iterateSends(deadline)) {
      try {
        return { outcome: "committed", token, replies: await send(token) };
      } catch (error) {
        if (error instanceof CommandError) throw error;
        const outcome = classifyError(error);
        // The refusal of a resend says nothing about the earlier sends, but the token does.
        if (!outcome && (sendIndex === 0 || (await this.#hasFailed(token, deadline)))) {
          throw new CommandError(error.message, { cause: error });
        }
        result = { outcome: outcome ?? "unknown", token, message: error.message };
        if (outcome !== "unknown" || error.message.startsWith(ISSUE_TIME_ERROR_PREFIX)) break;
      }
    }
    return result;
  }
}

module.exports = { Client, CommandError, UnavailableError, createToken };
