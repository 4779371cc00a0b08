#include "host/outside/reach.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "http/host_patterns.h"

namespace coppice {
namespace {

absl::StatusOr<Reach::Route> ParseMirror(std::string_view url) {
  ASSIGN_OR_RETURN(auto parsed, HttpServerAddress::Parse(url));
  auto& [server, path] = parsed;
  if (path.ends_with('/')) path.pop_back();
  if (path.find_first_of("?#") != std::string::npos || EscapedPath(path) != path) {
    return absl::InvalidArgumentError("it may have a path, but no query and no space");
  }
  return Reach::Route{std::move(server), std::move(path), /*is_named=*/true};
}

}  // namespace

absl::Status Reach::Add(std::string_view item, std::string& set) {
  if (item == "none" || item == "public") {
    is_public_ |= item == "public";
    return absl::OkStatus();
  }
  const size_t equals = item.find('=');
  const bool has_value = equals != std::string::npos;
  std::string name = absl::AsciiStrToLower(std::string(item.substr(0, equals)));
  const std::string_view value = has_value ? item.substr(equals + 1) : item;
  const bool is_of_set = has_value && IsSetName(name);
  if (has_value) set = is_of_set && value.find("://") == std::string::npos ? name : "";

  if (!is_of_set || !set.empty()) {
    absl::StatusOr<std::string> pattern = ParseHostPattern(set.empty() ? name : value);
    RETURN_IF_ERROR(
        WithContext(pattern.status(), "--outside takes `public`, NAME, NAME=URL or WORD=NAME,..."));
    name = *std::move(pattern);
  }
  if (name == "*" && (!has_value || !set.empty())) {
    return absl::InvalidArgumentError(
        "--outside '*' would let guests reach every private address. Use --outside public");
  }
  if (!set.empty()) {
    sets_[set].push_back(std::move(name));
    return absl::OkStatus();
  }
  Named& named = named_.emplace_back(Named{name});
  if (!has_value) return absl::OkStatus();
  absl::StatusOr<Route> mirror = ParseMirror(value);
  RETURN_IF_ERROR(WithContext(mirror.status(), "--outside: the mirror of " + name));
  named.mirror = *std::move(mirror);
  return absl::OkStatus();
}

absl::Status Reach::LeadSetsToTheirMirrors() {
  std::vector<Named> of_sets;
  for (const Named& named : named_) {
    if (!IsSetName(named.pattern)) continue;
    if (!sets_.contains(named.pattern)) {
      return absl::InvalidArgumentError(
          fmt::format("--outside gives the set '{0}' a mirror, but no names. Add --outside "
                      "{0}=NAME,... with the hosts that guests will ask for",
                      named.pattern));
    }
    for (const std::string& name : sets_[named.pattern]) of_sets.push_back({name, named.mirror});
  }
  std::erase_if(named_, [](const Named& named) { return IsSetName(named.pattern); });
  std::ranges::move(of_sets, std::back_inserter(named_));
  return absl::OkStatus();
}

absl::StatusOr<Reach> Reach::Parse(std::span<const std::string> options) {
  Reach reach;
  for (const std::string& option : options) {
    std::string set;
    for (const absl::string_view item : absl::StrSplit(option, ',', absl::SkipWhitespace())) {
      RETURN_IF_ERROR(reach.Add(std::string(absl::StripAsciiWhitespace(item)), set));
    }
  }
  RETURN_IF_ERROR(reach.LeadSetsToTheirMirrors());
  std::ranges::stable_sort(reach.named_, std::greater(), [](const Named& named) {
    return std::pair(!named.pattern.starts_with('*'), named.pattern.size());
  });
  return reach;
}

absl::StatusOr<std::vector<std::string>> Reach::Expand(const HostList& allowed) const {
  std::vector<std::string> patterns;
  for (const std::string& entry : allowed) {
    if (!IsSetName(entry)) {
      patterns.push_back(entry);
    } else if (const auto set = sets_.find(entry); set != sets_.end()) {
      std::ranges::copy(set->second, std::back_inserter(patterns));
    } else {
      return absl::InvalidArgumentError(fmt::format(
          "`allow` has the word '{0}', but the fleet's operator has defined {1}. Start the hosts "
          "with --outside {0}=NAME,NAME,... or list the names themselves in `allow`",
          entry,
          sets_.empty() ? "no sets of hosts"
                        : fmt::format("only these sets of hosts: {}",
                                      fmt::join(sets_ | std::views::keys, ", "))));
    }
  }
  return patterns;
}

absl::Status Reach::CheckCovers(const HostList& allowed) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> patterns, Expand(allowed));
  for (const std::string& pattern : patterns) {
    if (pattern.starts_with('*') ? !empty() : RouteTo({true, pattern}).has_value()) continue;
    return absl::InvalidArgumentError(
        fmt::format("the cluster may download from '{}', but the hosts' --outside option leaves "
                    "that out. Run `coppice up --outside public`, or have the cluster offline",
                    pattern));
  }
  return absl::OkStatus();
}

std::vector<std::string> Reach::NamedHosts() const {
  std::vector<std::string> hosts;
  for (const Named& named : named_) {
    if (!named.pattern.starts_with('*')) hosts.push_back(named.pattern);
  }
  return hosts;
}

std::optional<Reach::Route> Reach::RouteTo(const Origin& origin) const {
  const auto named = std::ranges::find_if(
      named_, [&](const Named& each) { return Matches(each.pattern, origin.host); });
  const bool is_in_set =
      std::ranges::any_of(sets_ | std::views::values | std::views::join,
                          [&](const std::string& each) { return Matches(each, origin.host); });
  if (named == named_.end() && !is_public_ && !is_in_set) return std::nullopt;
  if (named != named_.end() && named->mirror) return named->mirror;
  return Route{.server = {origin.is_secure, origin.host, uint16_t(origin.is_secure ? 443 : 80)},
               .is_named = named != named_.end()};
}

}  // namespace coppice
