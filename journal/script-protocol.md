# The commit protocol of scripts

Only the model exists so far: `model/script.pml`.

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
