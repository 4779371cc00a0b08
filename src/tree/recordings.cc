#include "tree/recordings.h"

#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {

bool IsRefusal(const RecordedAnswer& answer) {
  return answer.status() >= 400 && answer.status() != 404 && answer.status() != 410;
}

std::string Recordings::OfUser(const std::string& user, const std::string& recording) {
  return user.empty() ? recording : fmt::format("{}:{}", user, recording);
}

std::string Recordings::NameOf(const std::string& recording, std::string_view request_hash_hex) {
  return fmt::format("{}/{}", recording, request_hash_hex);
}

bool Recordings::HasRecording(const Tree& tree, const std::string& recording) {
  const auto first = tree.recorded().lower_bound(recording + "/");
  return first != tree.recorded().end() && first->first.starts_with(recording + "/");
}

std::vector<const RecordedAnswer*> Recordings::AnswersTo(const Tree& tree,
                                                         const std::string& name) {
  const auto present = tree.recorded().find(name);
  if (present == tree.recorded().end()) return {};
  std::vector<const RecordedAnswer*> answers;
  for (auto each = tree.recorded().lower_bound(name + "@");
       each != tree.recorded().end() && each->first.starts_with(name + "@"); ++each) {
    answers.push_back(&each->second);
  }
  answers.push_back(&present->second);
  return answers;
}

const RecordedAnswer* Recordings::AnswerFor(const Tree& tree, const std::string& name,
                                            int64_t born) {
  for (const RecordedAnswer* answer : AnswersTo(tree, name)) {
    if (!IsRefusal(*answer) || born <= answer->for_born_by()) return answer;
  }
  return nullptr;
}

absl::StatusOr<RecordedAnswer> Recordings::RecordAnswer(const std::string& name,
                                                        const RecordedAnswer& answer,
                                                        int64_t born) {
  const auto plan = [&](Planner planner) -> absl::StatusOr<RecordedAnswer> {
    if (const RecordedAnswer* first = AnswerFor(planner.tree, name, born)) return *first;
    const auto& recorded = planner.tree.recorded();
    const auto refusal = recorded.find(name);
    const bool is_as_before =
        refusal != recorded.end() && refusal->second.status() == answer.status();
    if (!is_as_before && recorded.size() >= kMaxAnswers) {
      return absl::ResourceExhaustedError(fmt::format(
          "the fleet has recorded {} answers, which is the most. Remove a recording", kMaxAnswers));
    }
    RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, ""));
    const std::string key = keys::Of(keys::kRecorded, name);
    if (refusal != recorded.end() && !is_as_before) {
      planner.writes.Put(fmt::format("{}@{:019}", key, refusal->second.for_born_by()),
                         refusal->second);
    }
    RecordedAnswer next = is_as_before ? refusal->second : answer;
    if (IsRefusal(next)) next.set_for_born_by(born);
    planner.writes.expected[key] = planner.tree.RevisionOf(key);
    planner.writes.Put(key, next);
    return next;
  };
  return parts_->Commit(plan, Writer::Company::kChore);
}

absl::Status Recordings::RemoveRecording(const std::string& recording,
                                         const std::string& request_id, uint64_t request_digest,
                                         const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.RemoveRecording(recording, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Writer::Company::kAlone, attempt);
}

}  // namespace coppice::tree
