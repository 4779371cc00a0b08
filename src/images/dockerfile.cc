#include "images/dockerfile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "base/file.h"
#include "base/units.h"
#include "environment/environment_file.h"
#include "environment/image_name.h"
#include "images/buildkit.h"
#include "images/layout.h"
#include "images/registry.h"
#include "pages/hash.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// The digests of the images that a Dockerfile names, by their full names and then their platforms.
using Bases = std::map<std::string, std::map<std::string, std::string>>;
using NameAndPlatform = std::pair<std::string, std::string>;

// BuildKit skips a rule for a folder that is ignored already. After `*`, `!**/*.py` and `secrets`,
// it would copy secrets/key.py. So each rule after an exception is repeated for what is below it.
std::string WithRulesForContents(const std::string& rules) {
  std::string result;
  bool follows_exception = false;
  for (const auto line : absl::StrSplit(rules, '\n')) {
    const std::string rule(absl::StripAsciiWhitespace(line));
    result += std::string(line) + "\n";
    // A rule such as `.` or `/` ignores nothing.
    const bool names_the_top = !fs::path("/" + rule).lexically_normal().has_relative_path();
    if (rule.starts_with('!')) {
      follows_exception = true;
    } else if (follows_exception && !names_the_top && !rule.ends_with("**")) {
      result += rule + "/**\n";
    }
  }
  return result;
}

absl::StatusOr<std::string> RulesForIgnoredFiles(const Build& build, const fs::path& output) {
  std::string rules;
  const std::string own = build.dockerfile;
  for (const fs::path& path :
       {fs::path(own + ".dockerignore"), fs::path(own + ".containerignore"),
        build.context / ".containerignore", build.context / ".dockerignore"}) {
    if (!fs::exists(path)) continue;
    ASSIGN_OR_RETURN(rules, ReadFile(path));
    break;
  }
  rules = WithRulesForContents(rules);
  const std::string inside = output.lexically_relative(build.context);
  if (inside.starts_with("../")) return rules;
  return rules + "/" + absl::StrReplaceAll(inside, {{"[", "\\["}, {"\\", "\\\\"}});
}

std::vector<std::string> OptionsOf(const Build& build, Architecture architecture) {
  std::vector<std::string> options = {
      "--frontend=dockerfile.v0",
      "--opt=cmdline=",  // It does not fetch the front end that a `# syntax` line names.
      "--local=dockerfile=dockerfile",
      "--oci-layout=bases=.",
      "--source-policy-file=policy.json",
      "--progress=plain",
      "--metadata-file=built.json",
      "--output=type=oci,tar=false,dest=.,oci-mediatypes=false,compression=uncompressed",
      "--allow=network.host",
      "--opt=force-network-mode=host",  // Else it takes no name server on loopback.
      "--opt=target=" + build.stage,
      fmt::format("--opt=platform=linux/{}", NameOf(architecture))};
  std::map<std::string, std::string> arguments = build.arguments;
  arguments["BUILDKIT_MULTI_PLATFORM"] = "1";  // It then prints the platform of each base.
  // One project's cache mounts are not another's.
  arguments.emplace("BUILDKIT_CACHE_MOUNT_NS", ToHex(Sha256(AsBytes(build.context.native()))));
  for (const char* name : kProxyVariables) {
    if (const char* value = std::getenv(name)) arguments.emplace(name, value);
  }
  // buildctl trims a value unless that is a word of its own.
  options.insert(options.end(), {"--local", "context=" + build.context.string()});
  for (const auto& [name, value] : arguments)
    options.insert(options.end(), {"--opt", fmt::format("build-arg:{}={}", name, value)});
  return options;
}

// Reads what BuildKit prints. It looks up images before it runs any step, and fails at one that it
// has not been given yet. So the user sees only the lines of steps.
class BuildLog {
 public:
  explicit BuildLog(const Waiter& waiter) : waiter_(waiter) {}

  void Read(const std::string& line) {
    static const std::regex kLookUp(R"(#\d+ \[(\S+) internal\] load metadata for (\S+))");
    static const std::regex kInternal(R"(^#\d+ \[(\S+ )?internal\])");
    if (!line.starts_with('#')) return;
    if (std::smatch found; std::regex_match(line, found, kLookUp))
      looked_up_.emplace(found[2], found[1]);
    const std::string number = line.substr(0, line.find(' '));
    if (std::regex_search(line, kInternal)) internal_.insert(number);
    if (!internal_.contains(number)) waiter_.progress(line);
  }

  std::set<NameAndPlatform> MissingFrom(const Bases& bases) const {
    std::set<NameAndPlatform> missing = looked_up_;
    for (const auto& [name, images] : bases) {
      for (const auto& [platform, digest] : images) missing.erase({name, platform});
    }
    return missing;
  }

 private:
  const Waiter& waiter_;
  std::set<NameAndPlatform> looked_up_;
  std::set<std::string> internal_;
};

class Builder {
 public:
  Builder(const std::vector<BuildEntry>& entries, Architecture architecture, const fs::path& output,
          const BuildKit& buildkit, const Waiter& waiter)
      : entries_(entries),
        architecture_(architecture),
        output_(output),
        buildkit_(buildkit),
        waiter_(waiter),
        layout_(output / kBuiltFolder / "layout") {}

  // An entry that names one that is not yet built waits for the next round.
  absl::Status Run() {
    while (built_.size() < entries_.size()) {
      const size_t built_before = built_.size();
      const BuildEntry* waiting = nullptr;
      for (const BuildEntry& entry : entries_) {
        if (!built_.contains(&entry)) RETURN_IF_ERROR(WithContext(TryToBuild(entry), entry.origin));
        if (waiting == nullptr && !built_.contains(&entry)) waiting = &entry;
      }
      if (waiting == nullptr || built_.size() > built_before) continue;
      return absl::InvalidArgumentError(fmt::format(
          "{}: {} waits for builds whose Dockerfiles name each other. If one of them means a "
          "registry's image, give the build another `name`",
          waiting->origin, waiting->name));
    }
    return absl::OkStatus();
  }

 private:
  // Only BuildKit knows which images a build needs, so it is run until it misses none.
  absl::Status TryToBuild(const BuildEntry& entry) {
    ASSIGN_OR_RETURN(const std::string text, ReadFile(entry.build.dockerfile));
    ASSIGN_OR_RETURN(const std::string rules, RulesForIgnoredFiles(entry.build, output_));
    RETURN_IF_ERROR(WriteFile(layout_.folder() / "dockerfile/Dockerfile", text));
    RETURN_IF_ERROR(WriteFile(layout_.folder() / "dockerfile/Dockerfile.dockerignore", rules));
    waiter_.progress("build " + entry.name);
    Bases bases;
    while (true) {
      RETURN_IF_ERROR(WritePolicy(bases));
      BuildLog log(waiter_);
      const absl::Status status =
          buildkit_.Build(OptionsOf(entry.build, architecture_), layout_.folder(),
                          {[&](const std::string& line) { log.Read(line); }, waiter_.stop});
      const std::set<NameAndPlatform> missing = log.MissingFrom(bases);
      if (missing.empty() || absl::IsCancelled(status))
        return status.ok() ? TakeResult(entry, bases) : status;
      for (const NameAndPlatform& base : missing) {
        const auto& [name, platform] = base;
        const BuildEntry* other = OtherEntryNamed(name, entry);
        if (other != nullptr && !built_.contains(other)) return absl::OkStatus();
        ASSIGN_OR_RETURN(bases[name][platform], other != nullptr ? built_[other] : Pulled(base));
      }
    }
  }

  // In its own Dockerfile, each of a build's names means the registry's image.
  const BuildEntry* OtherEntryNamed(const std::string& name, const BuildEntry& asking) const {
    const BuildEntry* found = nullptr;
    for (const BuildEntry& entry : entries_) {
      if (ShortImageName(entry.name) != ShortImageName(name)) continue;
      if (entry.build == asking.build) return nullptr;
      found = &entry;
    }
    return found;
  }

  absl::StatusOr<std::string> Pulled(const NameAndPlatform& base) {
    if (pulled_.contains(base)) return pulled_[base];
    const fs::path folder = layout_.folder() / "pulled";
    RETURN_IF_ERROR(PullBase(base.first, base.second, folder, waiter_));
    ASSIGN_OR_RETURN(const std::string digest, layout_.MoveIn(folder));
    return pulled_[base] = digest;
  }

  // The policy has BuildKit look for every image in the layout, so that it asks no registry.
  absl::Status WritePolicy(const Bases& bases) {
    Json rules;
    const auto convert = [&](const char* match, const std::string& from, const std::string& to,
                             const Json& attributes) {
      rules.push_back({{"action", "CONVERT"},
                       {"selector", {{"identifier", from}, {"match_type", match}}},
                       {"updates", {{"identifier", to}, {"attrs", attributes}}}});
    };
    const Json in_layout = {{"oci.store", "bases"}};
    for (const auto& [name, images] : bases) {
      ASSIGN_OR_RETURN(const std::string index, layout_.AddIndex(images));
      convert("EXACT", "docker-image://" + name,
              fmt::format("oci-layout://{}@{}", TaggedImageName(name), index), in_layout);
    }
    convert("REGEX", "^docker-image://(.*)$", "oci-layout://$1", in_layout);
    // By default it would take a file for one that it has, of any project, by its size and time.
    convert("REGEX", "^local://(.*)$", "local://$1", {{"local.differ", "none"}});
    return WriteFile(layout_.folder() / "policy.json", Json{{"rules", rules}}.dump());
  }

  absl::Status TakeResult(const BuildEntry& entry, const Bases& bases) {
    ASSIGN_OR_RETURN(const std::string said, ReadFile(layout_.folder() / "built.json"));
    ASSIGN_OR_RETURN(const std::string digest,
                     layout_.FirstInIndex(Json::parse(said).at("containerimage.digest")));
    RETURN_IF_ERROR(CheckArchitecture(digest, bases));
    built_[&entry] = digest;
    return layout_.Archive(digest, entry.name, entry.target, waiter_);
  }

  // BuildKit labels an image with the architecture that was asked for, whatever its base's is.
  absl::Status CheckArchitecture(const std::string& digest, const Bases& bases) const {
    ASSIGN_OR_RETURN(const Layout::Image image, layout_.Read(digest));
    absl::Status status;
    for (const auto& [name, images] : bases) {
      for (const auto& [platform, each] : images) {
        ASSIGN_OR_RETURN(const Layout::Image base, layout_.Read(each));
        if (base.layers.empty() ||
            std::ranges::mismatch(base.layers, image.layers).in1 != base.layers.end())
          continue;
        if (base.architecture == NameOf(architecture_)) return absl::OkStatus();
        status = absl::InvalidArgumentError(
            fmt::format("its base {} is for {}, but the machines are {}. Choose another base, or "
                        "another `arch`",
                        ShortImageName(name), base.architecture, NameOf(architecture_)));
      }
    }
    return status;
  }

  const std::vector<BuildEntry>& entries_;
  const Architecture architecture_;
  const fs::path output_;
  const BuildKit& buildkit_;
  const Waiter& waiter_;
  Layout layout_;
  std::map<const BuildEntry*, std::string> built_;
  std::map<NameAndPlatform, std::string> pulled_;
};

}  // namespace

absl::Status BuildAll(const std::vector<BuildEntry>& entries, Architecture architecture,
                      const fs::path& output, const Waiter& waiter) {
  if (entries.empty()) return absl::OkStatus();
  const absl::StatusOr<std::unique_ptr<BuildKit>> buildkit = BuildKit::Use(waiter);
  RETURN_IF_ERROR(WithContext(buildkit.status(), entries[0].origin));
  try {
    return Builder(entries, architecture, fs::canonical(output), **buildkit, waiter).Run();
  } catch (const Json::exception& error) {
    return absl::FailedPreconditionError(fmt::format("an image is malformed: {}", error.what()));
  }
}

}  // namespace coppice::images
