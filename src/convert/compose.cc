// A Compose project becomes one machine, in which Debian's Compose runs it.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <set>

#include "base/architecture.h"
#include "convert/compose_machine.h"
#include "convert/compose_project.h"
#include "environment/image_name.h"
#include "images/packed_files.h"

namespace coppice::convert {
namespace {

namespace fs = std::filesystem;
using Json = ComposeProject::Json;
using Pointer = ComposeProject::Pointer;

constexpr char kModelFile[] = "environment.compose.json";
constexpr char kMountsFolder[] = "/srv/project";
constexpr char kLinkedMountsFolder[] = "/srv/linked";

constexpr char kComposeTop[] =
    R"(# One machine that runs a Compose project. `docker compose` works there as usual.

arch = "amd64"
machines = 1
cpus = {}
memory = "{}GiB"
disk = "64GiB"
cpu_speed = "4GHz"
packages = ["curl", "docker-cli", "docker-compose", "docker.io", "jq"]
)";

constexpr char kComposeUp[] =
    "docker compose up --detach --pull never || { docker compose logs --tail 20; false; }";

// A service that has done its work and exited is as good as one that is healthy. This asks Docker's
// socket, since its commands take longer to start than most services do.
//
// A container that keeps crashing is running most of the time. So one that may restart, or has no
// health check, must last ten seconds, as Docker asks of a start. After a crash it must also last
// twice as long as it did then, up to two minutes.
constexpr char kComposeReady[] =
    R"sh(ask() { curl -gfsS --unix-socket /run/docker.sock "$@"; }
containers=$(ask 'localhost/containers/json?all=1&filters={"label":["com.docker.compose.project"]}')
waiting=$(printf %s "$containers" | jq -r 'if . == [] then error("no containers") else .[] end |
  select(.State == "running" and (.Status | test("starting|unhealthy") | not) or
  (.Status | test("^(Exited|Restarting) .0[)]")) | not) | "\(.Id) \(.Names[0]) \(.Status)"')
if test -z "$waiting"; then
  now=$(date +%s.%N)
  states=$(ask $(printf %s "$containers" | jq -r '"localhost/containers/\(.[].Id)/json"'))
  ends=$(ask "localhost/events?since=1&until=$now"'&filters={"event":["die"]}')
  young=$(printf %s "$ends$states" | jq -rs --argjson now $now '
    INDEX(.[].Actor // empty; .ID) as $ends | map(select(.State.Running or .State.ExitCode > 0) |
      $ends[.Id].Attributes as $last |
      (if .State.ExitCode > 0 then 1
      elif .State.Health and (.State.Restarting or .State.Health.Status != "healthy") then 1
      elif .State.Restarting or $last.exitCode == "0" then 0
      elif .State.Health and (.HostConfig.RestartPolicy.Name | IN("", "no")) then 0
      else ([10, 2 * ($last.execDuration // 0 | tonumber), 120] | sort[1]) +
        (.State.StartedAt[:19] + "Z" | fromdate) + 1 - $now end) as $left |
      select($left > 0) | [$left, .Id, .Name, "has not stayed up. Restarts:", .RestartCount]
    ) | sort | reverse[] | join(" ")')
  test -n "$young" || exit 0
  sleep $(printf '%s\n' "${young%% *}" 3 | sort -g | head -n 1)
  waiting=$(echo "$young" | cut -d ' ' -f 2-)
fi
echo "$waiting" | while read -r id status; do
  echo "$status"
  ask localhost/containers/$id/json | jq -c .State
  case $status in *"health: starting"* | *"Restarts: 0") ;; *) docker logs --tail 20 $id ;; esac
done
false
)sh";

// What a service cannot keep, by its place in the service. The guests have Compose 2.26.
constexpr char kTooNew[] = "the machine's Compose is too old for it";
constexpr char kNoDevices[] = "a machine has no GPU, and none of this one's devices";
constexpr std::pair<const char*, const char*> kDroppedKeys[] = {
    {"/blkio_config", "a machine has none of this one's disks"},
    {"/deploy/resources/reservations/devices", kNoDevices},
    {"/devices", kNoDevices},
    {"/gpus", kNoDevices},
    {"/models", kTooNew},
    {"/post_start", kTooNew},
    {"/pre_start", kTooNew},
    {"/pre_stop", kTooNew},
    {"/runtime", "the machine has only runc"},
    {"/use_api_socket", kTooNew}};

bool HasLinkBelow(fs::path path, const fs::path& top) {
  for (; path != top && path.has_relative_path(); path = path.parent_path()) {
    if (fs::is_symlink(path)) return true;
  }
  return false;
}

class ComposeConverter {
 public:
  ComposeConverter(ComposeProject project, const fs::path& folder)
      : project_(std::move(project)),
        machine_(ComposeMachine::For(model().value("services", Json()))),
        draft_(folder, fmt::format(kComposeTop, machine_.cpus, machine_.memory_gib)) {}

  absl::StatusOr<Draft> Run() && {
    const std::vector<Pointer> services = Children(Pointer("/services"));
    if (services.empty())
      return Refusal(Pointer("/services"),
                     "no service would start. $COMPOSE_PROFILES chooses among profiles");
    RETURN_IF_ERROR(CarryImages(services));
    for (const Pointer& service : services) {
      FitToMachine(service);
      RestoreNumbers(service);
      for (const Pointer& volume : Children(service / "volumes")) {
        if (project_.Text(volume / "type") != "bind") continue;
        CarryPath(volume / "source");
        // A newer Compose leaves this out as its default.
        model()[volume / "bind"].emplace("create_host_path", true);
      }
    }
    for (const char* kind : {"/configs", "/networks", "/secrets", "/volumes"}) {
      for (const Pointer& resource : Children(Pointer(kind))) CarryResource(resource);
    }
    PackPaths();
    draft_.AddFile(kModelFile, model().dump(2) + "\n");
    draft_.Add("files").Set("from", kModelFile).Set("to", "/root/compose.yaml");
    draft_.Add("setup").Set("name", "docker compose up").Set("run", kComposeUp);
    draft_.Add("ready").Set("name", "every service is healthy").Set("run", kComposeReady);
    return std::move(draft_);
  }

 private:
  Json& model() { return project_.model(); }

  std::vector<Pointer> Children(const Pointer& parent) {
    std::vector<Pointer> children;
    if (!model().contains(parent)) return children;
    for (const auto& item : model()[parent].items()) children.push_back(parent / item.key());
    return children;
  }

  bool Erase(const Pointer& where) {
    return model().contains(where) && model()[where.parent_pointer()].erase(where.back()) != 0;
  }

  static std::string Explain(const Pointer& where, std::string_view why) {
    return fmt::format("{}: {}", absl::StrReplaceAll(where.to_string().substr(1), {{"/", "."}}),
                       why);
  }
  void Note(const Pointer& where, std::string_view why) {
    draft_.Note(project_.OriginOf(where), Explain(where, why));
  }
  absl::Status Refusal(const Pointer& where, std::string_view why) const {
    return absl::InvalidArgumentError(project_.OriginOf(where) + ": " + Explain(where, why));
  }

  // What is pulled seldom changes, so it is loaded before what is built.
  absl::Status CarryImages(const std::vector<Pointer>& services) {
    const auto name_at = [&](const Pointer& where) {
      return ShortImageName(TaggedImageName(project_.Text(where)));
    };
    std::map<std::string, Pointer> builds;
    for (const Pointer& service : services) {
      Json& settings = model()[service];
      if (settings.contains("build")) {
        settings.emplace(
            "image", absl::AsciiStrToLower(project_.Text(Pointer("/name")) + "-" + service.back()));
        std::vector<Pointer> names = Children(service / "build" / "tags");
        names.push_back(service / "image");
        for (const Pointer& name : names) {
          const Pointer& first = builds.emplace(name_at(name), service / "build").first->second;
          if (model()[first] != settings["build"])
            Note(name, "another service's build has this name, and takes its place");
        }
      }
      if (!settings.contains("image")) return Refusal(service, "it needs an `image` or a `build`");
    }
    std::map<std::string, std::string> pulled;
    for (const Pointer& service : services) {
      if (builds.contains(name_at(service / "image"))) continue;
      const std::string image = project_.Text(service / "image");
      if (!pulled.contains(image)) pulled[image] = draft_.AddPull(image);
      model()[service / "image"] = pulled[image];
    }
    for (const auto& [name, build] : builds) RETURN_IF_ERROR(CarryBuild(build, name));
    return absl::OkStatus();
  }

  absl::Status CarryBuild(const Pointer& build, const std::string& name) {
    const fs::path context = project_.Text(build / "context");
    if (!fs::is_directory(context)) {
      return Refusal(build / "context",
                     fmt::format("{} is not a folder of this machine", context.string()));
    }
    draft_.Add("images").Set("build", draft_.Relative(context)).Set("name", name);
    for (const Pointer& setting : Children(build)) {
      const std::string& key = setting.back();
      if (key == "dockerfile" || key == "target") {
        draft_.Set(key, project_.Text(setting));
      } else if (key == "dockerfile_inline") {
        const std::string file =
            fmt::format("environment.{}.Dockerfile", build.parent_pointer().back());
        draft_.AddFile(file, project_.Text(setting));
        draft_.Set("dockerfile", fs::relative(draft_.folder() / file, context));
      } else if (key == "args") {
        toml::table arguments;
        arguments.is_inline(true);
        for (const Pointer& argument : Children(setting)) {
          if (!model()[argument].is_null())
            arguments.insert(argument.back(), project_.Text(argument));
        }
        draft_.Set(key, arguments);
      } else if (!std::set<std::string>{"cache_from", "cache_to", "context", "platforms", "tags"}
                      .contains(key)) {
        Note(setting, "the image is built without it");
      }
    }
    return absl::OkStatus();
  }

  void FitToMachine(const Pointer& service) {
    if (const std::string platform = project_.Text(service / "platform");
        !platform.empty() &&
        ParseArchitecture(platform).value_or(Architecture::kRiscv64) != Architecture::kAmd64) {
      Note(service / "platform", "the machine is linux/amd64");
    }
    // What the two kinds of file say is in the model already, and it has only the chosen profiles.
    for (const char* key :
         {"build", "develop", "env_file", "label_file", "platform", "profiles", "pull_policy"})
      Erase(service / key);
    for (const Pointer& needed : Children(service / "depends_on")) {
      if (!model()["services"].contains(needed.back())) Erase(needed);
    }
    for (const Pointer& volume : Children(service / "volumes")) {
      if (project_.Text(volume / "type") == "image") Note(volume, kTooNew);
    }
    for (const auto& [key, why] : kDroppedKeys) {
      if (Erase(service / Pointer(key))) Note(service / Pointer(key), why);
    }
    // Docker refuses a limit of more CPUs than there are, though it would limit nothing.
    for (const char* key : ComposeMachine::kCpuSettings) {
      if (ComposeMachine::CpusFor(model()[service], key) <= machine_.cpus) continue;
      Erase(service / Pointer(key));
      Note(service / Pointer(key), fmt::format("a machine has {} CPUs at most", machine_.cpus));
    }
    for (const Pointer& port : Children(service / "ports")) {
      const std::string address = project_.Text(port / "host_ip");
      if (address.starts_with("127.") || address.starts_with("::") || address == "0.0.0.0")
        continue;
      if (Erase(port / "host_ip"))
        Note(port,
             fmt::format("the machine lacks {}, so the port is on all its addresses", address));
    }
    if (model().contains(service / "extra_hosts"))
      Note(service / "extra_hosts",
           "the names are kept, but nothing outside the machine can be reached");
    if (!std::set<std::string>{"", "journald", "json-file", "local", "none"}.contains(
            project_.Text(service / "logging" / "driver"))) {
      Erase(service / "logging");
      Note(service / "logging", "logs stay in the machine");
    }
  }

  // Compose prints some numbers in a form that it does not read back.
  void RestoreNumbers(const Pointer& service) {
    for (const char* kind : {"configs", "secrets"}) {
      for (const Pointer& use : Children(service / kind)) {
        const std::string octal = project_.Text(use / "mode");
        if (!octal.empty()) model()[use / "mode"] = std::stoi(octal, nullptr, 8);
      }
    }
    for (const Pointer& limit : Children(service / "ulimits")) {
      if (!model()[limit].is_object()) continue;
      for (const char* key : {"soft", "hard"}) model()[limit].emplace(key, 0);
    }
    // A machine has no swap to leave unlimited.
    if (project_.Text(service / "memswap_limit") == "-1") Erase(service / "memswap_limit");
  }

  void CarryResource(const Pointer& resource) {
    if (model().contains(resource / "file")) CarryPath(resource / "file");
    if (model().value(resource / "external", Json(false)) == true)
      Note(resource / "external", "a new, empty one takes its place");
    Erase(resource / "external");
    if (Erase(resource / "environment")) {
      Erase(resource / "content");
      Note(resource / "environment",
           "this variable is not copied, so the content is empty. Name a `file`");
    }
    const std::string kind = resource.parent_pointer().back();
    if (kind == "configs" || kind == "secrets") {
      if (!model().contains(resource / "content")) model()[resource].emplace("file", "/dev/null");
    }
    if (kind != "volumes") return;
    for (const char* key : {"driver", "driver_opts"}) {
      if (project_.Text(resource / key) != "local" && Erase(resource / key))
        Note(resource / key, "it is an empty volume on the machine's disk");
    }
  }

  // Such as ~/.aws or /var/run/docker.sock, which are not the project's to give away.
  void CarryPath(const Pointer& where) {
    if (project_.IsProjectPath(where)) return paths_.push_back(where);
    Note(where.parent_pointer(),
         fmt::format("{} is outside the project, so the machine's own is mounted",
                     project_.Text(where)));
  }

  // They keep their places relative to each other, since one may be inside another. Links stay in
  // their paths, so that each create follows them anew.
  void PackPaths() {
    std::vector<fs::path> sources;
    sources.reserve(paths_.size());
    for (const Pointer& where : paths_)
      sources.push_back((fs::path(project_.Text(where)) / "").lexically_normal().parent_path());
    fs::path top = project_.Folder();
    for (const fs::path& source : sources) {
      while (!images::IsWithin(source, top)) top = top.parent_path();
    }
    std::map<fs::path, std::string> in_guest;
    std::map<fs::path, toml::array> entries;  // The mounts inside each, which share its files.
    fs::path outer;
    for (int links = 0; const fs::path& source : std::set(sources.begin(), sources.end())) {
      std::string& place = in_guest[source];
      place = source == top ? kMountsFolder : kMountsFolder / source.lexically_relative(top);
      if (outer.empty() || !images::IsWithin(source, outer)) {
        outer = source;
      } else if (HasLinkBelow(source, outer)) {
        // The outer mount has the link itself, which may lead nowhere in the machine.
        place = fmt::format("{}/{}", kLinkedMountsFolder, ++links);
      } else {
        entries[outer].push_back(source.lexically_relative(outer).string());
        continue;
      }
      entries.try_emplace(source);
    }
    for (const auto& [source, inner] : entries) {
      draft_.Add("files").Set("pack", draft_.Relative(source)).Set("as", "mount");
      if (!inner.empty()) draft_.Set("follow", inner);
      draft_.Set("to", in_guest[source]);
    }
    for (size_t i = 0; i < paths_.size(); ++i)
      model()[paths_[i]] = absl::StrReplaceAll(in_guest[sources[i]], {{"$", "$$"}});
  }

  ComposeProject project_;
  ComposeMachine machine_;
  Draft draft_;
  std::vector<Pointer> paths_;
};

}  // namespace

absl::StatusOr<Draft> FromCompose(const Project& project, const fs::path& folder,
                                  const images::Waiter& waiter) {
  ASSIGN_OR_RETURN(ComposeProject read, ComposeProject::Read(project, waiter));
  return ComposeConverter(std::move(read), folder).Run();
}

}  // namespace coppice::convert
