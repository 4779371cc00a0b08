#include "host/api/request_ids.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <algorithm>
#include <cstring>

#include "host/loop/errors.h"
#include "host/loop/patience.h"
#include "pages/hash.h"

namespace coppice::api {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr uint64_t kSmallFileBytes = 1_MiB;

uint64_t ShortHash(std::string_view bytes) {
  uint64_t hash = 0;
  std::memcpy(&hash, Sha256(AsBytes(bytes)).data(), sizeof hash);
  return std::max<uint64_t>(hash, 1);
}

bool MayDifferBetweenRetries(const FieldDescriptor& field) {
  const std::string& name = field.name();
  return name == "request_id" || name.starts_with("deadline") || name == "wait_us" ||
         name == "clusters" || name == "targets" || name == "alongside";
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

std::string NameOf(const v1::Target& target) { return target.cluster() + "/" + target.machine(); }

template <typename Request>
absl::Status Claim(Host& host, const Request& request, std::vector<std::string> targets) {
  const std::string& id = request.request_id();
  if (id.empty() || id.starts_with(kRandomIdPrefix) || targets.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(CheckRequestId(id));
  std::ranges::sort(targets);
  const tree::InputClaim claim{id, DigestOf(request), std::move(targets)};
  // A claim lapses once its clusters are pruned, which another host may just have done.
  if (host.router.HasCompany()) RETURN_IF_ERROR(host.router.CatchUp());
  return WhileJournalAnswers(
      host.journal, [&host, claim] { return Blocking([&] { return host.journal.Claim(claim); }); });
}

}  // namespace

absl::Status CheckRequestId(const std::string& request_id) {
  if (request_id.size() <= tree::kMaxRequestIdBytes) return absl::OkStatus();
  return Refuse(v1::Error::INVALID_REQUEST, "the request id has {} bytes, and the limit is {}",
                request_id.size(), tree::kMaxRequestIdBytes);
}

uint64_t DigestOf(const Message& request) {
  const std::unique_ptr<Message> arguments(request.New());
  arguments->CopyFrom(request);
  arguments->DiscardUnknownFields();
  std::vector<const FieldDescriptor*> fields;
  arguments->GetReflection()->ListFields(*arguments, &fields);
  for (const FieldDescriptor* field : fields) {
    if (!MayDifferBetweenRetries(*field)) continue;
    arguments->GetReflection()->ClearField(arguments.get(), field);
  }

  std::string bytes =
      fmt::format("{}({})", request.GetTypeName(), fmt::join(IndivisibleClusters(request), ","));
  {
    google::protobuf::io::StringOutputStream sink(&bytes);
    google::protobuf::io::CodedOutputStream stream(&sink);
    stream.SetSerializationDeterministic(true);  // Maps are sorted.
    arguments->SerializeToCodedStream(&stream);
  }
  return ShortHash(bytes);
}

absl::StatusOr<std::optional<tree::Group>> FindEarlier(const tree::Journal& journal,
                                                       const std::string& request_id,
                                                       tree::Group::Kind kind, uint64_t digest) {
  return journal.Read([&](const tree::Tree& tree) -> absl::StatusOr<std::optional<tree::Group>> {
    const tree::Group* group = tree.FindRequest(request_id);
    if (group == nullptr) return std::nullopt;
    if (!tree::IsRetryOf(*group, kind, digest)) return tree::RequestIdReused(request_id);
    return *group;
  });
}

absl::Status ClaimRequestId(Host& host, const v1::ExecRequest& request) {
  std::vector<std::string> targets;
  std::ranges::transform(request.targets(), std::back_inserter(targets), NameOf);
  std::ranges::transform(request.alongside(), std::back_inserter(targets), NameOf);
  return Claim(host, request, std::move(targets));
}

absl::Status ClaimRequestId(Host& host, const v1::StartRequest& request) {
  return Claim(host, request, {NameOf(request.target())});
}

absl::Status ClaimRequestId(Host& host, const v1::SendRequest& request) {
  return Claim(host, request, {NameOf(request.target())});
}

absl::Status ClaimRequestId(Host& host, const v1::AdvanceRequest& request) {
  return Claim(host, request, {request.clusters().begin(), request.clusters().end()});
}

absl::Status ClaimRequestId(Host& host, const v1::InjectRequest& request) {
  return Claim(host, request, {request.clusters().begin(), request.clusters().end()});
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

}  // namespace coppice::api
