#include "machine/x86/cpu/tests/encodings.h"

#include <fmt/format.h>

#include <map>
#include <span>

namespace coppice::x86 {
namespace {

using Bytes = std::vector<uint8_t>;

Bytes operator+(Bytes a, const Bytes& b) {
  for (const uint8_t byte : b) a.push_back(byte);
  return a;
}

// The manuals reserve a 0xf2 or 0xf3 that means nothing, and later processors give it a meaning.
bool HasReservedPrefix(const Disassembly& instruction) {
  const auto& raw = instruction.info.raw;
  for (const auto& prefix : std::span(raw.prefixes, raw.prefix_count)) {
    if (prefix.value >= 0xf2 && prefix.type != ZYDIS_PREFIX_TYPE_MANDATORY) {
      return !instruction.IsString();
    }
  }
  return false;
}

void AddForms(const Bytes& start, std::vector<InstructionForm>& forms) {
  for (unsigned opcode = 0; opcode < 256; ++opcode) {
    const Bytes head = start + Bytes{uint8_t(opcode)};
    std::map<std::pair<ZydisMnemonic, bool>, InstructionForm> found;
    Bytes bytes = head + Bytes{0, 0x38};  // The SIB byte's index differs from the other registers.
    bytes.resize(ZYDIS_MAX_INSTRUCTION_LENGTH);
    for (unsigned modrm = 0; modrm < 256; ++modrm) {
      if (modrm < 0xc0 && (modrm & 0xc7) != 4) continue;
      bytes[head.size()] = modrm;
      const std::optional<Disassembly> instruction = Disassembly::Of(bytes);
      if (!instruction || instruction->info.opcode != opcode || HasReservedPrefix(*instruction))
        continue;
      const bool has_modrm = instruction->info.attributes & ZYDIS_ATTRIB_HAS_MODRM;
      InstructionForm& form = found[{instruction->info.mnemonic, has_modrm && modrm < 0xc0}];
      if (form.head.empty()) form = {*instruction, head};
      if (has_modrm) form.modrms.push_back(modrm);
    }
    for (auto& [key, form] : found) forms.push_back(std::move(form));
  }
}

}  // namespace

std::optional<Disassembly> Disassembly::Of(Bytes bytes) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  for (const auto hints :
       {ZYDIS_DECODER_MODE_MPX, ZYDIS_DECODER_MODE_CET, ZYDIS_DECODER_MODE_CLDEMOTE}) {
    ZydisDecoderEnableMode(&decoder, hints, false);
  }
  Disassembly result = {};
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, bytes.data(), bytes.size(), &result.info,
                                         result.operands))) {
    return std::nullopt;
  }
  for (ZydisDecodedOperand& operand : std::span(result.operands, result.info.operand_count)) {
    // Zydis 4.0 finds a base here that processors do not.
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.base == ZYDIS_REGISTER_R13D &&
        result.info.raw.modrm.mod == 0) {
      operand.mem.base = ZYDIS_REGISTER_NONE;
      operand.mem.disp = {true, result.info.raw.disp.value};
    }
  }
  bytes.resize(result.info.length);
  result.bytes = std::move(bytes);
  return result;
}

bool Disassembly::IsOneOf(std::string_view names) const {
  const std::string_view own = name().substr(name().starts_with('v'));
  for (size_t at = names.find(own); at != names.npos; at = names.find(own, at + 1)) {
    const size_t end = at + own.size();
    if ((at == 0 || names[at - 1] == ' ') && (end == names.size() || names[end] == ' '))
      return true;
  }
  return false;
}

std::string Disassembly::Text() const {
  ZydisFormatter formatter;
  ZydisFormatterInit(&formatter, ZYDIS_FORMATTER_STYLE_INTEL);
  char text[256] = {};
  ZydisFormatterFormatInstruction(&formatter, &info, operands, info.operand_count_visible, text,
                                  sizeof text, ZYDIS_RUNTIME_ADDRESS_NONE, nullptr);
  return fmt::format("{} ({:02x})", +text, fmt::join(bytes, " "));
}

Disassembly InstructionForm::Draw(Dice& dice) const {
  for (;;) {
    Bytes bytes = head;
    const auto& info = example.info;
    if (info.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX) {
      bytes[1] ^= dice.Bits() & 0xe0;                      // R, X and B
      if (!dice.OneIn(4)) bytes[2] ^= dice.Bits() & 0x78;  // vvvv
      if ((bytes[1] & 0x7f) == 0x61 && bytes[2] < 0x80) {  // The short encoding will do.
        bytes = {0xc5, uint8_t((bytes[1] & 0x80) | bytes[2]), bytes[3]};
      }
    } else if (info.attributes & ZYDIS_ATTRIB_HAS_REX) {
      bytes[info.raw.rex.offset] |= dice.Below(8);
    } else if (dice.OneIn(2)) {
      bytes.insert(bytes.begin() + info.raw.prefix_count, 0x40 | dice.Below(8));
    }
    for (const uint8_t prefix : {0x2e, 0x65, 0x67, 0xf0}) {  // cs, gs, 32-bit addresses, lock
      if (dice.OneIn(10) && (prefix != 0x65 || bytes[0] != 0x2e)) bytes = Bytes{prefix} + bytes;
    }
    if (example.IsOneOf("crc32 lzcnt popcnt tzcnt") && dice.OneIn(3)) bytes = Bytes{0x66} + bytes;
    if (example.IsString() && head[0] == 0x66 && dice.OneIn(2)) bytes = Bytes{0xf3} + bytes;

    if (!modrms.empty()) {
      const uint8_t modrm = modrms[dice.Below(modrms.size())];
      bytes.push_back(modrm >= 0xc0 ? modrm
                                    : (modrm & 0x38) | dice.Below(3) << 6 |
                                          (dice.OneIn(3) ? 4 : dice.Below(8)));
    }
    while (bytes.size() < ZYDIS_MAX_INSTRUCTION_LENGTH) {
      bytes.push_back(dice.OneIn(2) ? dice.Bits() : dice.OneIn(2) ? dice.Below(34) : dice.Edgy());
    }
    const std::optional<Disassembly> drawn = Disassembly::Of(bytes);
    if (drawn && drawn->info.mnemonic == info.mnemonic) return *drawn;
  }
}

const std::vector<InstructionForm>& AllForms() {
  static const std::vector<InstructionForm> all = [] {
    std::vector<InstructionForm> forms;
    for (const Bytes& prefix : {Bytes{}, {0x66}, {0xf2}, {0xf3}}) {
      for (const Bytes& rex : {Bytes{}, {0x48}}) {
        for (const Bytes& map : {Bytes{}, {0x0f}, {0x0f, 0x38}, {0x0f, 0x3a}})
          AddForms(prefix + rex + map, forms);
      }
    }
    for (const uint8_t map : {0xe1, 0xe2, 0xe3}) {
      for (unsigned i = 0; i < 16; ++i)
        AddForms({0xc4, map, uint8_t(i / 8 << 7 | 0x78 | i % 8)}, forms);
    }
    return forms;
  }();
  return all;
}

std::vector<InstructionForm> ForeignForms() {
  std::vector<InstructionForm> forms;
  AddForms({0x0f, 0x0f, 0xc1}, forms);
  for (const uint8_t map : {0xe8, 0xe9, 0xea}) AddForms({0x8f, map, 0x78}, forms);
  for (const uint8_t map : {0xf1, 0xf2, 0xf3, 0xf5, 0xf6}) {
    for (unsigned i = 0; i < 8; ++i) {
      for (const uint8_t length_and_mask : {0x08, 0x49}) {
        AddForms({0x62, map, uint8_t(i / 4 << 7 | 0x7c | i % 4), length_and_mask}, forms);
      }
    }
  }
  return forms;
}

}  // namespace coppice::x86
