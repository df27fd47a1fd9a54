# The commit protocol of scripts

## Problem
A script's writes depend on values in several buckets, so no participant knows its mutations at its prepare.
The hottest key must still not be locked across a round trip.

## Design
1. Each participant appends a prepare that only locks, and votes with its values once that is committed.
2. The home reads its keys, runs the script and appends one entry, all in one callback. The entry has the home's
   writes, the result and every participant's mutations.
3. The committed decision delivers the mutations. The home keeps them until each resolve entry is committed.
4. A script that fails or only reads appends nothing. Its participants unlock at once, and its reply waits for a
   confirmation of the home's epoch.

## Model
One key at the home and one at a participant, two overlapping attempts of one call, two other writes and two
failovers. Every run of the script gives a new value, so a second run shows. The search visits 458,004 states in 2 s,
without a counterexample. It leaves out shared locks, expiry, a third bucket and forced recovery.

Each cheaper option is a mutation, and each has a counterexample:

| Option | Would save | Counterexample |
| --- | --- | --- |
| Vote before the lock is committed | One of two syncs | The participant fails over without the lock, and a read then returns the old value after the commit |
| Announce the decision before it is committed | A sync of the participants' lock time | The home fails over without it, and half of the script stays |
| Run the script again after a failover | The mutations in the decision | The two buckets get the writes of different runs |
| Acknowledge a resolve from memory | Keeping the decision for up to 80 ms | The participant fails over with its lock, asks, and is told to abort |
| Reply to an error without a confirmation | A round trip | A replaced home shows its stale value beside the participant's new one |
| Look for the call's stored result only when the attempt starts | A lookup | Two overlapping attempts both commit |
| Send a prepare twice, or apply a decision without the lock | Retries of the attempt | The stored mutation overwrites a later write |

The last row is new with scripts: the decision carries the values, so a repeated decision is harmless only because
it needs the lock of its own attempt, and that lock is taken at most once.

## A script is a list of operations

The plan had a request kind of its own, with the token as a field. That needs a second client call, a second coordinator and a second
token path, and each would repeat routing, lost replies, credits, deadlines, lock waits and the polling of tokens.

Instead a script is an ordinary transaction: one `kDeclareKey` for each key, and a last `kRunScript`. The home takes the last one off, runs the existing
vote round on the others, and runs the script where it would have committed. Everything before that point needed no change, including the rounds that
are repeated for an expiry or at a fixed time. The C++ interface is one method of `Transaction`, and a node of 0.2.1 refuses the unknown codes by itself.
The first 1,000 seeds with scripts passed on the first run.

| Question | Answer | Rejected |
| --- | --- | --- |
| The token | The two operations of any write. A token in another bucket prepares beside the keys, and gets the reply with the decision | A field: a second form of the same thing |
| An error with a token | The client stores it, as it does a failed check. That is one more write, but no lock waits for it | Committing the error as a reply: `TXN.RESULT` would call a failed order committed |
| The digest | XXH3-128 of the source, computed at every call, so the caller needs no handle. The home verifies it | SHA-1, which only the gateway's `EVALSHA` needs. A client that could forge a collision may write any key anyway |
| A home without a declared key, for a queue or a large reply | Refused, so a reply with a token has at most 64 KiB | Making the attempt recoverable: every participant would have to keep the writes of all others |
| A key that expires after its vote | Another round, as for any transaction | The review's deletion in the write set. It makes a read-only script write, and needs exclusive locks after all |
| The clock of a TTL | The engine evaluates each key at its own node's time | Shifting expiry times on the way in and out, which I built first. It also shifted `PEXPIREAT` by the clock offset |

## Locks

A prepare derives exclusive locks from its mutations, and a script's prepare has none. The plan was a list of exclusive keys in the entry. But several other components
also ask the mutations which keys may change: key counts, the backup's cut, gap replay, preimages and more. So the lock is a mutation, `kLock`, that changes nothing.
Each of them then needed one condition.

A participant cannot refuse the decision. Reserving the limit of 256 KiB for each prepare would take 250 MB for 1,000 prepares in flight. So `kLock` reserves
4 KiB of growth, and a run that needs more is discarded and prepared again with its real need plus a quarter.

The decision carries whole values, which need no preimage in a log-only epoch. A difference from the voted value would shrink the home's entry, but a forced recovery may
lack that value, and would then lose an acknowledged write that it keeps today. It was not built. Copying is 6% of a busy home's time, and that includes all other copies.

## Measurements

The reference run at 70c26665: 8 nodes on a core each, 1,000 clients, a quiet machine, three alternating runs. Latencies of trades in ms. The first versioned run met CPU steal.

| Operations a second | Versioned p50 | p99 | Scripted p50 | p99 |
| --- | --- | --- | --- | --- |
| 100,000 | 4.7, 3.3, 3.1 | 12.3, 6.8, 6.1 | 4.1, 3.4, 3.6 | 8.2, 5.2, 5.6 |
| 200,000 | 12.4, 8.8, 9.7 | 37, 18, 35 | 14.3, 16.0, 18.8 | 27, 32, 55 |

Those nodes spin, so their CPU time says nothing. Single runs of four nodes on a shared machine gave this server time for each operation of the main job:

| Load | Versioned | Scripted |
| --- | --- | --- |
| 60,000 a second from 200 clients | 58.5 us | 58.4 us |
| A closed loop of 256 calls on 16 clients | 22.4 us | 33.5 us |

So **scripts meet the target of equal CPU time only while packets dominate.** A scripted trade is one client request instead of about six, but always two rounds, and the home logs the
other keys' values once more. With few, busy clients the packets are shared, and the versioned trade's single round wins. Lua is 8% of the nodes' time there.

One guild bank with a 600-byte JSON record, on the quiet machine with 1,000 native clients and as many reads as trades:

| Trades a second | p50 | p99 | Late |
| --- | --- | --- | --- |
| 5,000 | 1.8, 1.8, 2.2 | 3.3, 3.0, 3.6 | None |
| 20,000 | 12, 93, 1,090 | 85, 1,073, 2,500 | 0.3%, 48%, 86% |

Through two gateways on the shared machine, 5,000 a second had a p99 of 7.5 ms.

A script follows a lock's owner into [its queue](overlapping-writes.md) only if it has a key there. The effect depends on the load:

| Load | Ordinary transactions | Scripts |
| --- | --- | --- |
| Simulated: 3, 12 and 48 callers that each write 10 of 20 keys; commits in 2 s | 539, 529, 556 | 479, 390, 454 |
| The main job at 20,000 a second with `--skew 1.2`, one run on a shared machine; the first column is guarded trades | 15% late; 8,806 queued retries | 0.006% late; 904 |

From the second row I guessed that queues at unrelated homes capture trades of several warm keys, as they once captured the banks. So I gave every write of up to
four buckets the rule of scripts (the commit "Queue a narrow write only at a home with one of its keys"). Queued retries fell to a fifth, but three alternating runs had a p99 of
21, 47 and 14 ms before, and 24, 18 and 32 ms after. The 15% were probably the machine's other load. It was reverted.

### What stands in the way

The bank's node is then out of CPU time, at 50 us for each trade: 27% Lua and JSON, 15% kernel, and 58% a flat profile of the coordinator, the log and the codec, whose largest function has 6%.
Near that rate it collapsed in two of three runs, and I have no counters of them. My guess was that the backlog is in the votes of its peers, which credits do not see.
After the rework of admission, one run on the shared machine with 32,000 a second did start credits, and 22,000 a second were on time.

A client that does not know the hot key yet makes another bucket the home, and locks the bank for a round trip. The start of 1,000 clients caused 10,404 conflicts among 40,000 trades.
A participant could refuse to lock a key that is far hotter than the home's. That was not built, because the conflicts end once each client has met the key.

## Checks

The simulator and `pairkv chaos` send ordinary transactions as the arguments of an interpreter script, and turn its reply into their results. The history checker and the check of backups
therefore needed no new rule. For that the result of each declaration is the key's version after the script.

Four planted bugs concern scripts. Random seeds find shared locks (seed 6), an inherited decision without its writes (6) and a backup without them (28). A scenario finds the
reply without a confirmation.
