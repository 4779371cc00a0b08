#include "gateway/names.h"

#include <algorithm>
#include <cctype>

#include "protocol/gateway.h"

namespace coppice::gateway {
namespace {

using namespace std::string_view_literals;

// The layouts are those of RFC 1035, section 4.1.
constexpr size_t kHeaderBytes = 12;
constexpr size_t kMaxLabelBytes = 63;
constexpr size_t kMaxNameBytes = 255;
constexpr char kIsReplyOrNoQuery = '\xf8';
constexpr char kIsAuthoritativeReply = '\x84';
constexpr char kWantsRecursion = '\x01';
constexpr char kNoError = '\x80';
constexpr char kNoSuchName = '\x83';
constexpr std::string_view kAddressInInternet = "\0\1\0\1"sv;
// The question's name, kAddressInInternet, an hour to live, and four bytes to follow.
constexpr std::string_view kRecord = "\xc0\x0c\0\1\0\1\0\0\x0e\x10\0\4"sv;

}  // namespace

std::string AnswerQuery(std::string_view query, std::array<uint8_t, 4> address) {
  if (query.size() < kHeaderBytes || (query[2] & kIsReplyOrNoQuery) != 0) return {};
  if (query.substr(4, 2) != "\0\1"sv) return {};  // It must have one question.

  std::string name;
  size_t end = kHeaderBytes;
  while (end < query.size() && query[end] != 0) {
    const size_t size = static_cast<uint8_t>(query[end]);
    if (size > kMaxLabelBytes) return {};
    name.append(name.empty() ? "" : ".").append(query.substr(end + 1, size));
    end += 1 + size;
  }
  const size_t question_end = end + 1 + kAddressInInternet.size();
  if (question_end > query.size() || end >= kHeaderBytes + kMaxNameBytes) return {};

  for (char& c : name) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  const bool exists = protocol::MayBePublicName(name);
  const bool has_record = exists && query.substr(end + 1).starts_with(kAddressInInternet);
  std::string reply(query.substr(0, question_end));
  reply[2] = static_cast<char>(kIsAuthoritativeReply | (query[2] & kWantsRecursion));
  reply[3] = exists ? kNoError : kNoSuchName;
  std::fill(reply.begin() + 6, reply.begin() + kHeaderBytes, 0);
  if (!has_record) return reply;
  reply[7] = 1;
  return reply.append(kRecord).append(address.begin(), address.end());
}

}  // namespace coppice::gateway
