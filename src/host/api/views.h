#pragma once

#include "coppice/v1/coppice.pb.h"
#include "host/placement/group_placer.h"
#include "tree/tree_view.h"

// Between the API's messages and the journal's records.
namespace coppice::api {

// A client's wall durations are cut to this, so that adding one to a time cannot overflow.
inline constexpr uint64_t kLongestWaitUs = std::chrono::microseconds(std::chrono::years(1)).count();

// Zero means never.
void SetTimeToLive(tree::Settings& settings, uint64_t ttl_us);
// The same, unless the cluster would then expire sooner than it does now.
void ExtendTimeToLive(tree::Settings& settings, uint64_t ttl_us);

absl::StatusOr<tree::Settings> SettingsFrom(const v1::Settings& settings,
                                            const tree::Node* parent = nullptr);
GroupPlacer::PlacementRequest PlacementRequestFor(tree::Node like, uint32_t count,
                                                  const v1::Settings& asked,
                                                  const tree::Settings& settings);
absl::StatusOr<uint32_t> MachineIndex(const tree::Node& node, const std::string& machine);

v1::Cluster Describe(const tree::Tree& tree, const tree::Node& node);
// It may have been pruned since it was recorded, and even collected.
v1::Cluster Describe(const tree::Tree& tree, const tree::ClusterId& id);
v1::Moment Describe(const tree::Position& position);
// An error if the group is not what `request` asks for, because its id was used for another.
absl::StatusOr<v1::ForkReply> DescribeFork(const tree::TreeView& journal,
                                           const v1::ForkRequest& request,
                                           const tree::Group& group);

}  // namespace coppice::api
