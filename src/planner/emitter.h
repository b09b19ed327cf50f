// Typed access to the outputs of a planner task.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/shortcuts.h"
#include "engine/task.h"
#include "planner/ancestry.h"
#include "planner/records.h"

namespace nsrebuild::planner {

class Emitter {
 public:
  explicit Emitter(engine::TaskContext& context)
      : context_(context), parameters_(deserialize<StageParameters>(context.get_stage_parameters())) {}
  Emitter(const Emitter&) = delete;

  const StageParameters& get_parameters() const { return parameters_; }
  const evidence::Settings& get_settings() const { return parameters_.settings; }

  template <class Record>
  void emit_record(Dataset<Record> dataset, InodeNumber inode, const Record& record) {
    context_.get_output(dataset).append_record(get_inode_key(inode), record);
  }

  void emit_entry_change(InodeNumber directory, const EntryChange& change) {
    emit_record(kEntryChangesDataset, directory, change);
  }
  // From now on, a directory's requests after the first few go to kSpreadRequestsDataset.
  void enable_spreading() { is_spreading_ = are_shortcuts_enabled(); }
  void emit_path_request(InodeNumber directory, PathRequest request);
  void emit_object_edit(const EditTarget& target, Edit edit);

  // Emits a change to the primary dentry of `inode` in `parent`, or to its object if it is a base inode.
  template <class Change>
  void emit_inode_change(InodeNumber inode, InodeNumber parent, Change change) {
    if (cephfs::is_base_inode(inode)) {
      emit_object_edit({inode, 0, get_settings().metadata_pool, true}, std::move(change));
    } else {
      emit_entry_change(parent, std::move(change));
    }
  }

  // Enters `candidate` for its name.
  // If the journals are complete, a backtrace's claim goes through verify_claims first.
  void emit_candidate(rules::Candidate candidate);
  void emit_verified_candidate(rules::Candidate candidate);
  void emit_row(InodeNumber inode, const DirectoryRow& row);
  // Emits the row of a directory that is in the tree, and what the cycle check needs to know of it.
  void emit_linked_row(InodeNumber inode, const DirectoryRow& row);
  void emit_findings(AuditRequest request);
  // Emits the dentry, the backtraces and the findings of `link`, at `name` in `parent`.
  void emit_primary_link(InodeNumber inode, InodeNumber parent, const std::string& name, uint64_t version,
                         rules::PrimaryLink link, const std::optional<evidence::Ownership>& child_owner);
  void emit_audit_record(rules::AuditRecord record);

 private:
  engine::TaskContext& context_;
  StageParameters parameters_;
  std::optional<plan::HostOrder> host_order_;
  bool is_spreading_ = false;
  absl::flat_hash_map<InodeNumber, size_t> request_counts_;  // Of recent directories.
};

}  // namespace nsrebuild::planner
