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

## Limits

- A caller that cannot reach a serving cluster for longer than the retention must stop resending. No finite
  retention can cover that, nor input that a proxy delays on its way to a gateway.
- The outages are kept in the primary's memory. A token that has not been extended when the primary changes
  again keeps its retention from its first send.

## Tests

`TokenOutcomeScenario`: the four `RetentionStops` cases, `ResendThatWaitedInAPausedHomeDoesNotApply` and
`ReplayNeedsOnlyTheTokensBucket`; `CallOutcomeTest.SendsNoTokenJustAfterAPauseBeyondItsRetention`. All failed
before. On real processes both cases now apply once.

`tests/integration/test_known_issues_tokens.py` shows both limits as expected failures. A fix of the second needs
the outages in the replicated state, for which there was no time.
