# 3.4: a wrong verdict on a survivor stopped its buckets for seconds

**Found by** runs on 40 machines with 1,000,000 accounts per node, where buckets stopped for 2.5 to 16 s.

**Cause.** A fails, and B serves with the log-only C. A returns, and B stalls briefly. The next epoch starts from A and C's
suffix, and waits for an image. B may be back within milliseconds with a complete copy, but nothing used it.

**Fix.** When B returns, it becomes the target. A sends it only the entries since the merge, and B takes back
those that C never received. If B cannot, it gets an image, as any target does. `model/failover.pml` already allowed this epoch.
Making B the source again does not work: it has missed an epoch, so it may offer no base, and would send an image too.

**Not changed.** Exclusions are not limited by the pending images. That would delay them without shortening the time for which
a bucket has one complete copy. If B really fails, its buckets still wait for an image.

**Test.** `LogOnlyScenario.SurvivorThatReturnsAfterAWrongVerdictNeedsNoImage` drops all images. Without the fix its read fails
after 2.5 s; with it the read succeeds within 300 ms. It was not measured on 40 machines.
