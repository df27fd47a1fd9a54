# A large bucket never served again after both holders had restarted

**Found by** one failure of `test_loads_that_exceed_the_memory_abort_no_node_and_lose_no_key`: 3 of 4 buckets served after 120 s.
A loop that paused a node and then killed both showed the same state in 1 of 14 restarts.

**Cause.** The two logs ended at different positions. A restarted source had no entries, only its state, so a difference of one
entry needed the whole image. The target refused those 181 MB, which did not fit beside its own copy, and logged nothing. It cannot
drop that copy first, because it is the second one of acknowledged writes. Any power loss under write load had this effect on a bucket
above about a third of the memory, and made every smaller bucket with an entry in flight send its image.

| Option | Verdict |
| --- | --- |
| The target frees its copy, and keeps it on disk | It must read the log again if the source fails, and compaction must leave that copy alone |
| The source takes back its last entries | It trusts the shorter log, which may be from an old disk |
| The image shares equal records with the old copy | General, but a record has one owner and no reference count |
| Keep the entries that still have undo records | A backup has none, and it can be ahead. With one large value in each bucket it doubles the memory |
| A replay keeps the last entries of every bucket, up to an 8th of its size | Built first. An independent test found that a full node with a limit of 960 MiB then restarted with 1,035 MiB resident, against 731, and one of 1,836 MiB aborted at every start |
| **The same for buckets above a 16th of the memory limit, up to a 16th of their size** | Built. The existing search for a fork does the rest |

A compaction would absorb those entries, so an image's trailer repeats the ones that the partner may lack (local record 71).

**Wrong guess.** The first version still sent the image, and I blamed the compaction. The restarted node had dropped the entries itself,
because the old route names its earlier incarnation, which made the bucket one of "another pair".

**Result.** 46 of 46 restarts of the same loop, with the first version, served within 0.6 s. `RestartedHoldersWithDifferentLogEndsNeedNoImage` has each member ahead once, and failed before.

The node of 1,836 MiB, with 1,325 resident before its restart, now peaks at 1,383 with 512 buckets, and at 1,551 with 8.

**What remains.** If the logs differ by more than a 32nd of such a bucket, it waits until the target gets more memory or an empty disk.
The target now logs the refusal.
