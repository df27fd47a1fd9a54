# A healed link stayed cut, and its buckets never served

**Found by** seed 91544 of 1bfedc5, in which two buckets still refused 60 s after the last fault.

**Cause.** Cutting a link takes a suspicion of ten timeouts, but any suspicion kept it cut for 4 s more. In the seed, random
tuning gave suspicions of 2 ms several times a second. A busy machine gives brief ones with the defaults. The bucket's only
source needed the suffix of the node at the link's other end.

**Fix.** Only a suspicion that has lasted half of the link timeout renews a cut.

**Test.** `CutLinkTest.BriefSuspicionsDoNotKeepAHealedLinkCut` fails without the fix.

## The other failed seeds of 1bfedc5

| Seed | Diagnosis |
| --- | --- |
| 23321, 27120 | A node that received nothing kept pinging, and no partner reported it, as in [seed 16495](bug-x25-peer-timeout-stays-high.md) |
| 89751 | No oscillation. Nodes were refilled one after another, the last 25 s after the faults, and the check for leaked results ended during that |
| 20660 | Not fixed. Without a fault, two clients sent one token through TCP windows of 512 bytes, and their attempts conflicted until a 300 ms call was unknown. It is a case of 3.7 |
