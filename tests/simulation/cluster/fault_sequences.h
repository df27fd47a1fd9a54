// Faults of several steps, whose timing independent random faults would rarely produce. Each is a
// FaultKind::inject.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_SEQUENCES_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_SEQUENCES_H_

#include "tests/simulation/cluster/faults.h"

namespace pairkv {

// Returns a message type for a Faults::Trigger.
MessageType DrawTriggerType(SimRandom& random);

// At the next frame of a random type between two nodes, one of them restarts at once. The other
// keeps its map, so it continues with the new incarnation, and later often loses its disk.
Callback RestartPeerOfStaleNode(Faults& faults, SimProgram& target);
// The same for a backup that has just acknowledged an entry without syncing it.
Callback RestartBackupWithLazyEntry(Faults& faults, SimProgram& target);
// Stops `target`. Within 3 s of the start or the end of the failover of one of its buckets, further
// faults hit the survivor, the new member or `target`.
Callback InjectFaultAfterFailover(Faults& faults, SimProgram& target);
// Stops `target`. The pair of an early epoch serves without a stored activation, and then both
// members stop. One of them loses its disk, or returns with its state from before that epoch.
Callback RestartPairOfEarlyEpoch(Faults& faults, SimProgram& target);
// Isolates the primary of a bucket of `target` with entries that its backup lacks. After the
// failover both new holders lose their disks, so a forced recovery starts from those entries.
Callback DestroyHoldersAfterFailover(Faults& faults, SimProgram& target);
// Stops and resumes `target` up to 12 times, with periods around the failure detector's timeouts.
Callback FlapNode(Faults& faults, SimProgram& target);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_FAULT_SEQUENCES_H_
