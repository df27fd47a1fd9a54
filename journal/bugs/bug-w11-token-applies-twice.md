# Bug: a token applied twice after an outage or a pause (W11, 2.4)

Found by an independent test of leads from the code, and by one of the documented limits.

## How it showed

With a retention of 10 s and an outage of 8 s, a resend 3 s after the first outcome paid again. With a
retention of 3 s, a block that had waited 5 s in a paused gateway or node applied after its own resend.

## Cause and fix

The record's expiry time was fixed when the token was prepared, and nothing limited the age of a send.

| Case | Fix |
| --- | --- |
| The token stays prepared, or its bucket cannot serve | `TokenClock` measures these outages at the primary, and extends a token by them instead of deleting it, by at most an hour. A new primary takes the time since the bucket's last stored result for an outage |
| Another bucket of the transaction cannot serve, so no resend learns the outcome | After 0.4 s a call also reads its token's record directly |
| A request waits in a paused node, or in a paused client's buffer | It has a deadline on the home's clock, after which the home commits no token |
| A command waits in a paused gateway's socket | For 1 s after a stall above a tenth of the retention (at least 2 s), calls with a token are unknown and are not sent |
| A send near the end of the retention executes just after it | Records outlive the retention by that stall limit plus the timeout |

No log entry changes. The deadline is a new client message behind a feature bit.

## Rejected

- The retention as a duration in the prepare: it changes the log, and covers only the first case.
- A long expiry time that the client shortens once it knows the outcome: exact, but one more write for each
  token, and the records would pile up in an overload.

## Cost

Records are kept 10% longer by default, and up to an hour longer after a failover of an idle bucket. One more
small frame for each request with a token.

## Tests of the first fix

`TokenOutcomeScenario`: the four `RetentionStops` cases, `ResendThatWaitedInAPausedHomeDoesNotApply` and
`ReplayNeedsOnlyTheTokensBucket`; `CallOutcomeTest.SendsNoTokenJustAfterAPauseBeyondItsRetention`. All failed
before. On real processes both cases now apply once.

## Second fix: token time

An independent test of recorded histories showed that the first fix kept the outages in one primary's memory. After
an outage of 18 s, a retention of 20 s and a change of the backup, a resend paid again.

Replicating the list of outages would have kept its merging rule and its limit of an hour. Instead each bucket has
one number, its *token time*, and a token's expiry time is on that clock. It advances with the primary's monotonic
clock while the bucket serves. So an outage needs no record, and a wall clock that is ahead has no effect.

| Question | Answer |
| --- | --- |
| Where is it stored? | In a hidden key, so that logs, images, rollbacks, snapshots and `backup recover` carry it unchanged |
| When? | Before a new token, if a sixteenth of the TTL has passed. Any old value is safe, since it only prolongs tokens |
| Why no heartbeat? | A new primary repeats only time in which hardly any token was added, so repeated failovers cannot pile tokens up. An idle cluster logs nothing |
| A token that stays prepared | Its commit is followed by an extension. Stopping the bucket's clock instead would let one lost home fill unrelated buckets. The stored value has a lower bound of the prepare times, for a successor |
| While format 3 is active | Nothing is stored, because a node of 0.2.0 may become the primary. Tokens get Unix times, and the clock only delays their deletion, as in the first fix |

Cost: one small entry for each bucket every 41 s while it gets tokens. After a failover a token may last one more
retention. A token of the six bytes `FF FF 74 69 6D 65` is refused.

Tests: `TokenRetentionScenario` and `tests/integration/test_token_retention.py`.

## Third fix: format 3

While format 3 was active, a failover still forgot an outage: `test_outage_extends_a_format_3_token_across_a_failover` paid twice in 5 of 5 runs.

A new primary without a stored time now gives each inherited token a whole TTL again, less the serving time that later tokens
prove: a bucket served whenever it got one. Without that deduction, frequent failovers would keep every token forever.
With it, a steady load keeps about one TTL of tokens, and a quiet bucket a few hundred. Tokens that expire after all inherited ones are
not delayed. The same rule follows an outage above an hour, and the delay carries over into format 4.

A record has no TTL. It is taken as the longest of 700 s, of those that the node has seen, and of the time from the bucket's last write to its last expiry.
So a retention above the default can still be short on a node that has seen no token with it, by the time between the bucket's last such token and its last write.
The expected failure is `LongTtlSurvivesAnOutageThatAWriteFollows`.

Cost: in format 3, inherited tokens last up to 700 s longer, even with a short retention.
Further tests: `Format3TokenRetentionScenario` and `TokenTimeEstimateTest`.

## Resends that never read their token

An independent test of recorded histories found two. `Update` reads its keys first, so with one of their pairs down it
was unknown although its token's bucket served. A `Commit` with a timeout below 0.4 s ended before its direct read.
Both were resent until the token had expired, and paid again.

The first reads of an `Update` with a token now get half of its timeout, and after a failure it reads the token. The
direct read starts within a quarter of the timeout, and at once if a bucket is suspect. Reading the token beside the keys
was rejected, since every update would pay for it. Tests: `TokenReplayScenario`.

## A client that is cut off for the whole retention

The documented loop, `while (result.is_unknown()) result = client->Commit(trade)`, paid twice if its first reply was
lost and the client then could not reach the serving cluster until the record had expired. So did one resend whose timeout
exceeded the retention.

| Case | Fix |
| --- | --- |
| Repeated calls, through one client or gateway | `UnknownSends` remembers each request without an outcome. Once its record may have expired, a resend first asks that request's home. Only "not applied" lets it execute; otherwise it replays the record, or is unknown. A token is forgotten after a TTL without a resend |
| One long call, or a long `Update` | It ends as unknown after the margin by which a record outlives the retention: 62.5 s by default |

Cost: after such an outage, the loop may never end, even if nothing applied, because a busy home keeps results for
only some seconds. The caller must then read its keys. Above 100,000 unknown requests, later ones are not remembered.

Rejected: remembering every unknown call, including those that were never sent. After a long outage of the cluster, all
trades that had been tried meanwhile would stay unknown. Tests: `TokenResendScenario`.

## Sends that wait in a gateway

| Case | Cause | Fix |
| --- | --- | --- |
| A resend behind replies that its client does not read (from the code) | Its timeout starts again when the client reads | The session records when it received each part of its backlog. A send that is older than the record's margin is only replayed |
| A send behind a long pipeline in a paused gateway (an independent test of the clients) | Only calls within 1 s of the pause were refused | The second counts from when the command was read. While a full queue keeps the session from reading, it counts from the start of that |

Cost: a first send that waits a minute in a gateway is unknown. Counting the wait in a full socket as age, without any pause, was
rejected: a bulk load keeps its socket full, and would become unknown after a minute. Tests: the last two of `test_token_retention.py`.

## Gaps that independent tests of these fixes found

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two nodes, tokens of quiet buckets expired while the backup was down | An evicted node is no longer suspect, so the clock ran | A bucket with tokens asks its backup for a confirmation at each sample, and its clock waits for that. It costs one item in a batch each second, without a sync | `test_retention_stops_while_an_evicted_backup_is_down` |
| A gateway that was cut off paid twice for resends on one connection | The connection refused them itself, so the client took the token for idle | A pending call keeps its tokens remembered | `ResendAfterALongPendingCallAppliesNothing` |
| Committed tokens replayed as unknown on a node above its result limit | The limit dropped the results from which the record is built | They stay in such an entry | `test_token_keeps_its_results_above_the_result_limit` |

## What cannot be fixed

A caller may still resend after the retention through a process that knows nothing of the first send. Take two runs: in one the
token applied and expired, and in the other it was never used. The cluster has finite memory and callers choose any
tokens, so for some token the cluster's states are equal in both. The request has no time, so the requests are equal too. A first
send must apply in the second run, so the resend applies in the first. Only the caller can tell them apart, which it now does with an [issue time](../token-requests.md).

The same holds for bytes that a proxy, the network or a full socket delays before a gateway can read them. For a machine that is
suspended and shows no jump on either clock, the two runs are equal as well.
`test_caller_disconnected_for_the_whole_retention_pays_once` is the expected failure.
