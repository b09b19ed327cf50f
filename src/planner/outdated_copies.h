// The newest surviving copy of an entry of a lost dirfrag need not be its last, even if all journals are
// complete: the dirfrag's authority may have trimmed a later one, while another rank's journal keeps its own.
#pragma once

#include "planner/emitter.h"
#include "planner/journal_authority.h"

namespace nsrebuild::planner {

class OutdatedCopyCheck {
 public:
  OutdatedCopyCheck(engine::TaskContext& context, Emitter& emitter)
      : emitter_(emitter), authority_(context, emitter.get_settings()) {}

  // `candidates` are those of one name in a lost dirfrag. Reports the attributes that may be outdated, and
  // evicts and erases each such hard link that nlink does not count.
  void check_candidates(std::vector<rules::Candidate>& candidates);
  // The journal of an inode's authority has every change of nlink. If it is complete and more names survive
  // `decisions`, a lost journal has had the removal of a link. Evicts the links that it can have been, or
  // restricts the file if those are more than the surplus.
  void check_link_count(const rules::Resolution& resolution, std::vector<rules::LinkDecision>& decisions);

 private:
  bool may_be_outdated(const rules::AttributeCopy& copy, const evidence::Claim& link);

  Emitter& emitter_;
  JournalAuthority authority_;
};

}  // namespace nsrebuild::planner
