#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>

// What the host and a cluster's gateway agree on. The gateway takes the agent's place on its
// machine's port, and uses the frames of frame.h, with no greeting and no credit.
//
//   gateway  kOutput 7 "POST https://model.example/v1 HTTP/1.1\r\n..."   a request, in parts
//   gateway  kOutputEnd 7
//   host     kInput 7 "HTTP/1.1 200 OK\r\n..."                           what its client is sent
//   host     kInputEnd 7 ""
//
// The frames of two requests are never mixed. If kInputEnd has a payload, the answer is unfinished,
// and that payload is the request for its next part. kCancel in place of an answer has the gateway
// drop the client's connection.
namespace coppice::protocol {

inline constexpr char kGatewayProgram[] = "/run/coppice/coppice-gateway";
inline constexpr char kGatewayAddress[] = "172.16.0.1";
// A GET of this path at that address gives the certificate of the cluster's authority.
inline constexpr char kAuthorityPath[] = "/authority.pem";
// These two give the files of the same names in its /run/coppice: a script that has a machine find
// and trust the gateway, and the program that does the same for the machine's containers.
inline constexpr char kTrustScriptPath[] = "/trust.sh";
inline constexpr char kTrustProgramPath[] = "/coppice-trust";
// These run that script. The set-up waits for the gateway to start. Init runs it on a disk that
// lacks kHasTrustedFile, and gives up if it must, so that a broken disk still boots.
inline constexpr char kTrustCommand[] =
    "export PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin; "
    "until /run/coppice/sh -c 'wget -qO /run/trust.sh http://172.16.0.1/trust.sh' 2>/dev/null; "
    "do sleep 0.2; done; sh /run/trust.sh && rm /run/trust.sh";
inline constexpr char kTrustAtBootCommand[] =
    "wget -T 5 -qO /run/trust.sh http://172.16.0.1/trust.sh && "
    "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin timeout 20 /bin/sh /run/trust.sh";
inline constexpr char kHasTrustedFile[] = "/var/lib/coppice/has-trusted";

// Where machines and containers keep that certificate, and the store that it is added to.
inline constexpr char kAuthorityFile[] = "/usr/local/share/ca-certificates/coppice.crt";
inline constexpr char kTrustStore[] = "/etc/ssl/certs/ca-certificates.crt";
// Programs that bring a store of their own use the system's if one of these names it. Every command
// of a cluster that has a gateway is given them, so the list is a part of the machine version.
inline constexpr std::string_view kTrustVariables[] = {"CURL_CA_BUNDLE", "GIT_SSL_CAINFO",
                                                       "NODE_EXTRA_CA_CERTS", "REQUESTS_CA_BUNDLE",
                                                       "SSL_CERT_FILE"};
inline constexpr char kAptSettingsFile[] = "/etc/apt/apt.conf.d/50coppice-outside";

inline constexpr size_t kMaxHeadBytes = size_t{64} << 10;  // Of a request or an answer.
inline constexpr size_t kMaxBodyBytes = size_t{32} << 20;  // Likewise.
// The requests that may wait for the host at once. The gateway keeps further ones back.
inline constexpr size_t kMaxOpenExchanges = 16;
inline constexpr size_t kMaxOpenExchangeBytes = kMaxBodyBytes + 4 * kMaxHeadBytes;

// Whether the gateway's DNS leads this name, which is in lower case, to the gateway. Other names do
// not exist, so a service that is missing inside the cluster stays missing.
inline bool MayBePublicName(std::string_view name) {
  const size_t last_dot = name.rfind('.');
  if (last_dot == std::string_view::npos) return false;
  const std::string_view top = name.substr(last_dot + 1);
  constexpr std::string_view kLocal[] = {"arpa", "invalid", "local", "localhost", "svc"};
  return std::ranges::count(kLocal, top) == 0 &&
         top.find_first_not_of("0123456789") != std::string_view::npos;
}

}  // namespace coppice::protocol
