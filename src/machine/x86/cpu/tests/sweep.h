#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace coppice::x86 {

// Interprets every form of every instruction `trials` times, from states that `seed` decides, and
// hashes the outcomes by mnemonic. Faults and unmasked exceptions are among them. Every host must
// give the same digests.
std::map<std::string, uint64_t> DigestsByMnemonic(uint64_t seed, int trials);

}  // namespace coppice::x86
