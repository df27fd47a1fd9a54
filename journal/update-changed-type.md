# `Update` overwrote a key that became a hash

## Problem

`Update` reads with `kGet`, which fails on a hash. After a failed version check it takes the new
value from the reply instead of reading again. A version check accepts every type, and reports a hash
as found with an empty value. The function then saw an empty string, and its `Set` replaced the hash.

## Options

| Option | Verdict |
| --- | --- |
| The reply names the type | Nodes of 0.1.3 would still give the wrong answer during an upgrade |
| A type check in the next commit | Safe, but the function sees a string that never existed, and may fail to parse it |
| A type check before every version check | Repeats each key in every commit, for a rare case |
| **Read again if the reported value is found and empty** | Chosen. It needs no change in the nodes, and costs one round trip only for empty strings |

`Result::current` has the same ambiguity for callers of `Commit`; its comment now says so. RESP
`WATCH` uses no value from a failed check.

## Why the checks missed it

Every workload gave each key one type for its lifetime. The type error of the first read had a test,
but the retry was assumed to return what a read would.
