# U11: keys of running pairs stay locked while another bucket of their trade cannot serve (open)

The audit had measured it (known bug 3.11). An independent test of the game's workloads showed it again: after both holders of some buckets were killed, 1 and 6 keys
of running pairs were unreadable after 15 s. One failed node does not cause it, since its buckets fail over.

## Why no timeout or question can fix it

A trade has the home H and the participant P, and P has voted. Both holders of H then stop. Two histories look the same to every running process:

1. H committed, and a client read H's new value or got the trade's reply. Its decision for P was lost.
2. H's own check failed, and the client was told so. Its abort for P was lost.

A read of P's key must return the new value in the first, and the old one in the second. So any answer is wrong in one of them.
In one round the same holds for the vote of a bucket that is down. A "withdrawal" of P's vote, which the earlier journal suggests, is the wrong answer in the first history.

## An attempt to shrink it

| Locked keys | State |
| --- | --- |
| Of a merged pipeline that has no key on the failed pair. Its home was any unused bucket | **Fixed:** the home is on a pair that holds one of its keys, if such a bucket exists. `UnrelatedHomeScenario` failed before |
| Written by a transaction whose running buckets have all voted to commit | Unavoidable, by the two histories above |
| Only checked by such a transaction | Readable. A write must wait: H may be cut off instead of down, and commit later. A client that sees the write and then H's old value would order the transaction after a write that its check did not see |
| Of a transaction that another running participant has refused or finished | Avoidable, not built. Prepares would have to list all buckets, and every participant keep every outcome |
| Of a retry that queues at the home of another transaction | Avoidable only without that queue, which keeps overlapping writes from starving |
| Of a one-round commit whose failed bucket is not the home | In doubt. Two rounds would free them, at twice the latency of every small trade. Not changed |

## What would fix it

The outcome would have to reach a majority of five machines before anybody may see it, as in Paxos Commit. H's key would then be locked for that
round trip, which the design avoids so that hot keys do not collapse. That is another commit protocol, and I did not attempt it.

`test_known_issues_transactions.py` shows the bug. Only keys of trades that were in progress are affected, and they are free once the bucket serves again.
