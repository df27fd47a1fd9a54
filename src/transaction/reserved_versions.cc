#include "transaction/reserved_versions.h"

#include "common/check.h"
#include "common/planted_bug.h"

namespace pairkv {

ReservedVersions::Reservation ReservedVersions::ReserveVersion(Bucket& bucket) {
  replicator_.Append(bucket, WriteEntry{}, Urgency::kLazy);
  BucketRecord& record = records_[bucket.id];
  ++record.reservation_count;
  return {bucket.state.position().index, {&record, {}}};
}

Evaluation ReservedVersions::ApplyReservation(const Reservation& reservation, const Bucket& bucket,
                                              const Evaluation& evaluation) {
  Mutation put;
  Decoder mutations(evaluation.mutations);
  mutation_.Reset(kMaxIdleBufferBytes);
  bool is_valid = mutations.Read(put);
  if (put.type == MutationType::kUseUpload) {
    Encoder(mutation_).Write(put);
    is_valid = mutations.Read(put);
  }
  PAIRKV_CHECK(is_valid && mutations.empty() && put.type == MutationType::kPut,
               "expected one put for reserved index={} in bucket={}", reservation.index, bucket.id);
  const KeyTable& table = bucket.state.table();
  const uint64_t version = table.ToClientVersion(reservation.index);
  // An absent key may have had any version.
  const RecordView stored = table.Find(put.key);
  if (stored.type == ValueType::kNone || stored.version >= version) return evaluation;

  const LogIndex entry_index = bucket.state.position().index + 1;
  reservation.record->epoch = bucket.primary_epoch;
  reservation.record->last_write_index = entry_index;
  put.type = MutationType::kPutAtVersion;
  put.version = reservation.index;
  Encoder(mutation_).Write(put);
  results_.Reset(kMaxIdleBufferBytes);
  Decoder decoder(evaluation.body);
  for (ResultView result; !decoder.empty() && decoder.Read(result);) {
    if (result.version == table.ToClientVersion(entry_index)) result.version = version;
    Encoder(results_).Write(result);
  }
  return {evaluation.verdict, results_.view(), mutation_.view()};
}

bool ReservedVersions::HasReservations(BucketId bucket) const {
  const auto record = records_.find(bucket);
  return record != records_.end() && record->second.reservation_count > 0 &&
         !IsPlanted(PlantedBug::kSettleReservedVersions);
}

LogIndex ReservedVersions::GetMinReadStamp(const Bucket& bucket) const {
  const auto record = records_.find(bucket.id);
  return record != records_.end() && record->second.epoch == bucket.primary_epoch &&
                 !IsPlanted(PlantedBug::kStampIgnoresReservedVersion)
             ? record->second.last_write_index
             : 0;
}

}  // namespace pairkv
