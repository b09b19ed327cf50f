// A filesystem of a few inodes on the in-memory store, with operations that write and damage its objects.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cephfs/backtrace.h"
#include "cephfs/journal_event.h"
#include "lab/memory/memory_cluster.h"
#include "lab/memory/memory_store.h"
#include "recovery/recovery.h"
#include "rules/audit_record.h"
#include "verify/verify.h"

namespace nsrebuild::testing {

using cephfs::InodeNumber;

constexpr store::PoolId kMetadataPool = 1;
constexpr store::PoolId kDataPool = 2;
constexpr store::PoolId kSecondDataPool = 3;
constexpr uint64_t kInitialVersion = 100;

struct RecoveryOutcome {
  plan::PlanSummary summary;
  std::vector<rules::AuditRecord> audit_log;

  std::set<std::string> list_codes(InodeNumber inode) const;
  const rules::AuditRecord& get_record(InodeNumber inode, audit::Finding finding) const;
};

// Reports an MDS or a deep scrub as the last writer of chosen objects, until they are written again.
class MdsWriterStore : public lab::MemoryStore {
 public:
  using MemoryStore::operator=;
  void mark_written_by_mds(const store::ObjectId& object) {
    mds_versions_[object] = read_object({object}).version;
  }
  void mark_deep_scrubbed(const store::ObjectId& object) {
    mark_written_by_mds(object);
    scrubbed_objects_.insert(object);
  }
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override;

 private:
  std::map<store::ObjectId, uint64_t> mds_versions_;
  std::set<store::ObjectId> scrubbed_objects_;
};

class SmallFilesystem {
 public:
  // Recovers empty pools, which gives an empty filesystem of one rank.
  SmallFilesystem();

  // These write a dentry and a backtrace at kInitialVersion. Statistics are wrong until the next recovery.
  InodeNumber add_directory(InodeNumber parent, const std::string& name);
  InodeNumber add_file(InodeNumber parent, const std::string& name, const std::string& content = "content");
  void add_link(InodeNumber parent, const std::string& name, InodeNumber target);
  InodeNumber allocate_inode() { return next_inode_++; }

  cephfs::Dentry read_dentry(InodeNumber parent, const std::string& name);
  void write_dentry(InodeNumber parent, const std::string& name, const cephfs::Dentry& dentry,
                    cephfs::Frag frag = {});
  void edit_dentry(InodeNumber parent, const std::string& name,
                   const std::function<void(cephfs::Dentry&)>& edit);
  void remove_dentry(InodeNumber parent, const std::string& name);
  void write_backtrace(store::PoolId pool, InodeNumber inode, std::vector<cephfs::Backpointer> ancestors);
  // Replaces the journal of rank 0 with one update event.
  void write_journal(const cephfs::MetaBlob& metablob);
  void write_log(InodeNumber log_inode, const std::vector<std::string>& payloads);
  void write_object(const store::WriteRequest& request) { store_.write_object(request); }
  store::ReadResult read_object(const store::ObjectId& object);
  MdsWriterStore& get_store() { return store_; }
  lab::MemoryCluster& get_cluster() { return cluster_; }

  job::RecoveryJob start_job(recovery::JobOptions options = {});
  // Repairs the filesystem and leaves it stopped.
  RecoveryOutcome recover(const recovery::JobOptions& options = {});
  verify::Report verify_tree();
  // Returns every head dentry below the root by path. The bucket of a lost+found entry appears as "*".
  std::map<std::string, cephfs::Dentry> read_tree();

 private:
  InodeNumber add_inode(InodeNumber parent, const std::string& name, uint32_t mode, uint64_t size);

  MdsWriterStore store_;
  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state(1, 2)};
  InodeNumber next_inode_ = cephfs::kFirstRegularInode + (uint64_t{1} << 36);
  std::map<InodeNumber, std::vector<cephfs::Backpointer>> ancestors_;
  unsigned verify_count_ = 0;
};

store::ObjectId get_dirfrag(InodeNumber directory, cephfs::Frag frag = {});
store::ObjectId get_data_object(InodeNumber file, uint64_t index = 0, store::PoolId pool = kDataPool);

}  // namespace nsrebuild::testing
