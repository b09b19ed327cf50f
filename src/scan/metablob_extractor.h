// Turns the metablobs of one rank's journal into evidence records. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "cephfs/journal_event.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::scan {

// Throws cephfs::DecodeError if any part of `metablob` is implausible.
void check_metablob(const cephfs::MetaBlob& metablob);

class MetablobExtractor {
 public:
  MetablobExtractor(cephfs::Rank rank, engine::Output& output) : rank_(rank), writer_(output) {}

  // `metablob` has passed check_metablob, and is from the entry at stream offset `position`.
  void extract_metablob(const cephfs::MetaBlob& metablob, uint64_t position);
  // The same for a prepared update whose request is taken to have committed.
  void extract_peer_update(const cephfs::PeerUpdateEvent& update, uint64_t position);
  // Writes the deferred records.
  void flush_evidence();

 private:
  struct DeferredPrimary {
    cephfs::FullBit bit;
    uint64_t position = 0;
    bool has_pending_backtrace = false;
    bool is_creation = false;
  };
  // Inode, parent, name and dirtiness.
  using PrimaryKey = std::tuple<cephfs::InodeNumber, cephfs::InodeNumber, std::string, bool>;

  void extract_lump(cephfs::InodeNumber directory, const cephfs::Dirlump& lump, uint64_t position,
                    cephfs::InodeNumber created_inode);
  void defer_primary(cephfs::InodeNumber parent, const cephfs::FullBit& bit, uint64_t position,
                     bool is_creation);
  template <class Bit>
  void write_snapshot_dentry(cephfs::InodeNumber directory, const Bit& bit);

  cephfs::Rank rank_;
  EvidenceWriter writer_;
  // Each event repeats its ancestors, so only the newest record of each is written.
  absl::flat_hash_map<PrimaryKey, std::unique_ptr<DeferredPrimary>> primaries_;
  absl::flat_hash_map<cephfs::InodeNumber, merge::ParentReference> parents_;
  std::map<cephfs::DirfragId, merge::FragmentSummary::Fnode> fnodes_;
};

}  // namespace nsrebuild::scan
