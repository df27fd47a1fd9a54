# A conflict with a transaction that has returned

## Problem

`TryCommit` once returned `kConflict` during a pause, on keys that only its caller used. The caller
had waited for its previous transaction, so no other transaction was running.

A caller hears of a commit before the participants do. A write that meets such a lock therefore asks
the owner's home. The code had three answers and only two results: "decided" ran the write again,
and both "still running" and **no answer within 40 ms** became `kConflict`. So did a home whose route
was inactive, without any question.

| Step | Event |
| --- | --- |
| 1 | T1 writes `a` and `b`. The home of `a` commits and replies |
| 2 | Its decision, or the client's `kFinish` of a one-round commit, does not reach `b` |
| 3 | The primary of `a` pauses |
| 4 | T2 writes `b`, meets T1's lock, asks the home, and reports a conflict 40 ms later |

`FinishedOwnerScenario` has these steps for both commit protocols, for `b` as the only key, the home
and a participant of T2, and for the same and another client. All 12 cases failed.

A second interleaving needs no lost message. A home reports the first refusal of T1 at once, while
another prepare of T1 may still wait for a lock. That prepare can take its own lock after T2 has
arrived, and a node asks only about locks that precede a request.

## Options

| Option | Verdict |
| --- | --- |
| The client remembers its finished transactions | Misses a caller that moves between gateways, and needs an owner's full ID in each reply |
| A longer timeout | Moves the limit; a pause can last any time |
| **No answer is `kUnavailable`** | Chosen. The client already answers that code with a read of the key, which waits for the outcome without locks. Older clients get the fix from the nodes |
| Ask the home about every lock | Covers the second interleaving too. Built later; see below. At first rejected for fear that contenders would abort each other |
| **Retry once if the lock's home recently aborted an attempt of this client** | Chosen for the second. The retry arrives after the lock, so the node asks |

The price: `TryCommit` waits for a failover if a really concurrent owner's home has just failed. It
also does so when one of its own buckets fails over. The late prepare of *another* client's aborted
transaction could still give a conflict (`LatePrepareScenario`), so a node now asks about every lock. The client's
retry remains for nodes of 0.1.3.

Conflicts in seeds 1 to 3 of `pairkv_latency_model --only-trades --guarded --accounts 20000 --duration 3`:
3,664 / 3,880 / 3,477 before, and 1,935 / 1,960 / 1,886 after.

## Why the checks missed it

The history checker accepts any conflict on a key that another call also writes, whenever that call
ran. The workload's private keys are each written once. The scenarios for a call's own locks covered
only earlier attempts of the same call.
