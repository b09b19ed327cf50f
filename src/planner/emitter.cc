#include "planner/emitter.h"

#include "planner/assessment.h"
#include "planner/other_paths.h"
#include "planner/replay_findings.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// A spread request may cost a remote lookup of the directory's row, so this many others share that cost.
constexpr size_t kMaxUnspreadRequestCount = 32;
constexpr size_t kMaxRequestsPerInode = 4;
constexpr size_t kMaxCountedDirectoryCount = 16384;

// Returns the inode that `request` is about, or nullopt if only the directory's own task can serve it.
std::optional<InodeNumber> find_spread_inode(const PathRequest& request, const StageParameters& parameters) {
  if (const auto* backtrace = std::get_if<BacktraceRequest>(&request)) return backtrace->inode;
  if (const auto* other_path = std::get_if<OtherPathRequest>(&request)) return other_path->inode;
  const rules::FindingGroup& findings = std::get<AuditRequest>(request).findings;
  const bool depends_on_fragments = std::ranges::any_of(findings.notes, [&](const rules::FindingNote& note) {
    return is_replay_finding(note, findings, parameters, {.is_refragmented = true}) !=
           is_replay_finding(note, findings, parameters, {});
  });
  return depends_on_fragments ? std::nullopt : std::optional(findings.record.inode);
}

}  // namespace

void Emitter::emit_path_request(InodeNumber directory, PathRequest request) {
  if (request_counts_.size() == kMaxCountedDirectoryCount) request_counts_.clear();
  if (is_spreading_ &&
      ++request_counts_[directory] >
          std::max(kMaxRequestsPerInode, context_.scale_batch_size(kMaxUnspreadRequestCount))) {
    if (const std::optional<InodeNumber> inode = find_spread_inode(request, parameters_))
      return emit_record(kSpreadRequestsDataset, *inode, SpreadRequest{directory, std::move(request)});
  }
  emit_record(kPathRequestsDataset, directory, request);
}

// Stages that lack StageParameters::edit_hosts edit base inodes too, so those keep the key of their inode.
void Emitter::emit_object_edit(const EditTarget& target, Edit edit) {
  uint64_t key = evidence::get_object_key(target.inode, target.index);
  if (!target.is_base_inode && !parameters_.edit_hosts.is_empty()) {
    if (!host_order_) host_order_.emplace(parameters_.edit_hosts);
    key = host_order_->get_key(target.get_object());
  }
  context_.get_output(kObjectEditsDataset).append_record(key, ObjectEdit{target, std::move(edit)});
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
  emit_record(kNamesDataset, parent, rules::NameRecord{std::move(name), std::move(candidate)});
}

void Emitter::emit_row(InodeNumber inode, const DirectoryRow& row) {
  emit_record(row.revision == DirectoryRow::kResolved ? kDirectoryRowsDataset : kRevisedRowsDataset, inode,
              row);
}

void Emitter::emit_linked_row(InodeNumber inode, const DirectoryRow& row) {
  emit_row(inode, row);
  if (row.link.parent != 0) emit_record(kChildDepthsDataset, row.link.parent, row.depth);
}

void Emitter::emit_findings(AuditRequest request) {
  if (request.findings.notes.empty()) return;
  const InodeNumber inode = request.findings.record.inode;
  const InodeNumber directory = cephfs::is_base_inode(inode) ? inode : request.findings.parent;
  for (const OtherPathRequest& other_path : list_other_paths(request))
    emit_path_request(other_path.parent, other_path);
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

void Emitter::emit_audit_record(rules::AuditRecord record) {
  record.readers_version = rules::AuditRecord::kReadersVersion;
  emit_record(rules::kAuditDataset, record.inode, record);
  context_.add_counter(get_finding_counter(record.finding), 1);
  add_to_assessment(record, context_);
}

}  // namespace nsrebuild::planner
