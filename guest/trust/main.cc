// Stands in for crun or runc in a cluster that has a gateway. It has each container trust the
// cluster's authority, and then becomes the real runtime. Images stay as they are. Whatever it
// cannot change it leaves alone, since the container may never call out.

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <span>

#include "base/file_descriptor.h"
#include "protocol/gateway.h"

namespace coppice::trust {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// Where dpkg-divert has put the real runtime.
constexpr char kRealSuffix[] = ".distrib";
constexpr size_t kMaxStoreBytes = size_t{16} << 20;
// Where Red Hat's and SUSE's images keep theirs.
constexpr const char* kOtherStores[] = {"/etc/pki/tls/certs/ca-bundle.crt",
                                        "/etc/ssl/ca-bundle.pem"};

// A container's files. No link leads out of it, since an image is not trusted.
class Root {
 public:
  explicit Root(const fs::path& folder)
      : folder_(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {}

  bool Has(const fs::path& path) const { return Open(path, O_PATH).valid(); }

  // Empty unless it is a plain file.
  std::string Read(const fs::path& path) const {
    const FileDescriptor file = OpenPlain(path, O_RDONLY);
    struct stat status {};
    if (fstat(file.get(), &status) != 0) return {};
    std::string text(std::min<size_t>(status.st_size, kMaxStoreBytes), 0);
    text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
    return text;
  }

  // Appends the text unless the file has it. It makes the file and its folders if need be.
  void Include(const fs::path& path, const std::string& text) const {
    const std::string old = Read(path);
    if (old.find(text) != std::string::npos) return;
    MakeFolders(path.parent_path());
    const FileDescriptor file = OpenPlain(path, O_WRONLY | O_APPEND | O_CREAT);
    const std::string added = (old.empty() || old.ends_with('\n') ? "" : "\n") + text;
    [[maybe_unused]] const ssize_t best_effort = write(file.get(), added.data(), added.size());
  }

 private:
  FileDescriptor Open(const fs::path& path, int flags) const {
    open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC),
                 .mode = (flags & O_CREAT) != 0 ? 0644U : 0U,
                 .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS};
    return FileDescriptor(
        static_cast<int>(syscall(SYS_openat2, folder_.get(), path.c_str(), &how, sizeof(how))));
  }

  // An image may have a device or a pipe in a file's place.
  FileDescriptor OpenPlain(const fs::path& path, int flags) const {
    struct stat status {};
    const bool exists = fstat(Open(path, O_PATH).get(), &status) == 0;
    return exists && !S_ISREG(status.st_mode) ? FileDescriptor() : Open(path, flags);
  }

  void MakeFolders(const fs::path& path) const {
    if (Has(path) || !path.has_relative_path()) return;
    MakeFolders(path.parent_path());
    mkdirat(Open(path.parent_path(), O_PATH).get(), path.filename().c_str(), 0755);
  }

  FileDescriptor folder_;
};

void AddAuthority(const Root& root) {
  const Root machine("/");
  const std::string authority = machine.Read(protocol::kAuthorityFile);
  if (authority.empty()) return;
  const mode_t runtimes_mask = umask(0);
  root.Include(protocol::kTrustStore, authority);
  // update-ca-certificates makes the store anew, from here among other places.
  root.Include(protocol::kAuthorityFile, authority);
  for (const char* store : kOtherStores) {
    if (root.Has(store)) root.Include(store, authority);
  }
  const fs::path apt_settings = protocol::kAptSettingsFile;
  if (root.Has(apt_settings.parent_path())) root.Include(apt_settings, machine.Read(apt_settings));
  umask(runtimes_mask);
}

void AddVariables(Json& process) {
  Json& variables = process["env"];
  for (const std::string_view name : protocol::kTrustVariables) {
    const std::string prefix = std::string(name) + "=";
    const auto sets_it = [&](const Json& each) {
      return each.get<std::string>().starts_with(prefix);
    };
    if (std::none_of(variables.begin(), variables.end(), sets_it)) {
      variables.push_back(prefix + protocol::kTrustStore);
    }
  }
}

template <typename Change>
void Edit(const fs::path& path, Change change) {
  Json document = Json::parse(std::ifstream(path));
  change(document);
  const std::string text = document.dump();
  std::fstream(path, std::ios::in | std::ios::out | std::ios::trunc) << text;
}

// Engines give each of these options as two words.
void Prepare(std::span<char*> words) {
  for (size_t i = 1; i + 1 < words.size(); ++i) {
    const std::string_view option = words[i];
    const fs::path value = words[i + 1];
    if (option == "--process") return Edit(value, AddVariables);
    if (option != "--bundle") continue;
    return Edit(value / "config.json", [&](Json& config) {
      AddVariables(config.at("process"));
      AddAuthority(Root(value / config.at("root").at("path").get<std::string>()));
    });
  }
}

}  // namespace
}  // namespace coppice::trust

int main(int count, char** words) {
  try {
    coppice::trust::Prepare({words, static_cast<size_t>(count)});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the runtime will complain.
  }
  std::error_code told_below;
  const std::string real = std::filesystem::read_symlink("/proc/self/exe", told_below).string() +
                           coppice::trust::kRealSuffix;
  execv(real.c_str(), words);
  perror(real.c_str());
  return 127;
}
