#include "environment/environment.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/file.h"
#include "base/invariant.h"
#include "base/open_file.h"
#include "cluster/cut.h"
#include "environment/date.h"
#include "environment/environment_file.h"
#include "environment/image_steps.h"
#include "environment/machines.h"
#include "environment/outside.h"
#include "environment/step_budget.h"
#include "pages/hash.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using Step = Environment::Step;

constexpr std::chrono::seconds kDefaultTimeout{600};
constexpr std::chrono::seconds kMaxTimeout{86400};
constexpr char kPackedArchive[] = "/var/tmp/coppice-files.tar";

// The archive holds one file or folder, or nothing. Folders that the machine has, and its links to
// folders, stay as they are. It may hold a link to another mount instead, which is copied if its
// place is taken.
constexpr char kUnpack[] = R"sh(
  mkdir -p {0}.d {1}
  tar -xf {0} -C {0}.d --numeric-owner
  name=$(ls -A {0}.d)
  if test -L "{0}.d/$name" && test -e {3}; then
    mv "{0}.d/$name" {0}.link
    cp -aH {0}.link "{0}.d/$name"
    rm {0}.link
    tar -cf {0} -C {0}.d --numeric-owner -- "$name"
  fi
  if test -d "{0}.d/$name" && test -d {3}; then
    cd {3}
    tar -xf {0} --numeric-owner --strip-components 1 --no-overwrite-dir --keep-directory-symlink
  elif test -n "$name"; then
    test -d "{0}.d/$name" || mkdir -p {2}
    cp -a "{0}.d/$name" {3}
  fi
  rm -r {0} {0}.d)sh";

// A service that failed to start is no reason to stop: the set-up may be about to configure it.
// Every fork would repeat what is left to do. So udev finishes, its idle workers exit 3 s later,
// and the small programs are read into the page cache.
constexpr char kAwaitBoot[] = R"(
  until test -S /run/systemd/private; do sleep 0.1; done
  systemctl is-system-running --wait || true
  udevadm settle && sleep 4 || true
  find /usr/bin /usr/sbin -type f -size -1024k -exec cat {} + >/dev/null || true)";

// To capture a check's output would wait for all that it leaves in the background. So only the last
// attempt, once the time is up, shows any.
constexpr char kAwaitReady[] = R"(
  end=$(($(date +%s) + {})) check={}
  while test $(date +%s) -lt $end; do
    sh -ec "$check" >/dev/null 2>&1 && exit
    sleep 0.5
  done
  exec sh -ec "$check" 2>&1)";

fs::path BundledFolder() { return ShareFolder() / "environments"; }

std::vector<std::string> MachineNames(const Environment& environment) {
  std::vector<std::string> names;
  for (const auto& member : environment.config.members()) names.push_back(member.name());
  return names;
}

std::vector<int> MachinesThatAreOn(const Environment& environment) {
  std::vector<int> machines;
  for (int i = 0; i < environment.config.members_size(); ++i) {
    if (!environment.config.members(i).off()) machines.push_back(i);
  }
  return machines;
}

bool ImagesGoToContainerd(const std::vector<std::string>& packages) {
  return std::ranges::count(packages, "containerd") != 0 &&
         std::ranges::count(packages, "docker.io") == 0;
}

absl::StatusOr<std::vector<std::string>> ReadPackages(const Table& top,
                                                      const std::vector<std::string>& inherited) {
  ASSIGN_OR_RETURN(std::vector<std::string> packages, top.Strings("packages"));
  const auto allowed = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '+' || c == '-' || c == '.';
  };
  for (size_t i = 0; i < packages.size(); ++i) {
    if (absl::ascii_isalnum(packages[i][0]) && std::ranges::all_of(packages[i], allowed)) continue;
    return ErrorAt(*top.List("packages")[i],
                   fmt::format("\"{}\" is not the name of a Debian package", packages[i]));
  }
  packages.insert(packages.end(), inherited.begin(), inherited.end());
  const bool inherits_docker = std::ranges::count(inherited, "docker.io") != 0;
  if (!top.List("images").empty() && !ImagesGoToContainerd(packages) && !inherits_docker) {
    packages.insert(packages.end(), {"docker-cli", "docker.io"});
  }
  std::ranges::sort(packages);
  packages.erase(std::ranges::unique(packages).begin(), packages.end());
  return packages;
}

// What all kinds of step have: where it came from, its machines and its timeout.
absl::StatusOr<Step> ReadStep(const toml::node& node, const Table& table,
                              const Environment& environment) {
  Step step{.origin = OriginOf(node)};
  const std::vector<std::string> all = MachineNames(environment);
  ASSIGN_OR_RETURN(const auto chosen, table.Strings("on"));
  if (!table.Find("on")) step.machines = MachinesThatAreOn(environment);
  for (const std::string& name : chosen) {
    const auto found = std::ranges::find(all, name);
    if (found == all.end()) {
      return table.ErrorIn(
          "on", fmt::format("there is no machine \"{}\": they are {}", name, fmt::join(all, ", ")));
    }
    const int machine = static_cast<int>(found - all.begin());
    if (std::ranges::count(step.machines, machine) != 0) {
      return table.ErrorIn("on", fmt::format("\"{}\" is named twice", name));
    }
    if (environment.config.members(machine).off()) {
      return table.ErrorIn("on", fmt::format("\"{}\" is off during the set-up", name));
    }
    step.machines.push_back(machine);
  }
  if (step.machines.empty())
    return table.ErrorIn("on", "name a machine, or leave this out for all");
  ASSIGN_OR_RETURN(step.timeout, table.Duration("timeout", kDefaultTimeout, kMaxTimeout));
  return step;
}

absl::Status Append(Step step, StepBudget& budget, Environment& environment) {
  RETURN_IF_ERROR(WithContext(budget.Charge(step), step.origin));
  environment.steps.push_back(std::move(step));
  return absl::OkStatus();
}

// A host builds, pulls and packs nothing, since that would be with its own rights and files.
absl::StatusOr<fs::path> FindBuilt(const Table& table, std::string_view key,
                                   const fs::path& folder) {
  if (fs::path built = folder / BuiltPath(table); fs::is_regular_file(built)) return built;
  return table.ErrorIn(key,
                       "this entry has not been built. Run `coppice build FOLDER OUTPUT` on the "
                       "original folder, and create from OUTPUT");
}

absl::Status AddPackedFiles(const Table& table, const fs::path& folder, const fs::path& to,
                            Step step, StepBudget& budget, Environment& environment) {
  ASSIGN_OR_RETURN(const std::string pack, table.String("pack"));
  ASSIGN_OR_RETURN(step.source, FindBuilt(table, "pack", folder));
  step.description = "unpack " + pack;
  step.target = kPackedArchive;
  step.mode = 0600;
  const fs::path folder_target = to.has_filename() ? to : to.parent_path();
  step.command = fmt::format(kUnpack, kPackedArchive, ShellQuoted(folder_target.parent_path()),
                             ShellQuoted(to.parent_path()), ShellQuoted(to));
  return Append(std::move(step), budget, environment);
}

absl::Status AddFiles(const toml::node& node, const fs::path& folder, StepBudget& budget,
                      Environment& environment) {
  ASSIGN_OR_RETURN(const Table table, FilesEntry(node));
  ASSIGN_OR_RETURN(Step step, ReadStep(node, table, environment));
  ASSIGN_OR_RETURN(const fs::path to, table.String("to"));
  ASSIGN_OR_RETURN(const std::optional<uint32_t> mode, table.Mode("mode"));
  if (!to.is_absolute()) return table.ErrorIn("to", "expected a path that starts with /");
  if (table.Find("pack"))
    return AddPackedFiles(table, folder, to, std::move(step), budget, environment);
  ASSIGN_OR_RETURN(const std::string from, ReadFrom(table));
  step.description = "copy " + from;

  const fs::path root = folder / from;
  const bool is_folder = fs::is_directory(root);
  if (!is_folder && !fs::is_regular_file(root)) {
    return table.ErrorIn("from", "there is no file or folder " + root.string());
  }
  std::vector<fs::path> sources = {root};
  if (is_folder) sources.assign(fs::recursive_directory_iterator(root), {});
  std::ranges::sort(sources);
  for (const fs::path& source : sources) {
    const bool is_built =
        *source.lexically_relative(folder).lexically_normal().begin() == kBuiltFolder;
    if (is_built || !fs::is_regular_file(source)) continue;
    step.source = source;
    step.target = is_folder ? to / source.lexically_relative(root) : to;
    if (!is_folder && !to.has_filename()) step.target = to / source.filename();
    // As in git, only this bit is kept, so that the key does not depend on anyone's umask.
    const bool runs = (fs::status(source).permissions() & fs::perms::owner_exec) != fs::perms::none;
    step.mode = mode.value_or(runs ? 0755 : 0644);
    RETURN_IF_ERROR(Append(step, budget, environment));
  }
  return absl::OkStatus();
}

// To save a cut takes seconds, which is longer than to copy a few manifests again.
void JoinSmallCopies(std::span<Step> copies) {
  constexpr uint64_t kWorthSavingBytes = 4_MiB;
  uint64_t unsaved_bytes = 0;
  for (size_t i = 0; i + 1 < copies.size(); ++i) {
    unsaved_bytes += fs::file_size(copies[i].source);
    copies[i].shares_next_key = unsaved_bytes < kWorthSavingBytes;
    if (!copies[i].shares_next_key && copies[i].origin != copies[i + 1].origin) unsaved_bytes = 0;
  }
}

absl::StatusOr<fs::path> FindArchive(const Table& table, const fs::path& folder) {
  if (!table.Find("from")) return FindBuilt(table, table.Find("pull") ? "pull" : "build", folder);
  ASSIGN_OR_RETURN(const std::string from, ReadFrom(table));
  if (fs::is_regular_file(folder / from)) return folder / from;
  return table.ErrorIn("from",
                       fmt::format("there is no file {}. Name an archive that `docker save` wrote, "
                                   "or write {{pull = \"NAME\"}} for an image in a registry",
                                   (folder / from).string()));
}

absl::Status AddImage(const toml::node& node, const fs::path& folder,
                      const Environment& environment, ImageSteps& images) {
  ASSIGN_OR_RETURN(const Table table, ImagesEntry(node));
  ASSIGN_OR_RETURN(Step step, ReadStep(node, table, environment));
  ASSIGN_OR_RETURN(step.source, FindArchive(table, folder));
  std::string from;
  for (const char* key : {"from", "pull", "build"}) from += table.String(key, "").value_or("");
  // The client has named what it built or pulled.
  ASSIGN_OR_RETURN(const std::string name, table.Find("from") ? table.String("name", "") : "");
  step.description = "load " + from;
  using enum ImageSteps::Origin;
  const absl::Status added = images.Add(std::move(step), name,
                                        table.Find("from")   ? kSaved
                                        : table.Find("pull") ? kPulled
                                                             : kBuilt);
  return added.ok() ? added : ErrorAt(node, from + ": " + std::string(added.message()));
}

absl::StatusOr<Step> ReadCommand(const toml::node& node, const Environment& environment) {
  ASSIGN_OR_RETURN(const Table table, Table::Of(node, {"run", "name", "on", "timeout"}, "run"));
  ASSIGN_OR_RETURN(Step step, ReadStep(node, table, environment));
  ASSIGN_OR_RETURN(step.command, table.String("run"));
  ASSIGN_OR_RETURN(step.description,
                   table.String("name", step.command.substr(0, step.command.find('\n'))));
  return step;
}

// The guest does the retrying, and gives up in time to show the last attempt's output.
Step Retried(Step step) {
  const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(step.timeout).count();
  step.command = fmt::format(kAwaitReady, seconds, ShellQuoted(step.command));
  step.description = "wait until ready: " + step.description;
  step.timeout *= 2;
  return step;
}

// In pieces, since an image may be larger than the memory that a host has to spare.
absl::StatusOr<Hash> HashOfSource(const Step& step, const std::function<bool()>& is_wanted) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  INVARIANT(EVP_DigestInit(context.get(), EVP_sha256()) == 1);
  RETURN_IF_ERROR(ReadSource(step, 1_MiB, [&](uint64_t offset, std::string_view piece) {
    if (offset % 64_MiB == 0 && !is_wanted()) return absl::CancelledError("nobody waits for it");
    EVP_DigestUpdate(context.get(), piece.data(), piece.size());
    return absl::OkStatus();
  }));
  Hash hash;
  EVP_DigestFinal(context.get(), hash.data(), nullptr);
  return hash;
}

absl::Status SetKeys(Environment& environment, const std::function<bool()>& is_wanted) {
  std::string all;
  const auto add = [&all](const auto& field) {
    all += HashBytes(Sha256(AsBytes(fmt::format("{}", field))));
  };
  add(environment.config.SerializeAsString());
  add(environment.packages);
  for (Step& step : environment.steps) {
    add(std::tuple(step.machines, step.timeout.count(), step.mode));
    add(step.command);
    add(step.target);
    if (step.gateway) {
      for (const auto& [name, program] : step.gateway->programs) add(program);
      add(step.gateway->rules.SerializeAsString());
    }
    if (!step.source.empty()) {
      const absl::StatusOr<Hash> content = HashOfSource(step, is_wanted);
      RETURN_IF_ERROR(WithContext(content.status(), step.origin));
      all += HashBytes(*content);
    }
    const bool more_of_its_folder = step.command.empty() && &step != &environment.steps.back() &&
                                    (&step + 1)->description == step.description;
    if (!more_of_its_folder && !step.shares_next_key)
      step.key = environment.key = Sha256(AsBytes(all));
  }
  return absl::OkStatus();
}

// Its machines, and the step that boots them.
absl::StatusOr<Environment> ReadBoot(const toml::table& document, const Table& top,
                                     std::optional<Architecture> architecture) {
  Environment environment;
  ASSIGN_OR_RETURN(const Architecture stated, ReadArchitecture(top));
  environment.config.set_architecture(static_cast<uint32_t>(architecture.value_or(stated)));
  RETURN_IF_ERROR(ReadMachines(top, environment.config));
  ASSIGN_OR_RETURN(environment.packages, ReadPackages(top, /*inherited=*/{}));

  ASSIGN_OR_RETURN(Step boot, ReadStep(document, top, environment));
  boot.description = "boot";
  boot.command = kAwaitBoot;
  environment.steps.push_back(std::move(boot));
  return environment;
}

// Without it, a reboot would lose what the set-up wrote last, and a spare machine would lack that.
// The set-up may have turned a machine off or stalled a file system on purpose, so it may fail.
// Within its timeout, Linux writes back every other file system by itself.
Step SyncStep(const toml::table& document, const Environment& environment) {
  return {.description = "sync the disks",
          .origin = OriginOf(document),
          .machines = MachinesThatAreOn(environment),
          .command = "sync",
          .timeout = std::chrono::seconds(60),
          .may_fail = true};
}

absl::StatusOr<Environment> ReadSteps(const fs::path& folder,
                                      std::optional<Architecture> architecture, int depth);

// The base's steps keep their keys, so its cached cut is where the set-up starts. But packages are
// part of the disk image, so with further ones all is done again.
absl::StatusOr<Environment> ReadBaseEnvironment(const Table& top, const fs::path& folder,
                                                std::optional<Architecture> architecture,
                                                int depth) {
  RETURN_IF_ERROR(CheckBaseDepth(top, depth));
  ASSIGN_OR_RETURN(const fs::path base_folder, ReadBase(top, folder));
  ASSIGN_OR_RETURN(Environment base, ReadSteps(base_folder, architecture, depth + 1));
  ASSIGN_OR_RETURN(base.packages, ReadPackages(top, base.packages));
  if (top.Find("outside") &&
      std::ranges::any_of(base.steps, [](const Step& step) { return step.gateway.has_value(); })) {
    return top.ErrorIn("outside", "the base has this table already. Change it there");
  }
  return base;
}

// All but the keys.
absl::StatusOr<Environment> ReadSteps(const fs::path& folder,
                                      std::optional<Architecture> architecture, int depth) {
  ASSIGN_OR_RETURN(const toml::table document, ParseEnvironmentFile(folder));
  ASSIGN_OR_RETURN(const Table top, TopTable(document));
  ASSIGN_OR_RETURN(Environment environment,
                   top.Find("base") ? ReadBaseEnvironment(top, folder, architecture, depth)
                                    : ReadBoot(document, top, architecture));
  ASSIGN_OR_RETURN(std::optional<uint64_t> date, ReadStatedDate(top));
  if (!date && !top.Find("base")) {
    ASSIGN_OR_RETURN(date, ReadPinnedDate(folder));
  }
  if (date) environment.config.set_epoch_seconds(*date);
  environment.name = fs::canonical(folder).filename();
  if (const toml::node* outside = top.Find("outside")) {
    RETURN_IF_ERROR(AddOutside(*outside, environment));
  }
  using enum ImageSteps::Runtime;
  StepBudget budget;
  ImageSteps images(ArchitectureOf(environment.config),
                    ImagesGoToContainerd(environment.packages) ? kContainerd : kDocker, budget);
  for (const auto* node : top.List("images")) {
    RETURN_IF_ERROR(AddImage(*node, folder, environment, images));
  }
  std::ranges::move(std::move(images).Finish(), std::back_inserter(environment.steps));
  const size_t first_copy = environment.steps.size();
  for (const auto* node : top.List("files"))
    RETURN_IF_ERROR(AddFiles(*node, folder, budget, environment));
  JoinSmallCopies(std::span(environment.steps).subspan(first_copy));
  for (const auto* node : top.List("setup")) {
    ASSIGN_OR_RETURN(Step step, ReadCommand(*node, environment));
    RETURN_IF_ERROR(Append(std::move(step), budget, environment));
  }
  if (const toml::node* outside = top.Find("outside")) LeadPodsToGateway(*outside, environment);
  for (const auto* node : top.List("ready")) {
    ASSIGN_OR_RETURN(Step step, ReadCommand(*node, environment));
    RETURN_IF_ERROR(Append(Retried(std::move(step)), budget, environment));
  }
  environment.steps.push_back(SyncStep(document, environment));
  return environment;
}

}  // namespace

absl::Status ReadSource(const Step& step, uint64_t piece_bytes,
                        absl::FunctionRef<absl::Status(uint64_t, std::string_view)> take) {
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(step.source, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  std::vector<Step::Range> gaps = step.left_out;
  gaps.push_back({size, size});
  std::string piece;
  uint64_t taken = 0;
  for (uint64_t next = 0; const Step::Range& gap : gaps) {
    while (next < gap.begin) {
      const uint64_t count = std::min(gap.begin - next, piece_bytes - piece.size());
      piece.resize(piece.size() + count);
      RETURN_IF_ERROR(file.ReadAt(next, std::as_writable_bytes(std::span(piece).last(count))));
      next += count;
      if (piece.size() < piece_bytes) continue;
      RETURN_IF_ERROR(take(taken, piece));
      taken += piece_bytes;
      piece.clear();
    }
    next = gap.end;
  }
  return take(taken, piece);
}

std::vector<std::string> BundledEnvironments() {
  std::error_code ignored;
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(BundledFolder(), ignored)) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

absl::StatusOr<fs::path> FindBundledEnvironment(const std::string& name) {
  const std::vector<std::string> names = BundledEnvironments();
  if (std::ranges::count(names, name) != 0) return BundledFolder() / name;
  return absl::NotFoundError(fmt::format(
      "there is no environment \"{}\": name a folder that has an {}, or one of those bundled: {}",
      name, kEnvironmentFile, fmt::join(names, ", ")));
}

absl::StatusOr<fs::path> FindEnvironment(const std::string& name_or_path) {
  absl::StatusOr<fs::path> bundled = FindBundledEnvironment(name_or_path);
  if (bundled.ok()) return bundled;
  std::error_code ignored;
  fs::path path = name_or_path;
  if (fs::exists(path / kEnvironmentFile, ignored)) return path;
  if (path.filename() == kEnvironmentFile && fs::exists(path, ignored)) {
    return fs::absolute(path).parent_path();
  }
  return bundled;
}

absl::StatusOr<Environment> ReadEnvironment(const fs::path& folder,
                                            std::optional<Architecture> architecture,
                                            const std::function<bool()>& is_wanted) {
  try {
    ASSIGN_OR_RETURN(Environment environment, ReadSteps(folder, architecture, /*depth=*/0));
    RETURN_IF_ERROR(SetKeys(environment, is_wanted));
    return environment;
  } catch (const fs::filesystem_error& error) {
    if (error.code() == std::errc::io_error) return absl::UnavailableError(error.what());
    return absl::InvalidArgumentError(
        fmt::format("{}: {}", (folder / kEnvironmentFile).string(), error.what()));
  }
}

}  // namespace coppice
