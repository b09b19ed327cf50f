// Chooses between a directory's old and repaired view, and validates reads against that choice. Thread-safe.
//
// The publisher overwrites objects in place and commits the directory afterwards. A reader therefore chooses
// a view, reads, and then confirms that neither the plan nor the commit appeared in the meantime.
#pragma once

#include <map>

#include "mount/job_monitor.h"
#include "mount/node.h"

namespace nsrebuild::mount {

enum class ViewKind : uint8_t {
  kBeforePlan,  // The stored objects, overlaid with the prior values of replaced plans: see replaced_plans.h.
  kPrior,       // The stored objects overlaid with the plan's prior values, until its view is switched.
  kCurrent,     // The stored objects, which only a read-write mount changes.
  kPlanned,     // Like kPrior, but with the planned values: the repaired view before it is published.
};

struct View {
  ViewKind kind = ViewKind::kCurrent;
  InodeNumber directory = 0;
  cephfs::FragTree frag_tree;
  uint8_t dir_hash = 0;

  cephfs::Frag find_frag(std::string_view name) const {
    return frag_tree.splits.empty() ? cephfs::Frag{}
                                    : frag_tree.find_leaf(cephfs::hash_dentry_name(dir_hash, name));
  }
};

// The values that publication overwrites in one object or, for kPlanned, those that it writes. std::nullopt
// is absence.
struct PriorValues {
  bool exists = false;
  std::optional<std::string> data;         // Set if it changes.
  std::optional<std::string> omap_header;  // Set if it changes.
  std::map<std::string, std::optional<std::string>> omap;
};

class ViewResolver {
 public:
  // Without a `monitor`, every view is kCurrent. `unpublished_kind`, kPrior or kPlanned, is that of a planned
  // directory whose view is not switched.
  ViewResolver(JobMonitor* monitor, store::PoolId metadata_pool, ViewKind unpublished_kind = ViewKind::kPrior)
      : monitor_(monitor), metadata_pool_(metadata_pool), unpublished_kind_(unpublished_kind) {}

  ViewKind get_view_kind(InodeNumber directory);
  View get_view(const Node& directory);
  // Whether reads that completed before this call belong to the view.
  bool confirm_view(ViewKind kind, InodeNumber directory);

  // Returns null unless a view of `kind` overlays `object`, which is `<inode>.<index>[.inode]`.
  std::shared_ptr<const PriorValues> find_prior_values(ViewKind kind, const store::ObjectId& object,
                                                       InodeNumber inode, uint64_t index);
  // See LoggedWrites::overlay_page.
  void overlay_logged_writes(const store::ReadRequest& request, store::ReadResult& page) const;
  // The encoded backtraces that the objects of `inode` may have had or may get: those before and after the
  // plan, and those of a rename that a mount has not completed.
  std::vector<std::string> list_other_backtraces(InodeNumber inode);
  // Whether a mount may have renamed or removed entries. It reads the job.
  bool has_client_writes() { return has_plan() && monitor_->read_plan() && monitor_->has_client_writes(); }
  store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag);
  // Those that may hold `inode`, newest first.
  std::vector<NodePtr> list_orphan_directories(InodeNumber inode);
  engine::Runtime& get_runtime() const {
    return monitor_ != nullptr ? monitor_->get_runtime() : engine::get_system_runtime();
  }
  // Whether a view of `kind` is the stored objects alone, for every directory.
  bool is_stored_view(ViewKind kind) const {
    return kind == ViewKind::kCurrent ||
           (kind == ViewKind::kBeforePlan && monitor_->get_replaced_plans().empty());
  }
  bool has_plan() { return monitor_ != nullptr && monitor_->get_plan() != nullptr; }

 private:
  // The plans whose prior values an old view of `kind` overlays on `directory`, newest first.
  Plans list_overlaid_plans(ViewKind kind, InodeNumber directory);
  // The newest replaced plan that an old view includes, if it omits `omitted_plans`.
  std::shared_ptr<Plan> find_included_plan(ViewKind kind, const Plans& omitted_plans);
  // The prior values of `omitted_plans`, overlaid with the planned values of `planned` unless that is null.
  std::shared_ptr<const PriorValues> read_values(const Plans& omitted_plans,
                                                 const std::shared_ptr<Plan>& planned,
                                                 const store::ObjectId& object, InodeNumber inode,
                                                 uint64_t index);
  // Returns the fragtree in the dentry of `directory` at `position`, if `plan` changes or removes it.
  std::optional<cephfs::FragTree> find_overwritten_frag_tree(const std::shared_ptr<Plan>& plan,
                                                             InodeNumber directory,
                                                             const publish::DentryPosition& position);
  std::optional<cephfs::FragTree> find_prior_frag_tree(const std::shared_ptr<Plan>& plan,
                                                       const Node& directory, const View& parent_view);

  JobMonitor* monitor_;
  store::PoolId metadata_pool_;
  ViewKind unpublished_kind_;
  // By object name, and the numbers of the jobs that read_values gets. That of `planned`, or 0, is last.
  BoundedCache<std::pair<std::string, std::vector<uint64_t>>, std::shared_ptr<const PriorValues>>
      prior_values_{128 << 20};
};

}  // namespace nsrebuild::mount
