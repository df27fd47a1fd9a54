// The keys that `pairkv status` lists beside NodeStatus::hot_keys. From format 5 on.
#ifndef PAIRKV_PROTOCOL_KEY_STATISTICS_H_
#define PAIRKV_PROTOCOL_KEY_STATISTICS_H_

#include <vector>

#include "protocol/client_messages.h"

namespace pairkv {

// Needs Role::kAdmin.
struct KeyStatisticsRequest {
  static constexpr MessageType kType = MessageType::kKeyStatisticsRequest;
  PAIRKV_FIELDS()
};

// Each list has user keys, in descending order of their values.
struct KeyStatistics {
  static constexpr MessageType kType = MessageType::kKeyStatisticsReply;
  std::vector<NodeStatus::Metric> read_keys;       // Reads per second.
  std::vector<NodeStatus::Metric> contended_keys;  // Conflicts per second.
  std::vector<NodeStatus::Metric> large_keys;      // Bytes of the value.
  PAIRKV_FIELDS(read_keys, contended_keys, large_keys)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_KEY_STATISTICS_H_
