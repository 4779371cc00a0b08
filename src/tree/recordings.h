#pragma once

#include <string>
#include <vector>

#include "tree/tree_view.h"

namespace coppice::tree {

// Whether a server would not give the file, for a reason that may pass. That a file does not exist
// is a lasting answer.
bool IsRefusal(const RecordedAnswer& answer);

// The part of the journal that keeps what the fleet has downloaded. A recording has a name, and
// maps each request to the first answer that any host got. Its bodies are roots in the stores.
//
// A refusal may pass, but siblings must still get one answer. They are born at one revision, so a
// refusal is the answer only for clusters that were born by some revision. Say that a group born at
// 10 gets status 403. One born at 20 asks the server again, gets the same, and moves that revision
// to 20. One born at 30 gets the file, which is then the answer for good. The refusal is set aside
// under "NAME@20", where the members of the first two groups still find it.
class Recordings : public virtual TreeView {
 public:
  // Every host mirrors the answers, so there is a limit on all recordings together.
  static constexpr size_t kMaxAnswers = 100'000;

  // What the journal calls a user's recording.
  static std::string OfUser(const std::string& user, const std::string& recording);
  // The name under which Tree::recorded has it.
  static std::string NameOf(const std::string& recording, std::string_view request_hash_hex);
  static bool IsSetAside(std::string_view name) { return name.find('@') != std::string::npos; }
  static bool HasRecording(const Tree& tree, const std::string& recording);
  // The refusals that were set aside, oldest first, and then the present answer.
  static std::vector<const RecordedAnswer*> AnswersTo(const Tree& tree, const std::string& name);
  // Null if a cluster that was born at this revision must ask the server.
  static const RecordedAnswer* AnswerFor(const Tree& tree, const std::string& name, int64_t born);

  // Returns the answer for such a cluster afterwards, which is an earlier one if there was any. The
  // pieces must be durable in the store. ResourceExhausted beyond the limit.
  absl::StatusOr<RecordedAnswer> RecordAnswer(const std::string& name, const RecordedAnswer& answer,
                                              int64_t born);
  // NotFound if it has no answer.
  absl::Status RemoveRecording(const std::string& recording, const std::string& request_id,
                               uint64_t request_digest, const Attempt& attempt);

 protected:
  Recordings() = default;
  ~Recordings() = default;
};

}  // namespace coppice::tree
