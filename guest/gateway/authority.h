#pragma once

#include <openssl/ssl.h>

#include <map>
#include <memory>
#include <string>

namespace coppice::gateway {

// The cluster's certificate authority. Only the cluster's machines trust it, and its key guards
// nothing: it is in every cut.
class Authority {
 public:
  Authority();

  std::string CertificatePem() const;
  // Has each server of `context` present a certificate for the name that its client asks for.
  void IssueFor(SSL_CTX* context);

 private:
  template <auto Free>
  struct Freeing {
    void operator()(auto* object) const { Free(object); }
  };
  using Key = std::unique_ptr<EVP_PKEY, Freeing<EVP_PKEY_free>>;
  using Certificate = std::unique_ptr<X509, Freeing<X509_free>>;

  Certificate Draft(const char* common_name, EVP_PKEY* key);
  // Null if that is no host's name.
  X509* CertificateOf(const std::string& host);

  Key key_;
  Key servers_key_;
  long issued_count_ = 0;
  Certificate certificate_;
  std::map<std::string, Certificate> by_host_;
};

}  // namespace coppice::gateway
