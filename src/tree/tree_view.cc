#include "tree/tree_view.h"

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

}  // namespace coppice::tree
