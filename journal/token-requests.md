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

## A token in the request

The plan was a new field of the request, which the node alone would interpret. A rolling upgrade speaks against it. Gateways of 0.2.1 run
until after the last node, and upgraded nodes serve RESP beside old ones. So nodes must accept the two leading operations of 0.2.1 (check that
the token is absent, store it) and clients must send them, or all writes with tokens stop for the whole upgrade. A field would be a second
form of the same thing in the client, the home and the participant.

So the two operations stay as the encoding. What is new is a `TokenRequest` in their `field`, which 0.2.1 ignores, and the node
builds the record from it (`Evaluator::EvaluateToken`). A record without an issue time has the bytes of 0.2.1, so old and new gateways replay each other's.

## One round

The token's bucket is one more bucket that prepares, at the same time as the others. The difficulty is only the results.

| Option | Verdict |
| --- | --- |
| The client stores them after the commit | A gateway that dies in between loses them, and that is the case that tokens exist for |
| Each bucket keeps its own results under the token | A hidden key in every bucket for ten minutes, and a replay needs all of them |
| Recovery reads them from the buckets' result logs | Those are trimmed by age and size |
| **The outcome carries them, and recovery collects them with the votes** | Chosen |

The token's bucket is the home of the attempt. A one-round prepare already holds its bucket's results, and a bucket that has committed
already keeps a record until the home's commit is durable. That record now keeps the results too. So whenever the home is still prepared,
every part exists, for recovery and for a backup's cut. Each part is limited to 8 KiB; a larger one takes two rounds.

Extending `model/one_round.pml` showed one more path. A home that has committed answers a query with "all prepared", without results. If that query
came from another primary of the home itself, which had lost the lazy commit entry, the token would commit empty. The home no longer
answers itself (`MUTATION_HOME_ANSWERS_ITSELF`). The model has 1,077,965 states and no counterexample.

A conflict is final for a call without retries, and may come from a second send of the same token. Only a common home can tell. At first
such calls always took two rounds. Now they try one, and repeat a conflict at a home.

At first a bucket with only the token could vote too. The loss of both of its disks could then
[halve or lose a trade](bugs/bug-forced-token-bucket-halves-a-trade.md), so such a transaction takes two rounds again.
The row of the untagged token below is from before that change.

C++'s `GenerateToken` made untagged tokens, and so always took two rounds. It now copies the tag of the first written key, as the client packages do.

### Measurements

Three nodes and a gateway on four cores of a busy machine, one caller, three alternating runs of each program. Medians in ms. The guarded trade is that of
`pairkv bench --trade-style guarded --concurrency 1`, whose tokens are tagged; the block is two increments from a Python socket. The new program also has that day's other changes.

| | 0.2.1, shared disk | New, shared disk | 0.2.1, logs in memory | New, logs in memory |
| --- | --- | --- | --- | --- |
| Guarded trade, native, no token | 2.8, 3.8, 3.5 | 2.9, 4.3, 3.1 | 0.38, 0.39, 0.38 | 0.42, 0.36, 0.41 |
| Through the gateway, with a token | 6.2, 6.3, 7.9 | 2.7, 5.4, 3.6 | 0.85, 1.10, 0.86 | 0.58, 0.52, 0.48 |
| Block without a token | 2.5, 2.7, 2.9 | 2.9, 4.0, 2.8 | 0.46, 0.54, 0.45 | 0.57, 0.49, 0.40 |
| Block with an untagged token | 6.4, 7.0, 6.6 | 2.6, 4.5, 3.5 | 0.87, 0.97, 0.72 | 0.60, 0.54, 0.43 |
| 500 such blocks in a pipeline, thousands a second | 13.7, 11.7, 12.9 | 15.6, 11.0, 13.0 | 22.5, 21.9, 26.4 | 22.2, 22.4, 26.6 |

Other builds used the same disk, so its runs differ by more than the remaining gap. The pipeline neither gained nor lost; it is still a third to a half of one without tokens.

## Failures

The plan had the node write a failure's record in the same round. Across buckets that cannot save a sync: the failure is known only after
the votes, and must be durable before it is reported, or a delayed send could still apply. An abort in recovery cannot stand in for it, since
it must leave the token usable. In one bucket it would save a round trip without a sync, but only the client knows whether a failure is final: `Update`
retries its leading checks, and a participant's failure may need confirming. So the client still asks the token's bucket to store a failure.

## Several tokens in one request

Each token is one operation with the range of operations that it stands for. Its bucket prepares the record's header. After the votes the home cuts
the results, and puts an append for each token into its decision, as a *deferred write*. The participant applies that in its commit entry. Group
records, references, their replacement in a second entry and the bitmap are gone, except for the 25 lines that replay a stored reference.

A node refuses the groups of an old gateway, which then sends its blocks singly. Keeping them would have kept their validation and second record form.

## Large results

A prepared bucket cannot refuse, so 0.2.1 reserved space for the results in the attempt's ID, and prepared again if they were larger. Now a home refuses results above
64 KiB for another bucket's token, and the client makes that bucket the home. It sees the real size before it appends anything. This takes the same two attempts, but locks a hot key
in the second.

## Tokens of formats 1 to 3

They have no token time. A primary used to estimate how long each had been served, and delayed only their deletion, because under format 3 every failover repeated
the estimate. Now the first primary stores a token time at once, so the estimate runs once. It simply gives the oldest token a whole retention, and the newest about two.
That removed the sampling and the second kind of expiry in `TokenClock`.

## Format 5

Nodes must write format 4 until the last one is upgraded, and an attempt can outlive that moment. New entry types would therefore double every
writer. Instead, format 5 is format 4 with named trailing fields (`PAIRKV_TRAILING_FIELDS`), which stay empty until it is active. A decision is nested in images, so it has a layout tag instead.

`AttemptId` has named booleans, `Mutation` has `upload_id` and `evaluation_time_ms`, and `Vote` has `min_ttl_ms`. Only their codecs know that format 4 packs them. No new property goes into an ID.

| Later feature | What exists | What it adds, within format 5 |
| --- | --- | --- |
| Scripts | Deferred writes in the decision, its message, the commit entry, images, undo records and a backup's cut | Planned: `PrepareEntry::exclusive_keys` and reserved bytes as trailing fields. [Built](script-protocol.md#locks): one mutation type |
| Commit timestamps | The trailing fields | A `timestamp` at the end of `WriteEntry`, `PrepareEntry`, `ResolveEntry`, `Vote`, `Decision` and `FinishBody`, and in the decision's layout `kFormat5`. The codec must then treat 0 as empty. The bucket's clock can be a hidden key, like the horizon |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Tokens

A token is a hidden key in the bucket that its own hash or `{tag}` selects. Its transaction checks that the key is absent and
writes it like any other. It adds no round if its bucket also has a written key. A bucket with only the token rules out one round, because
the loss of its vote could undo the transaction. The value needs the results of all buckets, and gets them with the outcome:

| Form | The results come from |
| --- | --- |
| One round | The client. The token's bucket is the home, and without the client it collects them with the votes |
| The home decides last | The decision. Above 64 KiB the home refuses, and the client makes the token's bucket the home |
| Several tokens, from a pipeline | A *deferred write* in the decision for each token's bucket, with only its own results |

A failure is final once it is stored under the token, which takes one more request.
