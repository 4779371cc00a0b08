#pragma once

#include <google/protobuf/repeated_field.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "http/client.h"

namespace coppice {

using HostList = google::protobuf::RepeatedPtrField<std::string>;  // From ParseHostPatterns.

// What a host's operator lets it fetch: its --outside options. It caps what environments allow.
//
//   public                             any name, at a public address that is not the fleet's own
//   *.lab.example                      those names, at whatever address they have
//   files.test=http://127.0.0.1:8000   that name's requests go to this mirror
//   debian=a.example,*.b.example       a set, which environments may allow by its word. Its names
//                                      may be fetched from at public addresses
//   debian=http://127.0.0.1:8000       the requests for all of that set's names go to this mirror
class Reach {
 public:
  // How to get to an origin.
  struct Route {
    HttpServerAddress server;
    std::string path_prefix;
    bool is_named = false;  // By the operator, so its addresses are not checked.
  };

  static absl::StatusOr<Reach> Parse(std::span<const std::string> options);

  bool empty() const { return !is_public_ && named_.empty() && sets_.empty(); }
  // The list, with each set's names in place of its word. InvalidArgument for an undefined one.
  absl::StatusOr<std::vector<std::string>> Expand(const HostList& allowed) const;
  // InvalidArgument unless it can fetch from each host that the list names.
  absl::Status CheckCovers(const HostList& allowed) const;
  // The hosts that the operator has named, without wildcards.
  std::vector<std::string> NamedHosts() const;
  // By the longest pattern that matches. Nothing if the origin is out of reach.
  std::optional<Route> RouteTo(const Origin& origin) const;

 private:
  struct Named {
    std::string pattern;
    std::optional<Route> mirror;
  };

  // `set` is the one that the option's previous item added to, if any.
  absl::Status Add(std::string_view item, std::string& set);
  absl::Status LeadSetsToTheirMirrors();

  bool is_public_ = false;
  std::map<std::string, std::vector<std::string>> sets_;
  std::vector<Named> named_;
};

}  // namespace coppice
