# C2: the application role could write the records of tokens

Found by an independent test of the guards.

## How it showed

- A hand-made native request replaced the record of a used token. The next replay read beyond a vector, and the node ended.
- A request of 33 KB had a `kGet` of 1 MiB and 2,000 `kStoreResults` in another bucket. It committed. Every primary of that
  bucket then ran out of memory at the decision, also after a restart, because the prepare and the decision were durable.

## Cause

Only the client library knew the rules for the keys of tokens. A node accepted every operation on them.

## Fix

- `ValidateRequest` accepts the four forms that the library sends, and no other use of such a key. So a request has at
  most one record with results, only the node supplies them, a reference names the group record of its own transaction,
  and every record expires. One-round prepares cannot name a token.
- The evaluator never overwrites a record.
- A stored key that starts with `0xFF` and is neither escaped nor a token is refused. `SCAN` and backups would have shown
  it under another key's name.
- A participant drops the results of a decision unless its prepared write has exactly one record for them. That ends the
  crash loop of an existing log: the transaction commits, and its forged records stay empty. The results are dropped
  before the entry is logged, so a backup of the last release computes the same state.

The application role can still use any unused token, and store a failure under it. Both are what the library does for any caller.

Rejected: to let the node compute the digest. That of `Client::Update` does not follow from the operations.

## Other input that reaches a limit

I read every `PAIRKV_CHECK` of `src/transaction`, `src/store` and the node's sessions. Those of the attempt's states, the
reservations and the lock monitor test the node's own bookkeeping, and I found no request that reaches them. A request's
entry, vote and decision are bounded by 16 MiB of operations and 32 MiB of results, below the frame's 96 MiB. A batched
read had no limit on its items; it now has that of a transaction. Pages of `SCAN` are in [C6](bug-c6-oversized-replies.md).

## Tests and results

`TokenRecordScenario.NodeRefusesWhatTheClientLibraryNeverSends` has 14 requests, none of which was refused as invalid before.
`test_stored_token_writes.py` gets the last release into the crash loop, and opens its directories.

On real processes, the request with 2,000 records gets `kInvalid` and no node ends. The overwrite is refused, which ends its reproduction at the set-up.
