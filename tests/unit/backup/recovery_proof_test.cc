#include "backup/recovery_proof.h"

#include <gmock/gmock.h>

namespace pairkv {
namespace {

// Node 0 is a former holder. Of the last holders, node 1 has restarted and node 2 was removed.
TEST(RecoveryProofTest, RemovedHolderIsNotIntact) {
  const Route route{.version = 1,
                    .epoch = 2,
                    .is_active = true,
                    .primary = {1, 1},
                    .backup = {2, 1},
                    .first_holder = {1, 1},
                    .second_holder = {2, 1}};
  const MapDelta map{
      .cluster_id = 7,
      .bucket_count = 1,
      .version = 1,
      .nodes = {{0, 1, 1, false, "a:1", "a"}, {1, 1, 2, true, "b:1", "b"}, {2, 1, 1}},
      .routes = {route}};
  RecoveryProof proof;
  for (const NodeId node : {0, 1}) {
    const Incarnation incarnation = map.nodes[node].incarnation;
    proof.AddDisk({.identity = {map.cluster_id, node, incarnation}},
                  {{.clean_stop = {incarnation}}, StoredMap{.map = map}});
  }
  proof.FindDefects(/*node_count=*/2);
  EXPECT_THAT(proof.ExplainDoubt(0, {.latest_epoch = 2, .copy_count = 2, .latest_epoch_count = 1}),
              testing::HasSubstr("both of its last holders"));
}

}  // namespace
}  // namespace pairkv
