# Bug: stored results outlived several epochs

Found by seed 1220 of the quick seeds, and earlier by seed 20596. Both ended with "no convergence: leaked records", and with no wrong answer.

## Cause
A result from an earlier epoch has another clock's stamp, so it counts as old as the current epoch, and expires 10 s after that began. Only every third
sweep trims, so it stayed for up to 13 s. In both seeds the rebalancer moved the bucket again after 11 s, which restarted the 10 s.

## Fix
The first sweep after their expiry drops such results. That costs at most one more entry for each epoch. `ResultRetentionScenario` failed in two of its three phases before.

## What remains
A bucket whose epoch changes every 11 s or sooner keeps such results until their byte limit. A new primary cannot know their age without trusting a clock.
