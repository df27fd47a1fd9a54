# `backup create` never finished on a slow link

**Found by** an independent test of the operator's tools. Release 0.2.0 has it too.

**How it showed.** With values of 4 MB behind 16 Mbit/s, it read no bucket in 50 cuts.

**Cause.** A page had a fixed timeout of 5 s. Looking for the same mistake found the node's side: it dropped a cut 15 s after the last request, even while it was sending a page.

**Fix.** Arriving bytes restart the page's timeout. A node keeps the cut while its undelivered bytes change.

**Cost.** A backup that hangs during a page holds its snapshots for 30 s instead of 15.

**Test.** `SlowBackupScenario.PageThatTakesTwentySecondsNeedsOneCut` fails without the fix.
The finder's script passes.
