#include "client/one_round_attempt.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"
#include "common/planted_bug.h"

namespace pairkv {
namespace {

// A larger prepare could still be in transit when the other buckets ask for its vote.
constexpr size_t kMaxValueBytesInAll = size_t{256} << 10U;
// With slower replies the nodes take the locks for stranded, and their recoveries add to the load.
constexpr Duration kMaxRoundTrip = std::chrono::milliseconds(45);
constexpr Duration kResolveInterval = std::chrono::milliseconds(10);
// After a node has refused the request kind, as it does until its cluster is upgraded.
constexpr Duration kSuspensionDuration = std::chrono::seconds(2);

}  // namespace

std::unique_ptr<OneRoundAttempt> OneRoundAttempt::TryStart(CallContext& context,
                                                           std::span<const Operation> operations,
                                                           std::span<const BucketId> buckets,
                                                           BucketId home,
                                                           BucketRequest::Handler& handler) {
  Dispatcher& dispatcher = context.dispatcher;
  if (context.runtime.GetTime() < context.one_round_resume_time ||
      dispatcher.round_trip() > kMaxRoundTrip ||
      dispatcher.HasLoad(context.options.one_round.max_load)) {
    return nullptr;
  }
  size_t value_bytes = 0;
  for (const Operation& operation : operations) value_bytes += operation.value.size();
  OperationOrder order;
  Groups groups;
  GroupByBucket(buckets, order, groups);
  const auto is_ready = [&](const Group& group) { return dispatcher.CanSendNow(group.bucket); };
  if (groups.size() > kMaxOneRoundBucketCount || value_bytes > kMaxValueBytesInAll ||
      !std::ranges::all_of(groups, is_ready)) {
    return nullptr;
  }
  std::unique_ptr<OneRoundAttempt> attempt(
      new OneRoundAttempt(context, home, std::move(order), groups, handler));
  attempt->SendPrepares(operations);
  return attempt;
}

OneRoundAttempt::OneRoundAttempt(CallContext& context, BucketId home, OperationOrder order,
                                 const Groups& groups, BucketRequest::Handler& handler)
    : context_(context),
      handler_(handler),
      home_(home),
      sequence_(++context.last_one_round_sequence),
      order_(std::move(order)),
      parts_(groups.size()),
      resolve_timer_(context.runtime, [this] {
        for (Part& part : parts_) {
          if (part.state == State::kResolveDue) SendResolve(part);
        }
      }) {
  for (size_t index = 0; index < groups.size(); ++index) {
    static_cast<Group&>(parts_[index]) = groups[index];
    parts_[index].attempt = this;
  }
}

void OneRoundAttempt::CancelRequests() {
  resolve_timer_.Stop();
  for (Part& part : parts_) context_.dispatcher.Cancel(part.request);
}

void OneRoundAttempt::SendPrepares(std::span<const Operation> operations) {
  ByteBuffer& buffer = context_.encode_buffer;
  for (Part& part : parts_) {
    PrepareHeader header{home_, sequence_};
    if (part.bucket == home_) {
      for (const Part& each : parts_) header.buckets.push_back(each.bucket);
    }
    Encoder encoder(buffer);
    encoder.Write(header, part.end - part.begin);
    for (uint32_t position = part.begin; position < part.end; ++position) {
      encoder.Write(ToView(operations[order_[position]]));
    }
    context_.dispatcher.SendNow(part.request, RequestKind::kPrepare, part.bucket, buffer.view());
    buffer.Clear();
  }
}

void OneRoundAttempt::HandleReply(Part& part, const Reply& reply) {
  const bool is_resolving = part.state == State::kResolving;
  if (reply.code == ReplyCode::kOk) {
    part.state = State::kPrepared;
    part.body = reply.body;
  } else if (IsPlanted(PlantedBug::kAbortOnLostReply) && reply.code == ReplyCode::kUnknown) {
    RecordRefusal(part, {.code = ReplyCode::kNotApplied});
  } else if (!is_resolving && reply.code == ReplyCode::kUnknown) {
    context_.runtime.counters().Increment("client_one_round_resolves");
    part.body = EncodeToString(part.request.attempt());
    SendResolve(part);
  } else if (!is_resolving || reply.code == ReplyCode::kNotApplied) {
    RecordRefusal(part, reply);
  } else if (reply.code == ReplyCode::kUnknown || reply.code == ReplyCode::kInvalid) {
    part.state = State::kUnknown;
  } else {
    part.state = State::kResolveDue;
    resolve_timer_.Start(kResolveInterval);
  }
  ReplyIfDecided();
}

void OneRoundAttempt::SendResolve(Part& part) {
  part.state = State::kResolving;
  context_.dispatcher.Submit(part.request, {RequestKind::kResolve, part.bucket, part.body});
}

void OneRoundAttempt::RecordRefusal(Part& part, const Reply& reply) {
  part.state = State::kRefused;
  Reply refusal = reply;
  refusal.failed_index =
      order_[part.begin + std::min(reply.failed_index, part.end - part.begin - 1)];
  if (reply.code == ReplyCode::kInvalid && reply.error == ErrorCode::kInvalidOperation) {
    context_.one_round_resume_time = context_.runtime.GetTime() + kSuspensionDuration;
    refusal.code = ReplyCode::kNotApplied;
  }
  if (!is_aborted_ || refusal.failed_index < reply_.failed_index) {
    reply_ = refusal;
    reply_.body = reply_body_ = reply.body;
  }
  if (!std::exchange(is_aborted_, true)) SendOutcome(/*is_commit=*/false);
}

void OneRoundAttempt::SendOutcome(bool is_commit) {
  ByteBuffer& buffer = context_.encode_buffer;
  Encoder(buffer).Write(FinishBody{home_, sequence_, is_commit});
  for (const Part& part : parts_) {
    if (part.state == State::kRefused) continue;
    context_.dispatcher.SendWithoutReply(RequestKind::kFinish, part.bucket, buffer.view());
  }
  buffer.Clear();
}

void OneRoundAttempt::ReplyIfDecided() {
  // A failed check or an error waits for every vote. An earlier operation may fail too, and a
  // prepare that still waits for a lock would take its own after the call has returned.
  const auto is_pending = [](const Part& part) { return part.state < State::kPrepared; };
  if ((!is_aborted_ || IsDefiniteFailure(reply_.code)) && std::ranges::any_of(parts_, is_pending)) {
    return;
  }
  CancelRequests();
  const auto is_prepared = [](const Part& part) { return part.state == State::kPrepared; };
  if (std::ranges::all_of(parts_, is_prepared)) {
    context_.runtime.counters().Increment("client_one_round_commits");
    SendOutcome(/*is_commit=*/true);
    ByteBuffer& buffer = context_.encode_buffer;
    const auto get_results = [](const Part& part) { return std::string_view(part.body); };
    if (!MergeGroupResults(order_, parts_, get_results, buffer)) reply_.code = ReplyCode::kUnknown;
    reply_.body = reply_body_ = context_.TakeEncodedBytes();
  } else if (!is_aborted_) {
    reply_.code = ReplyCode::kUnknown;
  }
  handler_.OnReply(reply_);
}

}  // namespace pairkv
