#include "protocol/messages.h"

#include <concepts>
#include <cstring>
#include <tuple>
#include <type_traits>

namespace coppice::protocol {
namespace {

// A message's fields in their order on the wire, const if the message is.
template <typename Message>
auto Fields(Message& m) {
  using Plain = std::remove_const_t<Message>;
  if constexpr (std::same_as<Plain, TerminalSize>) {
    return std::tie(m.rows, m.columns);
  } else if constexpr (std::same_as<Plain, Command>) {
    return std::tie(m.arguments, m.environment, m.directory, m.timeout_ns, m.has_input, m.terminal);
  } else if constexpr (std::same_as<Plain, FileTarget>) {
    return std::tie(m.path, m.mode);
  } else if constexpr (std::same_as<Plain, Tail>) {
    return std::tie(m.offset, m.bytes);
  } else if constexpr (std::same_as<Plain, EarlyExit>) {
    return std::tie(m.id, m.result, m.output, m.error);
  } else {
    return std::tie(m.outcome, m.code, m.message);
  }
}

// Numbers are little-endian; strings and lists follow their length.
template <typename T>
void Put(const T& value, std::string& out) {
  if constexpr (std::is_scalar_v<T>) {
    out.append(reinterpret_cast<const char*>(&value), sizeof(value));
  } else if constexpr (std::same_as<T, std::string>) {
    Put(static_cast<Count>(value.size()), out);
    out += value;
  } else if constexpr (std::same_as<T, std::vector<std::string>>) {
    Put(static_cast<Count>(value.size()), out);
    for (const std::string& item : value) Put(item, out);
  } else {
    std::apply([&](const auto&... fields) { (Put(fields, out), ...); }, Fields(value));
  }
}

template <typename T>
bool Take(std::string_view& in, T& value) {
  if constexpr (std::same_as<T, bool> || std::same_as<T, Outcome>) {
    constexpr uint8_t kLast = std::same_as<T, bool> ? 1 : static_cast<uint8_t>(Outcome::kFailed);
    uint8_t byte = 0;
    if (!Take(in, byte) || byte > kLast) return false;
    value = static_cast<T>(byte);
  } else if constexpr (std::is_integral_v<T>) {
    if (in.size() < sizeof(value)) return false;
    std::memcpy(&value, in.data(), sizeof(value));
    in.remove_prefix(sizeof(value));
  } else if constexpr (std::same_as<T, std::string>) {
    Count size = 0;
    if (!Take(in, size) || size > in.size()) return false;
    value = in.substr(0, size);
    in.remove_prefix(size);
  } else if constexpr (std::same_as<T, std::vector<std::string>>) {
    Count size = 0;
    if (!Take(in, size)) return false;
    while (value.size() < size) {
      if (!Take(in, value.emplace_back())) return false;
    }
  } else {
    return std::apply([&](auto&... fields) { return (Take(in, fields) && ...); }, Fields(value));
  }
  return true;
}

}  // namespace

template <typename Message>
std::string Encode(const Message& message) {
  std::string payload;
  Put(message, payload);
  return payload;
}

template <typename Message>
std::optional<Message> Decode(std::string_view payload) {
  Message message{};
  if (!Take(payload, message) || !payload.empty()) return std::nullopt;
  return message;
}

template std::string Encode(const Count&);
template std::string Encode(const Nanoseconds&);
template std::string Encode(const TerminalSize&);
template std::string Encode(const Command&);
template std::string Encode(const FileTarget&);
template std::string Encode(const Result&);
template std::string Encode(const EarlyExit&);
template std::optional<Count> Decode(std::string_view);
template std::optional<Nanoseconds> Decode(std::string_view);
template std::optional<TerminalSize> Decode(std::string_view);
template std::optional<Command> Decode(std::string_view);
template std::optional<FileTarget> Decode(std::string_view);
template std::optional<Result> Decode(std::string_view);
template std::optional<EarlyExit> Decode(std::string_view);

}  // namespace coppice::protocol
