# A moved container gave two machines one host label

**Found by** an independent test of the operator's tools. After a container had moved to a third machine,
the cluster had two labels, so one machine's failure stopped it.

**Cause:** a machine is named after its first container. That container took its name along, while its former
neighbors kept it.

**Fix:** a node that has moved gets the start of the new machine's ID appended if its name is still in use.
Making every label unique was rejected: sandboxes on one machine differ in that ID, and only their common
host name keeps them out of one pair.

**Test:** `HostLabelTest.MovedContainerDoesNotGiveTwoMachinesOneLabel` fails without the fix.
