#include "tree/tree_view.h"

#include <thread>

#include "tree/authors.h"
#include "tree/fleet_id.h"
#include "tree/journal_parts.h"

namespace coppice::tree {

TreeView::TreeView() = default;
TreeView::~TreeView() = default;

Mutex& TreeView::tree_mutex() const { return parts_->mirror->mutex(); }
const Tree& TreeView::tree() const { return parts_->mirror->tree(); }
const Host& TreeView::host() const { return parts_->registration->host(); }
absl::Status TreeView::Health() const { return parts_->writer->Health(); }

bool TreeView::HasEtcdLostWrites() const { return parts_->witness->has_found_loss(); }

bool TreeView::IsJanitor() const { return parts_->IsJanitor(); }

EtcdSpace TreeView::space() const { return parts_->space.space(); }

int64_t TreeView::revision() const { return parts_->mirror->revision(); }

int64_t TreeView::latest_revision() const {
  return std::max(revision(), parts_->etcd.latest_revision());
}

uint64_t TreeView::transactions() const { return parts_->writer->transactions(); }

std::optional<int64_t> TreeView::RevisionAfter(uint64_t transactions) const {
  return parts_->writer->RevisionAfter(transactions);
}

absl::Status TreeView::CatchUp() {
  return parts_->Patiently([&] { return parts_->mirror->CatchUp(); }).status();
}

void TreeView::SleepThread(std::chrono::steady_clock::duration duration) {
  std::this_thread::sleep_for(duration);
}

void TreeView::ReadInSteps(absl::FunctionRef<bool(const Tree&)> step, Sleeper sleep) const {
  // The mutex is not fair, so a thread that waits for it needs time to wake up.
  while (Read(step)) sleep(std::chrono::microseconds(200));
}

void TreeView::ReadEachNode(absl::FunctionRef<void(const Tree&, const Node&)> visit) const {
  ClusterId last;
  ReadInSteps([&](const Tree& tree) {
    const std::vector<const Node*> slice = tree.SliceAfter(last);
    for (const Node* node : slice) visit(tree, *node);
    if (!slice.empty()) last = slice.back()->id();
    return slice.size() == Tree::kSlice;
  });
}

std::vector<std::string> TreeView::ListStoreRoots(Sleeper sleep) const {
  std::vector<std::string> roots;
  roots.reserve(Read([](const Tree& tree) { return tree.store_roots().size(); }) * 9 / 8);
  ReadInSteps([&](const Tree& tree) { return tree.store_roots().AppendSlice(roots); }, sleep);
  return roots;
}

absl::StatusOr<Node> TreeView::Get(const ClusterId& id) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, tree().FindLive(id));
  return *node;
}

absl::StatusOr<Node> TreeView::Get(const Life& life) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, FindLive(tree(), life));
  return *node;
}

absl::StatusOr<Life> TreeView::LifeNow(const ClusterId& id) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, tree().FindLive(id));
  return LifeOf(*node);
}

absl::Status TreeView::CheckNotReplaced(const Life& life) const {
  Lock lock(tree_mutex());
  if (Find(tree(), life) == tree().Find(life.id)) return absl::OkStatus();
  return FindLive(tree(), life).status();
}

Attempt TreeView::NewAttempt() const {
  return {.host = parts_->name(),
          .revision = revision(),
          .timely_until = std::chrono::steady_clock::now() + Attempt::kTimelyFor};
}

absl::Status TreeView::CheckAttempt(const Attempt& attempt) const {
  Writes none;
  return Read([&](const Tree& tree) { return tree::CheckAttempt(tree, attempt, none); });
}

absl::StatusOr<std::string> TreeView::FleetId() { return ReadFleetId(parts_->etcd); }

absl::StatusOr<Authors> TreeView::ReadAuthors() {
  return parts_->Patiently([&] { return tree::ReadAuthors(parts_->etcd); });
}

absl::StatusOr<std::map<std::string, int64_t>> TreeView::ReadSignedRevisions() {
  return parts_->Patiently([&] { return tree::ReadSignedRevisions(parts_->etcd); });
}

}  // namespace coppice::tree
