// Builds one change to the tree as a list of idempotent object writes. Not thread-safe.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "cephfs/backtrace.h"
#include "mount/file_data.h"
#include "mount/view_resolver.h"

namespace nsrebuild::mount {

// A write that can be stored. Repeating a step with a version guard, or an exclusive creation, has no effect.
// Any other step is guarded by the version that its object has when the step is applied.
struct WriteStep {
  store::ObjectId object;
  bool require_absent = false;  // Otherwise the object must exist.
  std::optional<uint64_t> require_version;
  std::optional<std::string> replace_data;
  std::map<std::string, std::string> set_xattrs;
  std::optional<std::string> omap_header;
  std::vector<std::string> remove_omap_keys;
  std::map<std::string, std::string> set_omap;
  NSREBUILD_FIELDS(object, require_absent, require_version, replace_data, set_xattrs, omap_header,
                   remove_omap_keys, set_omap)
};

struct TransactionRecord {
  std::vector<WriteStep> steps;
  std::optional<Truncation> truncation;        // Follows the steps.
  std::set<InodeNumber> modified_directories;  // Those whose dirfrags or base inode the steps write.
  // By dirfrag: the stored values of the omap keys that its step changes. Format 1 lacks them.
  std::map<store::ObjectId, std::map<std::string, std::string>> prior_entries;
  InodeNumber extended_inode = 0;  // Not stored: see WriteLog::begin_extension.
  bool defers_truncation = false;  // Not stored: see WriteLog::cut_file_objects.
  // Not stored: see read_scheduled_truncations. A file without a link no longer needs the truncation.
  std::map<InodeNumber, std::optional<cephfs::Backpointer>> scheduled_truncations;
  static constexpr size_t kRequiredFieldCount = 3;
  NSREBUILD_FIELDS(steps, truncation, modified_directories, prior_entries)
};

// Applies the steps in order, except those that are already applied. Stops and returns false at a step whose
// contents have been changed otherwise, because a later step may remove the only other copy of an inode.
// Reports and omits the writes to data objects that cannot exist, and drops a creation that needs one.
// Calls `on_conflict`, if it is set, before it writes to or stops at an object that has changed since.
bool apply_transaction(const job::FilesystemWriter& writer, const TransactionRecord& record,
                       const std::function<void(const store::ObjectId&)>& on_conflict = nullptr);

// Applies steps of Transaction::make_backtrace_step for distinct inodes concurrently. It creates the object
// of a directory, but not that of a file.
void write_backtraces(const job::FilesystemWriter& writer, std::span<const WriteStep> steps);

// Reads the objects that `record` writes and that have not been read for it. Throws if one does not answer:
// the logged transaction would block its directories, and the reopening, for as long.
void require_reachable_objects(const job::FilesystemWriter& writer, const TransactionRecord& record);

class Transaction {
 public:
  // Called before an existing object `<inode>.<index>` is read in order to be written.
  using PrepareFunction = std::function<void(InodeNumber inode, uint64_t index)>;
  // Called for each dirfrag and base inode.
  using InspectFunction = job::InspectFunction;

  Transaction(store::ObjectReader& store, ViewResolver& views, const store::FilesystemInfo& filesystem,
              PrepareFunction prepare_object, InspectFunction inspect_object = nullptr);

  // Reads the dentries of `names` with one request for each dirfrag.
  void load_dentries(const Node& directory, std::span<const std::string> names);
  // Reads the dentry from the store, or as set_dentry left it.
  std::optional<cephfs::Dentry> find_dentry(const Node& directory, const std::string& name);
  // Replaces or removes a dentry, and updates the dirfrag's statistics. Raises the version of a primary's
  // inode and returns it. `modified_at`, if set, is the directory's new mtime.
  uint64_t set_dentry(const Node& directory, const std::string& name, std::optional<cephfs::Dentry> dentry,
                      std::optional<cephfs::Time> modified_at = std::nullopt);
  // Applies `update` to the inode of `node`. Returns std::nullopt if its dentry does not hold that inode.
  std::optional<cephfs::InodeStore> update_inode(const Node& node,
                                                 const std::function<void(cephfs::InodeStore&)>& update);

  // Links a new inode, and creates its backtrace and, for a directory, its dirfrag. Returns its version.
  uint64_t create_inode(const Node& directory, const std::string& name, const cephfs::Dentry& dentry);
  // Links an inode that had another name, and rewrites its backtrace. Does not remove the other name.
  void relink_inode(const Node& directory, const std::string& name, const cephfs::Dentry& dentry,
                    cephfs::Time modified_at);
  void set_truncation(Truncation truncation) { record_.truncation = std::move(truncation); }
  void defer_truncation(Truncation truncation) {
    set_truncation(std::move(truncation));
    record_.defers_truncation = true;
  }
  void finish_extension(InodeNumber inode) { record_.extended_inode = inode; }

  // The step is not added to the record.
  WriteStep make_backtrace_step(const Node& directory, const std::string& name,
                                const cephfs::Inode& inode) const;
  TransactionRecord finish_record();

 private:
  struct Fragment {
    WriteStep step;
    cephfs::Fnode fnode;
    std::map<std::string, std::optional<cephfs::Dentry>> dentries;  // By key.
    std::map<std::string, std::string> stored_entries;
    std::optional<size_t> step_index;  // Set once the fragment is modified.
  };

  store::ReadResult read_target(store::ReadRequest request);
  Fragment& load_fragment(const Node& directory, const std::string& name);
  Fragment& load_keys(const Node& directory, cephfs::Frag frag, std::vector<std::string> keys);

  store::ObjectReader& store_;
  ViewResolver& views_;
  const store::FilesystemInfo& filesystem_;
  PrepareFunction prepare_object_;
  InspectFunction inspect_object_;
  std::map<store::ObjectId, Fragment> fragments_;
  TransactionRecord record_;
};

// Returns the time after which a change to the entries of `directory` replaces its mtime. The ctime alone may
// come from a slower clock, and the mounts of earlier releases did not raise dirstat.mtime.
inline cephfs::Time get_accounted_mtime(const cephfs::Inode& directory) {
  return std::max(directory.ctime, directory.dirstat.mtime);
}

// Adds `sign` times a head dentry to the statistics of `fnode`.
void count_dentry(cephfs::Fnode& fnode, const cephfs::Dentry& dentry, int64_t sign);

// Adds `sign` times the counts of `delta` to `total`, and keeps the later time.
void add_statistics(cephfs::NestStat& total, const cephfs::NestStat& delta, int64_t sign = 1);

}  // namespace nsrebuild::mount
