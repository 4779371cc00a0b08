#include "images/packed_files.h"

#include <archive.h>
#include <archive_entry.h>
#include <sys/stat.h>

#include <deque>
#include <map>
#include <set>

#include "base/file.h"
#include "base/open_file.h"
#include "environment/environment.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

constexpr time_t kNewestTime = 1893369600;  // A day before a cluster is powered on.

// What each file's time becomes.
using Times = std::map<std::pair<time_t, int64_t>, time_t>;

class Packer {
 public:
  Packer(PackedAs view, fs::path output, const Waiter& waiter, Times& times)
      : view_(view), output_(std::move(output)), waiter_(waiter), times_(times) {}

  absl::Status List(const fs::path& path, const fs::path& name) {
    Member member{.path = path, .name = name};
    if ((view_ == PackedAs::kChart ? ::stat : ::lstat)(path.c_str(), &member.status) != 0)
      return FileError(errno, "read", path);
    if (S_ISSOCK(member.status.st_mode)) return absl::OkStatus();
    const bool is_folder = S_ISDIR(member.status.st_mode);
    if (is_folder && fs::equivalent(path, output_)) return absl::OkStatus();
    if (S_ISLNK(member.status.st_mode)) member.link = fs::read_symlink(path);
    members_.push_back(member);
    if (S_ISREG(member.status.st_mode)) times_.emplace(member.Time(), 0);
    if (!is_folder) return absl::OkStatus();
    for (const fs::path& each : std::set<fs::path>(fs::directory_iterator(path), {})) {
      if (view_ == PackedAs::kMount || each.filename() != ".git")
        RETURN_IF_ERROR(List(each, name / each.filename()));
    }
    return absl::OkStatus();
  }

  void ListLink(const fs::path& name, const fs::path& link) {
    members_.push_back({.name = name, .link = link});
    members_.back().status.st_mode = S_IFLNK | 0777;
  }

  // Makes way for `name / inner`: nothing is listed there, and only folders on the way to it.
  absl::Status ClearWay(fs::path path, fs::path name, const fs::path& inner) {
    for (const fs::path& part : inner.parent_path()) {
      Member folder{.path = path /= part, .name = name /= part};
      if (::stat(path.c_str(), &folder.status) != 0) return FileError(errno, "read", path);
      const auto listed = std::ranges::find(members_, folder.name, &Member::name);
      (listed == members_.end() ? members_.emplace_back() : *listed) = folder;
    }
    name /= inner.filename();
    std::erase_if(members_, [&](const Member& each) { return IsWithin(each.name, name); });
    return absl::OkStatus();
  }

  absl::Status Write(const fs::path& target) {
    archive_write_set_format_gnutar(tar_.get());
    if (archive_write_open_filename(tar_.get(), target.c_str()) != ARCHIVE_OK) return Failure();
    for (const Member& member : members_) RETURN_IF_ERROR(WriteMember(member));
    return archive_write_close(tar_.get()) == ARCHIVE_OK ? absl::OkStatus() : Failure();
  }

 private:
  struct Member {
    std::pair<time_t, int64_t> Time() const {
      return {status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
    }

    std::string path;
    std::string name;
    std::string link;
    struct stat status = {};
  };

  absl::Status Failure() const {
    return absl::FailedPreconditionError(
        fmt::format("cannot write the archive: {}",
                    std::generic_category().message(archive_errno(tar_.get()))));
  }

  absl::Status WriteMember(const Member& member) {
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(),
                                                                              archive_entry_free);
    const struct stat& status = member.status;
    bool has_content = S_ISREG(status.st_mode);
    archive_entry_copy_stat(entry.get(), &status);
    archive_entry_set_pathname(entry.get(), member.name.c_str());
    archive_entry_set_mtime(entry.get(), has_content ? times_.at(member.Time()) : kNewestTime, 0);
    if (S_ISLNK(status.st_mode)) archive_entry_set_symlink(entry.get(), member.link.c_str());
    if (has_content && status.st_nlink > 1) {
      const auto [first, is_new] =
          first_names_.try_emplace({status.st_dev, status.st_ino}, member.name);
      if (!is_new) archive_entry_set_hardlink(entry.get(), first->second.c_str());
      has_content = is_new;
    }
    if (archive_write_header(tar_.get(), entry.get()) < ARCHIVE_WARN) return Failure();
    if (!has_content) return absl::OkStatus();
    return ReadSource({.source = member.path}, 1_MiB, [&](uint64_t, std::string_view piece) {
      if (waiter_.stop.stop_requested()) return absl::CancelledError("Interrupted.");
      return archive_write_data(tar_.get(), piece.data(), piece.size()) < 0 ? Failure()
                                                                            : absl::OkStatus();
    });
  }

  const PackedAs view_;
  const fs::path output_;
  const Waiter& waiter_;
  Times& times_;
  std::vector<Member> members_;
  std::map<std::pair<dev_t, ino_t>, std::string> first_names_;
  const std::unique_ptr<archive, decltype(&archive_write_free)> tar_{archive_write_new(),
                                                                     archive_write_free};
};

fs::path RenderedPath(const Pack& pack) { return fs::path(pack.target).replace_extension(".yaml"); }

absl::StatusOr<fs::path> Render(const Pack& pack, const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string objects,
                   AskTool({"kubectl", "kustomize", fs::canonical(pack.source)}, waiter));
  RETURN_IF_ERROR(WriteFile(RenderedPath(pack), objects, 0600));
  return RenderedPath(pack);
}

// Where the machines have this mount's source as part of another mount, if they do. Of several, the
// outermost holds the files, and then the first.
std::optional<fs::path> PlaceInAnotherMount(const Pack& pack, const std::vector<Pack>& packs) {
  const auto can_share = [&](const Pack& each) {
    return each.view == PackedAs::kMount && each.machines == pack.machines &&
           each.to.has_filename() && fs::exists(each.source);
  };
  if (!can_share(pack)) return std::nullopt;
  const fs::path real = fs::canonical(pack.source);
  std::map<fs::path, const Pack*> around;
  for (const Pack& other : packs) {
    if (can_share(other) && IsWithin(real, fs::canonical(other.source)))
      around.emplace(fs::canonical(other.source), &other);
  }
  if (around.empty()) return std::nullopt;
  const auto& [top, holder] = *around.begin();
  const fs::path place = real == top ? holder->to : holder->to / real.lexically_relative(top);
  return place == pack.to ? std::nullopt : std::optional(place);
}

// Whether the links on the way to `top / path`, which exists, would lead there in any copy of
// `top`.
bool ResolvesInside(const fs::path& top, const fs::path& path) {
  fs::path place = top;
  for (const fs::path& part : path) {
    if (part == ".." && place == top) return false;
    const fs::path next = place / part;
    if (fs::is_symlink(next)) {
      const fs::path link = fs::read_symlink(next);
      if (link.is_absolute() || !ResolvesInside(top, place.lexically_relative(top) / link)) {
        return false;
      }
    }
    place = fs::canonical(next);
  }
  return true;
}

// Lists what `pack.followed` lead to, in the place of links that would lead nowhere in a machine.
absl::Status Follow(const Pack& pack, const fs::path& name, const std::vector<Pack>& packs,
                    Packer& packer) {
  const fs::path top = fs::canonical(pack.source);
  std::optional<fs::path> shared;  // The last that became a link to another mount.
  for (const fs::path& path : pack.followed) {
    Pack inner = pack;
    inner.source = top / path;
    inner.to /= path;
    if (std::error_code absent; !fs::exists(inner.source, absent)) continue;
    if (ResolvesInside(top, path) || (shared && IsWithin(inner.source, *shared))) continue;
    const std::optional<fs::path> place = PlaceInAnotherMount(inner, packs);
    RETURN_IF_ERROR(packer.ClearWay(top, name, path));
    if (place) {
      packer.ListLink(name / path, *place);
      shared = inner.source;
    } else {
      RETURN_IF_ERROR(packer.List(fs::canonical(inner.source), name / path));
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool IsWithin(const fs::path& path, const fs::path& top) {
  return *path.lexically_relative(top).begin() != "..";
}

absl::Status PackFiles(const std::vector<Pack>& packs, const fs::path& output,
                       const Waiter& waiter) {
  Times times;
  std::deque<Packer> packers;
  for (const Pack& pack : packs) {
    fs::path source = pack.source;
    if (pack.view == PackedAs::kKustomization) {
      const absl::StatusOr<fs::path> rendered = Render(pack, waiter);
      RETURN_IF_ERROR(WithContext(rendered.status(), pack.origin));
      source = *rendered;
    }
    Packer& packer = packers.emplace_back(pack.view, output, waiter, times);
    if (!fs::exists(source)) continue;
    const fs::path name = fs::is_directory(source) ? "folder" : source.filename();
    if (const std::optional<fs::path> place = PlaceInAnotherMount(pack, packs)) {
      packer.ListLink(name, *place);
    } else {
      RETURN_IF_ERROR(WithContext(packer.List(fs::canonical(source), name), pack.origin));
      RETURN_IF_ERROR(WithContext(Follow(pack, name, packs, packer), pack.origin));
    }
  }
  time_t next = kNewestTime - std::ssize(times);
  for (auto& [real, packed] : times) packed = ++next;
  for (size_t i = 0; i < packs.size(); ++i) {
    RETURN_IF_ERROR(WithContext(packers[i].Write(packs[i].target), packs[i].origin));
  }
  for (const Pack& pack : packs) {
    if (pack.view == PackedAs::kKustomization) fs::remove(RenderedPath(pack));
  }
  return absl::OkStatus();
}

}  // namespace coppice::images
