#include "host/outside/outside_layer.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/fault_point.h"
#include "base/size.h"
#include "host/rpc/errors.h"
#include "pages/hash.h"
#include "protocol/gateway.h"

namespace coppice {
namespace {

constexpr std::chrono::milliseconds kGiveAgainAfter{200};
constexpr uint64_t kSmallBodyBytes = 256_KiB;
// So that one policy cannot fill the fleet's recordings, or its disks.
constexpr uint64_t kMaxDownloads = 20'000;
constexpr uint64_t kMaxDownloadedBytes = 32_GiB;
constexpr std::string_view kPieceHeader = "coppice-piece";

// Null if it no longer waits for that answer.
LoadedClusterPtr WaitingFor(const std::weak_ptr<LoadedCluster>& asker, uint64_t number) {
  LoadedClusterPtr cluster = asker.lock();
  const bool waits =
      cluster != nullptr && cluster->status().ok() && cluster->held_requests().contains(number);
  return waits ? cluster : nullptr;
}

// A recording may be removed and made again in mid-download, so a sequel names the body too.
std::string BodyTag(const tree::RecordedAnswer& answer) {
  return ToHex(Sha256(AsBytes(fmt::format("{}", fmt::join(answer.pieces(), ""))))).substr(0, 16);
}

std::string SequelFor(const std::string& name, const tree::RecordedAnswer& answer, int piece) {
  return fmt::format("GET {} HTTP/1.1\r\n{}: {} {} {}\r\n\r\n", answer.url(), kPieceHeader,
                     name.substr(name.rfind('/') + 1), BodyTag(answer), piece);
}

// The guest is given no reason for a failure, since that could differ from host to host.
Input Deny(const HeldRequest& request, const absl::Status& why) {
  const std::string reason = PrintableText(std::string(why.message()));
  const bool is_refused = absl::IsPermissionDenied(why) || absl::IsInvalidArgument(why);
  Input input = is_refused
                    ? request.OwnAnswer(OutsideExchange::REFUSED,
                                        absl::IsPermissionDenied(why) ? 403 : 400, reason)
                    : request.OwnAnswer(OutsideExchange::FAILED, 502, "the download has failed");
  input.mutable_outside()->mutable_exchange()->set_reason(reason);
  // Its client has been told the body's length, so a dropped connection shows that it is short.
  if (request.is_sequel) input.mutable_outside()->mutable_answer()->clear_bytes();
  return input;
}

absl::Status CheckHosts(std::span<const std::string> allowed, const std::string& host,
                        const tree::RecordedAnswer& answer = {}) {
  RETURN_IF_ERROR(CheckAllowed(allowed, host));
  if (!protocol::MayBePublicName(host)) {
    return absl::PermissionDeniedError(fmt::format("{} is not a public name", host));
  }
  for (const std::string& other : answer.other_hosts())
    RETURN_IF_ERROR(CheckAllowed(allowed, other));
  return absl::OkStatus();
}

absl::Status CheckBudget(const LoadedClusterPtr& cluster, const HeldRequest& request) {
  const auto& had = cluster->tasks().outside().DownloadsBefore(request.instant_ns);
  const uint64_t max_count = BugPlanted("outside.small_budget") ? 3 : kMaxDownloads;
  if (had.count() < max_count && had.bytes() < kMaxDownloadedBytes) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format("a cluster may have {} downloads, and {} of them",
                                                 max_count, FormatSize(kMaxDownloadedBytes)));
}

absl::StatusOr<Input> FirstInput(const HeldRequest& request, const RecordedDownloads::Found& found,
                                 std::string_view piece) {
  const tree::RecordedAnswer& answer = found.answer;
  const auto source = found.is_new ? OutsideExchange::FETCHED : OutsideExchange::RECORDED;
  if (!answer.reason().empty()) return request.OwnAnswer(source, answer.status(), answer.reason());
  HttpHeaders headers;
  for (const auto& header : answer.headers()) headers.push_back({header.name(), header.value()});
  return request.Answer(source, answer.status(), headers, piece, answer.body_bytes());
}

}  // namespace

void OutsideLayer::StartJobs(Jobs& jobs) {
  jobs.Every("forgetting the pieces of downloads", std::chrono::seconds(1),
             [this] { pieces_.ForgetUnused(); });
}

void OutsideLayer::AddCounters(Counters& counters) {
  counters["outside_fetches"] = downloads_.fetch_count();
}

std::optional<std::string> OutsideLayer::UserOfRecordings(const LoadedCluster& cluster) const {
  if (cluster.id().empty()) return cluster.recordings_of();
  const absl::StatusOr<tree::Node> node = journal_.Get(cluster.life());
  return node.ok() ? std::optional(node->settings().recordings_of()) : std::nullopt;
}

void OutsideLayer::AnswerUnserved(LoadedCluster& cluster) {
  for (const auto& [number, request] : cluster.held_requests()) {
    if (request->is_hosts || (cluster.ServerOf(*request) != nullptr && !request->is_sequel))
      continue;
    const std::optional<std::string> user = UserOfRecordings(cluster);
    if (!user) return;
    request->rules.set_recording(tree::Recordings::OfUser(*user, request->rules.recording()));
    request->is_hosts = true;
    Spawn([this, to = cluster.weak_from_this(), request = request] { Answer(to, *request); });
  }
}

void OutsideLayer::Answer(const Asker& to, const HeldRequest& request) {
  const absl::StatusOr<Piece> piece =
      request.is_sequel ? FindNext(request) : FindFirst(to, request);
  piece.ok() ? GivePiece(to, request, *piece) : Give(to, Deny(request, piece.status()));
}

absl::Status OutsideLayer::CheckRules(const HeldRequest& request,
                                      const tree::RecordedAnswer& answer) const {
  RETURN_IF_ERROR(request.http.status());
  const auto allowed = reach().Expand(request.rules.allow());
  // The cluster was made where that set was defined, so the guest is not at fault.
  if (!allowed.ok()) return absl::UnavailableError(allowed.status().message());
  return CheckHosts(*allowed, request.http->origin.host, answer);
}

absl::StatusOr<OutsideLayer::Piece> OutsideLayer::FindFirst(const Asker& to,
                                                            const HeldRequest& request) {
  RETURN_IF_ERROR(CheckRules(request, {}));
  ASSIGN_OR_RETURN(const HttpRequest download, AsDownload(*request.http));
  LoadedClusterPtr cluster = WaitingFor(to, request.number);
  if (cluster == nullptr) return absl::CancelledError("nobody waits for it");
  RETURN_IF_ERROR(CheckBudget(cluster, request));
  const tree::ClusterId id = cluster->id();
  cluster = nullptr;  // It may be pruned during the fetch.

  Piece piece{.name = RecordedDownloads::NameOf(request.rules, download)};
  ASSIGN_OR_RETURN(piece.found, downloads_.Get(id, request.rules, download));
  RETURN_IF_ERROR(CheckRules(request, piece.found.answer));
  return piece;
}

absl::StatusOr<OutsideLayer::Piece> OutsideLayer::FindNext(const HeldRequest& request) {
  RETURN_IF_ERROR(request.http.status());
  std::vector<std::string> words =
      absl::StrSplit(std::string(FindHeader(request.http->headers, kPieceHeader)), ' ');
  words.resize(3);
  Piece piece{.name = tree::Recordings::NameOf(request.rules.recording(), words[0])};
  std::optional<tree::RecordedAnswer> answer = downloads_.FindBody(
      piece.name, [&](const tree::RecordedAnswer& each) { return BodyTag(each) == words[1]; });
  if (!answer || !absl::SimpleAtoi(words[2], &piece.index) || piece.index < 1 ||
      piece.index >= answer->pieces_size()) {
    return absl::UnavailableError(
        fmt::format("the recording '{}' was removed in mid-download", request.rules.recording()));
  }
  RETURN_IF_ERROR(CheckRules(request, *answer));
  piece.found.answer = *std::move(answer);
  return piece;
}

void OutsideLayer::GivePiece(const Asker& to, const HeldRequest& request, const Piece& given) {
  const auto& [name, found, piece] = given;
  const tree::RecordedAnswer& answer = found.answer;
  std::optional<decltype(large_pieces_.Take())> room;
  if (answer.body_bytes() > kSmallBodyBytes) room.emplace(large_pieces_.Take());
  absl::StatusOr<std::shared_ptr<const std::string>> bytes = std::make_shared<std::string>();
  for (; !answer.pieces().empty(); Sleep(kGiveAgainAfter)) {
    if (WaitingFor(to, request.number) == nullptr) return;
    bytes = pieces_.Read(answer.pieces(piece));
    if (!absl::IsUnavailable(bytes.status())) break;
  }
  absl::StatusOr<Input> input = Input();
  if (!bytes.ok()) {
    input = bytes.status();
  } else if (piece == 0) {
    input = FirstInput(request, found, **bytes);
  } else {
    input->set_machine(request.gateway);
    input->mutable_outside()->mutable_answer()->set_number(request.number);
    input->mutable_outside()->mutable_answer()->set_bytes(**bytes);
  }
  if (!input.ok()) {
    return Give(
        to, Deny(request, absl::DataLossError(fmt::format(
                              "the recording '{}' is damaged, and must be removed: {}",
                              request.rules.recording(), std::string(input.status().message())))));
  }
  if (piece + 1 < answer.pieces_size()) {
    input->mutable_outside()->mutable_answer()->set_sequel(SequelFor(name, answer, piece + 1));
  }
  const size_t piece_bytes = (*bytes)->size();
  if (piece_bytes <= kSmallBodyBytes || !input->outside().answer().bytes().ends_with(**bytes)) {
    return Give(to, *input);
  }
  const AsyncStore::Hold hold = storage_.TakeHoldToWrite();
  // If it cannot be stored just now, Give goes on trying.
  Give(to, *input, pieces_.StoreInput(*input, answer.pieces(piece), piece_bytes).value_or(""));
}

void OutsideLayer::Give(const Asker& to, const Input& answer, const std::string& stored_as) {
  // The journal may be out of reach, or a disk full. The clock waits meanwhile.
  for (;; Sleep(kGiveAgainAfter)) {
    const LoadedClusterPtr cluster = WaitingFor(to, answer.outside().answer().number());
    if (cluster == nullptr) return;
    const bool takes_inputs = cluster->is_open() || cluster->id().empty();
    if (!takes_inputs) continue;
    std::vector<Recorder::Delivery> one;
    one.push_back({.to = cluster, .input = answer, .stored_as = stored_as});
    const auto taken = recorder_.Give(std::move(one));
    if (taken.ok() && taken->front().ok()) return;
  }
}

}  // namespace coppice
