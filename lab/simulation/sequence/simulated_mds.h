// Rank 0 of a CephFS filesystem, with its clients' data writes. An operation changes the cache and the
// journal; dirfrags and backtraces are written back later, and separately.
#pragma once

#include <set>

#include "cephfs/inode_table.h"
#include "cephfs/metablob.h"
#include "lab/simulation/sequence/stored_metadata.h"

namespace nsrebuild::lab {

// Writes an empty filesystem to the empty `store`.
void create_filesystem(MemoryStore& store, uint32_t rank_count);

// Returns the new inode `number` with the attributes `values`, which must be set.
cephfs::InodeStore make_stored_inode(InodeNumber number, const ModelInode& values);

class SimulatedMds {
 public:
  // The journal in `store` must have no update.
  explicit SimulatedMds(MemoryStore& store);

  const StoredMetadata& get_cache() const { return cache_; }
  // The events that flush_journal has stored.
  const std::vector<cephfs::MetaBlob>& get_stored_events() const { return stored_events_; }
  const std::set<cephfs::DirfragId>& get_dirty_dirfrags() const { return dirty_dirfrags_; }
  const std::set<InodeNumber>& get_dirty_backtraces() const { return dirty_backtraces_; }

  InodeNumber allocate_inode();
  // `operation` must be permitted.
  void apply_operation(const Operation& operation);

  void flush_journal();
  void flush_dirfrag(cephfs::DirfragId dirfrag);
  void flush_backtrace(InodeNumber inode);
  // Writes everything back, and trims the journal.
  void flush_cache();
  // Removes the strays that have no link, and their objects. Includes flush_cache.
  void purge_strays();

 private:
  using InodeUpdate = std::function<void(cephfs::InodeStore&)>;

  void create_inode(const Operation& operation);
  void unlink_name(const EntryName& entry);
  void move_dentry(const EntryName& source, const EntryName& destination);
  void modify_inode(const Operation& operation, cephfs::InodeStore& store);
  void write_word(const cephfs::Inode& inode, uint64_t offset, uint64_t word);
  void apply_truncation(const cephfs::Inode& inode, uint64_t object_index);

  void update_inode(InodeNumber inode, const InodeUpdate& update);
  // Raises the versions as the MDS does. nullopt removes the name.
  void set_dentry(const EntryName& entry, std::optional<cephfs::Dentry> dentry);
  void propagate_statistics(InodeNumber directory);
  size_t get_depth(InodeNumber inode) const;
  void finish_event();

  MemoryStore& store_;
  StoredMetadata cache_;
  cephfs::InodeTable inode_table_;
  uint64_t journal_position_ = 0;
  std::map<EntryName, uint64_t> changed_versions_;  // Of the dentries that the current operation changed.
  std::set<InodeNumber> changed_base_inodes_;
  std::vector<cephfs::MetaBlob> buffered_events_;
  std::vector<cephfs::MetaBlob> stored_events_;
  std::set<cephfs::DirfragId> dirty_dirfrags_;
  std::set<InodeNumber> dirty_backtraces_;
};

}  // namespace nsrebuild::lab
