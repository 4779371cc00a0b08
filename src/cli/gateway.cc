// An invitation leads to a secret folder, under which the pages are. A cookie would not do, since
// browsers send it to every port of 127.0.0.1, and `coppice forward` puts guests there.

#include "cli/gateway.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <thread>

#include "base/invariant.h"
#include "cli/episode_log.h"
#include "http/http_server.h"

namespace coppice::cli {
namespace {

constexpr size_t kSecretBytes = 16;
constexpr std::chrono::seconds kAnswersWithin{60};

std::string NewSecretPath() {
  std::string bytes(kSecretBytes, 0);
  INVARIANT(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), kSecretBytes) == 1);
  return "/" + absl::BytesToHexString(bytes);
}

bool IsUnder(const std::string& path, const std::string& secret) {
  return path.size() >= secret.size() &&
         CRYPTO_memcmp(path.data(), secret.data(), secret.size()) == 0;
}

HttpReply JsonReply(absl::StatusOr<std::string> body) {
  if (!body.ok()) return HttpReply::From(body.status());
  return {.content_type = "application/json", .body = *std::move(body)};
}

HttpReply AnswerBrowser(const Client& client, const std::filesystem::path& fleet_folder,
                        const std::string& path) {
  constexpr std::string_view kEpisodePath = "/episodes/";
  if (path == "/episodes") return JsonReply(ListEpisodes(fleet_folder));
  if (path.starts_with(kEpisodePath)) {
    return JsonReply(ReadEpisode(fleet_folder, path.substr(kEpisodePath.size())));
  }
  const absl::StatusOr<v1::PageReply> page = FetchPage(client, path);
  if (!page.ok()) return HttpReply::From(page.status());
  return {.content_type = page->content_type(), .body = page->body()};
}

}  // namespace

absl::StatusOr<v1::PageReply> FetchPage(const Client& client, const std::string& path) {
  v1::PageRequest request;
  request.set_path(absl::CHexEscape(path));  // It must be UTF-8.
  v1::PageReply page;
  RETURN_IF_ERROR(client.Retry([&](Stub& stub, grpc::ClientContext& context) {
    context.set_deadline(std::chrono::system_clock::now() + kAnswersWithin);
    return stub.Page(&context, request, &page);
  }));
  return page;
}

absl::Status RunGateway(const Client& client, const std::filesystem::path& fleet_folder, int port,
                        const std::function<void(const std::string& url)>& invite) {
  ASSIGN_OR_RETURN(const std::unique_ptr<HttpServer> server,
                   HttpServer::Listen(fmt::format("127.0.0.1:{}", port), /*tls=*/nullptr));
  const std::string folder = NewSecretPath();
  std::string invitation;
  const auto invite_another = [&] {
    invitation = NewSecretPath();
    invite(fmt::format("http://127.0.0.1:{}{}", server->port(), invitation));
  };
  invite_another();
  server->Run([&](const std::string& path, const HttpServer::Respond& respond) {
    if (IsUnder(path, invitation)) {
      invite_another();
      respond({.status = 303, .location = folder + "/"});
    } else if (IsUnder(path, folder + "/")) {
      // At most one for each connection, and those are bounded.
      std::thread([&client, fleet_folder, respond, page = path.substr(folder.size())] {
        respond(AnswerBrowser(client, fleet_folder, page));
      }).detach();
    } else {
      respond(HttpReply::From(absl::PermissionDeniedError(
          "Each address works once. Open the latest that `coppice web` has printed.")));
    }
  });
}

}  // namespace coppice::cli
