#include "restore/inode_state.h"

#include <sys/stat.h>

#include <boost/range/adaptor/reversed.hpp>

#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

bool have_same_entries(const std::string& left_acl, const std::string& right_acl) {
  return apply_permissions(left_acl, 0) == apply_permissions(right_acl, 0);
}

// Whether `current` is one of the states that a change passes through, the last included. The ACLs change
// while only root has access, so no user can produce a state in between.
bool is_step_of_change(const Attributes& current, const ChangeRecord& change) {
  const Attributes& prior = change.prior;
  const Attributes& planned = change.planned;
  if (current.has_same_ownership(planned) && !have_different_acls(current, planned)) return true;
  return have_different_acls(prior, planned) && is_root_only(current) &&
         (current.default_acl == prior.default_acl || current.default_acl == planned.default_acl) &&
         (have_same_entries(current.access_acl, prior.access_acl) ||
          have_same_entries(current.access_acl, planned.access_acl));
}

// Such a change is safe to repeat, and omitting it would leave an older source's wider mode.
bool only_removes_access(const ChangeRecord& change) {
  const Attributes& prior = change.prior;
  const Attributes& planned = change.planned;
  const bool is_owner_only = (planned.permissions & (S_IRWXG | S_IRWXO)) == 0;
  return planned.uid == prior.uid && (planned.permissions & ~prior.permissions) == 0 &&
         (is_owner_only || (planned.gid == prior.gid && !have_different_acls(prior, planned)));
}

}  // namespace

bool is_root_only(const Attributes& attributes) {
  return attributes.uid == 0 && (attributes.permissions & (S_IRWXG | S_IRWXO)) == 0;
}

bool have_different_acls(const Attributes& left, const Attributes& right) {
  return left.default_acl != right.default_acl || !have_same_entries(left.access_acl, right.access_acl);
}

std::optional<LostInode::State> classify_attributes(LostInode& lost) {
  for (ChangeRecord& record : boost::adaptors::reverse(lost.records)) {
    const bool has_prior_access = lost.current.has_same_access(record.prior);
    const bool changes_access = !record.planned.has_same_access(record.prior);
    const bool has_prior_ctime = lost.status.ctime_ns == record.prior_ctime_ns;
    if (record.outcome == ChangeRecord::kApplied) {
      // Only the loss of a journal brings an earlier ctime back.
      if (changes_access && has_prior_access && has_prior_ctime) {
        record.outcome = ChangeRecord::kSkipped;
        continue;
      }
      if (!lost.current.has_same_access(record.planned)) return std::nullopt;
      return record.is_guess ? LostInode::kGuessed : LostInode::kRestored;
    }
    if (&record != &lost.records.back() || record.outcome != ChangeRecord::kPending) continue;
    if (!has_prior_access) {
      if (is_step_of_change(lost.current, record)) return LostInode::kInterrupted;
    } else if (changes_access && record.prior.uid != 0 && !has_prior_ctime && !only_removes_access(record)) {
      return std::nullopt;  // The change may have been applied, and reverted by the owner.
    }
  }
  if (lost.planner_guess) {
    Attributes guess{lost.planner_guess->uid, lost.planner_guess->gid, lost.planner_guess->permissions};
    if (S_ISLNK(lost.file_type)) guess.permissions = ACCESSPERMS;
    if (lost.current.has_same_access(guess)) return LostInode::kGuessed;
    if (!lost.may_be_revoked) return std::nullopt;
  }
  return lost.are_repair_defaults(lost.current) ? std::optional(LostInode::kLocked) : std::nullopt;
}

}  // namespace nsrebuild::restore
