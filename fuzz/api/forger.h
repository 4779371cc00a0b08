#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <vector>

#include "fuzz/fuzz.h"

namespace coppice {

// Fills in any request from an input, by reflection, so a new field or method is fuzzed at once.
// Where the input says zero, a field has the value most likely to get past the first checks.
class Forger {
 public:
  Forger(Tape& tape, std::vector<std::string> clusters, uint64_t task_id);

  void Fill(google::protobuf::Message& message);
  // Later requests may name the clusters that this reply tells of.
  void Learn(const google::protobuf::Message& reply);

 private:
  using Field = google::protobuf::FieldDescriptor;

  void Add(google::protobuf::Message& message, const Field& field, uint8_t choice);
  std::string Text(const Field& field, uint8_t choice);
  uint64_t Number(const Field& field, uint8_t choice);

  Tape& tape_;
  std::vector<std::string> clusters_;
  const uint64_t task_id_;
  const std::string salt_;  // So that one input's request ids are not another's.
};

}  // namespace coppice
