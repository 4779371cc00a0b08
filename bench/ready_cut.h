#pragma once

#include <CLI/CLI.hpp>
#include <map>

#include "base/file.h"
#include "coppice/tree.pb.h"
#include "environment/testing/in_process.h"
#include "page_files/page_files.h"
#include "pages/pager.h"
#include "store/store.h"

namespace coppice {

struct ReadyCutOptions {
  void AddTo(CLI::App& app) {
    app.add_option("--environment", environment);
    app.add_option("--arch", architecture)->check(CLI::IsMember({"amd64", "riscv64"}));
    app.add_option("--keep", keep, "A folder that keeps the ready cluster between runs");
    app.add_option("--cached", cached, "Start from this folder, which `coppice cached` prints");
  }

  std::string environment = "swarm";
  std::string architecture = "riscv64";
  std::filesystem::path keep;
  std::filesystem::path cached;
};

// Pages that are alike are shared, as they are on a host.
inline absl::StatusOr<Cut> ReadCut(Pool& pool, const std::filesystem::path& folder) {
  StateFiles files;
  std::map<Hash, std::pair<const PageTree*, PageIndex>> seen;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (entry.is_directory()) continue;
    StateFile& file = files[entry.path().lexically_relative(folder)];
    ASSIGN_OR_RETURN(file, ReadStateFile(pool, entry.path()));
    auto* tree = std::get_if<PageTree>(&file);
    if (tree == nullptr) continue;
    PageTree(*tree).ForEachPage([&](PageIndex page, std::span<const std::byte>) {
      const auto [source, from] = seen.try_emplace(tree->PageHash(page), tree, page).first->second;
      tree->ShareFrom(*source, from, page);
    });
  }
  return CutFromStateFiles(files);
}

// All of it is brought into RAM. The store and the pager last as long as the process.
inline absl::StatusOr<Cut> ReadCachedCut(Pool& pool, const std::filesystem::path& folder) {
  ASSIGN_OR_RETURN(const std::string bytes, ReadFile(folder / "record"));
  tree::Environment record;
  Hash manifest;
  if (!record.ParseFromString(bytes) || record.checkpoint().manifest().size() != manifest.size())
    return absl::DataLossError("the cached record is damaged");
  std::memcpy(manifest.data(), record.checkpoint().manifest().data(), manifest.size());
  ASSIGN_OR_RETURN(std::unique_ptr<Store> store, Store::Open(folder / "store"));
  static Pager& pager = *new Pager(pool, *store.release());
  ASSIGN_OR_RETURN(const StateFiles files, pager.Open(manifest));
  std::vector<const PageTree*> trees;
  for (const auto& [name, file] : files) {
    if (const auto* tree = std::get_if<PageTree>(&file)) trees.push_back(tree);
  }
  pager.Warm(trees, {});
  return CutFromStateFiles(files);
}

// An environment that has been set up, with its pages hashed, as a host's are once it is stored.
inline absl::StatusOr<Cut> ReadyCut(Pool& pool, const ReadyCutOptions& options) {
  if (!options.cached.empty()) return ReadCachedCut(pool, options.cached);
  if (std::filesystem::exists(options.keep)) return ReadCut(pool, options.keep);
  ASSIGN_OR_RETURN(const auto folder, FindEnvironment(options.environment));
  ASSIGN_OR_RETURN(const Environment environment,
                   ReadEnvironment(folder, ParseArchitecture(options.architecture).value()));
  ASSIGN_OR_RETURN(Cut cut, SetUpInProcess(pool, environment));
  if (!options.keep.empty()) RETURN_IF_ERROR(WriteStateFiles(ToStateFiles(cut), options.keep));
  Digest(ToStateFiles(cut));
  return cut;
}

inline uint64_t Instructions(const Cluster& cluster) {
  uint64_t sum = 0;
  for (int i = 0; i < cluster.size(); ++i) sum += cluster.machine(i).instructions_retired();
  return sum;
}

}  // namespace coppice
