#include "planner/emitter.h"

#include "planner/assessment.h"
#include "planner/stages.h"

namespace nsrebuild::planner {

void Emitter::emit_object_edit(const EditTarget& target, Edit edit) {
  context_.get_output(kObjectEditsDataset)
      .append_record(evidence::get_object_key(target.inode, target.index),
                     ObjectEdit{target, std::move(edit)});
}

void Emitter::emit_candidate(rules::Candidate candidate) {
  if (candidate.claim.source < evidence::Source::kOwnBacktrace ||
      !get_settings().incomplete_journal_ranks.empty())
    return emit_verified_candidate(std::move(candidate));
  emit_record(kUnverifiedClaimsDataset, candidate.claim.parent, candidate);
}

void Emitter::emit_verified_candidate(rules::Candidate candidate) {
  const InodeNumber parent = candidate.claim.parent;
  std::string name = std::exchange(candidate.claim.name, {});
  emit_record(kNamesDataset, parent, NameRecord{std::move(name), std::move(candidate)});
}

void Emitter::emit_linked_row(InodeNumber inode, const DirectoryRow& row) {
  emit_record(plan::kDirectoryRowsDataset, inode, row);
  if (row.link.parent != 0) emit_record(kChildDepthsDataset, row.link.parent, row.depth);
}

void Emitter::emit_findings(AuditRequest request) {
  if (request.findings.notes.empty()) return;
  const InodeNumber inode = request.findings.record.inode;
  const InodeNumber directory = cephfs::is_base_inode(inode) ? inode : request.findings.parent;
  emit_path_request(directory, std::move(request));
}

void Emitter::emit_primary_link(InodeNumber inode, InodeNumber parent, const std::string& name,
                                uint64_t version, rules::PrimaryLink link,
                                const std::optional<evidence::Ownership>& child_owner) {
  const std::optional<rules::FileState> file = link.dentry ? link.dentry->file : std::nullopt;
  if (link.writes_backtrace) {
    const int64_t pool = file ? file->layout.pool : get_settings().metadata_pool;
    emit_path_request(
        parent, BacktraceRequest{inode, name, version, pool, file, link.loss_marker, link.directory_layout});
  }
  if (link.writes_first_pool_backtrace) {
    emit_path_request(parent,
                      BacktraceRequest{inode, name, version, get_settings().data_pools.front(), file});
  }
  const bool has_one_name = link.dentry && link.dentry->link_count == 1;
  if (link.dentry) {
    link.dentry->name = name;
    emit_inode_change(inode, parent, std::move(*link.dentry));
  }
  emit_findings({std::move(link.findings), parent, name, child_owner, has_one_name});
}

void Emitter::emit_audit_record(const rules::AuditRecord& record) {
  emit_record(rules::kAuditDataset, record.inode, record);
  context_.add_counter(get_finding_counter(record.finding), 1);
  add_to_assessment(record, context_);
}

}  // namespace nsrebuild::planner
