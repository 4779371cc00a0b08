#pragma once

// How results look, to programs and to people.

#include <google/protobuf/message.h>

#include <chrono>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"
#include "coppice/v1/coppice.pb.h"

namespace coppice::cli {

using Json = nlohmann::ordered_json;

// With the API's field names. Unlike protobuf's own mapping, numbers are numbers, bytes are text,
// and no scalar is left out.
Json ToJson(const google::protobuf::Message& message);
template <typename Message>
Json ToJson(const google::protobuf::RepeatedPtrField<Message>& messages) {
  Json list = Json::array();
  for (const auto& message : messages) {
    if constexpr (std::is_same_v<Message, std::string>) {
      list.push_back(message);
    } else {
      list.push_back(ToJson(message));
    }
  }
  return list;
}
// One line. Bytes that are not UTF-8 become U+FFFD.
std::string Dump(const Json& value);

using Table = std::vector<std::vector<std::string>>;
std::string Align(const Table& rows);

std::string Count(size_t count, std::string_view noun);  // "1 host", "2 hosts".
std::string FormatDuration(std::chrono::nanoseconds duration);
// Such as "stepped, paused, protected".
std::string DescribeState(const v1::Cluster& cluster);
std::string DescribeLabels(const v1::Cluster& cluster);

// With control characters, other than newlines and tabs, written as escapes such as \x1b. So a
// guest's words cannot command a terminal.
std::string Printable(std::string_view text);
// The API's text is UTF-8, and a host cannot parse a request with any other.
absl::Status CheckUtf8(std::string_view text);

// Writes at once. A failure is left in the stream, for CheckOutput.
void Print(std::FILE* stream, std::string_view text);
// An error if any of what was printed has been lost.
absl::Status CheckOutput(std::FILE* stream = stdout);

// Tells the user how long work is going, on stderr, so that stdout holds only results.
void Progress(std::string_view line);

}  // namespace coppice::cli
