#include "mount/job_view_resolver.h"

#include <fmt/format.h>

#include "evidence/plausibility.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMapNodeBytes = 128;

// Returns the number of bytes that it adds to `values`.
size_t add_prior_values(plan::ObjectChange& change, tree::PriorValues& values) {
  size_t byte_count = 0;
  for (auto& [key, value] : change.omap) {
    byte_count += kMapNodeBytes + key.size() + (value.prior ? value.prior->size() : 0);
    values.omap.insert_or_assign(key, std::move(value.prior));
  }
  values.exists = change.prior_version.has_value();
  if (change.data) values.data = change.data->prior.value_or("");
  if (change.omap_header) values.omap_header = change.omap_header->prior.value_or("");
  return byte_count;
}

}  // namespace

tree::ViewKind JobViewResolver::get_view_kind(InodeNumber directory) {
  const std::shared_ptr<publish::PlanReader> plan = monitor_.get_plan();
  if (!plan) return tree::ViewKind::kBeforePlan;
  return plan->may_be_unpublished(directory) ? tree::ViewKind::kPrior : tree::ViewKind::kCurrent;
}

tree::View JobViewResolver::get_view(const Node& directory) {
  tree::View view = tree::ViewResolver::get_view(directory);
  const Plans omitted_plans = list_omitted_plans(view.kind, directory.inode);
  for (const std::shared_ptr<publish::PlanReader>& plan : omitted_plans) {
    if (auto prior = find_prior_frag_tree(plan, directory)) view.frag_tree = std::move(*prior);
  }
  // The newest plan that the view includes. The fragtree that it has repaired may not have reached the
  // dentry.
  std::shared_ptr<publish::PlanReader> included_plan;
  if (view.kind == tree::ViewKind::kCurrent) {
    included_plan = monitor_.get_plan();
  } else if (const size_t index = omitted_plans.size() - (view.kind == tree::ViewKind::kPrior ? 1 : 0);
             index < replaced_plans_.size()) {
    included_plan = replaced_plans_[index];
  }
  if (const auto planned = included_plan ? included_plan->find_directory(directory.inode) : nullptr)
    view.frag_tree = planned->frag_tree;
  return view;
}

bool JobViewResolver::confirm_view(tree::ViewKind kind, InodeNumber directory) {
  if (kind == tree::ViewKind::kBeforePlan) return monitor_.read_plan() == nullptr;
  if (kind == tree::ViewKind::kPrior) return monitor_.get_plan()->is_unpublished(directory);
  // A rollback may have overwritten a part of a published directory. Then read_plan throws ESTALE.
  if (monitor_.get_plan()->find_directory(directory)) monitor_.read_plan();
  return true;
}

std::shared_ptr<const tree::PriorValues> JobViewResolver::find_prior_values(tree::ViewKind kind,
                                                                            const store::ObjectId& object,
                                                                            InodeNumber inode) {
  return read_prior_values(list_omitted_plans(kind, inode), object);
}

JobViewResolver::Plans JobViewResolver::list_omitted_plans(tree::ViewKind kind, InodeNumber directory) {
  Plans plans;
  if (kind == tree::ViewKind::kCurrent) return plans;
  if (kind == tree::ViewKind::kPrior) plans.push_back(monitor_.get_plan());
  for (const std::shared_ptr<publish::PlanReader>& plan : replaced_plans_) {
    if (!plan->is_unpublished(directory)) break;
    plans.push_back(plan);
  }
  return plans;
}

std::shared_ptr<const tree::PriorValues> JobViewResolver::read_prior_values(const Plans& plans,
                                                                            const store::ObjectId& object) {
  if (plans.empty()) return nullptr;
  const std::string cache_key = fmt::format("{}/{}-{}", object.name, plans.back()->get_job().get_number(),
                                            plans.front()->get_job().get_number());
  if (auto cached = prior_values_.find_value(cache_key)) return std::move(*cached);
  std::shared_ptr<tree::PriorValues> values;
  size_t heap_bytes = 0;
  for (const std::shared_ptr<publish::PlanReader>& plan : plans) {
    plan->read_changes(object, [&](plan::ObjectChange& change) {
      if (!values) values = std::make_shared<tree::PriorValues>();
      heap_bytes += kMapNodeBytes + add_prior_values(change, *values);
    });
  }
  prior_values_.insert_value(cache_key, values, heap_bytes);
  return values;
}

store::ObjectId JobViewResolver::get_object(InodeNumber directory, cephfs::Frag frag) {
  if (!tree::is_orphan_directory(directory)) return tree::ViewResolver::get_object(directory, frag);
  return tree::get_orphan_directory_object(monitor_.get_plan()->get_job().get_location(), directory);
}

std::optional<cephfs::FragTree> JobViewResolver::find_overwritten_frag_tree(
    const std::shared_ptr<publish::PlanReader>& plan, InodeNumber directory,
    const plan::DentryPosition& position) {
  const auto values = read_prior_values({plan}, get_object(position.directory, position.frag));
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
std::optional<cephfs::FragTree> JobViewResolver::find_prior_frag_tree(
    const std::shared_ptr<publish::PlanReader>& plan, const Node& directory) {
  const Node* parent = directory.parent.get();
  if (parent == nullptr) return std::nullopt;
  const tree::View parent_view = get_view(*parent);
  std::optional<cephfs::FragTree> prior = find_overwritten_frag_tree(
      plan, directory.inode,
      {parent->inode, parent_view.find_frag(directory.name), cephfs::format_dentry_key(directory.name)});
  if (!prior && plan->find_directory(parent->inode) && !plan->may_be_unpublished(parent->inode)) {
    if (const auto source = plan->find_move_source(directory.inode))
      prior = find_overwritten_frag_tree(plan, directory.inode, *source);
  }
  return prior;
}

}  // namespace nsrebuild::mount
