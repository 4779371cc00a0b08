#include "cluster/console_log.h"

#include <algorithm>

namespace coppice {
namespace {

std::string_view Tail(std::string_view text, size_t bytes) {
  return text.substr(text.size() - std::min(bytes, text.size()));
}

}  // namespace

void ConsoleLog::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  end_ += bytes.size();
  bytes = Tail(bytes, kMaxBytes);
  const std::string_view kept = Tail(text(), kMaxBytes - bytes.size());
  std::string joined;
  joined.reserve(kept.size() + bytes.size());
  joined.append(kept).append(bytes);
  text_ = std::make_shared<const std::string>(std::move(joined));
}

}  // namespace coppice
