# Bug: Update reported a failure of values that never coexisted (W18, 2.1)

An audit had listed it, and an independent test of the documented limits reproduced it in 30 of 30 rounds.

## How it showed

The function saw a trade's pending value of the bank and the old value of a wallet. Its check of their sum
failed, and that was the final result.

## Cause

A bucket whose check fails takes no lock. It evaluated before the trade, and the bank's version check passed
after it. A commit with writes had the same gap. Two leads were true as well: a limit error was final without
any version check, and a read reported a failure although an earlier check was unanswered.

## Fix

- A commit that adds anything runs under locks, also without writes.
- If a participant fails and another bucket has checked a provisional version, the client repeats only the failed
  part, in a request that cannot apply. The same failure at the same version then held at the home's decision.
  Otherwise the attempt is repeated.
- A limit error is final only once the versions have passed their checks.
- A read retries until every operation before the failed one has been evaluated.

Checking all versions again was rejected: a hot key has nearly always changed by then, so a true failure
would be retried until the timeout.

## Cost

An `Update` with checks but no writes now writes log entries. A failure next to a hot key takes one more round trip.

## Tests

The three `NeverCoexisted` cases of `UpdateOutcomeScenario` and `CallOutcomeTest.ReadReportsNoFailureBehindAnUnansweredCheck`
failed before. `TrueFailuresOnAHotKeyAreReported` guards against the rejected fix. On real processes 10 of 10 rounds commit.
