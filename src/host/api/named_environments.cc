#include "host/api/named_environments.h"

#include <fmt/ranges.h>

#include "environment/environment.h"
#include "host/recovery/environments.h"
#include "host/rpc/errors.h"
#include "machine/version.h"
#include "tree/processors.h"
#include "tree/versions.h"

namespace coppice::api {
namespace {

constexpr size_t kVersionDigits = 12;

std::string FullNameOf(const tree::Environment& environment) {
  return fmt::format("{}@{}", environment.name(), VersionOf(environment));
}

std::string ListOf(const std::vector<tree::Environment>& environments) {
  std::vector<std::string> lines;
  lines.reserve(environments.size());
  for (const tree::Environment& each : environments) {
    lines.push_back(fmt::format("{} ({}, machine version {})", FullNameOf(each),
                                NameOf(tree::ArchitectureOf(each.checkpoint())),
                                tree::MachineVersionOf(each.checkpoint())));
  }
  return fmt::format("{}", fmt::join(lines, ", "));
}

}  // namespace

std::string VersionOf(const tree::Environment& environment) {
  return environment.key().substr(0, kVersionDigits);
}

absl::StatusOr<tree::Environment> FromKept(const CreateParts& host,
                                           const v1::CreateRequest& request) {
  const std::string& wanted = request.bundled();
  std::optional<Architecture> architecture;
  if (!request.arch().empty()) {
    ASSIGN_OR_RETURN(architecture, ParseArchitecture(request.arch()));
  }
  std::vector<tree::Environment> namesakes;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const auto& [key, each] : tree.environments()) {
      if (each.user() != request.settings().user()) continue;
      if (wanted == each.name() || wanted.starts_with(each.name() + "@")) namesakes.push_back(each);
    }
  });
  if (namesakes.empty()) {
    const absl::Status unknown = Blocking([&] { return FindBundledEnvironment(wanted); }).status();
    return absl::NotFoundError(std::string(unknown.message()) +
                               ". `coppice environments` lists those that the fleet has");
  }
  std::vector<tree::Environment> fitting = namesakes;
  std::erase_if(fitting, [&](const tree::Environment& each) {
    const MachineVersion version = tree::MachineVersionOf(each.checkpoint());
    return (wanted != each.name() && wanted != FullNameOf(each)) ||
           (architecture && *architecture != tree::ArchitectureOf(each.checkpoint())) ||
           (request.machine_version() != 0 && request.machine_version() != version);
  });
  if (fitting.empty()) {
    return Refuse(v1::Error::NOT_FOUND,
                  "the fleet has no {} as you ask for it, but only {}. Create it from its folder",
                  wanted, ListOf(namesakes));
  }
  if (fitting.size() > 1) {
    return Refuse(v1::Error::INVALID_REQUEST, "name one of these environments: {}",
                  ListOf(fitting));
  }
  const Presence pages = host.storage.Find(fitting[0].checkpoint().manifest());
  if (fitting[0].checkpoint().is_archived() && !pages.is_absent()) RETURN_IF_ERROR(pages.status());
  if (!pages.is_found()) {
    return Refuse(v1::Error::NOT_FOUND,
                  "no host that answers has the pages of {}. Create it from its folder", wanted);
  }
  return host.environments.TakeOutOfArchive(fitting[0]);
}

}  // namespace coppice::api
