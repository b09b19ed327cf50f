// Turns the bytes of a pool's objects into evidence records. It does no I/O, and runs both in agents and in
// the object class.
#pragma once

#include <utility>
#include <vector>

#include "scan/ancestor_chain.h"
#include "scan/object_counts.h"
#include "scan/object_visitor.h"

namespace nsrebuild::scan {

// Damaged bytes become evidence. Only cephfs::IncompatibleEncodingError propagates.
class EvidenceExtractor : public ObjectVisitor {
 public:
  // What the visited objects yield besides evidence records.
  struct Tally {
    ObjectCounts counts;
    std::vector<std::string> system_object_names;  // For kSystemObjectsDataset.
  };

  EvidenceExtractor(int64_t pool, engine::Output& evidence, engine::Output& chains,
                    uint64_t cache_limit_bytes)
      : pool_(pool), writer_(evidence), chain_writer_(chains, cache_limit_bytes) {}

  void visit_data_object(cephfs::ObjectId id, std::string_view rados_namespace,
                         const ObjectAttributes* attributes) override;
  std::unique_ptr<DirfragVisitor> begin_dirfrag(cephfs::DirfragId dirfrag, const ObjectAttributes& attributes,
                                                std::string_view header) override;
  void visit_base_inode(cephfs::InodeNumber inode, std::string_view data) override;
  void visit_other_object(ObjectKind kind, std::string_view name) override;

  // Passes on a record of another extractor, without the links of an ancestor chain that this one has
  // written.
  void forward_record(cephfs::InodeNumber inode, std::string_view payload);
  // Returns the tally since the previous call. No dirfrag may be open.
  Tally take_tally() { return std::exchange(tally_, {}); }

 private:
  class DirfragExtractor;

  // Returns false if the backtrace is corrupt.
  bool extract_backtrace(cephfs::InodeNumber inode, const ObjectAttributes& attributes,
                         std::string_view bytes);

  int64_t pool_;
  EvidenceWriter writer_;
  ChainWriter chain_writer_;
  Tally tally_;
  // These keep their capacity from one object to the next.
  cephfs::BacktraceView backtrace_;
  cephfs::Dentry dentry_;
  merge::OwnBacktrace own_backtrace_;
  merge::StoredPrimary stored_primary_;
  merge::DataObject data_object_;
};

}  // namespace nsrebuild::scan
