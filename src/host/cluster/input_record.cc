#include "host/cluster/input_record.h"

#include "base/fault_point.h"

namespace coppice {

std::string BlobOf(Input input) {
  input.clear_machine();
  if (input.has_outside()) input.mutable_outside()->clear_exchange();
  if (input.has_start()) {
    input.mutable_start()->clear_hold();
    input.mutable_start()->clear_allowed_us();
  }
  return input.SerializeAsString();
}

tree::Input ToRecord(const std::string& request_id, const Input& stamped,
                     const std::string& blob_hash) {
  tree::Input record;
  record.set_sequence(stamped.sequence());
  record.set_instant_ns(stamped.instant_ns());
  record.set_request_id(request_id);
  record.set_blob(blob_hash);

  Input inline_part;
  if (blob_hash.empty()) inline_part = stamped;
  inline_part.set_machine(stamped.machine());
  if (stamped.outside().has_exchange()) {
    *inline_part.mutable_outside()->mutable_exchange() = stamped.outside().exchange();
  }
  if (stamped.has_start()) {
    inline_part.mutable_start()->set_hold(stamped.start().hold());
    inline_part.mutable_start()->set_allowed_us(stamped.start().allowed_us());
  }
  inline_part.clear_sequence();
  inline_part.clear_instant_ns();
  record.set_payload(inline_part.SerializeAsString());
  return record;
}

Input WithoutHostFields(Input input) {
  if (input.has_start()) {
    input.mutable_start()->clear_attached();
    input.mutable_start()->clear_goes_on_in_forks();
    input.mutable_start()->clear_exposed_port();
    input.mutable_start()->clear_hold();
    input.mutable_start()->clear_allowed_us();
  }
  if (input.has_cancel()) input.mutable_cancel()->clear_cancellation();
  if (input.has_outside()) {
    input.mutable_outside()->clear_route();
    input.mutable_outside()->clear_exchange();
  }
  if (input.has_mark()) input.mutable_mark()->clear_cancellation();
  return input;
}

absl::StatusOr<Input> FetchInput(AsyncStore& storage, const tree::Input& record) {
  std::string blob;
  if (!record.blob().empty()) {
    ASSIGN_OR_RETURN(blob, storage.Get(record.blob()));
  }
  Input input;
  if (!input.ParseFromString(record.payload()) || !input.MergeFromString(blob)) {
    return absl::DataLossError(fmt::format("input {} cannot be decoded", record.sequence()));
  }
  if (BugPlanted("host.replay_without_stdin") && input.has_start()) {
    input.mutable_start()->clear_input();
  }
  input.set_sequence(record.sequence());
  input.set_instant_ns(record.instant_ns());
  return input;
}

}  // namespace coppice
