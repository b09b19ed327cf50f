#include "planner/emitter.h"

#include "planner/object_builder.h"
#include "planner/stages.h"
#include "scan/object_key.h"

namespace nsrebuild::planner {

const plan::HostOrder& Emitter::get_host_order() {
  if (!host_order_) host_order_.emplace(get_settings(), parameters_.primary_hosts);
  return *host_order_;
}

void Emitter::emit_object_edit(const EditTarget& target, Edit edit) {
  const plan::HostOrder& order = get_host_order();
  const uint64_t key = scan::get_object_key(get_settings(), get_target_object(target));
  if (const auto* primary = std::get_if<rules::PutPrimary>(&edit);
      primary != nullptr && primary->source.address && !target.is_base_inode) {
    const evidence::DentryAddress& address = *primary->source.address;
    const uint64_t source_key = scan::get_object_key(
        get_settings(),
        tree::get_dirfrag_object(get_settings().metadata_pool, {address.parent, address.frag}));
    if (!order.are_on_one_host(key, source_key))
      get_output(kSourceRequestsDataset)
          .append_record(order.get_ordered_key(source_key), SourceRequest{address, target});
  }
  get_output(kObjectEditsDataset)
      .append_record(order.get_ordered_key(key), ObjectEdit{target, std::move(edit)});
}

void Emitter::emit_candidate(rules::Candidate candidate) {
  const InodeNumber parent = candidate.claim.parent;
  std::string name = std::exchange(candidate.claim.name, {});
  emit_record(kNamesDataset, parent, NameRecord{std::move(name), std::move(candidate)});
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
}

}  // namespace nsrebuild::planner
