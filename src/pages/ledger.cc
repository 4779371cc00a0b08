#include "pages/ledger.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace coppice {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;
// Some closed accounts keep pages for as long as a descendant lives, so a few are tried.
constexpr int kReuseAttempts = 4;

static_assert(sizeof(Charge) == 8 && std::atomic<Charge>::is_always_lock_free);
static_assert(CompressedPage::kMaxBytes / CompressedPage::kUnitBytes < 128);

}  // namespace

Ledger::Ledger() { blocks_[0] = &owned_blocks_.emplace_back(); }

void Ledger::NoteAllocated(Node& node) {
  if (current_ == kNoAccount) return;
  Change(node, node.charge.load(kRelaxed), {.account = current_, .kind = Charge::kWritten});
}

void Ledger::ShareOrAdopt(Node& node) {
  const Charge from = node.charge.load(kRelaxed);
  if (from.kind == Charge::kSpilled || !node.IsResident()) return;
  Charge to = from;
  if (IsOpen(from.account).load(kRelaxed)) {
    if (from.shared || from.merged) return;
    to.shared = true;
  } else {
    to.account = current_;
    to.shared = false;
    if (!from.is_resident()) to.kind = Charge::kFetched;
  }
  Change(node, from, to);
}

void Ledger::NoteMerged(Node& kept) {
  EditResident(kept, [](Charge& to) { to.merged |= to.kind == Charge::kWritten && !to.shared; });
}

void Ledger::NoteFetched(Node& node, const void* body) {
  const Charge from = node.charge.load(kRelaxed);
  if (from.is_resident()) return EditResident(node, [](Charge& to) { to.frame_dropped = false; });
  if (from.kind == Charge::kNone) {
    if (current_ != kNoAccount) Change(node, from, {.account = current_, .kind = Charge::kFetched});
    return;
  }
  const Charge to = {.account = from.account, .kind = Charge::kWritten, .merged = from.merged};
  if (!Change(node, from, to)) return;
  if (node.level > 0) Distribute(from, *static_cast<const Children*>(body));
}

// Which of the children were the account's is not known any more, so the count is spread evenly.
void Ledger::Distribute(Charge spilled, const Children& children) {
  absl::InlinedVector<Node*, kFanout> heirs;
  for (Node* child : children) {
    if (child == nullptr || child->IsInRam()) continue;
    if (child->charge.load(kRelaxed).kind == Charge::kNone) heirs.push_back(child);
  }
  for (uint64_t left = spilled.spilled_pages; left > 0 && !heirs.empty(); heirs.pop_back()) {
    Node& heir = *heirs.back();
    spilled.spilled_pages =
        std::min<uint64_t>((left - 1) / heirs.size() + 1, PagesUnder(heir.level));
    if (Change(heir, {}, spilled)) left -= spilled.spilled_pages;
  }
}

void Ledger::NoteEvicted(Node& node, const void* body) {
  const Charge from = node.charge.load(kRelaxed);
  if (!from.is_resident()) return;
  uint32_t pages = node.level == 0 && from.kind == Charge::kWritten ? 1 : 0;
  bool merged = from.merged;
  if (node.level > 0) {
    for (Node* child : *static_cast<const Children*>(body)) {
      const Charge below = child != nullptr ? child->charge.load(kRelaxed) : Charge{};
      if (below.kind != Charge::kSpilled || below.account != from.account) continue;
      if (Change(*child, below, {})) pages += below.spilled_pages;
      merged |= below.merged;
    }
  }
  const Charge spilled = {
      .account = from.account, .kind = Charge::kSpilled, .merged = merged, .spilled_pages = pages};
  const Charge to = pages > 0 ? spilled : Charge{};
  Post(node, to, 1);
  Post(node, node.charge.exchange(to, kRelaxed), -1);
}

void Ledger::NoteCompressed(Node& page, uint32_t footprint_bytes) {
  EditResident(page, [&](Charge& to) {
    to.compressed_units = footprint_bytes / CompressedPage::kUnitBytes;
  });
}

void Ledger::NoteFrameDropped(Node& page) {
  EditResident(page, [](Charge& to) { to.frame_dropped = true; });
}

void Ledger::EditResident(Node& node, absl::FunctionRef<void(Charge&)> edit) {
  while (true) {
    const Charge from = node.charge.load(kRelaxed);
    if (!from.is_resident()) return;
    Charge to = from;
    edit(to);
    if (Change(node, from, to)) return;
  }
}

AccountId Ledger::SoleUserOf(const Node& node) const {
  const Charge charge = node.charge.load(kRelaxed);
  const bool left_behind = charge.kind == Charge::kFetched && !IsOpen(charge.account);
  return charge.shared || left_behind ? kNoAccount : static_cast<AccountId>(charge.account);
}

bool Ledger::Change(Node& node, Charge from, Charge to) {
  if (!node.charge.compare_exchange_strong(from, to, kRelaxed)) return false;
  Post(node, to, 1);
  Post(node, from, -1);
  return true;
}

void Ledger::Post(const Node& node, Charge charge, int sign) {
  if (charge.kind == Charge::kNone) return;
  Totals& totals = TotalsOf(charge.account);
  if (charge.kind == Charge::kSpilled) {
    totals.spilled_bytes.fetch_add(sign * static_cast<int64_t>(charge.spilled_pages * kPageBytes),
                                   kRelaxed);
  } else {
    const int64_t compressed = int64_t{CompressedPage::kUnitBytes} * charge.compressed_units;
    if (compressed != 0) totals.compressed_bytes.fetch_add(sign * compressed, kRelaxed);
    const int64_t bytes =
        sizeof(Node) + compressed + (charge.frame_dropped ? 0 : node.body_bytes());
    (charge.shared ? totals.shared_bytes : totals.private_bytes).fetch_add(sign * bytes, kRelaxed);
  }
}

void Ledger::NoteStored(const Node& node, uint64_t bytes) {
  const AccountId account = node.charge.load(kRelaxed).account;
  if (account == kNoAccount) return;
  Totals& totals = TotalsOf(account);
  if (node.level == 0) totals.stored_pages.fetch_add(1, kRelaxed);
  totals.stored_bytes.fetch_add(bytes, kRelaxed);
}

// With millions of accounts in use it returns kNoAccount, and that cluster goes uncharged.
AccountId Ledger::Open() {
  const Lock lock(mutex_);
  AccountId id = kNoAccount;
  for (int attempt = 0; attempt < kReuseAttempts && id == kNoAccount && !closed_.empty();
       ++attempt) {
    const AccountId oldest = closed_.front();
    closed_.pop_front();
    const Totals& totals = TotalsOf(oldest);
    if (totals.private_bytes == 0 && totals.shared_bytes == 0 && totals.spilled_bytes == 0) {
      id = oldest;
    } else {
      closed_.push_back(oldest);
    }
  }
  if (id == kNoAccount) {
    if (last_id_ + 1 == blocks_.size() * kAccountsPerBlock) return kNoAccount;
    id = ++last_id_;
    if (id % kAccountsPerBlock == 0)
      blocks_[id / kAccountsPerBlock] = &owned_blocks_.emplace_back();
  }
  TotalsOf(id).stored_pages = 0;
  TotalsOf(id).stored_bytes = 0;
  IsOpen(id) = true;
  return id;
}

void Ledger::Close(AccountId id) {
  if (id == kNoAccount) return;
  IsOpen(id) = false;
  const Lock lock(mutex_);
  closed_.push_back(id);
}

Ledger::Totals& Ledger::TotalsOf(AccountId id) const {
  return blocks_[id / kAccountsPerBlock].load()->totals[id % kAccountsPerBlock];
}

std::atomic<bool>& Ledger::IsOpen(AccountId id) const {
  return blocks_[id / kAccountsPerBlock].load()->open[id % kAccountsPerBlock];
}

Ledger::Account::Stored Ledger::Account::stored() const {
  const Totals& totals = ledger_.TotalsOf(id_);
  return {totals.stored_pages.load(kRelaxed), totals.stored_bytes.load(kRelaxed)};
}

// A total is below zero for a moment if two threads post one node's changes out of order.
Ledger::Account::Balance Ledger::Account::balance() const {
  const auto read = [](const std::atomic<int64_t>& bytes) {
    return static_cast<uint64_t>(std::max<int64_t>(bytes.load(kRelaxed), 0));
  };
  const Totals& totals = ledger_.TotalsOf(id_);
  return {read(totals.private_bytes), read(totals.shared_bytes), read(totals.spilled_bytes),
          read(totals.compressed_bytes)};
}

}  // namespace coppice
