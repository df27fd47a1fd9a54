# U11: keys of running pairs stay locked while another bucket of their trade cannot serve (open)

The audit had measured it (known bug 3.11). An independent test of the game's workloads showed it again: after both holders of some buckets were killed, 1 and 6 keys
of running pairs were unreadable after 15 s. One failed node does not cause it, since its buckets fail over.

## Why no timeout or question can fix it

A trade has the home H and the participant P, and P has voted. Both holders of H then stop. Two histories look the same to every running process:

1. H committed, and a client read H's new value or got the trade's reply. Its decision for P was lost.
2. H's own check failed, and the client was told so. Its abort for P was lost.

A read of P's key must return the new value in the first, and the old one in the second. So any answer is wrong in one of them.
In one round the same holds for the vote of a bucket that is down. A "withdrawal" of P's vote, which the earlier journal suggests, is the wrong answer in the first history.

## What would fix it

The outcome would have to reach a majority of five machines before anybody may see it, as in Paxos Commit. H's key would then be locked for that
round trip, which the design avoids so that hot keys do not collapse. That is another commit protocol, and I did not attempt it.

`test_known_issues_transactions.py` shows the bug. Only keys of trades that were in progress are affected, and they are free once the bucket serves again.
