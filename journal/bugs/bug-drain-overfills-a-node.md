# A rolling restart gave writes `-OOM` below the growth limit

**Found by** an independent test of the operator's tools. With four nodes at 93% of their growth limit,
`cluster restart` made 679 of 93,384 writes fail.

**Cause:** a drain gave each bucket to any partner with a free slot, up to that node's capacity, but a node
refuses growth at 90% of it. The receivers had 167, 201 and 241 MB; an even spread gives 225 MB.

**Fix:** a drain uses the nodes that stay within 85% of their capacity, and waits for their slots. Only if
there is none does it go to 88%, and then to 100%. Other planned moves stop at 85%. A hard limit at 90%
would fill a node right up to its refusals, and keep a drain that fits from finishing.

**Tests:** `DrainMemoryTest.WaitsForANodeThatStaysBelowItsGrowthLimit` fails without the fix. Two simulator
scenarios with four and seven nodes did not show the bug, and were discarded. The original case then had
no error in 82,644 and 92,274 writes.
