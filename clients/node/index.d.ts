import type { RedisOptions } from "ioredis";

export type Argument = string | number | bigint | Buffer;
export type Command = readonly [string, ...Argument[]];
/** An integer is a bigint if a number cannot hold it. */
export type Reply = string | number | bigint | Buffer | null | Reply[];

/** Every send of one write must have equal fields. */
export interface Token {
  id: string | Buffer;
  issueTimeMs?: number;
  retentionSeconds?: number;
}

export type Result =
  | { outcome: "committed"; token: Token; replies: Reply[] }
  /** Only "unknown" may have applied, or may still apply. */
  | { outcome: "check_failed" | "conflict" | "unknown"; token: Token; message: string };

export interface ClientOptions {
  /** No send of a call starts later. The default is 10,000. */
  timeoutMs?: number;
  /** Returns Buffers instead of strings. Values that are not UTF-8 need it. */
  returnsBuffers?: boolean;
  redisOptions?: RedisOptions;
}

/** A value of null is a deletion. */
export type Writes = Iterable<readonly [Argument, Argument | null]>;

/** The server refused a command, and no send of this call has applied. */
export class CommandError extends Error {}
/** A read got no answer within the timeout. */
export class UnavailableError extends Error {}

/** Returns a unique token whose record is in the bucket of `key`, if a tag can name it. */
export function createToken(key?: Argument): Token;

/** One connection to a gateway or a node, which concurrent calls share. */
export class Client {
  constructor(url: string, options?: ClientOptions);
  close(): void;
  /** Returns the replies of `commands`, which see one instant. */
  read(commands: readonly Command[]): Promise<Reply[]>;
  /** Applies all of `commands` or none. Without `token`, a conflict is retried. */
  commit(commands: readonly Command[], token?: Token): Promise<Result>;
  /**
   * Commits what `computeWrites` returns for the values of `keys`, if they are unchanged.
   * The function runs again after a change.
   */
  update(
    keys: readonly Argument[],
    computeWrites: (values: (string | Buffer | null)[]) => Writes | Promise<Writes>,
  ): Promise<Result>;
  /**
   * Runs the Lua `source` on the server. It applies all of its writes to `keys`, or none.
   * The result has one reply.
   */
  runScript(
    source: string,
    keys: readonly Argument[],
    scriptArguments?: readonly Argument[],
    token?: Token,
  ): Promise<Result>;
  /** Says how the write of `token` has ended. After "NOTFOUND", a send may still apply. */
  getOutcome(token: Token): Promise<"COMMITTED" | "FAILED" | "NOTFOUND">;
}
