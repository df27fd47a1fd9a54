# One implementation of the data commands

## Problem

A server-side script calls `redis.call("HINCRBY", ...)` inside `src/transaction`. The parsing of arguments and the form
of replies lay in `src/resp`, above the client library, and each handler saw the session and wrote RESP bytes. A second
implementation would drift from the one that the differential test compares with Redis.

## Design

`src/commands` depends only on `common`. A handler appends operations to a vector, and sets a formatter. The caller runs
the operations, and gives their results and a `ReplyBuilder` to that formatter.

| Form of a reply | Verdict |
| --- | --- |
| RESP bytes, which a script parses again | Keeps the encoding in the lower layer |
| A tree of values | One more copy and allocation for each element, also for a reply of 32 MiB |
| Handlers as templates over the output | Every command is compiled for each user, and its header holds all the code |
| **An interface that receives the value depth first** | Chosen. It costs one virtual call for each element |

`SCAN`, `DBSIZE`, `WATCH` and the token commands stay in `src/resp`: they are no operations of a transaction. Three
duties stay with the caller: the limits of a whole transaction, the `MATCH` filter of `HSCAN`, which needs time slices,
and the rollback after a failed operation.

The move exposed one assumption. `GETEX` with an invalid time cleared all operations of its plan, which was right only
while a command outside `MULTI` was alone in it. It now removes its own.

[tokens-by-default](tokens-by-default.md#measurements) has the gateway's CPU time before and after.
