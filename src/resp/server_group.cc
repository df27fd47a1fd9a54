#include "resp/server_group.h"

#include <algorithm>

namespace pairkv::resp {
namespace {

// A member above this share gives load to one below the second.
constexpr double kSaturatedShare = 0.9;
constexpr double kMaxReceiverShare = 0.6;
// A member hands everything to the first one if their sum has been below this for `kMergeDelay`.
// One loop fills its packets better than two.
constexpr double kMaxMergedShare = 0.5;
constexpr Duration kMergeDelay = std::chrono::seconds(2);
constexpr Duration kSettleTime = std::chrono::milliseconds(100);

}  // namespace

size_t ServerGroup::GetMemberCount() const {
  const std::lock_guard lock(mutex_);
  return slots_.size();
}

size_t ServerGroup::AddMember(Member& member, PostFunction post) {
  const std::lock_guard lock(mutex_);
  slots_.push_back({&member, std::move(post)});
  return slots_.size() - 1;
}

void ServerGroup::RemoveMember(size_t index) {
  const std::lock_guard lock(mutex_);
  slots_[index] = {};
}

void ServerGroup::PostJob(size_t index, Job job) {
  const std::lock_guard lock(mutex_);
  if (slots_[index].member == nullptr) return;
  slots_[index].post([this, index, job = std::move(job)]() mutable {
    std::unique_lock slot_lock(mutex_);
    Member* member = slots_[index].member;
    slot_lock.unlock();
    if (member != nullptr) job(*member);
  });
}

size_t ServerGroup::PostToOthers(size_t own_index, const std::function<void(Member&)>& job) {
  const size_t member_count = GetMemberCount();
  for (size_t index = 0; index < member_count; ++index) {
    if (index != own_index) PostJob(index, job);
  }
  return member_count - 1;
}

void ServerGroup::BeginShutdown(size_t own_index) {
  is_stopping_ = true;
  PostToOthers(own_index, &Member::StopSessions);
}

bool ServerGroup::IsSaturated(double busy_share) { return busy_share > kSaturatedShare; }

std::optional<ServerGroup::Transfer> ServerGroup::ReportLoad(size_t index, const Load& load,
                                                             Time now) {
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_[index];
  Slot& first = slots_[0];
  slot.load = load;
  if (load.busy_share + first.load.busy_share > kMaxMergedShare) slot.busy_time = now;
  if (is_stopping_ || now < slot.settle_time) return std::nullopt;
  if (load.can_split && IsSaturated(load.busy_share)) return FindRelief(slot, now);
  if (index == 0 || now - slot.busy_time < kMergeDelay || now < first.settle_time ||
      load.cluster_id != first.load.cluster_id) {
    return std::nullopt;
  }
  slot.busy_time = now;
  return Transfer{.member_index = 0, .load_share = 1};
}

std::optional<ServerGroup::Transfer> ServerGroup::FindRelief(Slot& sender, Time now) {
  const auto get_share = [&](const Slot& slot) {
    const bool may_receive =
        now >= slot.settle_time && slot.load.cluster_id == sender.load.cluster_id;
    return may_receive ? slot.load.busy_share : 1;
  };
  const auto receiver = std::ranges::min_element(slots_, {}, get_share);
  if (get_share(*receiver) <= kMaxReceiverShare) {
    sender.settle_time = receiver->settle_time = now + kSettleTime;
    receiver->busy_time = now;
    return Transfer{static_cast<size_t>(receiver - slots_.begin()),
                    (1 - receiver->load.busy_share) / 2};
  }
  // Each saturated member may have one new member on its way.
  size_t useful_count = 0;
  for (const Slot& slot : slots_) {
    if (slot.load.cluster_id != 0) useful_count += IsSaturated(slot.load.busy_share) ? 2 : 1;
  }
  if (started_count_ < std::min(max_member_count_, useful_count)) {
    ++started_count_;
    start_member_();
  }
  return std::nullopt;
}

}  // namespace pairkv::resp
