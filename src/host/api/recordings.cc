// The recordings of downloads: listing and removing them, and copying them out of a fleet and in.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <set>

#include "host/api/api.h"
#include "host/api/copy_leases.h"
#include "host/api/request_ids.h"
#include "host/blobs/replicator.h"
#include "host/outside/fetch.h"
#include "host/rpc/errors.h"
#include "http/host_patterns.h"

namespace coppice::api {
namespace {

constexpr int kMaxDownloadsPerCall = 256;
constexpr size_t kAnswersRecordedAtOnce = 32;
constexpr int kMaxPieces = 1024;  // Of a body of 4 GiB.
constexpr size_t kMaxDownloadBytes = 96_KiB;
constexpr size_t kKeyDigits = 64;

v1::Download ForClient(std::string key, const tree::RecordedAnswer& answer) {
  v1::Download download;
  download.set_key(std::move(key));
  download.set_method(answer.method());
  download.set_url(answer.url());
  download.set_status(answer.status());
  for (const tree::RecordedAnswer::Header& each : answer.headers()) {
    v1::Header& header = *download.add_headers();
    header.set_name(each.name());
    header.set_value(each.value());
  }
  download.set_body_bytes(answer.body_bytes());
  *download.mutable_pieces() = answer.pieces();
  download.set_reason(answer.reason());
  *download.mutable_other_hosts() = answer.other_hosts();
  return download;
}

absl::StatusOr<tree::RecordedAnswer> ForJournal(const v1::Download& download) {
  tree::RecordedAnswer answer;
  HttpHeaders headers;
  answer.set_method(download.method());
  answer.set_url(download.url());
  answer.set_status(download.status());
  for (const v1::Header& each : download.headers()) {
    tree::RecordedAnswer::Header& header = *answer.add_headers();
    header.set_name(each.name());
    header.set_value(each.value());
    headers.push_back({each.name(), each.value()});
  }
  answer.set_body_bytes(download.body_bytes());
  *answer.mutable_pieces() = download.pieces();
  answer.set_reason(download.reason());
  *answer.mutable_other_hosts() = download.other_hosts();

  const auto is_digit = [](char c) { return absl::ascii_isxdigit(c) && !absl::ascii_isupper(c); };
  const auto request = HttpRequest::Parse("GET " + download.url() + " HTTP/1.1\r\n\r\n");
  const bool is_sound =
      download.key().size() == kKeyDigits && std::ranges::all_of(download.key(), is_digit) &&
      download.ByteSizeLong() <= kMaxDownloadBytes && request.ok() &&
      request->url() == download.url() && download.body_bytes() <= kMaxPieces * kPieceBytes &&
      std::cmp_equal(download.pieces_size(),
                     (download.body_bytes() + kPieceBytes - 1) / kPieceBytes) &&
      AnswerHead(download.status(), headers, download.body_bytes()).ok();
  if (is_sound) return answer;
  return Refuse(v1::Error::INVALID_REQUEST, "the entry for '{}' is not one that a host recorded",
                PrintableText(download.url().substr(0, 300)));
}

absl::Status RenewLeases(const RecordingParts& host, const HostList& pieces) {
  for (const std::string& piece : pieces) {
    if (!ParseHash(piece).ok()) return Refuse(v1::Error::INVALID_REQUEST, "a piece's id is wrong");
    host.copy_leases.Renew(piece);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::ReadRecordingReply> ReadRecording(const TreeParts& host,
                                                     const v1::ReadRecordingRequest& request) {
  RETURN_IF_ERROR(host.router.CatchUp());
  const std::string prefix = request.name() + "/";
  return host.journal.Read([&](const tree::Tree& tree) -> absl::StatusOr<v1::ReadRecordingReply> {
    if (!tree::Recordings::HasRecording(tree, request.name())) {
      return absl::NotFoundError(
          fmt::format("There is no recording '{}'. `coppice recordings` lists them.",
                      PrintableText(request.name().substr(0, 64))));
    }
    v1::ReadRecordingReply reply;
    for (auto each = tree.recorded().upper_bound(prefix + request.after_key());
         each != tree.recorded().end() && each->first.starts_with(prefix) &&
         reply.downloads_size() < kMaxDownloadsPerCall;
         ++each) {
      if (tree::Recordings::IsSetAside(each->first)) continue;
      *reply.add_downloads() = ForClient(each->first.substr(prefix.size()), each->second);
    }
    return reply;
  });
}

absl::StatusOr<v1::ReadPieceReply> ReadPiece(const RecordingParts& host,
                                             const v1::ReadPieceRequest& request) {
  const std::string name = tree::Recordings::NameOf(request.name(), request.key());
  const auto has_piece = [&](const tree::Tree& tree) {
    return std::ranges::any_of(tree::Recordings::AnswersTo(tree, name), [&](const auto* answer) {
      return std::ranges::count(answer->pieces(), request.piece()) != 0;
    });
  };
  if (!host.journal.Read(has_piece)) RETURN_IF_ERROR(host.router.CatchUp());
  if (!host.journal.Read(has_piece)) {
    return absl::NotFoundError("The recording was removed while it was being read.");
  }
  v1::ReadPieceReply reply;
  ASSIGN_OR_RETURN(*reply.mutable_bytes(), host.storage.Get(request.piece()));
  return reply;
}

absl::StatusOr<v1::WritePieceReply> WritePiece(const RecordingParts& host,
                                               const v1::WritePieceRequest& request) {
  if (request.bytes().size() > kPieceBytes || request.earlier_pieces_size() > 2 * kMaxPieces) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "a piece has up to 4 MiB, and follows up to {} others", 2 * kMaxPieces);
  }
  RETURN_IF_ERROR(RenewLeases(host, request.earlier_pieces()));
  const AsyncStore::Hold hold = host.storage.TakeHoldToWrite();
  v1::WritePieceReply reply;
  ASSIGN_OR_RETURN(*reply.mutable_piece(), host.storage.Put(request.bytes()));
  host.copy_leases.Renew(reply.piece());
  return reply;
}

absl::StatusOr<v1::AddToRecordingReply> AddToRecording(const RecordingParts& host,
                                                       const v1::AddToRecordingRequest& request) {
  // A user's recording has the user's name and a colon before its own.
  const std::vector<std::string> words = absl::StrSplit(request.name(), absl::MaxSplits(':', 1));
  if (!std::ranges::all_of(words, IsRecordingName) ||
      request.downloads_size() > kMaxDownloadsPerCall) {
    return Refuse(v1::Error::INVALID_REQUEST,
                  "a recording's name has up to 64 letters, digits, hyphens, underscores and dots, "
                  "and one call adds up to {} answers",
                  kMaxDownloadsPerCall);
  }
  const AsyncStore::Hold hold = host.storage.TakeHold();
  std::vector<tree::RecordedAnswer> answers;
  std::set<std::string> roots;
  for (const v1::Download& download : request.downloads()) {
    ASSIGN_OR_RETURN(answers.emplace_back(), ForJournal(download));
    RETURN_IF_ERROR(RenewLeases(host, download.pieces()));
    roots.insert(download.pieces().begin(), download.pieces().end());
  }
  for (const std::string& root : roots) {
    if (host.storage.Has(root)) continue;
    return Refuse(v1::Error::INVALID_REQUEST, "this host lacks some of the bodies. Import again");
  }
  Replicator::Spread copies;
  if (!roots.empty()) {
    ASSIGN_OR_RETURN(copies, host.replicator.Replicate({roots.begin(), roots.end()},
                                                       Replicator::Need::kMostCopies));
  }
  // Those that wait for the journal together share its transactions.
  std::vector<absl::StatusOr<tree::RecordedAnswer>> kept(answers.size());
  InParallel(std::min(answers.size(), kAnswersRecordedAtOnce), [&](size_t first) {
    for (size_t i = first; i < answers.size(); i += kAnswersRecordedAtOnce) {
      const std::string& key = request.downloads(static_cast<int>(i)).key();
      const std::string name = tree::Recordings::NameOf(request.name(), key);
      // A refusal that comes so is for no cluster that can ask the server itself.
      kept[i] = WithEtcd([&] { return host.journal.RecordAnswer(name, answers[i], /*born=*/0); });
      if (!kept[i].ok()) return;
    }
  });
  v1::AddToRecordingReply reply;
  for (size_t i = 0; i < answers.size(); ++i) {
    RETURN_IF_ERROR(kept[i].status());
    if (kept[i]->status() != answers[i].status() ||
        !std::ranges::equal(kept[i]->pieces(), answers[i].pieces())) {
      reply.add_conflicts(answers[i].url());
    }
  }
  return reply;
}

absl::StatusOr<v1::RecordingsReply> ListRecordings(const TreeParts& host,
                                                   const v1::RecordingsRequest& request) {
  RETURN_IF_ERROR(host.router.CatchUp());
  const std::string prefix = tree::Recordings::OfUser(request.user(), "");
  v1::RecordingsReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    v1::RecordingsReply::Recording* recording = nullptr;
    for (const auto& [name, answer] : tree.recorded()) {
      if (tree::Recordings::IsSetAside(name) || !name.starts_with(prefix)) continue;
      const std::string own = name.substr(0, name.find('/')).substr(prefix.size());
      if (recording == nullptr || recording->name() != own) recording = reply.add_recordings();
      recording->set_name(own);
      recording->set_answer_count(recording->answer_count() + 1);
      recording->set_body_bytes(recording->body_bytes() + answer.body_bytes());
    }
  });
  return reply;
}

absl::StatusOr<v1::RemoveReply> RemoveRecording(const TreeParts& host,
                                                const v1::RemoveRecordingRequest& request,
                                                const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(host.router.CatchUp());
  RETURN_IF_ERROR(WithEtcd([&] {
    return host.journal.RemoveRecording(request.name(), request.request_id(), DigestOf(request),
                                        attempt);
  }));
  return v1::RemoveReply();
}

}  // namespace coppice::api
