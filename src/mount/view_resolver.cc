#include "mount/view_resolver.h"

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"
#include "mount/logged_writes.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMapNodeBytes = 128;

// Returns the number of bytes that it adds to `values`.
size_t add_prior_values(plan::ObjectChange& change, ViewKind kind, PriorValues& values) {
  const bool is_planned = kind == ViewKind::kPlanned;
  const auto side = is_planned ? &plan::ValueChange::planned : &plan::ValueChange::prior;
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
  if (monitor_ == nullptr) return view;
  // The newest plan that the view includes. The fragtree that it has repaired may not have reached the
  // dentry.
  std::shared_ptr<Plan> included_plan;
  if (view.kind == ViewKind::kCurrent || view.kind == ViewKind::kPlanned) {
    included_plan = monitor_->get_plan();
  } else {
    const Plans omitted_plans = list_overlaid_plans(view.kind, directory.inode);
    if (directory.parent && !omitted_plans.empty()) {
      const View parent_view = get_view(*directory.parent);
      for (const std::shared_ptr<Plan>& plan : omitted_plans) {
        if (auto prior = find_prior_frag_tree(plan, directory, parent_view))
          view.frag_tree = std::move(*prior);
      }
    }
    included_plan = find_included_plan(view.kind, omitted_plans);
  }
  if (const auto planned = included_plan ? included_plan->find_directory(directory.inode) : nullptr)
    view.frag_tree = planned->frag_tree;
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
  if (kind == ViewKind::kCurrent) return nullptr;
  if (kind == ViewKind::kPlanned) return read_values({}, monitor_->get_plan(), object, inode, index);
  const Plans omitted_plans = list_overlaid_plans(kind, inode);
  std::shared_ptr<Plan> switched_plan = find_included_plan(kind, omitted_plans);
  if (switched_plan && !switched_plan->may_be_unpublished(inode)) switched_plan = nullptr;
  return read_values(omitted_plans, switched_plan, object, inode, index);
}

void ViewResolver::overlay_logged_writes(const store::ReadRequest& request, store::ReadResult& page) const {
  if (const auto writes = monitor_ != nullptr ? monitor_->get_logged_writes() : nullptr)
    writes->overlay_page(request, page);
}

Plans ViewResolver::list_overlaid_plans(ViewKind kind, InodeNumber directory) {
  Plans plans;
  if (kind == ViewKind::kCurrent || kind == ViewKind::kPlanned) return plans;
  if (kind == ViewKind::kPrior) plans.push_back(monitor_->get_plan());
  for (const std::shared_ptr<Plan>& plan : monitor_->get_replaced_plans()) {
    // The other end of a move may have been published with the switch.
    if (!plan->is_unpublished(directory) || !plan->is_unswitched(directory)) break;
    plans.push_back(plan);
  }
  return plans;
}

std::shared_ptr<Plan> ViewResolver::find_included_plan(ViewKind kind, const Plans& omitted_plans) {
  const size_t index = omitted_plans.size() - (kind == ViewKind::kPrior ? 1 : 0);
  return index < monitor_->get_replaced_plans().size() ? monitor_->get_replaced_plans()[index] : nullptr;
}

std::shared_ptr<const PriorValues> ViewResolver::read_values(const Plans& omitted_plans,
                                                             const std::shared_ptr<Plan>& planned,
                                                             const store::ObjectId& object, InodeNumber inode,
                                                             uint64_t index) {
  if (omitted_plans.empty() && !planned) return nullptr;
  std::pair cache_key{object.name, std::vector<uint64_t>()};
  for (const std::shared_ptr<Plan>& plan : omitted_plans)
    cache_key.second.push_back(plan->get_job().get_number());
  cache_key.second.push_back(planned ? planned->get_job().get_number() : 0);
  if (auto cached = prior_values_.find_value(cache_key)) return std::move(*cached);
  std::shared_ptr<PriorValues> values;
  size_t heap_bytes = 0;
  const auto add_plan = [&](Plan& plan, ViewKind kind) {
    plan.read_changes(inode, index, [&](plan::ObjectChange& change) {
      if (change.object != object) return;
      if (!values) values = std::make_shared<PriorValues>();
      heap_bytes += kMapNodeBytes + add_prior_values(change, kind, *values);
    });
  };
  for (const std::shared_ptr<Plan>& plan : omitted_plans) add_plan(*plan, ViewKind::kPrior);
  if (planned) add_plan(*planned, ViewKind::kPlanned);
  prior_values_.insert_value(cache_key, values, heap_bytes);
  return values;
}

std::vector<std::string> ViewResolver::list_other_backtraces(InodeNumber inode) {
  if (monitor_ == nullptr) return {};
  std::vector<std::string> backtraces;
  const auto add_backtraces = [&](plan::ObjectChange& change) {
    const auto found = change.xattrs.find(cephfs::kBacktraceXattr);
    if (found == change.xattrs.end()) return;
    for (const std::optional<std::string>& value : {found->second.prior, found->second.planned}) {
      if (value) backtraces.push_back(*value);
    }
  };
  if (const std::shared_ptr<Plan> plan = monitor_->get_plan()) {
    if (monitor_->has_client_writes()) backtraces = read_logged_backtraces(plan->get_job(), inode);
    plan->read_changes(inode, 0, add_backtraces);
  } else {
    // The view includes the directories that these plans have switched.
    for (const std::shared_ptr<Plan>& replaced_plan : monitor_->get_replaced_plans())
      replaced_plan->read_changes(inode, 0, add_backtraces);
  }
  return backtraces;
}

store::ObjectId ViewResolver::get_object(InodeNumber directory, cephfs::Frag frag) {
  if (!is_orphan_directory(directory)) return planner::get_dirfrag_object(metadata_pool_, {directory, frag});
  const size_t job_index = get_orphan_job_index(directory);
  const std::shared_ptr<Plan> plan =
      job_index == 0 ? monitor_->get_plan() : monitor_->get_replaced_plans().at(job_index - 1);
  return get_orphan_directory_object(plan->get_job().get_location(), directory);
}

// A plan has the orphans of the jobs before it in its stray directories.
std::vector<NodePtr> ViewResolver::list_orphan_directories(InodeNumber inode) {
  if (monitor_ == nullptr) return {};
  if (has_plan()) return {make_orphan_directory_node(inode)};
  std::vector<NodePtr> directories;
  for (size_t job_index = 1; job_index <= monitor_->get_replaced_plans().size(); ++job_index)
    directories.push_back(make_orphan_directory_node(inode, job_index));
  return directories;
}

std::optional<cephfs::FragTree> ViewResolver::find_overwritten_frag_tree(
    const std::shared_ptr<Plan>& plan, InodeNumber directory, const publish::DentryPosition& position) {
  const auto values = read_values({plan}, nullptr, get_object(position.directory, position.frag),
                                  position.directory, position.frag.value);
  if (!values) return std::nullopt;
  const auto found = values->omap.find(position.omap_key);
  cephfs::Dentry prior;
  if (found == values->omap.end() || !found->second ||
      !evidence::try_decode_dentry(*found->second, cephfs::kHeadSnapId, prior) || !prior.is_primary() ||
      prior.store.inode.number != directory) {
    return std::nullopt;
  }
  return std::move(prior.store.frag_tree);
}

// The repaired fragtree is in the parent's dirfrag, which is written early if the mount writes to a healthy
// parent, or if the parent is published for the sake of another subtree.
std::optional<cephfs::FragTree> ViewResolver::find_prior_frag_tree(const std::shared_ptr<Plan>& plan,
                                                                   const Node& directory,
                                                                   const View& parent_view) {
  const Node* parent = directory.parent.get();
  std::optional<cephfs::FragTree> prior = find_overwritten_frag_tree(
      plan, directory.inode,
      {parent->inode, parent_view.find_frag(directory.name), cephfs::format_dentry_key(directory.name)});
  if (prior || !plan->find_directory(parent->inode)) return prior;
  const bool is_parent_old =
      std::ranges::count(list_overlaid_plans(parent_view.kind, parent->inode), plan) > 0;
  const auto source = is_parent_old ? std::nullopt : plan->find_move_source(directory.inode);
  return source ? find_overwritten_frag_tree(plan, directory.inode, *source) : std::nullopt;
}

}  // namespace nsrebuild::mount
