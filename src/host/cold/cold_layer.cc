#include "host/cold/cold_layer.h"

namespace coppice {

using namespace std::chrono_literals;

ColdLayer::ColdLayer(RpcLayer& rpc, BlobLayer& blobs, RecoveryLayer& recovery,
                     std::unique_ptr<Bucket> bucket)
    : rpc_(rpc),
      blobs_(blobs),
      recovery_(recovery),
      objects(rpc_.journal, writes_, blobs_.storage, blobs_.copies, std::move(bucket)) {
  // Even a host that was given no store must not take what is there for lost.
  blobs_.storage.UseArchives(objects);
  if (objects.is_given()) recovery_.archive = std::bind_front(&Freezer::Archive, &freezer);
  recovery_.notes.UseColdNotes(std::bind_front(&ColdLayer::AddColdNotes, this));
}

absl::StatusOr<std::set<tree::ClusterId>> ColdLayer::AddColdNotes(tree::JournalNotes& notes,
                                                                  const tree::Authors& present) {
  tree::ColdNotesMerger merger(notes, present);
  if (merger.is_needed()) {
    RETURN_IF_ERROR(objects.Rejoin(notes.objects_name()));
    RETURN_IF_ERROR(objects.ReadNotesInto(merger));
    RETURN_IF_ERROR(thawer.ThawDespiteLoss(merger.changed()));
  }
  return merger.changed();
}

// A fleet that seems to have no folder in the store may have one that only this host's notes name.
absl::Status ColdLayer::Join() {
  if (thawer.MayHaveCold()) return absl::OkStatus();
  RETURN_IF_ERROR(recovery_.notes.ReadLeads().status());
  return objects.Join();
}

absl::Status ColdLayer::Collect() {
  return objects.Collect([this] {
    const absl::Status noted = recovery_.notes.Save();
    return absl::IsResourceExhausted(noted) ? absl::OkStatus() : noted;
  });
}

void ColdLayer::StartJobs(Jobs& jobs) {
  if (!objects.is_given()) return;
  jobs.Every("joining the object store", 1s, [this] { return Join(); });
  jobs.Every("making clusters cold", 1s,
             [this] { return freezer.FreezeDue([this] { return !rpc_.is_stopping; }); });
  jobs.Every("archiving environments", 1s, [this] { return freezer.ArchiveUnusedEnvironments(); });
  jobs.Every("deleting from the object store", 1s, [this] { return Collect(); });
  jobs.Every("dropping fetched objects", 1s, [this] { objects.DropOldFetches(); });
}

void ColdLayer::AddCounters(Counters& counters) {
  if (!objects.is_given()) return;
  counters["cold_clusters"] =
      rpc_.journal.Read([](const tree::Tree& tree) { return tree.cold_clusters(); });
  counters["mirrored_clusters"] =
      rpc_.journal.Read([](const tree::Tree& tree) { return tree.nodes().size(); });
  counters["clusters_frozen"] = freezer.frozen();
  counters["clusters_thawed"] = thawer.thawed();
  counters["objects_written"] = objects.written();
  counters["objects_fetched"] = objects.fetched();
}

}  // namespace coppice
