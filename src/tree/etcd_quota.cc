#include "tree/etcd_quota.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <memory>
#include <sstream>

#include "base/units.h"

namespace coppice::tree {
namespace {

constexpr int kTimeoutSeconds = 2;
constexpr int kPollMs = 5;
constexpr size_t kMaxPageBytes = 4_MiB;
constexpr std::string_view kMetric = "\netcd_server_quota_backend_bytes ";

// OpenSSL would end this process by writing to a member that has just died.
class BrokenPipesIgnored {
 public:
  BrokenPipesIgnored() {
    sigemptyset(&pipe_);
    sigaddset(&pipe_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &pipe_, &before_);
  }
  ~BrokenPipesIgnored() {
    const timespec no_wait{};
    sigtimedwait(&pipe_, nullptr, &no_wait);
    pthread_sigmask(SIG_SETMASK, &before_, nullptr);
  }
  BrokenPipesIgnored(const BrokenPipesIgnored&) = delete;
  BrokenPipesIgnored& operator=(const BrokenPipesIgnored&) = delete;

 private:
  sigset_t pipe_{};
  sigset_t before_{};
};

// As much of the page as arrives in time.
std::string GetPage(const std::string& address, std::string_view request,
                    const std::filesystem::path& tls_dir) {
  const BrokenPipesIgnored ignored;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls(SSL_CTX_new(TLS_client_method()),
                                                              SSL_CTX_free);
  if (tls == nullptr || SSL_CTX_load_verify_file(tls.get(), (tls_dir / "ca.pem").c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(tls.get(), (tls_dir / "cert.pem").c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(tls.get(), (tls_dir / "key.pem").c_str(), SSL_FILETYPE_PEM) !=
          1) {
    return "";
  }
  SSL_CTX_set_verify(tls.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_quiet_shutdown(tls.get(), 1);
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> stream(BIO_new_ssl_connect(tls.get()),
                                                             BIO_free_all);
  if (stream == nullptr || BIO_set_conn_hostname(stream.get(), address.c_str()) != 1 ||
      BIO_do_connect_retry(stream.get(), kTimeoutSeconds, kPollMs) != 1 ||
      BIO_puts(stream.get(),
               fmt::format("{} HTTP/1.0\r\nContent-Length: 0\r\n\r\n", request).c_str()) <= 0) {
    return "";
  }
  const time_t deadline = time(nullptr) + kTimeoutSeconds;
  std::string page;
  std::array<char, 16_KiB> buffer;
  while (page.size() < kMaxPageBytes) {
    if (const int count = BIO_read(stream.get(), buffer.data(), buffer.size()); count > 0) {
      page.append(buffer.data(), count);
    } else if (!BIO_should_retry(stream.get()) || BIO_wait(stream.get(), deadline, kPollMs) != 1) {
      break;
    }
  }
  return page;
}

absl::StatusOr<DatabaseOrigin> AskForOrigin(const std::string& address, std::string_view request,
                                            const Credentials& credentials) {
  const std::string page = GetPage(address, request, credentials.dir());
  ERR_clear_error();
  const size_t body = page.find("\r\n\r\n");
  if (page.starts_with("HTTP/1.0 200") && body != std::string::npos && page.ends_with('\n')) {
    std::istringstream numbers(page.substr(body));
    if (DatabaseOrigin it; numbers >> it.origin >> it.member >> it.ticket) return it;
  }
  return absl::UnavailableError(fmt::format("etcd at {} does not tell its origin", address));
}

}  // namespace

absl::StatusOr<uint64_t> ReadEtcdQuota(const std::string& address, const Credentials& credentials) {
  const std::string page = GetPage(address, "GET /metrics", credentials.dir());
  ERR_clear_error();
  if (const size_t at = page.find(kMetric); at != std::string::npos) {
    char* end = nullptr;
    const double bytes = std::strtod(&page[at + kMetric.size()], &end);
    if (*end == '\n' && bytes >= 1 && bytes < 1e18) return static_cast<uint64_t>(bytes);
  }
  return absl::UnavailableError(fmt::format("etcd at {} does not tell its quota", address));
}

absl::StatusOr<DatabaseOrigin> ReadDatabaseOrigin(const std::string& address,
                                                  const Credentials& credentials) {
  return AskForOrigin(address, "GET /coppice/origin", credentials);
}

absl::Status VouchForDatabase(const std::string& address, const DatabaseOrigin& audited,
                              const Credentials& credentials) {
  const std::string request = fmt::format("POST /coppice/origin?ticket={}", audited.ticket);
  ASSIGN_OR_RETURN(const DatabaseOrigin now, AskForOrigin(address, request, credentials));
  return now.is_copy() ? absl::AbortedError(address + " has been sent another database")
                       : absl::OkStatus();
}

bool AnswersPeers(const std::string& peer_address, const Credentials& credentials) {
  const std::string page = GetPage(peer_address, "GET /version", credentials.dir());
  ERR_clear_error();
  return page.starts_with("HTTP/");
}

}  // namespace coppice::tree
