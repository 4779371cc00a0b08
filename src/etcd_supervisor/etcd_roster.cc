#include "etcd_supervisor/etcd_roster.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace coppice::tree {
namespace {

using Json = nlohmann::json;

Json Parse(std::string_view text) { return Json::parse(text, nullptr, /*allow_exceptions=*/false); }

// Null if there is nothing there.
Json At(const Json& json, const char* path) {
  const Json::json_pointer pointer(path);
  return json.contains(pointer) ? json[pointer] : Json();
}

std::string TextAt(const Json& json, const char* path) {
  const Json found = At(json, path);
  return found.is_string() ? found.get<std::string>() : "";
}

}  // namespace

EtcdRoster EtcdRoster::InSnapshot(std::string_view json) {
  EtcdRoster roster;
  const Json store = At(Parse(json), "/Root/Children/0/Children");
  const Json members = At(store, "/members/Children");
  const Json removed = At(store, "/removed_members/Children");
  for (const auto& [id, node] : removed.items()) {
    roster.removed_.insert(std::strtoull(id.c_str(), nullptr, 16));
  }
  for (const auto& [id, node] : members.items()) {
    const Json member = Parse(TextAt(node, "/Children/raftAttributes/Value"));
    (At(member, "/isLearner") == true ? roster.learners_ : roster.voters_)
        .emplace(std::strtoull(id.c_str(), nullptr, 16), TextAt(member, "/peerURLs/0"));
  }
  return roster;
}

void EtcdRoster::Apply(const etcdserverpb::MemberChange& change) {
  using Change = etcdserverpb::MemberChange;
  const uint64_t id = change.member_id();
  const Json member = Parse(change.json());
  const std::string url = TextAt(member, "/peerURLs/0");
  const auto clashes = [&](const auto& it) { return it.first == id || it.second == url; };
  const bool is_taken = removed_.contains(id) || std::ranges::any_of(voters_, clashes) ||
                        std::ranges::any_of(learners_, clashes);
  if (change.type() == Change::REMOVE) {
    if (voters_.erase(id) + learners_.erase(id) > 0) removed_.insert(id);
  } else if (change.type() == Change::UPDATE) {
    if (voters_.contains(id)) voters_[id] = url;
  } else if (At(member, "/isPromote") == true) {
    voters_.insert(learners_.extract(id));
  } else if (change.type() == Change::ADD_OR_PROMOTE && !is_taken) {
    voters_.emplace(id, url);
  } else if (change.type() == Change::ADD_LEARNER && !is_taken && learners_.empty()) {
    learners_.emplace(id, url);
  }
}

}  // namespace coppice::tree
