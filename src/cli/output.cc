#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <bit>
#include <map>

namespace coppice::cli {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// The field, or if it is repeated, one element of it.
Json ValueOf(const Message& message, const FieldDescriptor* field, int index) {
  const auto& in = *message.GetReflection();
#define GET(Type)                                                     \
  (field->is_repeated() ? in.GetRepeated##Type(message, field, index) \
                        : in.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32: return GET(Int32);
    case FieldDescriptor::CPPTYPE_INT64: return GET(Int64);
    case FieldDescriptor::CPPTYPE_UINT32: return GET(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64: return GET(UInt64);
    case FieldDescriptor::CPPTYPE_FLOAT: return GET(Float);
    case FieldDescriptor::CPPTYPE_DOUBLE: return GET(Double);
    case FieldDescriptor::CPPTYPE_BOOL: return GET(Bool);
    case FieldDescriptor::CPPTYPE_STRING: return GET(String);
    case FieldDescriptor::CPPTYPE_MESSAGE: return ToJson(GET(Message));
    case FieldDescriptor::CPPTYPE_ENUM: {
      const std::string& name = GET(Enum)->name();
      return name.starts_with("CLOCK_") ? absl::AsciiStrToLower(name.substr(6)) : name;
    }
  }
#undef GET
  return nullptr;
}

size_t Width(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

// The size of the first character in UTF-8, or 0 if that is malformed or a control.
size_t PrintablePrefixBytes(std::string_view text) {
  const auto first = static_cast<uint8_t>(text[0]);
  if (first < 0x80) return absl::ascii_isprint(first) || first == '\n' || first == '\t' ? 1 : 0;
  const size_t size = std::countl_one(first);
  if (first < 0xc2 || size > std::min<size_t>(4, text.size())) return 0;
  const bool is_control = first == 0xc2 && static_cast<uint8_t>(text[1]) < 0xa0;
  return is_control || Width(text.substr(1, size - 1)) != 0 ? 0 : size;
}

}  // namespace

Json ToJson(const Message& message) {
  const auto& in = *message.GetReflection();
  Json object = Json::object();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    Json& value = object[field->name()];
    if (!field->is_repeated()) {
      if (!field->has_presence() || in.HasField(message, field)) value = ValueOf(message, field, 0);
      continue;
    }
    value = Json::array();
    for (int k = 0; k < in.FieldSize(message, field); ++k) {
      value.push_back(ValueOf(message, field, k));
    }
    if (field->is_map()) {
      std::map<std::string, Json> sorted;
      for (const Json& entry : value) sorted[entry["key"]] = entry["value"];
      value = sorted;
    }
  }
  return object;
}

std::string Dump(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string Align(const Table& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], Width(row[i]));
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      line += row[i] + std::string(widths[i] - Width(row[i]) + 2, ' ');
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + "\n";
  }
  return text;
}

std::string Count(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string FormatDuration(std::chrono::nanoseconds duration) {
  const double seconds = std::chrono::duration<double>(duration).count();
  if (seconds < 1) return fmt::format("{:.1f} ms", seconds * 1000);
  if (seconds < 120) return fmt::format("{:.1f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.0f} h", seconds / 3600);
}

std::string DescribeState(const v1::Cluster& cluster) {
  if (cluster.pruned()) return "pruned";
  std::string state = cluster.clock() == v1::CLOCK_STEPPED ? "stepped" : "live";
  if (!cluster.quarantined().empty()) {
    state += ", quarantined";
  } else if (cluster.paused()) {
    state += ", paused";
  }
  if (cluster.unrecorded()) state += ", unrecorded";
  if (!cluster.user().empty()) state += ", of " + Printable(cluster.user());
  if (cluster.shared()) state += ", shared";
  if (cluster.is_protected()) return state + ", protected";
  if (cluster.expires_us() == 0) return state;
  const std::chrono::nanoseconds left = std::chrono::microseconds(cluster.expires_us()) -
                                        std::chrono::system_clock::now().time_since_epoch();
  return state + ", expires in " + FormatDuration(std::max(left, {}));
}

std::string DescribeLabels(const v1::Cluster& cluster) {
  std::string text;
  const std::map<std::string, std::string> sorted(cluster.labels().begin(), cluster.labels().end());
  for (const auto& [key, value] : sorted) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", key, value);
  }
  return text;
}

std::string Printable(std::string_view text) {
  std::string shown;
  while (!text.empty()) {
    const size_t size = PrintablePrefixBytes(text);
    shown += size != 0 ? std::string(text.substr(0, size))
                       : fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
    text.remove_prefix(std::max<size_t>(size, 1));
  }
  return shown;
}

absl::Status CheckUtf8(std::string_view text) {
  if (google::protobuf::internal::IsStructurallyValidUTF8(text.data(), text.size())) return {};
  return absl::InvalidArgumentError(fmt::format(
      "'{}' is not UTF-8, as a machine's paths and commands must be. Choose another name. A folder "
      "that is copied may hold any.",
      Printable(text)));
}

void Print(std::FILE* stream, std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

absl::Status CheckOutput(std::FILE* stream) {
  if (std::fflush(stream) == 0 && std::ferror(stream) == 0) return absl::OkStatus();
  return absl::AbortedError(
      "Cannot write the output, so some of it is lost. Is it open, and is there room for it?");
}

void Progress(std::string_view line) { Print(stderr, Printable(line) + "\n"); }

}  // namespace coppice::cli
