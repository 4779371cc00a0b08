#include "agent/entropy.h"

#include <fcntl.h>
#include <linux/random.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace coppice::agent {

Entropy::Entropy()
    : generator_(open("/dev/urandom", O_WRONLY | O_CLOEXEC)),
      device_(open("/dev/hwrng", O_RDONLY | O_CLOEXEC)) {}

bool Entropy::Rekey(std::string_view seed) const {
  return write(generator_.get(), seed.data(), seed.size()) >= 0 &&
         ioctl(generator_.get(), RNDRESEEDCRNG) == 0;
}

void Entropy::RekeyFromDevice() const {
  // The driver and the file may each hold a cache line that was drawn before the reseed.
  constexpr size_t kReadAheadBytes = 128;
  constexpr size_t kKeyBytes = 32;
  char seed[kReadAheadBytes + kKeyBytes];
  const ssize_t size = read(device_.get(), seed, sizeof(seed));
  if (size > 0) Rekey({seed, static_cast<size_t>(size)});
}

}  // namespace coppice::agent
