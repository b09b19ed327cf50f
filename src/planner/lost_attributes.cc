#include "planner/lost_attributes.h"

#include <absl/algorithm/container.h>

#include <functional>

#include "plan/inode_context.h"
#include "planner/owner_inference.h"

namespace nsrebuild::planner {
namespace {

bool has_finding(const rules::FindingGroup& findings, Finding finding) {
  return absl::c_any_of(findings.notes,
                        [&](const rules::FindingNote& note) { return note.finding == finding; });
}

template <class Predicate>
bool has_ancestor(std::span<const Ancestor> chain, Predicate predicate) {
  return absl::c_any_of(chain, [&](const Ancestor& ancestor) {
    return ancestor.row != nullptr && std::invoke(predicate, *ancestor.row);
  });
}

void emit_inode_context(const AuditRequest& request, std::span<const Ancestor> chain, Emitter& emitter) {
  plan::InodeContext context{.has_one_name = request.has_one_name};
  for (const auto& [ancestor, row] : chain) {
    if (row != nullptr && row->ownership && !row->has_lost_attributes)
      context.ancestor_modes[ancestor] = *row->ownership;
  }
  emitter.emit_record(plan::kInodeContextsDataset, request.findings.record.inode, context);
}

}  // namespace

void add_lost_attribute_findings(AuditRequest& request, std::span<const Ancestor> chain, Emitter& emitter) {
  rules::FindingGroup& findings = request.findings;
  rules::AuditRecord& record = findings.record;
  if (!has_finding(findings, Finding::kAttributesLost)) return;
  emit_inode_context(request, chain, emitter);
  record.likely_ownership = record.inode == cephfs::kRootInode
                                ? evidence::Ownership{0, 0, 0755}
                                : guess_likely_owner(record.file_type, request.child_owner, chain);
  for (const rules::FindingNote& note : findings.notes) {
    if (note.former_ownership) record.likely_ownership = note.former_ownership;
  }
  if (record.file_type == DT_DIR) {
    if (!has_finding(findings, Finding::kNameEncodingLost) &&
        has_ancestor(chain, &DirectoryRow::has_name_encoding)) {
      findings.notes.push_back({Finding::kNameEncodingLost, "an ancestor has a name encoding"});
    }
    return;
  }
  if (has_ancestor(chain, &DirectoryRow::is_encrypted)) {
    findings.notes.push_back({.finding = Finding::kEncryptionContextLost, .lost_bytes = record.size});
  }
  if (record.file_type == DT_REG && record.size == 0 && emitter.get_settings().has_inline_data)
    findings.notes.push_back(
        {Finding::kDataUncertain, "it may have had inline data, which was in its dentry"});
  // A hard link in one user's directory may name another user's file.
  if (!emitter.get_settings().infer_owners || !request.has_one_name || findings.keeps_attributes ||
      has_finding(findings, Finding::kLinkPromoted))
    return;
  if (const std::optional<evidence::Ownership> owner = infer_file_owner(chain)) {
    record.likely_ownership = owner;
    findings.notes.push_back({Finding::kOwnerInferred});
    emitter.emit_entry_change(request.final_parent, rules::SetAttributes{request.final_name, owner});
  }
}

bool may_have_lost_data(const rules::FindingGroup& findings) {
  return has_finding(findings, Finding::kDataUncertain) && !has_finding(findings, Finding::kDeleted);
}

bool starts_inaccessible_subtree(const rules::FindingGroup& findings, std::span<const Ancestor> chain) {
  if (!findings.record.path.empty()) {
    return !has_finding(findings, Finding::kDeleted) && !has_finding(findings, Finding::kLostFoundCreated);
  }
  if (!has_finding(findings, Finding::kAttributesLost) || has_finding(findings, Finding::kOwnerInferred))
    return false;
  // The default of cephfs-data-scan is 0755.
  if (findings.keeps_attributes && findings.record.file_type == DT_DIR) return false;
  return findings.record.inode == cephfs::kRootInode ||
         (!chain.empty() && chain.back().inode == cephfs::kRootInode &&
          !has_ancestor(chain, &DirectoryRow::is_root_only));
}

}  // namespace nsrebuild::planner
