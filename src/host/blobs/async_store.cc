#include "host/blobs/async_store.h"

#include <absl/strings/str_join.h>

#include "base/cause.h"
#include "host/rpc/loop.h"
#include "pages/hash.h"
#include "store/checkpoints.h"

namespace coppice {
namespace {

// A peer that has just started reads a checkpoint's branches before it can answer.
constexpr std::chrono::seconds kAskLimit{5};
constexpr std::chrono::seconds kVerifyLimit{60};
constexpr std::chrono::seconds kRememberFound{1};

absl::StatusOr<std::string> AsRecorded(const absl::StatusOr<Hash>& hash) {
  RETURN_IF_ERROR(hash.status());
  return std::string(HashBytes(*hash));
}

}  // namespace

AsyncStore::Hold AsyncStore::TakeHold() { return store_->TakeHold(); }

AsyncStore::Hold AsyncStore::TakeHoldToWrite() {
  make_room_();
  return TakeHold();
}

absl::StatusOr<std::string> AsyncStore::Put(std::string bytes) {
  return AsRecorded(Blocking([&] { return PutBytes(*store_, std::move(bytes)); }));
}

absl::StatusOr<std::string> AsyncStore::Get(const std::string& hash) {
  ASSIGN_OR_RETURN(const Hash parsed, ParseHash(hash));
  absl::StatusOr<std::string> bytes = Blocking([&] { return GetBytes(fleet_, parsed); });
  if (!absl::IsDataLoss(bytes.status())) return bytes;
  RETURN_IF_ERROR(Find(hash).status());
  bytes = Blocking([&] { return GetBytes(fleet_, parsed); });
  return absl::IsDataLoss(bytes.status()) ? ExplainLoss(hash, bytes.status()) : bytes;
}

absl::Status AsyncStore::ExplainLoss(const std::string& hash, const absl::Status& loss) {
  found_.erase(hash);
  RETURN_IF_ERROR(Find(hash).status());
  if (Has(hash)) return loss;
  return absl::UnavailableError(
      fmt::format("{}, though another host has it", std::string(loss.message())));
}

bool AsyncStore::Has(const std::string& hash) {
  const absl::StatusOr<Hash> parsed = ParseHash(hash);
  return parsed.ok() && Blocking([&] { return store_->Find(*parsed); }).ok();
}

absl::StatusOr<peer::Copies> AsyncStore::Ask(const std::string& host,
                                             std::span<const std::string> hashes, bool patient) {
  peer::Objects request;
  request.mutable_roots()->Add(hashes.begin(), hashes.end());
  return peers_.Call(host, &PeerStub::AsyncFindCopies, request,
                     {.limit = kAskLimit, .patient = patient});
}

absl::StatusOr<std::vector<bool>> AsyncStore::HasOn(const std::string& host,
                                                    std::span<const std::string> hashes,
                                                    bool patient) {
  ASSIGN_OR_RETURN(const peer::Copies reply, Ask(host, hashes, patient));
  std::vector<bool> whole(reply.whole().begin(), reply.whole().end());
  whole.resize(hashes.size());
  return whole;
}

bool AsyncStore::VerifyHere(const std::string& hash, const std::string& base) {
  const auto [entry, is_first] = verifying_.try_emplace(hash, std::make_shared<Verification>());
  const std::shared_ptr<Verification> verification = entry->second;
  if (is_first) {
    const auto parse = [](const auto& bytes) { return HashFromBytes(bytes).value_or(kHoleHash); };
    verification->is_sound =
        Has(hash) && Blocking([&] { return store_->Verify(parse(hash), parse(base)); }).ok();
    verifying_.erase(entry);
    verification->ended.Notify();
  }
  verification->ended.Await([&] { return verification->is_sound.has_value(); });
  return verification->is_sound.value_or(false);
}

std::vector<std::string> AsyncStore::ListUnverified(std::vector<std::string> hashes,
                                                    const std::string& base,
                                                    std::span<const std::string> likely) {
  std::erase_if(hashes, [&](const std::string& hash) { return VerifyHere(hash, base); });
  std::vector<std::string> hosts = peers_.Others();
  std::ranges::stable_partition(
      hosts, [&](const std::string& host) { return std::ranges::count(likely, host) > 0; });
  for (const std::string& host : hosts) {
    const auto may_answer = [&] { return !peers_.IsSuspected(host); };
    if (hashes.empty() || !may_answer()) continue;
    peer::Objects request;
    request.mutable_roots()->Add(hashes.begin(), hashes.end());
    request.set_verify(true);
    request.set_base(base);
    const absl::StatusOr<peer::Copies> reply =
        peers_.Call(host, &PeerStub::AsyncFindCopies, request,
                    {.limit = kVerifyLimit, .still_wanted = may_answer});
    if (!reply.ok() || reply->whole_size() != request.roots_size()) continue;
    hashes.clear();
    for (int i = 0; i < request.roots_size(); ++i) {
      if (!reply->whole(i)) hashes.push_back(request.roots(i));
    }
  }
  for (const std::string& hash : hashes) found_.erase(hash);
  return hashes;
}

Presence AsyncStore::SearchArchives(const std::string& hash) {
  return archives_ != nullptr ? archives_->Search(hash) : Presence::Absent("it is not archived");
}

Presence AsyncStore::Find(const std::string& hash) {
  if (archives_ == nullptr) return FindOnHosts(hash);
  // A peer's copy of an archived object is only a cache, which may go at any moment.
  if (const std::optional<Presence> archived = archives_->FetchIfArchived(hash)) {
    return archived->is_found() ? *archived : archived->Or(FindOnHosts(hash));
  }
  const Presence on_hosts = FindOnHosts(hash);
  return on_hosts.is_found() ? on_hosts : on_hosts.Or(archives_->Search(hash));
}

Presence AsyncStore::FindOnHosts(const std::string& hash) {
  const absl::StatusOr<Hash> parsed = ParseHash(hash);
  if (!parsed.ok()) return Presence::After(parsed.status());
  Presence here = Presence::After(Blocking([&] { return store_->Find(*parsed); }));
  if (here.is_found()) return here;

  const auto turn = finds_.Take(hash);
  std::erase_if(found_,
                [](const auto& found) { return found.second + kRememberFound < WallClock::now(); });
  if (found_.contains(hash)) return Presence::Found();

  // The first that has it will do, so the calls may outlast this one.
  struct Search {
    std::set<std::string> unheard;
    std::set<std::string> failing;
    size_t open_calls = 0;
    std::string holder;
    Condition changed;
  };
  const auto search = std::make_shared<Search>();
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [name, host] : tree.hosts()) {
      if (name != journal_.host().name() && !tree.IsEvacuated(name)) search->unheard.insert(name);
    }
  });
  const std::vector<std::string> others = peers_.Others();
  search->open_calls = others.size();
  for (const std::string& host : others) {
    Spawn([this, search, host, hash] {
      if (const absl::StatusOr<peer::Copies> reply = Ask(host, {&hash, 1}, /*patient=*/true);
          reply.ok()) {
        search->unheard.erase(host);
        if (std::ranges::count(reply->unreadable(), true) > 0) search->failing.insert(host);
        if (std::ranges::count(reply->whole(), true) > 0 && search->holder.empty()) {
          search->holder = host;
        }
      }
      --search->open_calls;
      search->changed.Notify();
    });
  }
  search->changed.Await([&] { return search->open_calls == 0 || !search->holder.empty(); });
  if (!search->holder.empty()) {
    fleet_.sources().Suggest(search->holder);
    found_[hash] = WallClock::now();
    return Presence::Found();
  }

  Presence anywhere = here;
  if (!search->unheard.empty()) {
    anywhere = Presence::Unknown(fmt::format(
        "checkpoint {} is on no host that answers. Bring back {}, or drain those that are gone",
        ToHex(*parsed), absl::StrJoin(search->unheard, ", ")));
  }
  if (!search->failing.empty()) {
    anywhere =
        Presence::Unknown(fmt::format("the disk of {} fails to read checkpoint {}",
                                      absl::StrJoin(search->failing, " and "), ToHex(*parsed)));
  }
  if (others.empty()) return anywhere;
  // Copies that are each damaged may still add up to one.
  return anywhere.Or(Presence::After(PullFromThoseUp(hash, {}).status()));
}

absl::StatusOr<uint64_t> AsyncStore::Pull(const std::string& hash, Pulling how) {
  absl::StatusOr<uint64_t> bytes = PullFromThoseUp(hash, std::move(how));
  return absl::IsDataLoss(bytes.status()) ? AsUnavailable(bytes.status()) : bytes;
}

absl::StatusOr<uint64_t> AsyncStore::PullFromThoseUp(const std::string& hash, Pulling how) {
  ASSIGN_OR_RETURN(const Hash root, ParseHash(hash));
  if (Has(hash)) return 0;
  // A loan must not wait behind the slower pull of a copy. Side by side, they share what arrives.
  const auto turn = pulls_.Take(how.threads > 1 ? hash + " in parallel" : hash);
  const auto slot = pulling_.Take();
  if (how.still_wanted) how.still_wanted = [ask = how.still_wanted] { return OnLoop(ask); };
  return Blocking([&] { return fleet_.Pull({&root, 1}, how); });
}

absl::StatusOr<std::string> AsyncStore::Import(const std::filesystem::path& folder) {
  return AsRecorded(Blocking([&] { return ImportFolder(*store_, folder); }));
}

absl::StatusOr<std::string> AsyncStore::Import(
    const std::map<std::string, std::filesystem::path>& files) {
  return AsRecorded(Blocking([&] { return ImportFiles(*store_, files); }));
}

absl::StatusOr<Hash> ParseHash(const std::string& bytes) {
  if (const std::optional<Hash> hash = HashFromBytes(bytes)) return *hash;
  return absl::DataLossError(fmt::format("a recorded hash has {} bytes", bytes.size()));
}

}  // namespace coppice
