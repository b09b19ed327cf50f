// Emits what one inode's evidence and resolution say about names, for resolve_name_conflicts and
// require_parents.
#pragma once

#include "planner/emitter.h"
#include "planner/evidence_corrector.h"

namespace nsrebuild::planner {

class NameEmitter {
 public:
  NameEmitter(Emitter& emitter, const EvidenceCorrector& corrector)
      : emitter_(emitter), corrector_(corrector) {}

  void emit_name(InodeNumber parent, const rules::NameRecord& record);
  // Passes `record` on if it is about one of the directory's entries, of which there can be too many to
  // collect.
  void forward_entry_evidence(InodeNumber directory, const evidence::Evidence& record);
  void emit_former_dentries(const rules::Resolution& resolution);
  // For an inode that has a record in kResolutionsDataset.
  void emit_names(const rules::Resolution& resolution, const evidence::InodeEvidence& evidence);

 private:
  void emit_links(const rules::Resolution& resolution, const evidence::InodeEvidence& evidence);
  void emit_mtimes_before_renames(const rules::Resolution& resolution,
                                  const evidence::InodeEvidence& evidence);
  bool is_current_peer_link(const rules::RemoteLink& link, const evidence::InodeEvidence& evidence);

  Emitter& emitter_;
  const EvidenceCorrector& corrector_;
};

}  // namespace nsrebuild::planner
