#include "restore/precedence.h"

#include <sys/stat.h>

#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

void add_detail(std::string& detail, const std::string& text) {
  detail += (detail.empty() ? "" : "; ") + text;
}

// Whether `proposal` has more than an owner, a group, a mode and ACLs.
bool has_supplement(const Proposal& proposal) {
  const Attributes& attributes = proposal.attributes;
  return attributes.mtime_ns || !attributes.symlink_target.empty() || !attributes.xattrs.empty() ||
         !proposal.replaced_xattrs.empty();
}

// An xattr is restored once, so one that a user has removed since stays removed. Only a newer backup replaces
// it.
void remove_restored_values(const LostInode& lost, const Precedence& precedence, Proposal& proposal) {
  Attributes& planned = proposal.attributes;
  if (planned.mtime_ns == lost.status.mtime_ns && planned.symlink_target.empty()) planned.mtime_ns.reset();
  std::map<std::string, std::optional<std::string>> restored;  // With the value if it is an older backup's.
  for (const ChangeRecord* record : lost.list_effective_records()) {
    if (record->planned.mtime_ns == planned.mtime_ns && planned.symlink_target.empty())
      planned.mtime_ns.reset();
    const bool is_older = precedence.kind == Precedence::kBackup && record->get_precedence() < precedence;
    for (const auto& [name, value] : record->prior.xattrs) restored[name].reset();
    for (const auto& [name, value] : record->planned.xattrs)
      restored[name] = is_older && name != kLayoutXattr ? std::optional(value) : std::nullopt;
  }
  for (const auto& [name, older_value] : restored) {
    const auto found = planned.xattrs.find(name);
    if (older_value && (found == planned.xattrs.end() || found->second != *older_value)) {
      proposal.replaced_xattrs[name] = *older_value;
    } else {
      planned.xattrs.erase(name);
      proposal.replaced_xattrs.erase(name);
    }
  }
}

}  // namespace

void sanitize_attributes(uint32_t file_type, Proposal& proposal) {
  Attributes& attributes = proposal.attributes;
  // The file's contents may have changed since the source saw these privileges.
  if (!S_ISDIR(file_type) && (attributes.permissions & (S_ISUID | S_ISGID)) != 0) {
    attributes.permissions &= ~(S_ISUID | S_ISGID);
    add_detail(proposal.detail, "without its set-id bits");
  }
  if (attributes.xattrs.erase("security.capability") > 0)
    add_detail(proposal.detail, "without security.capability");
  if (!S_ISDIR(file_type)) attributes.default_acl.clear();
  if (S_ISLNK(file_type) || !attributes.symlink_target.empty()) {
    attributes.permissions = ACCESSPERMS;
    attributes.access_acl.clear();
  }
  attributes.access_acl = apply_permissions(attributes.access_acl, attributes.permissions);
}

void merge_proposal(LostInode& lost, Proposal proposal, bool is_guess) {
  const Precedence precedence = Precedence::parse(proposal.origin, is_guess);
  std::optional<Precedence> highest;
  for (const ChangeRecord* record : lost.list_effective_records()) {
    const Precedence earlier = record->get_precedence();
    if (earlier.kind == precedence.kind && earlier > precedence) return;
    highest = std::max(highest.value_or(earlier), earlier);
  }
  const Attributes base = lost.change ? lost.change->planned : lost.current;
  Attributes& planned = proposal.attributes;
  if (highest > precedence) {
    planned = {base.uid,         base.gid,         base.permissions,       base.access_acl,
               base.default_acl, planned.mtime_ns, planned.symlink_target, planned.xattrs};
    proposal.detail = "the rest is from " + proposal.origin;
  }
  sanitize_attributes(lost.file_type, proposal);
  remove_restored_values(lost, precedence, proposal);
  // A source that only confirms a lower one is logged, so that it keeps its precedence.
  if (highest >= precedence && planned.has_same_access(base) && !has_supplement(proposal)) return;
  if (lost.change && (lost.state != LostInode::kInterrupted || lost.unfinished_change)) {
    // It is this command's listing.
    if (base.mtime_ns) planned.mtime_ns = base.mtime_ns;
    if (!base.symlink_target.empty()) planned.symlink_target = base.symlink_target;
    lost.change->planned = std::move(planned);
    lost.change->prior.xattrs = std::move(proposal.replaced_xattrs);
    add_detail(lost.change->detail, proposal.detail);
    return;
  }
  if (lost.change) lost.unfinished_change = std::make_shared<ChangeRecord>(std::move(*lost.change));
  lost.change = {.inode = lost.inode,
                 .sequence = lost.records.empty() ? 0 : lost.records.back().sequence + 1,
                 .path = lost.path,
                 .source = std::move(proposal.origin),
                 .is_guess = is_guess,
                 .detail = std::move(proposal.detail),
                 .prior = {base.uid, base.gid, base.permissions, base.access_acl, base.default_acl,
                           lost.status.mtime_ns, "", std::move(proposal.replaced_xattrs)},
                 .planned = std::move(planned),
                 .prior_ctime_ns = lost.status.ctime_ns};
}

}  // namespace nsrebuild::restore
