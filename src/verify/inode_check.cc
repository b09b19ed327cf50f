#include "verify/inode_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "evidence/inode_key.h"
#include "evidence/settings.h"
#include "verify/cycle_check.h"

namespace nsrebuild::verify {
namespace {

constexpr size_t kStatBatchSize = 256;
constexpr uint64_t kInodesPerCheckpoint = 4096;

class InodeChecker {
 public:
  explicit InodeChecker(engine::TaskContext& context)
      : context_(context),
        settings_(deserialize<evidence::Settings>(context.get_stage_parameters())),
        pointers_(context.get_output(get_pointer_dataset(0))) {}

  void check_range() {
    const auto cursor = context_.open_cursor(kFactsDataset, context_.get_range());
    for (uint64_t inode_count = 1; cursor->is_valid(); ++inode_count) {
      const uint64_t key = cursor->get_key();
      if (inode_count % kInodesPerCheckpoint == 0) {
        flush_results();
        if (!context_.checkpoint(key)) return;
      }
      state_ = {.inode = evidence::get_key_inode(key)};
      for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
        std::visit([&](auto&& fact) { add_fact(std::forward<decltype(fact)>(fact)); }, cursor->get_record());
      }
      finish_inode();
    }
    flush_results();
  }

 private:
  struct InodeState {
    InodeNumber inode = 0;
    std::optional<PrimaryLink> link;
    std::vector<cephfs::Frag> leaves;  // Of `link`, in order.
    std::vector<bool> is_leaf_present;
    int64_t remote_count = 0;
    bool is_in_snapshot = false;
    bool is_reported_unreachable = false;
  };

  void report_inode_violation(std::string_view code, std::string detail) {
    report_violation(context_, code, state_.inode, std::move(detail));
  }

  // An MDS that creates a rank replaces its mdsdir and strays, so they may be incomplete.
  bool belongs_to_unused_rank() const {
    return cephfs::is_private_directory(state_.inode) &&
           !std::binary_search(settings_.ranks.begin(), settings_.ranks.end(),
                               cephfs::get_inode_rank(state_.inode));
  }

  bool needs_unreachable_report() const {
    return !state_.link && !state_.is_in_snapshot && !state_.is_reported_unreachable &&
           !belongs_to_unused_rank();
  }

  void report_unreachable(std::string_view evidence) {
    if (!needs_unreachable_report()) return;
    state_.is_reported_unreachable = true;
    report_inode_violation("unreachable_inode", fmt::format("it has {} but no primary dentry", evidence));
  }

  void add_fact(PrimaryLink link) {
    if (state_.link) {
      return report_inode_violation(
          "duplicate_primary",
          fmt::format("linked at {} and at {}", format_link(state_.link->parent, state_.link->name),
                      format_link(link.parent, link.name)));
    }
    if (!cephfs::is_private_directory(state_.inode)) ++(link.is_directory ? directory_count_ : file_count_);
    if (link.layout_pool >= 0 && !cephfs::is_private_directory(state_.inode) &&
        std::count(settings_.data_pools.begin(), settings_.data_pools.end(), link.layout_pool) == 0) {
      const auto detached = settings_.detached_pools.find(link.layout_pool);
      report_inode_violation("unknown_pool", fmt::format("its layout names pool {}, which the MDS map lacks",
                                                         detached == settings_.detached_pools.end()
                                                             ? std::to_string(link.layout_pool)
                                                             : detached->second));
    }
    if (link.is_directory) {
      state_.leaves = link.frag_tree.get_leaves();
      state_.is_leaf_present.resize(state_.leaves.size());
      if (link.parent != 0) append_pointer(pointers_, state_.inode, link.parent);
    }
    state_.link = std::move(link);
  }

  void add_fact(const RemoteLink& remote) {
    ++state_.remote_count;
    if (state_.link) return;
    report_inode_violation("dangling_link",
                           fmt::format("{} is a hard link to it, but it has no primary dentry",
                                       format_link(remote.parent, remote.name)));
  }

  // An MDS purges a file when its nlink reaches 0, whatever names remain.
  void check_link_count(const PrimaryLink& link) {
    const int64_t name_count = state_.remote_count + (cephfs::is_stray_directory(link.parent) ? 0 : 1);
    if (link.is_directory || link.link_count == name_count) return;
    report_inode_violation("link_count",
                           fmt::format("nlink is {}, but it has {} names", link.link_count, name_count));
  }

  // An MDS stores these counts together with the dentries, and decides by them whether a directory is empty.
  void check_entry_counts(const Fragment& fragment, std::string_view name) {
    if (!fragment.counted_entries || cephfs::is_private_directory(state_.inode)) return;
    const std::pair<int64_t, int64_t> stored(fragment.head_dentry_count - fragment.subdirectory_count,
                                             fragment.subdirectory_count);
    if (stored == fragment.counted_entries) return;
    report_inode_violation(
        "entry_count", fmt::format("{} has {} files and {} subdirectories, but its fnode counts {} and {}",
                                   name, stored.first, stored.second, fragment.counted_entries->first,
                                   fragment.counted_entries->second));
  }

  void add_fact(const SnapshotLink&) { state_.is_in_snapshot = true; }

  void add_fact(const Fragment& fragment) {
    if (!state_.link) {
      // A snapshot accounts for a removed directory's dirfrag, but not for head dentries in it.
      if (fragment.head_dentry_count > 0) state_.is_in_snapshot = false;
      return report_unreachable("a dirfrag");
    }
    const std::string name = cephfs::format_object_name(state_.inode, fragment.frag.value);
    const auto leaf = std::lower_bound(state_.leaves.begin(), state_.leaves.end(), fragment.frag);
    if (leaf == state_.leaves.end() || *leaf != fragment.frag) {
      if (fragment.head_dentry_count == 0) return;
      return report_inode_violation(
          "hidden_fragment", fmt::format("{} has {} dentries but is no leaf of a directory's fragtree", name,
                                         fragment.head_dentry_count));
    }
    state_.is_leaf_present[leaf - state_.leaves.begin()] = true;
    if (!fragment.has_valid_fnode)
      report_inode_violation("corrupt_fnode", fmt::format("{} has no valid fnode", name));
    check_entry_counts(fragment, name);
    if ((fragment.misplaced_hashes >> state_.link->dir_hash & 1) != 0) {
      report_inode_violation("misplaced_dentry",
                             fmt::format("{} has a name that hashes to another fragment", name));
    }
  }

  void add_fact(const StoredBacktrace& backtrace) {
    if (!state_.link) return report_unreachable("a backtrace");
    const PrimaryLink& link = *state_.link;
    if (backtrace.version > link.version &&
        (backtrace.parent != link.parent || backtrace.name != link.name)) {
      report_inode_violation(
          "stale_location",
          fmt::format("linked at {} with version {}, but its backtrace names {} with version {}",
                      format_link(link.parent, link.name), link.version,
                      format_link(backtrace.parent, backtrace.name), backtrace.version));
    }
  }

  void add_fact(ListedObject object) {
    if (!needs_unreachable_report()) return;
    unlinked_reads_.push_back({{object.pool, std::move(object.rados_namespace),
                                cephfs::format_object_name(state_.inode, object.index)}});
    unlinked_inodes_.push_back(state_.inode);
    if (unlinked_reads_.size() == kStatBatchSize) stat_unlinked_objects();
  }

  void finish_inode() {
    if (belongs_to_unused_rank()) return;
    if (state_.link) check_link_count(*state_.link);
    for (size_t index = 0; index < state_.leaves.size(); ++index) {
      if (state_.is_leaf_present[index]) continue;
      report_inode_violation("missing_fragment", fmt::format("{} is absent or empty",
                                                             cephfs::format_object_name(
                                                                 state_.inode, state_.leaves[index].value)));
    }
  }

  // A whiteout, or an empty object without a backtrace, holds nothing that needs a dentry.
  void stat_unlinked_objects() {
    const std::vector<store::ReadResult> results = context_.get_store().read_batch(unlinked_reads_);
    for (size_t index = 0; index < results.size(); ++index) {
      const InodeNumber inode = unlinked_inodes_[index];
      if (results[index].size == 0 || std::exchange(last_unlinked_inode_, inode) == inode) continue;
      report_violation(context_, "unreachable_inode", inode, "it has data but no primary dentry");
    }
    unlinked_reads_.clear();
    unlinked_inodes_.clear();
  }

  void flush_results() {
    stat_unlinked_objects();
    context_.add_counter(kDirectoriesCounter, std::exchange(directory_count_, 0));
    context_.add_counter(kFilesCounter, std::exchange(file_count_, 0));
  }

  engine::TaskContext& context_;
  evidence::Settings settings_;
  engine::Output& pointers_;
  InodeState state_;
  std::vector<store::ReadRequest> unlinked_reads_;
  std::vector<InodeNumber> unlinked_inodes_;  // By index in unlinked_reads_.
  InodeNumber last_unlinked_inode_ = 0;
  uint64_t directory_count_ = 0;
  uint64_t file_count_ = 0;
};

}  // namespace

void check_inodes(engine::TaskContext& context) { InodeChecker(context).check_range(); }

}  // namespace nsrebuild::verify
