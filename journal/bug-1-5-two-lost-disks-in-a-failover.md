# 1.5: two lost disks while a backup is log-only

From the project's own records. A and B hold a bucket. A fails, and B serves with C, which has only the log's suffix until its
image arrives. The question was whether a write can be lost with fewer than two lost copies of it.

| Lost disks | A write before the failover, synced on A and B | A write since, synced on B and C |
| --- | --- | --- |
| Any one | Kept | Kept |
| A and C | Kept, by B | Kept, by B |
| B and C | The bucket is lost. A forced recovery takes the write from A | Lost, with both of its copies |
| A and B | Lost, with both of its copies | **Lost, although C has its entry** |

So it can, in the last case. The brief promises that a write survives "any single-machine crash per pair". That case
destroys both disks of the pair A and B, so the bucket is outside the promise, and it is reported as lost and answers nothing.
But the write's own pair lost one machine. "On both replicas" holds for its log entry, not for the state that the entry
changes. The manual's table of second failures says so. This stays open.

No fix was built, for lack of time. These were derived:

| Option | Result |
| --- | --- |
| Acknowledge no write before C has the image | Closes it. But writes then wait for the copy in every failover, 3 to 15 s or more, and the brief has some pair failing over almost all the time. That time grows with the data, so it is not bounded |
| A forced recovery applies C's suffix to an empty bucket | Saves the strings that were set or incremented. An append cannot be saved, and a hash would keep only its changed fields. If any node has an older complete copy, the suffix must also be sent there across a gap |

`LogOnlyScenario.LossOfBothOldDisksIsReportedAndAnswersNothing` shows the refusal, and the expected failure
`test_write_after_a_failover_survives_the_loss_of_both_old_disks` the loss on real processes.
