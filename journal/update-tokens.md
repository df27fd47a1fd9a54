# A token and an asynchronous form for `Update`

## Problem

`Update` is the main job's trade, but it needed a thread for each call, and after `kUnknown` a caller
could not repeat it safely. A transaction's token did not fit for three reasons.

| A transaction's token | `Update` needs | Design |
| --- | --- | --- |
| Identifies the operations | Other operations in each attempt | The digest covers the keys. The function is the caller's promise |
| Makes the first failed check final | A retry after a failed check of its own keys | Those leading checks store nothing. Every other failure is stored |
| Decodes stored results with the replay's operations | The first results, whatever the function adds now | The record also holds the operation codes |

A replay reads the keys and runs the function before it learns of the record. Reading the token first
would save that, but would cost every first call a request. One read can fail, though: the first call
may have turned its own key into a hash. So a type error of a read goes through the token too: it is
stored unless a record exists, and otherwise that record is the answer. Any other failed read is
`kUnknown`. Operations that exceed a limit take the same path. At first the client refused those before it
looked at the token, so the replay of an append that had just reached 4 MiB reported "not applied". A review
found that; the tests' values were all small.

## One loop for both forms

The blocking form promises to run the function on the calling thread, where it may throw. Building it
on the asynchronous form would need a way to cancel that from another thread. Instead `UpdateLoop`
makes no calls: it returns the next ones and takes their results, and each form is a short driver.

## Checks

`UpdateFaultScenario` sends each of 150 updates from two clients at once, under random faults, and
repeats each until it is final. In 400 seeds every committed token was in both of its keys once, and
both senders got the same versions. With a timeout of 500 ms and only four keys, 14% of the tokens ended
in a stored `kConflict`; without faults none did.

## A retry with other bytes

If a retry writes other bytes to its cold keys, as with a timestamp, the home cannot reuse their votes.
Since the next caller gets a pending writer's value, that no longer holds up the key. In
`pairkv_latency_model --only-trades --duration 12`, with every value changed to the current time, the
median hot trade took 42 ms instead of 38, its p99 102 ms instead of 94, and 1.1-1.2% were late instead
of 0.6% (seeds 1 and 2).
