#include "host/operations/site.h"

#include <pthread.h>

#include <thread>

#include "base/file.h"
#include "host/operations/metrics.h"
#include "host/operations/survey.h"
#include "host/rpc/errors.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClusterPath = "/clusters/";
constexpr std::pair<std::string_view, const char*> kFileTypes[] = {
    {".html", "text/html; charset=utf-8"},
    {".css", "text/css; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".svg", "image/svg+xml"},
};

absl::StatusOr<v1::PageReply> As(const char* content_type, absl::StatusOr<std::string> body) {
  v1::PageReply page;
  page.set_content_type(content_type);
  ASSIGN_OR_RETURN(*page.mutable_body(), std::move(body));
  return page;
}

// Only a name that the folder lists is ever opened.
absl::StatusOr<v1::PageReply> FileOf(const std::string& path) {
  std::error_code ignored;
  for (const fs::directory_entry& file : fs::directory_iterator(ShareFolder() / "web", ignored)) {
    if (path != "/" + file.path().filename().string()) continue;
    for (const auto& [extension, type] : kFileTypes) {
      if (path.ends_with(extension)) return As(type, ReadFile(file));
    }
  }
  return absl::NotFoundError("there is no such page. Try / or /metrics");
}

}  // namespace

absl::StatusOr<v1::PageReply> Page(const SiteParts& host, const v1::PageRequest& request) {
  constexpr char kJson[] = "application/json";
  const std::string& path = request.path();
  const auto user = request.has_user() ? std::optional(request.user()) : std::nullopt;
  // These wait for other hosts, or for a recovery, so they must not keep a scrape from its slot.
  if (path == "/hosts")
    return As(kJson, survey::Hosts(host, /*with_troubles=*/!request.has_user()));
  if (path.starts_with(kClusterPath)) {
    const size_t end = path.find('/', kClusterPath.size());
    const tree::ClusterId id = path.substr(0, end).substr(kClusterPath.size());
    if (end == std::string::npos) return As(kJson, survey::Cluster(host, id));
    if (path.substr(end) == "/commands") return As(kJson, survey::Commands(host, id));
    if (path.substr(end) == "/memory") return As(kJson, survey::Memory(host, id));
  }

  if (path == "/tree") RETURN_IF_ERROR(host.router.CatchUp());
  const auto slot = host.pages.Take();
  if (path == "/metrics") return As("text/plain; version=0.0.4; charset=utf-8", Metrics(host));
  return Blocking([&] {
    if (path == "/tree") return As(kJson, survey::Tree(host.journal, user));
    if (path == "/targets") return As(kJson, survey::Targets(host.journal));
    return FileOf(path == "/" ? "/index.html" : path);
  });
}

void ServePages(const SiteParts& host, HttpServer& server) {
  const auto answer = [&host](const std::string& path, const HttpServer::Respond& respond) {
    v1::PageRequest request;
    request.set_path(PrintableText(path));
    absl::StatusOr<v1::PageReply> page = Page(host, request);
    if (!page.ok()) return respond(HttpReply::From(page.status()));
    respond({.content_type = page->content_type(), .body = std::move(*page->mutable_body())});
  };
  std::thread([answer, &server] {
    pthread_setname_np(pthread_self(), "web");
    server.Run([answer](const std::string& path, const HttpServer::Respond& respond) {
      Post([=] { Spawn(std::bind_front(answer, path, respond)); });
    });
  }).detach();
}

}  // namespace coppice
