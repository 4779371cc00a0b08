#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace coppice::convert {

// An environment that is yet to be written into a folder.
class Draft {
 public:
  // `top` is how its environment.toml begins.
  Draft(const std::filesystem::path& folder, std::string top);

  // Begins an entry of `images`, `files`, `setup` or `ready`.
  Draft& Add(std::string_view list);
  // Gives the last entry a key.
  Draft& Set(std::string_view key, const std::string& text);
  Draft& Set(std::string_view key, const toml::node& value);
  // Begins an entry that pulls an image, and returns the name that it has once loaded.
  std::string AddPull(const std::string& image);
  void AddFile(const std::string& name, std::string content) { files_[name] = std::move(content); }
  // Of something that is not carried over. `origin` is "FILE:LINE".
  void Note(const std::string& origin, std::string_view text);

  const std::filesystem::path& folder() const { return folder_; }
  // How an entry names a path of this machine.
  std::string Relative(const std::filesystem::path& path) const;

  // By name. environment.toml is among them, with the notes as comments.
  std::map<std::string, std::string> Files() const;
  const std::vector<std::string>& notes() const { return notes_; }

 private:
  std::filesystem::path folder_;
  std::string toml_;
  std::map<std::string, std::string> files_;
  std::vector<std::string> notes_;
};

}  // namespace coppice::convert
