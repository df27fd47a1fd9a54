# The default memory limit ignored outer cgroups and `memory.high` (M3)

**Found by** reading the code. The search ended at the innermost `memory.max`. A tighter parent ends the node first, and above `memory.high` the kernel stalls it.

**Fix.** The tightest of both files in all visible ancestors applies, divided among the machine's nodes if it may be shared. A parent's limit above an inner one is
ignored, like the machine's memory: the inner one is the share that the operator has assigned. A container cannot see the cgroups above its own.

**Tests.** `TheTightestLimitOfAllAncestorsApplies` and `TheThrottlingThresholdIsALimit`, on files that imitate the hierarchy.
