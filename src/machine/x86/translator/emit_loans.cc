// A long block that works on registers with no home, as hashes and big numbers do, borrows the
// homes of those that it uses least. A loan changes no flag, and ends before any jump or step.

#include "machine/x86/translator/emitter.h"

namespace coppice::x86::translator {
namespace {

// A loan takes four moves, and CountMoves errs on the high side.
constexpr int kLeastGainMoves = 7;

// About how many moves each register would need if it had no home.
std::array<int, 16> CountMoves(std::span<const Placed> block) {
  std::array<int, 16> moves = {};
  for (const Placed& in : block) {
    for (const Operand& operand : in.operands) {
      if (operand.kind == Operand::Kind::kGeneral)
        moves[operand.number] += &operand == in.operands ? 2 : 1;
    }
    if (in.base < Instruction::kNoBase) ++moves[in.base];
    if (in.scale != 0) ++moves[in.index];
  }
  return moves;
}

}  // namespace

std::optional<Xbyak::Reg64> Emitter::HomeOf(unsigned guest) const {
  for (const Loan loan : loans_) {
    if (guest == loan.lender) return {};
    if (guest == loan.borrower) return UsualHomeOf(loan.lender);
  }
  return UsualHomeOf(guest);
}

// rax, rcx, rdx and rbx never lend, since instructions use them without naming them.
Emitter::Loans Emitter::ChooseLoans(std::span<const Placed> block) {
  const std::array<int, 16> moves = CountMoves(block);
  const auto moves_of = [&](uint8_t guest) { return moves[guest]; };
  std::array<uint8_t, 5> lenders = {kRbp, kRsi, kRdi, kR8, kR12};
  std::array<uint8_t, 6> borrowers = {kR9, kR10, kR11, kR13, kR14, kR15};
  std::ranges::sort(lenders, std::less(), moves_of);
  std::ranges::sort(borrowers, std::greater(), moves_of);
  Loans loans;
  for (size_t i = 0; i < lenders.size(); ++i) {
    if (moves[borrowers[i]] - moves[lenders[i]] >= kLeastGainMoves)
      loans.push_back({lenders[i], borrowers[i]});
  }
  return loans;
}

void Emitter::BeginLoans() {
  for (const Loan loan : loans_) {
    mov(Slot(loan.lender), *UsualHomeOf(loan.lender));
    mov(*UsualHomeOf(loan.lender), Slot(loan.borrower));
  }
}

void Emitter::EndLoans() {
  for (const Loan loan : loans_) {
    mov(Slot(loan.borrower), *UsualHomeOf(loan.lender));
    mov(*UsualHomeOf(loan.lender), Slot(loan.lender));
  }
  loans_.clear();
}

}  // namespace coppice::x86::translator
