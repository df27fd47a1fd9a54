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

std::optional<ServerGroup::Transfer> ServerGroup::ReportLoad(size_t index, double busy_share,
                                                             bool can_split, Time now) {
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_[index];
  slot.busy_share = busy_share;
  slot.has_reported = true;
  if (busy_share + slots_[0].busy_share > kMaxMergedShare) slot.busy_time = now;
  if (is_stopping_ || now < slot.settle_time) return std::nullopt;
  if (can_split && IsSaturated(busy_share)) return FindRelief(index, now);
  if (index == 0 || now - slot.busy_time < kMergeDelay || now < slots_[0].settle_time) {
    return std::nullopt;
  }
  slot.busy_time = now;
  slots_[0].settle_time = now + kSettleTime;
  return Transfer{.member_index = 0, .load_share = 1};
}

std::optional<ServerGroup::Transfer> ServerGroup::FindRelief(size_t index, Time now) {
  const auto get_share = [now](const Slot& slot) {
    return now < slot.settle_time ? 1 : slot.busy_share;
  };
  const auto receiver = std::ranges::min_element(slots_, {}, get_share);
  if (get_share(*receiver) > kMaxReceiverShare) {
    // Each saturated member may have one new member on its way.
    const auto ready_count =
        static_cast<size_t>(std::ranges::count(slots_, true, &Slot::has_reported));
    const auto saturated_count =
        static_cast<size_t>(std::ranges::count_if(slots_, [](const Slot& slot) {
          return slot.has_reported && IsSaturated(slot.busy_share);
        }));
    if (started_count_ < std::min(max_member_count_, ready_count + saturated_count)) {
      ++started_count_;
      start_member_();
    }
    return std::nullopt;
  }
  slots_[index].settle_time = receiver->settle_time = now + kSettleTime;
  receiver->busy_time = now;
  return Transfer{static_cast<size_t>(receiver - slots_.begin()), (1 - receiver->busy_share) / 2};
}

}  // namespace pairkv::resp
