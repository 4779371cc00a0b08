#include "gateway/authority.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>
#include <stdexcept>

namespace coppice::gateway {
namespace {

constexpr size_t kMaxKeptCertificates = 1024;
// A machine's clock may be set to any day.
constexpr char kValidFrom[] = "19700102000000Z";
constexpr char kValidUntil[] = "22000101000000Z";

void Require(bool holds) {
  if (!holds) throw std::runtime_error("cannot make a certificate");
}

void Extend(X509* certificate, X509* issuer, int kind, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
  Require(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

void Sign(X509* certificate, X509* issuer, EVP_PKEY* issuers_key) {
  Require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  // Python's strict checks ask for both.
  Extend(certificate, issuer, NID_subject_key_identifier, "hash");
  Extend(certificate, issuer, NID_authority_key_identifier, "keyid:always");
  Require(X509_sign(certificate, issuers_key, EVP_sha256()) > 0);
}

bool IsHostName(const std::string& name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '.' || c == '_';
  });
}

}  // namespace

Authority::Authority()
    : key_(EVP_EC_gen("P-256")),
      servers_key_(EVP_EC_gen("P-256")),
      certificate_(Draft("Coppice cluster authority", key_.get())) {
  X509* own = certificate_.get();
  Extend(own, own, NID_basic_constraints, "critical,CA:TRUE");
  Extend(own, own, NID_key_usage, "critical,keyCertSign,cRLSign");
  Sign(own, own, key_.get());
}

Authority::Certificate Authority::Draft(const char* common_name, EVP_PKEY* key) {
  Certificate certificate(X509_new());
  X509* draft = certificate.get();
  Require(draft != nullptr && key != nullptr && X509_set_version(draft, X509_VERSION_3) == 1 &&
          ASN1_INTEGER_set(X509_get_serialNumber(draft), ++issued_count_) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(draft), kValidFrom) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(draft), kValidUntil) == 1 &&
          X509_set_pubkey(draft, key) == 1 &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(draft), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(common_name), -1, -1,
                                     0) == 1);
  return certificate;
}

X509* Authority::CertificateOf(const std::string& host) {
  if (const auto kept = by_host_.find(host); kept != by_host_.end()) return kept->second.get();
  if (!IsHostName(host)) return nullptr;
  // A common name is too short for some hosts', and clients look at the other name.
  Certificate certificate = Draft("Coppice gateway", servers_key_.get());
  X509* issuer = certificate_.get();
  Extend(certificate.get(), issuer, NID_subject_alt_name, "DNS:" + host);
  Extend(certificate.get(), issuer, NID_basic_constraints, "critical,CA:FALSE");
  Extend(certificate.get(), issuer, NID_key_usage, "critical,digitalSignature");
  Extend(certificate.get(), issuer, NID_ext_key_usage, "serverAuth");
  Sign(certificate.get(), issuer, key_.get());
  if (by_host_.size() == kMaxKeptCertificates) by_host_.clear();
  return (by_host_[host] = std::move(certificate)).get();
}

std::string Authority::CertificatePem() const {
  const std::unique_ptr<BIO, Freeing<BIO_free>> text(BIO_new(BIO_s_mem()));
  Require(text && PEM_write_bio_X509(text.get(), certificate_.get()) == 1);
  char* bytes = nullptr;
  const size_t size = BIO_get_mem_data(text.get(), &bytes);
  return {bytes, size};
}

void Authority::IssueFor(SSL_CTX* context) {
  const auto present = [](SSL* server, void* argument) -> int {
    Authority& authority = *static_cast<Authority*>(argument);
    const char* host = SSL_get_servername(server, TLSEXT_NAMETYPE_host_name);
    X509* certificate = authority.CertificateOf(host != nullptr ? host : "");
    return certificate != nullptr && SSL_use_certificate(server, certificate) == 1 &&
           SSL_use_PrivateKey(server, authority.servers_key_.get()) == 1;
  };
  SSL_CTX_set_cert_cb(context, present, this);
}

}  // namespace coppice::gateway
