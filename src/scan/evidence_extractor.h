// Turns the bytes of a pool's objects into evidence records. It does no I/O, and runs both in agents and in
// the object class.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "evidence/plain_file.h"
#include "scan/ancestor_chain.h"
#include "scan/object_counts.h"
#include "scan/object_visitor.h"
#include "scan/scan_counts.h"

namespace nsrebuild::scan {

// These decode an xattr, and return nothing if it is missing or corrupt.
std::optional<evidence::CompactLayout> extract_layout(std::string_view bytes);
std::optional<std::string> extract_symlink_target(std::optional<std::string_view> bytes);

// Damaged bytes become evidence. Only cephfs::IncompatibleEncodingError propagates.
class EvidenceExtractor : public ObjectVisitor {
 public:
  // What the visited objects yield besides evidence records.
  struct Totals {
    ObjectCounts counts;
    std::vector<std::string> system_object_names;  // For kSystemObjectsDataset.
    std::string manifest;          // Without whiteouts, which an OSD removes when it trims snapshots.
    std::set<int64_t> writer_ids;  // For kWritersDataset.
    std::vector<IncompleteDirfrag> incomplete_dirfrags;
  };

  // With `is_secondary_pool`, an xattr in an incompatible encoding makes the backtrace corrupt.
  EvidenceExtractor(int64_t pool, engine::Output& evidence, ChainWriter& chain_writer,
                    bool is_secondary_pool = false)
      : pool_(pool), is_secondary_pool_(is_secondary_pool), writer_(evidence), chain_writer_(chain_writer) {}

  void visit_data_object(cephfs::ObjectId id, std::string_view rados_namespace,
                         const ObjectAttributes* attributes) override;
  std::unique_ptr<DirfragVisitor> begin_dirfrag(cephfs::DirfragId dirfrag, const ObjectAttributes& attributes,
                                                std::string_view header) override;
  void visit_base_inode(cephfs::InodeNumber inode, std::string_view data) override;
  void visit_other_object(ObjectKind kind, std::string_view name) override;

  // Passes on a record of another extractor, without the links of an ancestor chain that this one has
  // written.
  void forward_record(cephfs::InodeNumber inode, std::string_view payload);
  void forward_counts(const ObjectCounts& counts);
  void forward_manifest(std::string_view manifest) { totals_.manifest += manifest; }
  // Returns the totals since the previous call. No dirfrag may be open.
  Totals take_totals() { return std::exchange(totals_, {}); }

 private:
  class DirfragExtractor;

  // Sets backtrace_ and own_backtrace_.
  void decode_own_backtrace(cephfs::InodeNumber inode, const ObjectAttributes& attributes,
                            std::string_view bytes, bool is_data_object);
  // These two use backtrace_. get_chain needs it to have an entry.
  AncestorChain get_chain(cephfs::InodeNumber inode) const;
  void write_ancestors(cephfs::InodeNumber inode);

  int64_t pool_;
  bool is_secondary_pool_;
  EvidenceWriter writer_;
  ChainWriter& chain_writer_;
  Totals totals_;
  // These keep their capacity from one object to the next.
  cephfs::BacktraceView backtrace_;
  cephfs::Dentry dentry_;
  evidence::OwnBacktrace own_backtrace_;
  std::string layout_bytes_;  // The xattr that own_backtrace_.layout was decoded from; most files share it.
  evidence::StoredPrimary stored_primary_;
  evidence::DataObject data_object_;
  evidence::PlainEncoder plain_encoder_;
};

}  // namespace nsrebuild::scan
