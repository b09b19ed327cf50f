#include "mount/view_resolver.h"

#include "cephfs/backtrace.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "scan/plausibility.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMapNodeBytes = 128;

// Returns the number of bytes that it adds to `values`.
size_t add_prior_values(planner::ObjectChange& change, ViewKind kind, PriorValues& values) {
  const bool is_planned = kind == ViewKind::kPlanned;
  const auto side = is_planned ? &planner::ValueChange::planned : &planner::ValueChange::prior;
  size_t byte_count = 0;
  for (auto& [key, value] : change.omap) {
    byte_count += kMapNodeBytes + key.size() + (value.*side ? (value.*side)->size() : 0);
    values.omap.insert_or_assign(key, std::move(value.*side));
  }
  values.exists = is_planned ? !change.removes_object : change.prior_version.has_value();
  if (change.data) values.data = ((*change.data).*side).value_or("");
  if (change.omap_header) values.omap_header = ((*change.omap_header).*side).value_or("");
  return byte_count;
}

}  // namespace

ViewKind ViewResolver::get_view_kind(InodeNumber directory) {
  if (monitor_ == nullptr) return ViewKind::kCurrent;
  const std::shared_ptr<Plan> plan = monitor_->get_plan();
  if (!plan) return ViewKind::kBeforePlan;
  if (!plan->may_be_unpublished(directory)) return ViewKind::kCurrent;
  return plan->may_be_unswitched(directory) ? unpublished_kind_ : ViewKind::kPlanned;
}

View ViewResolver::get_view(const Node& directory) {
  View view{get_view_kind(directory.inode), directory.inode, directory.directory->frag_tree,
            directory.directory->inode.dir_hash};
  if (view.kind == ViewKind::kPrior) {
    view.frag_tree = get_prior_frag_tree(directory);
  } else if (view.kind != ViewKind::kBeforePlan && monitor_ != nullptr) {
    if (const auto planned = monitor_->get_plan()->find_directory(directory.inode))
      view.frag_tree = planned->frag_tree;
  }
  return view;
}

bool ViewResolver::confirm_view(ViewKind kind, InodeNumber directory) {
  if (kind == ViewKind::kBeforePlan) return monitor_->read_plan() == nullptr;
  if (kind == ViewKind::kPrior && !monitor_->get_plan()->is_unswitched(directory)) return false;
  if (kind != ViewKind::kCurrent) return monitor_->get_plan()->is_unpublished(directory);
  // A rollback may have overwritten a part of a published directory. Then read_plan throws ESTALE.
  if (monitor_ != nullptr && monitor_->get_plan()->find_directory(directory)) monitor_->read_plan();
  return true;
}

std::shared_ptr<const PriorValues> ViewResolver::find_prior_values(ViewKind kind,
                                                                   const store::ObjectId& object,
                                                                   InodeNumber inode, uint64_t index) {
  if (kind != ViewKind::kPrior && kind != ViewKind::kPlanned) return nullptr;
  const std::pair cache_key{kind, object.name};
  if (auto cached = prior_values_.find_value(cache_key)) return std::move(*cached);
  std::shared_ptr<PriorValues> values;
  size_t heap_bytes = 0;
  monitor_->get_plan()->read_changes(inode, index, [&](planner::ObjectChange& change) {
    if (change.object != object) return;
    if (!values) values = std::make_shared<PriorValues>();
    heap_bytes += kMapNodeBytes + add_prior_values(change, kind, *values);
  });
  prior_values_.insert_value(cache_key, values, heap_bytes);
  return values;
}

std::vector<std::string> ViewResolver::list_other_backtraces(InodeNumber inode) {
  if (!has_plan()) return {};
  const std::shared_ptr<Plan> plan = monitor_->get_plan();
  std::vector<std::string> backtraces;
  if (monitor_->has_client_writes()) backtraces = read_logged_backtraces(plan->get_job(), inode);
  plan->read_changes(inode, 0, [&](planner::ObjectChange& change) {
    const auto found = change.xattrs.find(cephfs::kBacktraceXattr);
    if (found == change.xattrs.end()) return;
    for (const std::optional<std::string>& value : {found->second.prior, found->second.planned}) {
      if (value) backtraces.push_back(*value);
    }
  });
  return backtraces;
}

store::ObjectId ViewResolver::get_object(InodeNumber directory, cephfs::Frag frag) {
  if (!is_orphan_directory(directory)) return planner::get_dirfrag_object(metadata_pool_, {directory, frag});
  return get_orphan_directory_object(monitor_->get_plan()->get_job().get_location(), directory);
}

std::optional<cephfs::FragTree> ViewResolver::find_overwritten_frag_tree(
    InodeNumber directory, const publish::DentryPosition& position) {
  const auto values = find_prior_values(ViewKind::kPrior, get_object(position.directory, position.frag),
                                        position.directory, position.frag.value);
  if (!values) return std::nullopt;
  const auto found = values->omap.find(position.omap_key);
  cephfs::Dentry prior;
  if (found == values->omap.end() || !found->second ||
      !scan::try_decode_dentry(*found->second, cephfs::kHeadSnapId, prior) || !prior.is_primary() ||
      prior.store.inode.number != directory) {
    return std::nullopt;
  }
  return std::move(prior.store.frag_tree);
}

// The repaired fragtree is in the parent's dirfrag, which is written early if the mount writes to a healthy
// parent, or if the parent is published for the sake of another subtree.
cephfs::FragTree ViewResolver::get_prior_frag_tree(const Node& directory) {
  const Node* parent = directory.parent.get();
  if (parent == nullptr) return directory.directory->frag_tree;
  const View parent_view = get_view(*parent);
  std::optional<cephfs::FragTree> prior = find_overwritten_frag_tree(
      directory.inode,
      {parent->inode, parent_view.find_frag(directory.name), cephfs::format_dentry_key(directory.name)});
  const std::shared_ptr<Plan> plan = monitor_->get_plan();
  if (!prior && parent_view.kind != ViewKind::kPrior && plan->find_directory(parent->inode)) {
    if (const auto source = plan->find_move_source(directory.inode))
      prior = find_overwritten_frag_tree(directory.inode, *source);
  }
  return prior.value_or(directory.directory->frag_tree);
}

}  // namespace nsrebuild::mount
