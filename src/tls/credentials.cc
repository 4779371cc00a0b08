#include "tls/credentials.h"

#include <absl/strings/str_split.h>
#include <absl/synchronization/mutex.h>
#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/invariant.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr char kServerName[] = "coppice";
constexpr char kUsersAuthority[] = "Coppice users' authority";
constexpr std::string_view kUserPrefix = "user:";  // A common name is "user:NAME:CREDENTIAL".

const char* NameOf(Role role) {
  return role == Role::kClient ? "client" : role == Role::kHost ? "host" : "etcd";
}

std::string NamesFor(const std::vector<std::string>& machines) {
  std::string names = fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1", kServerName);
  for (const std::string& machine : machines) {
    in_addr address{};
    names += (inet_pton(AF_INET, machine.c_str(), &address) == 1 ? ",IP:" : ",DNS:") + machine;
  }
  return names;
}

template <typename Write>
std::string Pem(Write write) {
  std::unique_ptr<BIO, decltype(&BIO_free)> out(BIO_new(BIO_s_mem()), BIO_free);
  INVARIANT(out != nullptr && write(out.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, static_cast<size_t>(size)};
}

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

Key NewKey() { return {EVP_EC_gen("P-256"), EVP_PKEY_free}; }

// Null if it cannot be read.
Key ParseKey(const std::string& pem, decltype(&PEM_read_bio_PUBKEY) read) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> in(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const auto no_password = [](char*, int, int, void*) { return -1; };
  Key key(in != nullptr ? read(in.get(), nullptr, no_password, nullptr) : nullptr, EVP_PKEY_free);
  ERR_clear_error();
  return key;
}

std::string PrivatePem(const Key& key) {
  return Pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// A key and its certificate. With no issuer it is an authority, and signs itself.
class Identity {
 public:
  Identity(const char* name, const Identity* issuer, const std::vector<std::string>& machines = {},
           Key key = NewKey())
      : key_(std::move(key)) {
    INVARIANT(key_ != nullptr && certificate_ != nullptr);
    const Identity& signer = issuer != nullptr ? *issuer : *this;
    X509* certificate = certificate_.get();
    uint64_t serial = 0;
    INVARIANT(RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial) == 1);
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial >> 1);
    // For all time, so that no wrong clock locks anyone out. A fleet's keys go with the fleet.
    ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z");
    ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
    X509_set_pubkey(certificate, key_.get());
    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                               reinterpret_cast<const uint8_t*>(name), -1, -1, 0);
    X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate_.get()));
    if (issuer == nullptr) {
      Extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
      Extend(NID_key_usage, "critical,keyCertSign");
    } else {
      const std::string_view role = name;
      const bool serves = role == NameOf(Role::kHost) || role == NameOf(Role::kEtcd);
      Extend(NID_basic_constraints, "critical,CA:FALSE");
      Extend(NID_ext_key_usage, serves ? "serverAuth,clientAuth" : "clientAuth");
      if (serves) Extend(NID_subject_alt_name, NamesFor(machines).c_str());
    }
    INVARIANT(X509_sign(certificate, signer.key_.get(), EVP_sha256()) > 0);
  }

  std::string CertificatePem() const {
    return Pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); });
  }
  std::string KeyPem() const { return PrivatePem(key_); }

 private:
  void Extend(int kind, const char* value) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, kind, value);
    INVARIANT(extension != nullptr && X509_add_ext(certificate_.get(), extension, -1) == 1);
    X509_EXTENSION_free(extension);
  }

  Key key_;
  std::unique_ptr<X509, decltype(&X509_free)> certificate_{X509_new(), X509_free};
};

absl::Status WriteRole(const fs::path& tls_dir, Role role, const Identity& authority,
                       const std::vector<std::string>& machines = {}) {
  const fs::path dir = tls_dir / NameOf(role);
  if (mkdir(dir.c_str(), 0700) != 0) return absl::ErrnoToStatus(errno, dir.string());
  const Identity identity(NameOf(role), &authority, machines);
  RETURN_IF_ERROR(WriteFileAtomically(dir / "ca.pem", authority.CertificatePem()));
  RETURN_IF_ERROR(WriteFileAtomically(dir / "cert.pem", identity.CertificatePem()));
  return WriteFileAtomically(dir / "key.pem", identity.KeyPem(), 0600);
}

// Every host has the same key, so each makes an authority that accepts what any other has signed.
std::optional<Identity> UsersAuthority(const std::string& host_key_pem) {
  Key key = ParseKey(host_key_pem, PEM_read_bio_PrivateKey);
  if (key == nullptr) return std::nullopt;
  return Identity(kUsersAuthority, nullptr, {}, std::move(key));
}

}  // namespace

KeyPair KeyPair::Generate() {
  const Key key = NewKey();
  INVARIANT(key != nullptr);
  return {PrivatePem(key), Pem([&](BIO* out) { return PEM_write_bio_PUBKEY(out, key.get()); })};
}

// The authorities' keys are never written down, so there is nothing to steal that makes more.
absl::Status Credentials::Issue(const fs::path& tls_dir,
                                const std::vector<std::string>& etcd_machines) {
  std::error_code ignored;
  if (fs::exists(tls_dir, ignored)) return absl::OkStatus();
  const fs::path draft = tls_dir.string() + ".draft";
  fs::remove_all(draft, ignored);
  if (mkdir(draft.c_str(), 0700) != 0) return absl::ErrnoToStatus(errno, draft.string());
  const Identity api("Coppice API authority", nullptr);
  RETURN_IF_ERROR(WriteRole(draft, Role::kClient, api));
  RETURN_IF_ERROR(WriteRole(draft, Role::kHost, api));
  RETURN_IF_ERROR(
      WriteRole(draft, Role::kEtcd, Identity("Coppice etcd authority", nullptr), etcd_machines));
  if (rename(draft.c_str(), tls_dir.c_str()) != 0) {
    return absl::ErrnoToStatus(errno, tls_dir.string());
  }
  return absl::OkStatus();
}

absl::StatusOr<Credentials> Credentials::Load(const fs::path& tls_dir, Role role) {
  // Every use of gRPC starts here. Debian's Abseil is built for debugging, so each of gRPC's locks
  // would also take one global lock to update a graph of their order, and abort at a cycle in it.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  Credentials credentials;
  credentials.role_ = role;
  credentials.dir_ = tls_dir / NameOf(role);
  ASSIGN_OR_RETURN(credentials.authority_, ReadFile(credentials.dir_ / "ca.pem"));
  ASSIGN_OR_RETURN(credentials.certificate_, ReadFile(credentials.dir_ / "cert.pem"));
  ASSIGN_OR_RETURN(credentials.key_, ReadFile(credentials.dir_ / "key.pem"));
  return credentials;
}

std::shared_ptr<grpc::ServerCredentials> Credentials::ForServer() const {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = authority_;
  if (const auto users = role_ == Role::kHost ? UsersAuthority(key_) : std::nullopt) {
    options.pem_root_certs += "\n" + users->CertificatePem();
  }
  options.pem_key_cert_pairs.push_back({key_, certificate_});
  return grpc::SslServerCredentials(options);
}

std::shared_ptr<grpc::Channel> Credentials::Connect(const std::string& address) const {
  grpc::ChannelArguments arguments;
  // As etcd stops, it may end a call with no status, on which gRPC 1.51's retrying layer aborts.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return Connect(address, arguments);
}

std::shared_ptr<grpc::Channel> Credentials::ConnectToHost(
    const std::string& address, std::chrono::milliseconds ping_timeout) const {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 1000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, static_cast<int>(ping_timeout.count()));
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 5000);  // The time allowed to connect.
  return Connect(address, arguments);
}

bool Credentials::IsHost(const grpc::AuthContext& caller) {
  const std::vector<grpc::string_ref> names = caller.FindPropertyValues("x509_common_name");
  return names.size() == 1 && names[0] == NameOf(Role::kHost);
}

std::optional<UserId> Credentials::UserOf(const grpc::AuthContext& caller) {
  for (const grpc::string_ref& each : caller.FindPropertyValues("x509_common_name")) {
    const std::string_view name(each.data(), each.size());
    if (!name.starts_with(kUserPrefix)) continue;
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(std::string(name.substr(kUserPrefix.size())), ':');
    return UserId{parts.first, parts.second};
  }
  return std::nullopt;
}

absl::StatusOr<std::string> Credentials::Certify(const UserId& user,
                                                 const std::string& public_pem) const {
  INVARIANT(role_ == Role::kHost);
  Key key = ParseKey(public_pem, PEM_read_bio_PUBKEY);
  if (key == nullptr || EVP_PKEY_parameters_eq(key.get(), NewKey().get()) != 1) {
    return absl::InvalidArgumentError("the public key must be in PEM, and on the curve P-256");
  }
  const std::optional<Identity> authority = UsersAuthority(key_);
  if (!authority) return absl::InternalError("this host cannot read its own key");
  const std::string name = fmt::format("{}{}:{}", kUserPrefix, user.name, user.credential);
  return Identity(name.c_str(), &*authority, {}, std::move(key)).CertificatePem();
}

std::shared_ptr<grpc::Channel> Credentials::Connect(const std::string& address,
                                                    grpc::ChannelArguments arguments) const {
  arguments.SetSslTargetNameOverride(kServerName);
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 200);
  return grpc::CreateCustomChannel(address, grpc::SslCredentials({authority_, key_, certificate_}),
                                   arguments);
}

}  // namespace coppice
