// A new root of the tree starts from a checkpoint: an environment's, a cluster's, or one made of an
// export.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "base/fault_point.h"
#include "base/file.h"
#include "base/size.h"
#include "host/api/api.h"
#include "host/api/backup.h"
#include "host/api/create_forwarding.h"
#include "host/api/named_environments.h"
#include "host/api/outside_state.h"
#include "host/api/pending_group.h"
#include "host/api/request_ids.h"
#include "host/api/upload.h"
#include "host/api/users.h"
#include "host/api/views.h"
#include "host/blobs/replicator.h"
#include "host/cluster/listener_list.h"
#include "host/cold/thawer.h"
#include "host/outside/reach.h"
#include "host/placement/group_placer.h"
#include "host/placement/load_monitor.h"
#include "host/recovery/checkpointer.h"
#include "host/recovery/environments.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "host/rpc/stream_slots.h"
#include "machine/version.h"
#include "page_files/page_files.h"
#include "store/hash_list.h"
#include "tree/versions.h"

namespace coppice::api {
namespace {

namespace fs = std::filesystem;

// The same error, naming the client's folder instead of our copy of it.
absl::Status AsClientsError(const absl::Status& status, v1::Error::Reason reason,
                            const Upload& upload, const std::string& name) {
  return Refusal(reason, absl::StrReplaceAll(status.message(), {{upload.folder().string(), name}}));
}

// What a request chooses about an environment.
struct Variant {
  MachineVersion version = 0;
  std::optional<Architecture> architecture;
  std::string user;
};

absl::StatusOr<Variant> VariantFor(const v1::CreateRequest& request) {
  Variant variant;
  variant.user = request.settings().user();
  variant.version =
      request.machine_version() != 0 ? request.machine_version() : kNewestMachineVersion;
  RETURN_IF_ERROR(WithContext(CheckMachineVersion(variant.version), "cannot create the cluster"));
  if (!request.arch().empty()) {
    ASSIGN_OR_RETURN(variant.architecture, ParseArchitecture(request.arch()));
  }
  return variant;
}

absl::StatusOr<tree::Environment> FromBundled(const CreateParts& host, const std::string& name,
                                              const Variant& variant,
                                              const Environments::Progress& progress, Call& call) {
  ASSIGN_OR_RETURN(Environment environment, Blocking([&]() -> absl::StatusOr<Environment> {
                     ASSIGN_OR_RETURN(const fs::path folder, FindBundledEnvironment(name));
                     return ReadEnvironment(folder, variant.architecture);
                   }));
  environment.config.set_machine_version(variant.version);
  const auto downloads = [](const Environment::Step& step) { return step.gateway.has_value(); };
  if (std::ranges::any_of(environment.steps, downloads)) environment.user = variant.user;
  return host.environments.Prepare(std::shared_ptr(host.engine), environment,
                                   /*cache_stages=*/false, progress, call);
}

absl::StatusOr<tree::Environment> FromFolder(const CreateParts& host, const Upload& upload,
                                             const std::string& name, const Variant& variant,
                                             const Environments::Progress& progress, Call& call) {
  const auto is_wanted = [&] { return OnLoop([&] { return !call.abandoned(); }); };
  absl::StatusOr<Environment> environment =
      Blocking([&] { return ReadEnvironment(upload.folder(), variant.architecture, is_wanted); });
  if (absl::IsUnavailable(environment.status()) || absl::IsCancelled(environment.status())) {
    return environment.status();
  }
  if (!environment.ok()) {
    return AsClientsError(environment.status(), v1::Error::BAD_ENVIRONMENT, upload, name);
  }
  for (const Environment::Step& step : environment->steps) {
    if (!step.gateway) continue;
    const absl::Status known = host.reach.Expand(step.gateway->rules.allow()).status();
    if (known.ok()) continue;
    return AsClientsError(WithContext(known, step.origin), v1::Error::BAD_ENVIRONMENT, upload,
                          name);
  }
  environment->name = fs::path(name).filename();
  environment->config.set_machine_version(variant.version);
  environment->user = variant.user;
  absl::StatusOr<tree::Environment> prepared = host.environments.Prepare(
      std::shared_ptr(host.engine), *environment, /*cache_stages=*/true, progress, call);
  if (!prepared.ok()) {
    return AsClientsError(prepared.status(), ToError(prepared.status()).reason(), upload, name);
  }
  prepared->set_name(environment->name);
  return prepared;
}

absl::StatusOr<std::string> ImportWithinBudget(const CreateParts& host, const Upload& upload) {
  const uint64_t bytes = Blocking([&] { return BytesHeldToRead(upload.folder()); });
  RETURN_IF_ERROR(CheckMayHold(host, bytes));
  if (bytes <= kSmallImportBytes) return host.storage.Import(upload.folder());
  const auto slot = host.large_imports.Take();
  return host.storage.Import(upload.folder());
}

// Takes a list out of the folder, since it is no part of a cluster. Earlier releases wrote none.
absl::StatusOr<std::optional<std::string>> TakeList(const Upload& upload, const char* name) {
  const fs::path path = upload.folder() / name;
  std::error_code error;
  const uint64_t size_bytes = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return std::nullopt;
  if (error) return FileError(error.value(), "read", path);
  if (size_bytes > kMaxBlobBytes) return FileError(EFBIG, "read", path);
  ASSIGN_OR_RETURN(std::string list, ReadFile(path));
  fs::remove(path, error);
  return list;
}

absl::Status CheckHashes(BlobStore& store, const std::string& manifest, MachineVersion version,
                         const std::optional<std::string>& hashes,
                         const std::optional<std::string>& listeners) {
  // Some releases that could export an earlier version wrote no list.
  constexpr MachineVersion kFirstThatAlwaysHasHashes = 5;
  if (!hashes && version < kFirstThatAlwaysHasHashes) return absl::OkStatus();
  if (!hashes) {
    return absl::InvalidArgumentError(fmt::format(
        "the file {} is missing, so the others cannot be checked. If that was meant, {}",
        kHashListName, kHowToSkipHashes));
  }
  ASSIGN_OR_RETURN(const std::string list, TakeHashLine(*hashes, kListenerListName, listeners));
  ASSIGN_OR_RETURN(const Hash root, ParseHash(manifest));
  return CheckHashList(store, root, list);
}

absl::StatusOr<engine::Reply> LoadOnce(const CreateParts& host, const std::string& manifest) {
  const CutHandle cut(host.engine);
  engine::Request load;
  load.mutable_load()->set_cut(cut.id());
  load.mutable_load()->set_checkpoint(manifest);
  return cut.engine()->Call(std::move(load));
}

// Describes a saved state as the beginning of a history. `remembered` has only its tasks.
absl::StatusOr<tree::Environment> WithNoPast(const CreateParts& host, const std::string& name,
                                             const std::string& manifest,
                                             const engine::Reply& loaded,
                                             const LoadedCut& remembered) {
  tree::Environment source;
  source.set_name(name);
  *source.mutable_machines() = loaded.machines();
  tree::Checkpoint& checkpoint = *source.mutable_checkpoint();
  checkpoint.set_manifest(manifest);
  *checkpoint.mutable_position() = ToRecord(loaded.position());
  checkpoint.set_machine_version(tree::VersionTag(loaded.machine_version()));
  checkpoint.set_architecture(loaded.architecture());
  RETURN_IF_ERROR(SaveTasks(host.storage, remembered, checkpoint));
  return source;
}

absl::StatusOr<tree::Environment> FromExport(const CreateParts& host, const Upload& upload,
                                             const std::string& name, bool is_unchecked) {
  const auto not_an_export = [&](const absl::Status& why) {
    if (absl::IsResourceExhausted(why) || absl::IsUnavailable(why)) return why;
    return AsClientsError(
        WithContext(why, name + " is not a whole export, or not one for this build"),
        v1::Error::INVALID_REQUEST, upload, name);
  };
  const auto list = Blocking([&] { return TakeList(upload, kHashListName); });
  if (!list.ok()) return not_an_export(list.status());
  const auto listeners = Blocking([&] { return TakeList(upload, kListenerListName); });
  if (!listeners.ok()) return not_an_export(listeners.status());
  // An export with nothing to list has no such file.
  if (*listeners && absl::StripAsciiWhitespace(**listeners).empty()) {
    return not_an_export(
        absl::InvalidArgumentError(fmt::format("the file {} is empty", kListenerListName)));
  }
  const absl::StatusOr<std::string> manifest = ImportWithinBudget(host, upload);
  if (!manifest.ok()) return not_an_export(manifest.status());

  const absl::StatusOr<engine::Reply> loaded = LoadOnce(host, *manifest);
  if (!loaded.ok()) return not_an_export(loaded.status());
  // After the load, which can say more exactly what is wrong.
  if (!is_unchecked) {
    const absl::Status same = Blocking([&] {
      return CheckHashes(host.storage.fleet(), *manifest, loaded->machine_version(), *list,
                         *listeners);
    });
    if (!same.ok()) return not_an_export(same);
  }
  const auto tasks = TasksOfListenerList(listeners->value_or(""), loaded->machines_size());
  if (!tasks.ok()) return not_an_export(tasks.status());
  return WithNoPast(host, fs::path(name).filename(), *manifest, *loaded, {.tasks = *tasks});
}

// The caller must have a hold.
absl::StatusOr<tree::Environment> FromCluster(const CreateParts& host, const tree::ClusterId& id,
                                              const Call& call) {
  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(id));
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster, host.cluster_table.Get(id, call.still_wanted()));
  const absl::StatusOr<tree::Checkpoint> taken = host.checkpointer.TakeForReading(cluster);
  RETURN_IF_ERROR(RecoverIfDamaged(host, {&id, 1}, taken.status()));
  const auto tasks = host.replayer.LoadTasks(*taken);
  RETURN_IF_ERROR(RecoverIfDamaged(host, {}, tasks.status()));
  const absl::StatusOr<engine::Reply> loaded = LoadOnce(host, taken->manifest());
  RETURN_IF_ERROR(RecoverIfDamaged(host, {}, loaded.status()));
  ASSIGN_OR_RETURN(auto listeners,
                   TasksOfListenerList(MakeListenerList(*tasks), loaded->machines_size()));
  return WithNoPast(host, node.environment(), taken->manifest(), *loaded,
                    {.tasks = std::move(listeners)});
}

// The messages that carry a client's folder. Their stream ends alike whether the folder is whole,
// the client has gone, or a message could not be parsed, so ask CheckWhole before using it.
class FolderStream {
 public:
  FolderStream(const Reader<v1::CreateRequest>& read, const Call& call)
      : read_(read), call_(call) {}

  bool Read(v1::CreateRequest& piece) {
    piece.Clear();
    if (read_(piece)) {
      digest_.Add(piece.chunk());
      contents_.Add(piece.chunk());
      return true;
    }
    // A failed parse leaves what it had read so far.
    if (piece.ByteSizeLong() != 0) unreadable_path_ = piece.chunk().path();
    return false;
  }

  absl::Status CheckWhole() const {
    if (call_.abandoned()) return absl::CancelledError("the client has gone");
    if (!unreadable_path_) return absl::OkStatus();
    return Refuse(v1::Error::INVALID_REQUEST,
                  "cannot read the folder's file '{}'. Its name must be UTF-8",
                  PrintableText(*unreadable_path_));
  }

  uint64_t digest() { return digest_.Finish(); }
  uint64_t contents_digest() { return contents_.Finish(); }

 private:
  const Reader<v1::CreateRequest>& read_;
  const Call& call_;
  FolderDigest digest_;
  ContentsDigest contents_;
  std::optional<std::string> unreadable_path_;
};

// It takes `hold` only once the upload has ended, since a client may stall for any length of time.
absl::StatusOr<tree::Environment> SourceOf(const CreateParts& host,
                                           const v1::CreateRequest& request, FolderStream& folder,
                                           const Environments::Progress& progress, Call& call,
                                           AsyncStore::Hold& hold) {
  ASSIGN_OR_RETURN(const Variant variant, VariantFor(request));
  if (request.has_bundled()) {
    hold = host.storage.TakeHoldToWrite();
    if (!Blocking([&] { return FindBundledEnvironment(request.bundled()); }).ok()) {
      return FromKept(host, request);
    }
    return FromBundled(host, request.bundled(), variant, progress, call);
  }
  if (request.has_saved()) {
    hold = host.storage.TakeHoldToWrite();
    return FromSaved(host, request.saved());
  }
  if (request.has_cluster()) {
    hold = host.storage.TakeHoldToWrite();
    return FromCluster(host, request.cluster(), call);
  }
  if (request.source_case() == v1::CreateRequest::SOURCE_NOT_SET) {
    return Refuse(v1::Error::INVALID_REQUEST, "name an environment to create");
  }
  Upload upload(host.uploads);
  RETURN_IF_ERROR(upload.Receive([&](v1::CreateRequest& piece) { return folder.Read(piece); }));
  RETURN_IF_ERROR(folder.CheckWhole());
  hold = host.storage.TakeHoldToWrite();
  if (request.has_export_folder()) {
    return FromExport(host, upload, request.export_folder(), request.unchecked());
  }
  return FromFolder(host, upload, request.environment_folder(), variant, progress, call);
}

// The new checkpoint shares nearly all its pages with the old. The caller must have a hold.
absl::Status AddSpareTo(const CreateParts& host, tree::Environment& from, const std::string& name) {
  LoadedCut cut{.cut = std::make_shared<CutHandle>(host.engine)};
  engine::Request load;
  load.mutable_load()->set_cut(cut.cut->id());
  load.mutable_load()->set_checkpoint(from.checkpoint().manifest());
  load.mutable_load()->set_input_count(from.checkpoint().position().inputs());
  load.mutable_load()->set_spare(name);
  ASSIGN_OR_RETURN(const engine::Reply loaded, cut.cut->engine()->Call(std::move(load)));
  cut.position = ToRecord(loaded.position());
  const std::string tasks = from.checkpoint().tasks();
  ASSIGN_OR_RETURN(*from.mutable_checkpoint(), Save(cut, /*background=*/false));
  from.mutable_checkpoint()->set_tasks(tasks);
  from.add_machines(name);
  return absl::OkStatus();
}

absl::StatusOr<tree::Group> StartRoot(const CreateParts& host, const v1::CreateRequest& request,
                                      tree::Environment from, uint64_t folder_digest,
                                      uint64_t contents_digest, const tree::Attempt& attempt) {
  const AsyncStore::Hold hold = host.storage.TakeHold();
  ASSIGN_OR_RETURN(tree::Settings settings, SettingsFrom(request.settings()));
  RETURN_IF_ERROR(host.router.CatchUpToGrant(request.settings().ttl_us()));
  // Even an environment is claimed, since its own record may be replaced at any moment.
  ASSIGN_OR_RETURN(
      const Replicator::Spread spread,
      host.replicator.Replicate(tree::RootsOf(from.checkpoint()), Replicator::Need::kMostCopies));
  from.mutable_checkpoint()->mutable_hosts()->Assign(spread.hosts.begin(), spread.hosts.end());
  ASSIGN_OR_RETURN(const LoadedCut cut,
                   host.replayer.Load(std::shared_ptr(host.engine), from.checkpoint()));
  Warm(cut);
  tree::Node like;
  *like.mutable_machines() = from.machines();
  like.set_memory_bytes(cut.memory_bytes);
  like.set_machine_version(from.checkpoint().machine_version());
  like.set_architecture(from.checkpoint().architecture());
  host.load_monitor.SetFirstCharge(like, 1, settings);
  RETURN_IF_ERROR(CheckQuotaAhead(host, settings.user(), tree::UsageOf(settings)));
  auto placement = PlacementRequestFor(like, 1, request.settings(), settings);
  placement.is_in_ram_here = true;
  ASSIGN_OR_RETURN(GroupPlacer::GroupReservation room, host.placer.Find(placement));
  PendingGroup root(host.cluster_table, settings);
  RETURN_IF_ERROR(root.StartFrom(std::move(room), cut));
  FaultPoint("create.reserved");

  const auto& [id, owner] = root.members()[0];
  const tree::CreateRequest record{request.request_id(),
                                   id,
                                   from,
                                   settings,
                                   cut.memory_bytes,
                                   owner,
                                   DigestOf(request),
                                   folder_digest,
                                   attempt,
                                   contents_digest};
  ASSIGN_OR_RETURN(tree::Group group, WithEtcd([&] { return host.journal.Create(record); }));
  FaultPoint("create.recorded");
  root.Launch(group);
  return group;
}

absl::Status CreateHere(const CreateParts& host, const v1::CreateRequest& request,
                        FolderStream& folder, const Writer<v1::CreateReply>& write, Call& call) {
  const Environments::Progress progress = [&](const std::string& line) {
    v1::CreateReply reply;
    reply.set_progress(PrintableText(line));
    write(reply);
  };

  const auto turn = host.requests.Take(request.request_id());
  // A repeat that names no source only asks what the first request made.
  const bool has_source = request.source_case() != v1::CreateRequest::SOURCE_NOT_SET;
  ASSIGN_OR_RETURN(std::optional<tree::Group> group,
                   FindEarlier(host.journal, call.attempt(), request.request_id(),
                               tree::Group::CREATE, has_source ? DigestOf(request) : 0));
  if (group && has_source && group->folder_digest() != 0) {
    for (v1::CreateRequest piece; folder.Read(piece);) continue;
    RETURN_IF_ERROR(folder.CheckWhole());
  } else if (!group) {
    RETURN_IF_ERROR(CheckQuotaAhead(host, request.settings().user(), {.clusters = 1}));
    const auto slot = host.creates.Take(call);
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    AsyncStore::Hold hold;
    ASSIGN_OR_RETURN(tree::Environment from, SourceOf(host, request, folder, progress, call, hold));
    if (!request.spare().empty()) RETURN_IF_ERROR(AddSpareTo(host, from, request.spare()));
    if (call.abandoned()) return absl::CancelledError("the client has gone");
    const auto start = [&host, request, from, digest = folder.digest(),
                        all = folder.contents_digest(), attempt = call.attempt()] {
      return StartRoot(host, request, from, digest, all, attempt);
    };
    ASSIGN_OR_RETURN(group, WhileJournalAnswers(host.journal, start));
  }
  if (has_source && (!tree::DigestsMatch(group->folder_digest(), folder.digest()) ||
                     !tree::DigestsMatch(group->contents_digest(), folder.contents_digest()))) {
    return tree::RequestIdReused(request.request_id());
  }
  v1::CreateReply reply;
  // A repeat may come long after the cluster was made.
  RETURN_IF_ERROR(host.thawer.WhileThawed({.ids = {group->members(0)}}, [&] {
    *reply.mutable_cluster() = host.journal.Read(
        [&](const tree::Tree& tree) { return Describe(tree, group->members(0)); });
    return absl::OkStatus();
  }));
  write(reply);
  return absl::OkStatus();
}

}  // namespace

absl::Status Create(const CreateParts& host, const Reader<v1::CreateRequest>& read,
                    const Writer<v1::CreateReply>& write, Call& call) {
  v1::CreateRequest request;
  if (!read(request)) return Refuse(v1::Error::INVALID_REQUEST, "the request is empty");
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(host.router.CatchUp());
  FolderStream folder(read, call);
  const auto next_piece = [&](v1::CreateRequest& piece) -> absl::StatusOr<bool> {
    if (folder.Read(piece)) return true;
    RETURN_IF_ERROR(folder.CheckWhole());
    return false;
  };
  const auto here = [&] { return CreateHere(host, request, folder, write, call); };
  const auto there = [&](const std::string& other, const Peers::Terms& terms) {
    return ForwardCreate(host, other, request, next_piece, write, call, terms.still_wanted);
  };
  if (request.has_cluster()) {
    return host.thawer.WhileThawed({.ids = {request.cluster()}}, [&] {
      return host.router.Follow({&request.cluster(), 1}, call, here, there);
    });
  }
  const std::string other = HostToCreateFor(host, request, call);
  return other.empty() ? here() : there(other, {.still_wanted = call.still_wanted()});
}

}  // namespace coppice::api
