#include "host/api/request_ids.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "host/api/tasks.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "pages/hash.h"
#include "tree/tree_store.h"

namespace coppice::api {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr uint64_t kSmallFileBytes = 1_MiB;
constexpr uint64_t kBlockBytes = 4_KiB;
constexpr size_t kMaxMarkedRequests = 16'384;

uint64_t ShortHash(std::string_view bytes) {
  uint64_t hash = 0;
  std::memcpy(&hash, Sha256(AsBytes(bytes)).data(), sizeof hash);
  return std::max<uint64_t>(hash, 1);
}

uint64_t MarkOf(std::string_view request_id, uint64_t digest) {
  return ShortHash(fmt::format("{} {}", digest, request_id));
}

bool MayDifferBetweenRetries(const FieldDescriptor& field) {
  const std::string& name = field.name();
  return name == "request_id" || name.starts_with("deadline") || name == "wait_us" ||
         name == "clusters" || name == "targets" || name == "alongside" || name == "begun" ||
         name == "waited_us" || name == "size_first" || name == "pause_counts" || name == "part" ||
         name == "prepare_only";
}

// These happen to all of their clusters or to none, so a retry must name the same ones.
std::vector<tree::ClusterId> IndivisibleClusters(const Message& request) {
  std::vector<tree::ClusterId> ids;
  if (const auto* update = dynamic_cast<const v1::UpdateRequest*>(&request)) {
    ids.assign(update->clusters().begin(), update->clusters().end());
  } else if (const auto* prune = dynamic_cast<const v1::PruneRequest*>(&request)) {
    ids.assign(prune->clusters().begin(), prune->clusters().end());
  }
  std::ranges::sort(ids);
  return ids;
}

// A copy without what may differ between retries.
std::unique_ptr<Message> ArgumentsOf(const Message& request) {
  std::unique_ptr<Message> arguments(request.New());
  arguments->CopyFrom(request);
  arguments->DiscardUnknownFields();
  std::vector<const FieldDescriptor*> fields;
  arguments->GetReflection()->ListFields(*arguments, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!MayDifferBetweenRetries(*field)) continue;
    arguments->GetReflection()->ClearField(arguments.get(), field);
  }
  return arguments;
}

uint64_t HashArguments(const Message& request, const Message& arguments) {
  std::string bytes =
      fmt::format("{}({})", request.GetTypeName(), fmt::join(IndivisibleClusters(request), ","));
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);  // Maps are sorted.
    arguments.SerializeToCodedStream(&stream);
  }
  return ShortHash(bytes);
}

std::string NameOf(const v1::Target& target) { return target.cluster() + "/" + target.machine(); }

// A repeat may leave out targets, so each one's name in a claim has a hash of its own task.
void AddOwnTasks(const v1::ExecRequest& request, std::vector<std::string>& targets) {
  for (std::string& target : targets) {
    const auto own = request.cluster_tasks().find(target.substr(0, target.find('/')));
    if (own == request.cluster_tasks().end()) continue;
    target += fmt::format(" {:x}", static_cast<uint32_t>(DigestOf(own->second)));
  }
}

template <typename Request>
absl::Status Claim(const TreeParts& host, const Request& request, std::vector<std::string> targets,
                   tree::InputClaim claim = {}) {
  const std::string& id = request.request_id();
  const bool is_drawn = id.starts_with(kRandomIdPrefix);
  if (id.empty() || (is_drawn && !claim.counts_pauses) || targets.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckRequestId(id));
  // A claim lapses once its clusters are pruned, which another host may just have done.
  RETURN_IF_ERROR(host.router.CatchUp());
  claim.request_id = id;
  claim.request_digest = DigestOf(request);
  claim.targets = std::move(targets);
  const uint64_t recorded = host.journal.Read([&](const tree::Tree& tree) {
    const tree::Group* first = tree.FindRequest(id);
    return first != nullptr ? first->request_digest() : claim.request_digest;
  });
  if (recorded != claim.request_digest && RequestDigests(request).IsEarlier(recorded)) {
    claim.request_digest = recorded;
  } else if constexpr (std::is_same_v<Request, v1::ExecRequest>) {
    AddOwnTasks(request, claim.targets);
  }
  std::ranges::sort(claim.targets);
  const absl::Status claimed = WhileJournalAnswers(
      host.journal, [&host, claim] { return WithEtcd([&] { return host.journal.Claim(claim); }); });
  // Other clients may have used up the room for claims, which must not stop those that draw ids.
  return is_drawn && absl::IsResourceExhausted(claimed) ? absl::OkStatus() : claimed;
}

}  // namespace

absl::Status CheckRequestId(const std::string& request_id) {
  if (request_id.size() <= tree::kMaxRequestIdBytes) return absl::OkStatus();
  return Refuse(v1::Error::INVALID_REQUEST, "the request id has {} bytes, and the limit is {}",
                request_id.size(), tree::kMaxRequestIdBytes);
}

uint64_t DigestOf(const Message& request) {
  const std::unique_ptr<Message> arguments = ArgumentsOf(request);
  if (auto* exec = dynamic_cast<v1::ExecRequest*>(arguments.get())) exec->clear_cluster_tasks();
  return HashArguments(request, *arguments);
}

uint64_t RequestDigests::In(const tree::ClusterId& id) const {
  const auto* exec = dynamic_cast<const v1::ExecRequest*>(&request_);
  if (exec == nullptr || !exec->cluster_tasks().contains(id)) return common_;
  return ShortHash(fmt::format("{} {}", common_, DigestOf(exec->cluster_tasks().at(id))));
}

// One release hashed the tasks of all the clusters. An older one did not know `keep_mode`.
const std::vector<uint64_t>& RequestDigests::earlier() {
  if (earlier_) return *earlier_;
  std::vector<uint64_t>& digests = earlier_.emplace();
  const std::unique_ptr<Message> arguments = ArgumentsOf(request_);
  auto* exec = dynamic_cast<v1::ExecRequest*>(arguments.get());
  if (exec != nullptr && !exec->cluster_tasks().empty()) {
    digests.push_back(HashArguments(request_, *arguments));
  }
  const auto add_without_keep_mode = [&](auto* with_task) {
    if (with_task == nullptr || !with_task->task().write_file().keep_mode()) return;
    with_task->mutable_task()->mutable_write_file()->clear_keep_mode();
    digests.push_back(HashArguments(request_, *arguments));
  };
  add_without_keep_mode(exec);
  add_without_keep_mode(dynamic_cast<v1::StartRequest*>(arguments.get()));
  return digests;
}

bool RequestDigests::IsEarlier(uint64_t digest) {
  return digest != common_ && std::ranges::count(earlier(), digest) > 0;
}

std::string KeyOfInput(LoadedCluster& cluster, const std::string& request_id, uint64_t digest) {
  // Earlier releases stored each under its bare id. One with the suffix is another input's key.
  const RequestRecord* stored = cluster.tasks().FindRequest(request_id);
  const bool is_bare = stored != nullptr && stored->request_digest() == digest &&
                       TaskLog::RequestIdOfInput(request_id) == request_id;
  return is_bare ? request_id : TaskLog::InputKey(request_id);
}

absl::StatusOr<std::optional<tree::Group>> FindEarlier(const tree::TreeView& journal,
                                                       const tree::Attempt& attempt,
                                                       const std::string& request_id,
                                                       tree::Group::Kind kind, uint64_t digest) {
  return journal.Read([&](const tree::Tree& tree) -> absl::StatusOr<std::optional<tree::Group>> {
    const tree::Group* group = tree.FindRequest(request_id);
    if (group == nullptr) {
      RETURN_IF_ERROR(tree::CheckNotForgotten(tree, kind, attempt.first_sent_revision));
      return std::nullopt;
    }
    if (!tree::IsRetryOf(*group, kind, digest)) return tree::RequestIdReused(request_id);
    return *group;
  });
}

absl::Status ClaimRequestId(const TreeParts& host, const v1::ExecRequest& request) {
  std::vector<std::string> targets;
  std::ranges::transform(request.targets(), std::back_inserter(targets), NameOf);
  std::ranges::transform(request.alongside(), std::back_inserter(targets), NameOf);
  return Claim(host, request, std::move(targets));
}

absl::Status ClaimRequestId(const TreeParts& host, const v1::StartRequest& request) {
  return Claim(host, request, {NameOf(request.target())});
}

absl::Status ClaimRequestId(const TreeParts& host, const v1::SendRequest& request) {
  return Claim(host, request, {NameOf(request.target())});
}

absl::Status ClaimRequestId(const TreeParts& host, const v1::AdvanceRequest& request) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  // One owner gives all of its members their marks at once, and a pause finds those.
  return Claim(host, request, ids, {.counts_pauses = host.router.SplitWithMissing(ids).size() > 1});
}

absl::Status ForgetPauseCounts(const TreeParts& host, const v1::AdvanceRequest& request) {
  const bool has_counts = host.journal.Read([&](const tree::Tree& tree) {
    const tree::Group* claim = tree.FindRequest(request.request_id());
    return claim != nullptr && !claim->pause_counts().empty();
  });
  if (!has_counts) return absl::OkStatus();
  return Claim(host, request, {request.clusters().begin(), request.clusters().end()},
               {.was_refused = true});
}

absl::Status ClaimRequestId(const TreeParts& host, const v1::InjectRequest& request) {
  return Claim(host, request, {request.clusters().begin(), request.clusters().end()});
}

v1::AdvanceRequest WithPauseCounts(const tree::TreeView& journal, v1::AdvanceRequest request) {
  auto& counts = *request.mutable_pause_counts();
  journal.Read([&](const tree::Tree& tree) {
    const tree::Group* claim = tree.FindRequest(request.request_id());
    if (claim != nullptr && claim->pause_counts_size() == claim->targets_size()) {
      for (int i = 0; const std::string& id : claim->targets()) {
        counts.insert({id, claim->pause_counts(i++)});
      }
    }
    for (const tree::ClusterId& id : request.clusters()) counts.insert({id, tree.PauseCountOf(id)});
  });
  return request;
}

std::vector<uint64_t> MarkRecentRequests(LoadedCluster& parent) {
  std::set<uint64_t> marks;
  for (const auto& [key, record] :
       parent.tasks().RequestsSince(parent.changes_at_fork(), kMaxMarkedRequests)) {
    // The key of a task that has yet to start cannot be told from a request's id.
    if (record->command() == 0) {
      marks.insert(MarkOf(TaskLog::RequestIdOfInput(std::string(key)), record->request_digest()));
    }
    if (std::ranges::count(key, '/') >= 2) {
      marks.insert(MarkOf(RequestIdOfTask(std::string(key)), record->request_digest()));
    }
  }
  return {marks.begin(), marks.end()};
}

bool PrunedClusterHad(const tree::TreeView& journal, std::span<const tree::ClusterId> ids,
                      const Message& request, const std::string& request_id) {
  return journal.Read([&](const tree::Tree& tree) {
    std::vector<const tree::Group*> forks;
    for (const tree::ClusterId& id : ids) {
      const tree::Node* node = tree.Find(id);
      if (node != nullptr && !node->pruned()) continue;
      std::ranges::copy(tree.MarkingForksOf(id), std::back_inserter(forks));
    }
    if (forks.empty()) return false;
    RequestDigests digests(request);
    return std::ranges::any_of(forks, [&](const tree::Group* fork) {
      const auto is_marked = [&](uint64_t digest) {
        return std::ranges::binary_search(fork->parent_requests(), MarkOf(request_id, digest));
      };
      return is_marked(digests.In(fork->parent_id())) ||
             std::ranges::any_of(digests.earlier(), is_marked);
    });
  });
}

void FolderDigest::Add(const v1::FileChunk& chunk) {
  std::string file = fmt::format("{} {}\n", chunk.path(), chunk.file_bytes());
  if (file != file_) {
    Finish();
    file_ = std::move(file);
    contents_.assign(chunk.file_bytes() <= kSmallFileBytes ? chunk.file_bytes() : 0, '\0');
  }
  if (chunk.offset() >= contents_.size()) return;
  chunk.data().copy(&contents_[chunk.offset()], contents_.size() - chunk.offset());
}

uint64_t FolderDigest::Finish() {
  if (!file_.empty()) sum_ += ShortHash(std::exchange(file_, {}) + contents_);
  return sum_;
}

void ContentsDigest::Add(const v1::FileChunk& chunk) {
  if (chunk.path() != path_) {
    EndBlock();
    path_ = chunk.path();
    path_hash_ = ShortHash(path_);
    if (S_ISDIR(chunk.mode())) {
      sum_ += ShortHash(path_ + "/");
    } else if ((chunk.mode() & S_IXUSR) != 0) {
      sum_ += path_hash_;
    }
  }
  uint64_t offset = chunk.offset();
  for (std::string_view data = chunk.data(); !data.empty();) {
    const uint64_t within = offset % kBlockBytes;
    if (offset - within != block_offset_) EndBlock();
    block_offset_ = offset - within;
    block_.resize(kBlockBytes);
    const size_t copied = data.copy(&block_[within], kBlockBytes - within);
    data.remove_prefix(copied);
    offset += copied;
  }
}

void ContentsDigest::EndBlock() {
  if (block_.find_first_not_of('\0') != std::string::npos) {
    sum_ += ShortHash(fmt::format("{}{} {}", block_, path_hash_, block_offset_));
  }
  block_.clear();
}

uint64_t ContentsDigest::Finish() {
  EndBlock();
  return std::max<uint64_t>(sum_, 1);
}

}  // namespace coppice::api
