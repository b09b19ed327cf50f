// The newest surviving copy of an entry of a lost dirfrag need not be its last, even if all journals are
// complete: the dirfrag's authority may have trimmed a later one, while another rank's journal keeps its own.
#pragma once

#include "planner/emitter.h"
#include "planner/journal_authority.h"
#include "planner/moved_file_access.h"

namespace nsrebuild::planner {

class OutdatedCopyCheck {
 public:
  OutdatedCopyCheck(engine::TaskContext& context, Emitter& emitter)
      : emitter_(emitter), authority_(context, emitter.get_settings()) {}

  // `candidates` are those of one name in a lost dirfrag. They may wait for check_waiting_candidates.
  void add_candidates(std::span<const rules::Candidate> candidates);
  // Reports the attributes that may be outdated, and marks such hard links for check_link_count.
  void check_waiting_candidates();
  // If more names survive `decisions` than nlink counts, the surplus is among the marked links or, if a
  // complete journal covers the inode, among the links that none covers. Evicts those, or restricts the file
  // if they are more than the surplus and further users can reach one.
  void check_link_count(const rules::Resolution& resolution, std::vector<rules::LinkDecision>& decisions,
                        MovedInodeRestrictor& restrictor);

 private:
  bool is_complete_journal(std::optional<cephfs::Rank> rank) const;
  bool may_be_outdated(const rules::AttributeCopy& copy, const evidence::Claim& link);

  Emitter& emitter_;
  JournalAuthority authority_;
  std::vector<rules::Candidate> waiting_candidates_;
};

}  // namespace nsrebuild::planner
