// The only program of a cluster's gateway. Init runs it in place of systemd.

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "gateway/authority.h"
#include "gateway/names.h"
#include "gateway/web_server.h"
#include "protocol/gateway.h"
#include "protocol/port.h"
#include "protocol/processor.h"
// After host_link.h, which says why.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace coppice::gateway {
namespace {

using asio::ip::tcp;
using asio::ip::udp;

void Require(bool holds, const char* what) {
  if (!holds) throw std::system_error(errno, std::generic_category(), what);
}

// Init leaves one to take the port, in case systemd starts none.
void EndStandbyAgent() {
  kill(-1, SIGKILL);
  while (wait(nullptr) > 0) continue;
}

void SetAddress(const asio::ip::address_v4& address) {
  const FileDescriptor any(socket(AF_INET, SOCK_DGRAM, 0));
  const auto set = [&](unsigned long what, const asio::ip::address_v4& value) {
    ifreq request{};
    strcpy(request.ifr_name, "eth0");
    request.ifr_addr = *udp::endpoint(value, 0).data();
    Require(ioctl(any.get(), what, &request) == 0, "setting the address");
  };
  set(SIOCSIFADDR, address);
  set(SIOCSIFNETMASK, asio::ip::make_address_v4("255.255.255.0"));
}

asio::ssl::context MakeTlsContext(Authority& authority) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX* tls = context.native_handle();
  authority.IssueFor(tls);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(tls, 0);
  // Without instructions for AES, ChaCha20 takes under half the time.
  SSL_CTX_set_options(tls, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_ciphersuites(tls, protocol::kIsAmd64
                                    ? "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256"
                                    : "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256");
  return context;
}

asio::awaitable<void> ServeNames(udp::socket socket, const asio::ip::address_v4& address) {
  std::string query(1500, 0);
  boost::system::error_code error;
  auto noting = asio::redirect_error(asio::use_awaitable, error);
  while (true) {
    udp::endpoint client;
    const size_t size = co_await socket.async_receive_from(asio::buffer(query), client, noting);
    const std::string reply = AnswerQuery({query.data(), size}, address.to_bytes());
    if (!reply.empty()) socket.send_to(asio::buffer(reply), client, 0, error);
  }
}

WebServer::OwnFiles::value_type OwnProgram(const std::string& path) {
  return {path, [path] {
            std::ostringstream bytes;
            bytes << std::ifstream("/run/coppice" + path).rdbuf();
            return std::move(bytes).str();
          }};
}

void Run() {
  EndStandbyAgent();
  const rlimit open_files{.rlim_cur = 4096, .rlim_max = 4096};
  Require(setrlimit(RLIMIT_NOFILE, &open_files) == 0, "raising the limit on open files");
  const asio::ip::address_v4 address = asio::ip::make_address_v4(protocol::kGatewayAddress);
  Authority authority;
  asio::ssl::context tls = MakeTlsContext(authority);

  asio::io_context loop(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE);
  const FileDescriptor port = protocol::TryOpenPort();
  Require(port.valid(), "opening the port to the host");
  HostLink host({loop, dup(port.get())});
  WebServer web(loop.get_executor(), host,
                {{protocol::kAuthorityPath, [&] { return authority.CertificatePem(); }},
                 OwnProgram(protocol::kTrustScriptPath),
                 OwnProgram(protocol::kTrustProgramPath)});

  // If one fails, this process ends, and the kernel panics with the reason on its console.
  const auto keep_running = [&](asio::awaitable<void> work) {
    asio::co_spawn(loop, std::move(work),
                   [](const std::exception_ptr& failure) { std::rethrow_exception(failure); });
  };
  SetAddress(address);
  keep_running(host.ReadAnswers());
  keep_running(ServeNames(udp::socket(loop, {address, 53}), address));
  keep_running(web.Accept(tcp::acceptor(loop, {address, 80}), nullptr));
  keep_running(web.Accept(tcp::acceptor(loop, {address, 443}), &tls));
  loop.run();
}

}  // namespace
}  // namespace coppice::gateway

// NOLINTNEXTLINE(bugprone-exception-escape): the runtime prints it on the console.
int main() { coppice::gateway::Run(); }
