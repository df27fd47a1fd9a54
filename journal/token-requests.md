# Tokens as the hot path

## Problem

Every RESP write is going to need a token. In 0.2.1 a token had three costs:

- A resend after the retention applied twice, because a deleted record looks like an unused token.
- A transaction with a token never committed in one round: the record holds the results of all buckets, and none has them
  at its prepare. A guarded trade took 3.3 ms through a gateway, and 1.0 ms natively without a token.
- The code: group records and their replacement, and reservations for results.

## Issue times

A token may carry the time at which its caller created it. The record keeps that time. The entry that deletes records
raises the bucket's *horizon* to their greatest issue time. A token without a record whose issue time is at or below
the horizon gets unknown, whether it is sent to commit, to store a failure or to be looked up.

The argument needs no clock: if a send of the token has ever left a record, then the record is there, or the horizon is
at least its issue time. Clocks only decide which first sends are refused.

| Question | Answer | Rejected |
| --- | --- | --- |
| Where is the horizon? | In a hidden key, so logs, undo records, images, digests and backups carry it unchanged. A restore merges it into every bucket that overlaps the source | A field of the bucket: a new image layout, undo step and backup format |
| Tokens with different retentions | Two numbers. A token with its own retention counts as issue time plus retention, the others as their issue time | One greatest issue time: ten-minute tokens would refuse the first send of an hour-old order that asks for 30 days. One greatest sum: the default retention is a setting of each gateway, so a resend through another could pass |
| A caller's clock is ahead | Its record is kept for that much longer, so it never lifts the horizon above the issue times of other callers. Above an hour it is refused | Only a limit: any lead above the retention would refuse everybody |
| The outcome of that refusal | Unknown, with its own error | A definite error: an earlier send may have applied at a node with another clock, and this one may apply later |
| The caller's own token without a time | Stays without one | The time of the call: a resend would be younger than the first send, so it protects nothing, and a slow clock would refuse it |

`UnknownSends` and the stall detector remain for tokens without an issue time. Deleting them would let an unchanged program pay twice
where 0.2.1 paid once. A node of 0.2.1 ignores issue times, so the guarantee covers tokens that are first sent after the upgrade of all nodes.

A lookup returns the outcome and the failure, not the results. They need the operation codes, which would enlarge every record, and a
RESP reply needs the commands. A resend has both.
