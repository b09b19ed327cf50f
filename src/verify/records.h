// The datasets of a verification. Records are keyed by evidence::get_inode_key().
#pragma once

#include <string>
#include <variant>

#include "cephfs/frag.h"
#include "engine/task.h"
#include "store/object_store.h"
#include "verify/verify.h"

namespace nsrebuild::verify {

using cephfs::InodeNumber;

// The name of each table object, under key 0.
constexpr char kTablesDataset[] = "verify_tables";
constexpr Dataset<Violation> kViolationsDataset{"verify_violations"};

// A primary head dentry of the inode. A base inode object has parent 0.
struct PrimaryLink {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  bool is_directory = false;
  uint8_t dir_hash = 0;
  cephfs::FragTree frag_tree;
  store::PoolId layout_pool = -1;  // -1 for a directory without a layout.
  int32_t link_count = 0;
  NSREBUILD_FIELDS(parent, name, version, is_directory, dir_hash, frag_tree, layout_pool, link_count)
};

// A remote head dentry of the inode.
struct RemoteLink {
  InodeNumber parent = 0;
  std::string name;
  NSREBUILD_FIELDS(parent, name)
};

// A primary snapshot dentry of a directory, whose dirfrags then outlive its removal. The head objects of a
// file do not.
struct SnapshotLink {
  NSREBUILD_FIELDS()
};

// A dirfrag object of the inode that has a header or a key.
struct Fragment {
  cephfs::Frag frag;
  bool has_valid_fnode = false;
  uint64_t head_dentry_count = 0;
  uint8_t misplaced_hashes = 0;     // Bit n: under dir_hash n, some head dentry belongs in another fragment.
  uint64_t subdirectory_count = 0;  // Of the head dentries.
  // The files and the subdirectories in the fnode's fragstat. Absent if the fnode or a dentry is corrupt.
  std::optional<std::pair<int64_t, int64_t>> counted_entries;
  NSREBUILD_FIELDS(frag, has_valid_fnode, head_dentry_count, misplaced_hashes, subdirectory_count,
                   counted_entries)
};

// Entry 0 of the inode's own backtrace. Parent 0 if there is none.
struct StoredBacktrace {
  InodeNumber parent = 0;
  std::string name;
  uint64_t version = 0;
  NSREBUILD_FIELDS(parent, name, version)
};

// A listed data object of the inode that has no backtrace. It may be a snapshot whiteout.
struct ListedObject {
  store::PoolId pool = -1;
  std::string rados_namespace;
  uint64_t index = 0;
  NSREBUILD_FIELDS(pool, rados_namespace, index)
};

// An inode's facts sort in this order.
using Fact = std::variant<PrimaryLink, RemoteLink, SnapshotLink, Fragment, StoredBacktrace, ListedObject>;
constexpr Dataset<Fact> kFactsDataset{"verify_facts"};

constexpr char kViolationCounterPrefix[] = "violation:";

// Records a violation. `detail` must be valid UTF-8.
void report_violation(engine::TaskContext& context, std::string_view code, InodeNumber inode,
                      std::string detail);

// Returns "<parent, hex>/<escaped name>".
std::string format_link(InodeNumber parent, std::string_view name);

}  // namespace nsrebuild::verify
