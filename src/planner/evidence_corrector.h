// Applies the rules that correct one inode's evidence before it is resolved, and reads what they ask for.
#pragma once

#include "planner/emitter.h"
#include "planner/superseded_links.h"

namespace nsrebuild::planner {

class EvidenceCorrector {
 public:
  EvidenceCorrector(engine::TaskContext& context, Emitter& emitter, SupersededLinkFinder& link_finder)
      : context_(context), emitter_(emitter), settings_(emitter.get_settings()), link_finder_(link_finder) {}

  // The evidence of other inodes with the same number moves to kDisplacedInodesDataset.
  void correct_evidence(evidence::InodeEvidence& evidence);

  // The inode must have attributes.
  cephfs::Inode read_newest_inode(const evidence::InodeEvidence& evidence) const;

 private:
  cephfs::Dentry read_source(const evidence::InodeEvidence& evidence,
                             const rules::DentrySource& source) const;
  std::vector<cephfs::Inode> read_stored_inodes(InodeNumber parent, std::string_view name,
                                                cephfs::SnapId last) const;
  void correct_damaged_versions(evidence::InodeEvidence& evidence) const;
  void inherit_stored_time_warp_ctime(evidence::InodeEvidence& evidence) const;
  bool is_trusted_ancestor_claim(InodeNumber inode, const evidence::Claim& claim,
                                 const evidence::InodeSummary* summary) const;
  void mark_implausible_backtraces(evidence::InodeEvidence& evidence) const;
  void mark_completed_dirfrags(evidence::InodeEvidence& evidence) const;
  void count_removed_links(evidence::InodeEvidence& evidence) const;

  engine::TaskContext& context_;
  Emitter& emitter_;
  const evidence::Settings& settings_;
  SupersededLinkFinder& link_finder_;
};

}  // namespace nsrebuild::planner
