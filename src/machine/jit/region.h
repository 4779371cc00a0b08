#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <optional>
#include <vector>

#include "machine/jit/code_page.h"

namespace coppice::jit {

inline constexpr size_t kMaxTraceInstructions = 127;

enum class Extent {
  kWhatHasRun,  // The blocks that the interpreter has counted.
  kEverything,
  kOneTrace,
};

// Where a region may go on after an instruction.
struct Ways {
  enum Likelihood : uint8_t { kNever, kMaybe, kSurely };

  Likelihood next = kSurely;  // For a call, whether it returns.
  Likelihood jump = kNever;
  bool ends_block = false;
  bool ends_trace = false;
  int64_t target = 0;  // From the start of the page.
};

// Finds the traces that can be reached from an offset without leaving the page, making a call, or
// meeting code that is already translated: about one function. The first begins at that offset, and
// each leads to the next where it can.
//
// A trace is blocks in the order in which they usually run. It is entered only at its start, so
// what is learned along it holds to its end, and any branch may leave it.
//
// `decoder.At(offset)` gives an Instruction. That has its `offset`, `end()` and `ways()`, and a
// field `unfinished` for the count of instructions from it to the end of its block.
template <typename Decoder>
class RegionFinder {
 public:
  using Instruction = typename Decoder::Instruction;
  using Trace = std::vector<Instruction>;

  RegionFinder(Decoder& decoder, CodePage& page, Extent extent)
      : decoder_(decoder), page_(page), extent_(extent) {}

  std::vector<Trace> Find(uint64_t start) {
    if (extent_ == Extent::kOneTrace) {
      for (std::optional<uint64_t> next = start; next && Append(*next, traces_.empty());) {
        next = Likeliest(traces_.back().back());
      }
      return std::move(traces_);
    }
    Explore(start);
    for (size_t offset = starts_._Find_first(); offset < kPageBytes;
         offset = starts_._Find_next(offset)) {
      for (const uint64_t next : Successors(BlockAt(offset).back())) ++ways_in_[next];
    }
    LayOutFrom(start);
    for (size_t offset = starts_._Find_first(); offset < kPageBytes;
         offset = starts_._Find_next(offset)) {
      if (!placed_[offset]) LayOutFrom(offset);
    }
    return std::move(traces_);
  }

 private:
  // Few pages hold more, unless their jumps lead into the middle of instructions.
  static constexpr size_t kMaxRegionInstructions = kPageBytes / 2;

  using Block = absl::InlinedVector<Instruction, 16>;

  Block BlockAt(uint64_t offset) const {
    Block block;
    do {
      offset = block.emplace_back(decoder_.At(offset)).end();
    } while (!block.back().ways().ends_block && offset < kPageBytes &&
             block.size() < kMaxTraceInstructions && !starts_[offset] &&
             !page_.IsTranslated(offset));
    return block;
  }

  // Those that belong in the region, the next in memory first. A call's is where it returns to.
  absl::InlinedVector<uint64_t, 2> Successors(const Instruction& last) const {
    absl::InlinedVector<uint64_t, 2> successors;
    const auto add = [&](uint64_t offset, Ways::Likelihood likelihood) {
      if (likelihood == Ways::kNever || offset >= kPageBytes || page_.IsTranslated(offset)) return;
      if (likelihood == Ways::kSurely || extent_ == Extent::kEverything ||
          page_.ValueAt(offset) > 0) {
        successors.push_back(offset);
      }
    };
    const Ways ways = last.ways();
    add(last.end(), ways.next);
    add(ways.target, ways.jump);
    return successors;
  }

  std::optional<uint64_t> Likeliest(const Instruction& last) const {
    std::optional<uint64_t> best;
    for (const uint64_t offset : Successors(last)) {
      if (placed_[offset] || (extent_ != Extent::kOneTrace && !starts_[offset])) continue;
      if (!best || page_.ValueAt(offset) > page_.ValueAt(*best)) best = offset;
    }
    return best;
  }

  void Explore(uint64_t start) {
    starts_[start] = true;
    for (std::vector<uint64_t> pending = {start}; !pending.empty();) {
      const Block block = BlockAt(pending.back());
      pending.pop_back();
      for (const uint64_t next : Successors(block.back())) {
        if (!starts_[next]) pending.push_back(next);
        starts_[next] = true;
      }
    }
  }

  void LayOutFrom(uint64_t start) {
    for (std::optional<uint64_t> next = start; next && instructions_ < kMaxRegionInstructions;
         next = Likeliest(traces_.back().back())) {
      if (*next == start || ways_in_[*next] > 1 || !Append(*next, false)) Append(*next, true);
    }
  }

  // False if the last trace cannot go on to this block.
  bool Append(uint64_t offset, bool begins_trace) {
    const Block block = BlockAt(offset);
    if (begins_trace) {
      traces_.emplace_back();
    } else if (traces_.back().size() + block.size() > kMaxTraceInstructions ||
               traces_.back().back().ways().ends_trace) {
      return false;
    }
    for (size_t i = 0; i < block.size(); ++i) {
      traces_.back().emplace_back(block[i]).unfinished = block.size() - i;
    }
    placed_[offset] = true;
    instructions_ += block.size();
    return true;
  }

  Decoder& decoder_;
  CodePage& page_;
  const Extent extent_;
  std::bitset<kPageBytes> starts_;
  std::bitset<kPageBytes> placed_;
  absl::flat_hash_map<uint64_t, int> ways_in_;
  std::vector<Trace> traces_;
  size_t instructions_ = 0;
};

}  // namespace coppice::jit
