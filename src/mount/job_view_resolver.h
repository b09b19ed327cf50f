// Chooses between a directory's old and repaired view, and validates reads against that choice. Thread-safe.
//
// The publisher overwrites objects in place and commits the directory afterwards. A reader therefore chooses
// a view, reads, and then confirms that neither the plan nor the commit appeared in the meantime.
#pragma once

#include "mount/job_monitor.h"
#include "tree/view_resolver.h"

namespace nsrebuild::mount {

class JobViewResolver : public tree::ViewResolver {
 public:
  using Plans = std::vector<std::shared_ptr<publish::PlanReader>>;

  // `replaced_plans`: see mount/replaced_plans.h.
  JobViewResolver(JobMonitor& monitor, store::PoolId metadata_pool, Plans replaced_plans)
      : tree::ViewResolver(metadata_pool), monitor_(monitor), replaced_plans_(std::move(replaced_plans)) {}

  tree::ViewKind get_view_kind(InodeNumber directory) override;
  tree::View get_view(const Node& directory) override;
  bool confirm_view(tree::ViewKind kind, InodeNumber directory) override;
  bool has_overlay(tree::ViewKind kind) const override {
    return kind == tree::ViewKind::kPrior ||
           (kind == tree::ViewKind::kBeforePlan && !replaced_plans_.empty());
  }
  std::shared_ptr<const tree::PriorValues> find_prior_values(tree::ViewKind kind,
                                                             const store::ObjectId& object,
                                                             InodeNumber inode) override;
  store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag) override;
  engine::Runtime& get_runtime() const override { return monitor_.get_runtime(); }
  bool has_plan() override { return monitor_.get_plan() != nullptr; }

 private:
  // The plans whose changes to `directory` a view of `kind` omits, newest first.
  Plans list_omitted_plans(tree::ViewKind kind, InodeNumber directory);
  std::shared_ptr<const tree::PriorValues> read_prior_values(const Plans& plans,
                                                             const store::ObjectId& object);
  // Returns the fragtree in the dentry of `directory` at `position`, if `plan` changes or removes it.
  std::optional<cephfs::FragTree> find_overwritten_frag_tree(const std::shared_ptr<publish::PlanReader>& plan,
                                                             InodeNumber directory,
                                                             const plan::DentryPosition& position);
  std::optional<cephfs::FragTree> find_prior_frag_tree(const std::shared_ptr<publish::PlanReader>& plan,
                                                       const Node& directory);

  JobMonitor& monitor_;
  Plans replaced_plans_;
  BoundedCache<std::string, std::shared_ptr<const tree::PriorValues>> prior_values_{128 << 20};
};

}  // namespace nsrebuild::mount
