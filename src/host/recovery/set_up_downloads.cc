#include "host/recovery/set_up_downloads.h"

#include <fmt/ranges.h>

#include <cstring>
#include <set>

#include "host/cluster/held_request.h"
#include "pages/hash.h"
#include "tree/recordings.h"

namespace coppice {
namespace {

uint64_t MarkOfAnswer(const tree::RecordedAnswer& answer) {
  const Hash hash = Sha256(AsBytes(fmt::format("{} {} {} {}", answer.method(), answer.url(),
                                               answer.status(), fmt::join(answer.pieces(), ""))));
  uint64_t mark = 0;
  std::memcpy(&mark, HashBytes(hash).data(), sizeof mark);
  return mark;
}

void ForEachAnswer(const tree::Tree& tree, const Environment& environment, const auto& visit) {
  for (const Environment::Step& step : environment.steps) {
    if (!step.gateway) continue;
    const std::string prefix = tree::Recordings::NameOf(
        tree::Recordings::OfUser(environment.user, step.gateway->rules.recording()), "");
    for (auto each = tree.recorded().lower_bound(prefix);
         each != tree.recorded().end() && each->first.starts_with(prefix); ++each) {
      if (!tree::Recordings::IsSetAside(each->first)) visit(each->second);
    }
  }
}

}  // namespace

void NoteDownloads(const tree::Tree& tree, const Environment& environment,
                   const OutsideRecord& requests, tree::Environment& record) {
  std::set<std::string> urls;
  for (const OutsideExchange& exchange : requests.exchanges()) urls.insert(exchange.url());
  if (urls.empty()) return;
  std::set<uint64_t> marks(record.downloads().begin(), record.downloads().end());
  ForEachAnswer(tree, environment, [&](const tree::RecordedAnswer& answer) {
    if (urls.contains(answer.url().substr(0, kMaxNotedUrlBytes)))
      marks.insert(MarkOfAnswer(answer));
  });
  record.mutable_downloads()->Assign(marks.begin(), marks.end());
}

bool HasDownloadsOf(const tree::Tree& tree, const Environment& environment,
                    const tree::Environment& record) {
  std::set<uint64_t> lacking(record.downloads().begin(), record.downloads().end());
  if (lacking.empty()) return true;
  ForEachAnswer(tree, environment,
                [&](const tree::RecordedAnswer& answer) { lacking.erase(MarkOfAnswer(answer)); });
  return lacking.empty();
}

}  // namespace coppice
