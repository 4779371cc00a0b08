// Hashes or encrypts a buffer many times with OpenSSL's x86-64 code, and prints a byte of the
// result.

#include <openssl/evp.h>

#include <cstdio>
#include <string_view>

int main(int argc, char** argv) {
  static unsigned char buffer[16384], key[16];
  constexpr int kRoundsPerGib = (1 << 30) / sizeof buffer;
  const std::string_view name = argc == 2 ? argv[1] : "";
  if (name == "sha256") {
    for (int i = 0; i < kRoundsPerGib / 4; ++i)
      EVP_Digest(buffer, sizeof buffer, buffer, nullptr, EVP_sha256(), nullptr);
  } else if (name == "aes") {
    EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
    EVP_EncryptInit(context, EVP_aes_128_gcm(), key, key);
    for (int i = 0, bytes = 0; i < kRoundsPerGib; ++i)
      EVP_EncryptUpdate(context, buffer, &bytes, buffer, sizeof buffer);
    EVP_CIPHER_CTX_free(context);
  } else {
    std::fputs("usage: crypto sha256|aes\n", stderr);
    return 2;
  }
  std::printf("%d\n", buffer[0]);
}
