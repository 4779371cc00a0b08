#include "pages/sha256_lanes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "pages/hash.h"

#if defined(__x86_64__)
#include <cpuid.h>
// GCC 12 warns of the undefined vectors that its own intrinsics use.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#if !defined(__clang__)
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop
#endif

namespace coppice {
namespace {

#if defined(__x86_64__)

constexpr size_t kBlockBytes = 64;
using State = std::array<uint32_t, 8>;

constexpr State kInitialState = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
alignas(16) constexpr uint32_t kRoundConstants[64] = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

// The padded blocks of one message. The prefix shifts its body by a byte, so the first and the last
// block are put together here, and the others are read where they are.
class Blocks {
 public:
  void Assign(uint8_t prefix, const std::byte* body, size_t body_bytes) {
    body_ = body;
    count_ = body_bytes / kBlockBytes + 1;
    first_[0] = std::byte{prefix};
    std::memcpy(&first_[1], body, kBlockBytes - 1);
    last_ = {body[body_bytes - 1], std::byte{0x80}};
    const uint64_t bits = __builtin_bswap64(8 * (body_bytes + 1));
    std::memcpy(&last_[kBlockBytes - sizeof bits], &bits, sizeof bits);
  }

  size_t count() const { return count_; }
  const std::byte* Fetch(size_t index) const {
    constexpr size_t kAhead = 3;
    if (index + kAhead < count_) __builtin_prefetch(body_ + (index + kAhead) * kBlockBytes);
    if (index == 0) return first_.data();
    return index + 1 == count_ ? last_.data() : body_ + index * kBlockBytes - 1;
  }

 private:
  const std::byte* body_ = nullptr;
  size_t count_ = 0;
  std::array<std::byte, kBlockBytes> first_;
  std::array<std::byte, kBlockBytes> last_;
};

// Lanes that have no message of their own repeat the last one.
template <size_t kLanes>
void HashInLanes(void (*compress)(const Blocks*, State*), PrefixedMessages messages,
                 std::span<Hash> hashes) {
  for (size_t first = 0; first < hashes.size(); first += kLanes) {
    const size_t count = std::min(kLanes, hashes.size() - first);
    Blocks blocks[kLanes];
    for (size_t lane = 0; lane < kLanes; ++lane) {
      const std::byte* body = messages.bodies[first + std::min(lane, count - 1)];
      blocks[lane].Assign(messages.prefix, body, messages.body_bytes);
    }
    State states[kLanes];
    compress(blocks, states);
    for (size_t lane = 0; lane < count; ++lane) {
      for (uint32_t& word : states[lane]) word = __builtin_bswap32(word);
      std::memcpy(hashes[first + lane].data(), states[lane].data(), sizeof(Hash));
    }
  }
}

// The instructions keep a state's words a to h in two registers, as abef and cdgh.
[[gnu::target("sha,ssse3")]] void CompressTwo(const Blocks* blocks, State* states) {
  const __m128i big_endian = _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
  const auto* constants = reinterpret_cast<const __m128i*>(kRoundConstants);
  const auto [a, b, c, d, e, f, g, h] = std::bit_cast<std::array<int, 8>>(kInitialState);
  __m128i abef[2] = {_mm_set_epi32(a, b, e, f), _mm_set_epi32(a, b, e, f)};
  __m128i cdgh[2] = {_mm_set_epi32(c, d, g, h), _mm_set_epi32(c, d, g, h)};
  for (size_t index = 0; index < blocks[0].count(); ++index) {
    const __m128i before[2][2] = {{abef[0], cdgh[0]}, {abef[1], cdgh[1]}};
    const std::byte* const data[2] = {blocks[0].Fetch(index), blocks[1].Fetch(index)};
    __m128i schedules[2][4];
#pragma GCC unroll 16
    for (size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 2
      for (int lane = 0; lane < 2; ++lane) {
        __m128i* w = schedules[lane];
        __m128i& words = w[step % 4];
        if (step < 4) {
          words = _mm_loadu_si128(reinterpret_cast<const __m128i*>(data[lane] + 16 * step));
          words = _mm_shuffle_epi8(words, big_endian);
        } else {
          words = _mm_add_epi32(_mm_sha256msg1_epu32(words, w[(step + 1) % 4]),
                                _mm_alignr_epi8(w[(step + 3) % 4], w[(step + 2) % 4], 4));
          words = _mm_sha256msg2_epu32(words, w[(step + 3) % 4]);
        }
        const __m128i sums = _mm_add_epi32(words, constants[step]);
        cdgh[lane] = _mm_sha256rnds2_epu32(cdgh[lane], abef[lane], sums);
        abef[lane] = _mm_sha256rnds2_epu32(abef[lane], cdgh[lane], _mm_shuffle_epi32(sums, 0x0e));
      }
    }
    for (int lane = 0; lane < 2; ++lane) {
      abef[lane] = _mm_add_epi32(abef[lane], before[lane][0]);
      cdgh[lane] = _mm_add_epi32(cdgh[lane], before[lane][1]);
    }
  }
  for (int lane = 0; lane < 2; ++lane) {
    const auto feba = std::bit_cast<std::array<uint32_t, 4>>(abef[lane]);
    const auto hgdc = std::bit_cast<std::array<uint32_t, 4>>(cdgh[lane]);
    states[lane] = {feba[3], feba[2], hgdc[3], hgdc[2], feba[1], feba[0], hgdc[1], hgdc[0]};
  }
}

#define AVX512_INLINE [[gnu::target("avx512f,avx512bw"), gnu::always_inline]] inline

// Truth tables, for the instruction that computes any function of three bits.
constexpr int kParity = 0x96;
constexpr int kChoice = 0xca;
constexpr int kMajority = 0xe8;

AVX512_INLINE __m512i Sum(__m512i x, __m512i y) { return _mm512_add_epi32(x, y); }

// Keeps the compiler from regrouping a sum, which would put more of it on a round's critical path.
AVX512_INLINE __m512i Settled(__m512i x) {
  asm("" : "+v"(x));
  return x;
}

template <int kFirst, int kSecond, int kThird>
AVX512_INLINE __m512i BigSigma(__m512i x) {
  return _mm512_ternarylogic_epi32(_mm512_ror_epi32(x, kFirst), _mm512_ror_epi32(x, kSecond),
                                   _mm512_ror_epi32(x, kThird), kParity);
}

template <int kFirst, int kSecond, int kShift>
AVX512_INLINE __m512i SmallSigma(__m512i x) {
  return _mm512_ternarylogic_epi32(_mm512_ror_epi32(x, kFirst), _mm512_ror_epi32(x, kSecond),
                                   _mm512_srli_epi32(x, kShift), kParity);
}

// Turns sixteen blocks into sixteen vectors, each with the same word of every block.
AVX512_INLINE void Transpose(__m512i* rows) {
  __m512i mixed[16];
#pragma GCC unroll 8
  for (int i = 0; i < 16; i += 2) {
    mixed[i] = _mm512_unpacklo_epi32(rows[i], rows[i + 1]);
    mixed[i + 1] = _mm512_unpackhi_epi32(rows[i], rows[i + 1]);
  }
#pragma GCC unroll 4
  for (int i = 0; i < 16; i += 4) {
    rows[i] = _mm512_unpacklo_epi64(mixed[i], mixed[i + 2]);
    rows[i + 1] = _mm512_unpackhi_epi64(mixed[i], mixed[i + 2]);
    rows[i + 2] = _mm512_unpacklo_epi64(mixed[i + 1], mixed[i + 3]);
    rows[i + 3] = _mm512_unpackhi_epi64(mixed[i + 1], mixed[i + 3]);
  }
#pragma GCC unroll 8
  for (int pair = 0; pair < 8; ++pair) {
    const int i = pair / 4 * 8 + pair % 4;
    mixed[i] = _mm512_shuffle_i32x4(rows[i], rows[i + 4], 0x88);
    mixed[i + 4] = _mm512_shuffle_i32x4(rows[i], rows[i + 4], 0xdd);
  }
#pragma GCC unroll 8
  for (int i = 0; i < 8; ++i) {
    rows[i] = _mm512_shuffle_i32x4(mixed[i], mixed[i + 8], 0x88);
    rows[i + 8] = _mm512_shuffle_i32x4(mixed[i], mixed[i + 8], 0xdd);
  }
}

[[gnu::target("avx512f,avx512bw")]] void CompressSixteen(const Blocks* blocks, State* states) {
  const __m512i big_endian = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
  __m512i state[8];
  for (int i = 0; i < 8; ++i) state[i] = _mm512_set1_epi32(static_cast<int>(kInitialState[i]));
  for (size_t index = 0; index < blocks[0].count(); ++index) {
    __m512i w[16];
#pragma GCC unroll 16
    for (int lane = 0; lane < 16; ++lane) {
      w[lane] = _mm512_shuffle_epi8(_mm512_loadu_si512(blocks[lane].Fetch(index)), big_endian);
    }
    Transpose(w);
    __m512i a = state[0], b = state[1], c = state[2], d = state[3];
    __m512i e = state[4], f = state[5], g = state[6], h = state[7];
#pragma GCC unroll 64
    for (int i = 0; i < 64; ++i) {
      __m512i& word = w[i % 16];
      if (i >= 16) {
        word = Sum(Sum(word, w[(i + 9) % 16]), Sum(SmallSigma<7, 18, 3>(w[(i + 1) % 16]),
                                                   SmallSigma<17, 19, 10>(w[(i + 14) % 16])));
      }
      const __m512i constant = _mm512_set1_epi32(static_cast<int>(kRoundConstants[i]));
      const __m512i early = Settled(Sum(h, Sum(word, constant)));
      const __m512i chosen = Settled(Sum(early, _mm512_ternarylogic_epi32(e, f, g, kChoice)));
      const __m512i t1 = Sum(chosen, BigSigma<6, 11, 25>(e));
      const __m512i t2 =
          Settled(Sum(BigSigma<2, 13, 22>(a), _mm512_ternarylogic_epi32(a, b, c, kMajority)));
      h = g, g = f, f = e, e = Sum(d, t1), d = c, c = b, b = a, a = Sum(t1, t2);
    }
    const __m512i added[] = {a, b, c, d, e, f, g, h};
#pragma GCC unroll 8
    for (int i = 0; i < 8; ++i) state[i] = Sum(state[i], added[i]);
  }
  for (int i = 0; i < 8; ++i) {
    uint32_t words[16];
    _mm512_storeu_si512(words, state[i]);
    for (int lane = 0; lane < 16; ++lane) states[lane][i] = words[lane];
  }
}

#undef AVX512_INLINE

#endif

std::vector<Sha256Method> FindMethods() {
  std::vector methods = {Sha256Method::kOneByOne};
#if defined(__x86_64__)
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx);
  if ((ebx & bit_SHA) != 0 && __builtin_cpu_supports("ssse3")) {
    methods.push_back(Sha256Method::kShaExtensions);
  }
  if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw")) {
    methods.push_back(Sha256Method::kAvx512);
  }
#endif
  return methods;
}

}  // namespace

const std::vector<Sha256Method>& SupportedSha256Methods() {
  static const auto& kMethods = *new std::vector(FindMethods());
  return kMethods;
}

void Sha256Each(PrefixedMessages messages, std::span<Hash> hashes) {
  // Lanes take as long whether they are used or not.
  constexpr size_t kFewestForAvx512 = 7;
  auto method = SupportedSha256Methods().rbegin();
  if (*method == Sha256Method::kAvx512 && hashes.size() < kFewestForAvx512) ++method;
  Sha256Each(messages, hashes, hashes.size() == 1 ? Sha256Method::kOneByOne : *method);
}

void Sha256Each(PrefixedMessages messages, std::span<Hash> hashes,
                [[maybe_unused]] Sha256Method method) {
#if defined(__x86_64__)
  if (method == Sha256Method::kAvx512) return HashInLanes<16>(CompressSixteen, messages, hashes);
  if (method == Sha256Method::kShaExtensions) return HashInLanes<2>(CompressTwo, messages, hashes);
#endif
  for (size_t i = 0; i < hashes.size(); ++i) {
    hashes[i] = Sha256(std::as_bytes(std::span(&messages.prefix, 1)),
                       {messages.bodies[i], messages.body_bytes});
  }
}

}  // namespace coppice
