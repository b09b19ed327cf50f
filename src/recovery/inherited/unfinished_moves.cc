#include "recovery/inherited/unfinished_moves.h"

#include <map>
#include <set>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"
#include "planner/dirfrag_reader.h"
#include "publish/commit_table.h"
#include "publish/move_log.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"
#include "scan/evidence_writer.h"

namespace nsrebuild::recovery {
namespace {

using cephfs::InodeNumber;
using evidence::InheritedDentry;

// A remote dentry that only a journal has must be newer than its dirfrag.
uint64_t read_next_fnode_version(store::ObjectReader& reader, store::PoolId pool, const publish::Move& move) {
  uint64_t version = 0;
  for (const publish::DentryPosition& position : {move.source.value(), move.target}) {
    const store::ReadResult stored =
        reader.read_object({.object = planner::get_dirfrag_object(pool, {position.directory, position.frag}),
                            .omap_header = true});
    if (const auto fnode = evidence::try_decode_fnode(stored.omap_header))
      version = std::max(version, fnode->version);
  }
  return version + 1;
}

// A later job whose writes an MDS may have served. It has no move of its own for a dentry that it inherited.
struct ServedSuccessor {
  uint64_t job_number = 0;
  std::vector<job::CommitBand> commit_bands;
  NSREBUILD_FIELDS(job_number, commit_bands)
};

struct MoveLogTask {
  uint64_t job_number = 0;
  store::ObjectId shard;
  // Empty unless an MDS may have served clients since the job. Those have then seen each move to a committed
  // directory, so its dentry is outdated, and its absence is a later deletion or loss.
  std::vector<job::CommitBand> served_bands;
  bool has_mds_run = false;
  std::vector<uint64_t> current_successors;  // The numbers of the later jobs since which no MDS has run.
  std::vector<ServedSuccessor> served_successors;
  bool has_unknown_successor = false;        // It has lost its control object, and an MDS may have run since.
  std::vector<uint64_t> writing_successors;  // The numbers of the later jobs whose writes may have stayed.
  NSREBUILD_FIELDS(job_number, shard, served_bands, has_mds_run, current_successors, served_successors,
                   has_unknown_successor, writing_successors)
};

// Whether `plan` has evidence of `inode`, and all of it is readable.
bool has_readable_evidence(EarlierPlan& plan, InodeNumber inode) {
  const uint64_t key = evidence::get_inode_key(inode);
  bool is_found = false;
  return plan.read_payloads(evidence::kEvidenceDataset, {key, key}, [&](auto) { is_found = true; }) &&
         is_found;
}

// Whether the job of `plan` has inherited the dentry of `record`, with the given `has_lost_ownership`.
bool has_inherited_dentry(EarlierPlan& plan, InodeNumber inode, const InheritedDentry& record,
                          bool has_lost_ownership) {
  return has_evidence<InheritedDentry>(plan, inode, [&](const InheritedDentry& inherited) {
    return inherited.job_number == record.job_number && inherited.encoded_dentry == record.encoded_dentry &&
           inherited.has_lost_ownership == has_lost_ownership;
  });
}

std::vector<evidence::FragmentSummary> read_scanned_fragments(EarlierPlan& plan, InodeNumber directory) {
  std::vector<evidence::FragmentSummary> fragments;
  const uint64_t key = evidence::get_inode_key(directory);
  plan.read_records(Dataset<evidence::Evidence>(evidence::kEvidenceDataset), {key, key},
                    [&](const auto& record) {
                      if (const auto* scanned = std::get_if<evidence::FragmentSummary>(&record))
                        fragments.push_back(*scanned);
                    });
  return fragments;
}

// Whether the journals still name `inode`, and nothing has changed the dirfrags of those names since `plan`
// was made. `table` has the evidence of the new job.
bool has_unchanged_journaled_names(engine::Table& table, EarlierPlan& plan, InodeNumber inode) {
  const auto list_states = [](const std::vector<evidence::FragmentSummary>& fragments) {
    std::set<std::tuple<cephfs::Frag, uint64_t, uint64_t>> states;
    for (const evidence::FragmentSummary& fragment : fragments)
      states.emplace(fragment.frag, fragment.fnode ? fragment.fnode->version : 0, fragment.key_count);
    return states;
  };
  const evidence::InodeEvidence current = read_inode_evidence(table, inode);
  return current.backtraces.empty() && !current.journaled_names.empty() &&
         std::ranges::all_of(current.journaled_names, [&](const evidence::JournaledName& name) {
           return has_readable_evidence(plan, name.parent) &&
                  list_states(read_scanned_fragments(plan, name.parent)) ==
                      list_states(read_inode_evidence(table, name.parent).fragments);
         });
}

// Whether the backtrace of `inode` has the version and position of `record`.
bool has_planned_backtrace(engine::Table& table, const InheritedDentry& record, InodeNumber inode) {
  return std::ranges::any_of(read_inode_evidence(table, inode).backtraces, [&](const auto& backtrace) {
    return backtrace.version == record.version && backtrace.parent == record.parent &&
           backtrace.name == record.name;
  });
}

// Returns the dirfrags of the parent that `plan` gives `directory`, or none if that is unknown.
std::vector<cephfs::DirfragId> list_parent_dirfrags(EarlierPlan& plan, InodeNumber directory) {
  InodeNumber parent = 0;
  const uint64_t key = evidence::get_inode_key(directory);
  plan.read_records(plan::kPlannedDirectoriesDataset, {key, key}, [&](const auto& planned) {
    if (!planned.ancestors.empty()) parent = planned.ancestors.front();
  });
  if (parent == 0) return {};
  std::vector<cephfs::DirfragId> dirfrags;
  for (const evidence::FragmentSummary& scanned : read_scanned_fragments(plan, parent))
    dirfrags.push_back({parent, scanned.frag});
  if (dirfrags.empty()) dirfrags.push_back({parent});
  return dirfrags;
}

// Whether no MDS has written the object of the base inode `inode` since `plan` was made.
bool is_base_inode_as_planned(store::ObjectReader& reader, store::PoolId pool, EarlierPlan& plan,
                              InodeNumber inode) {
  const store::ObjectId object{pool, "", cephfs::format_base_inode_object_name(inode)};
  const store::ReadResult stored = reader.read_object({.object = object, .data = store::ByteRange{}});
  const std::optional<cephfs::InodeStore> decoded = evidence::try_decode_base_inode(inode, stored.data);
  if (!decoded) return false;
  const uint64_t key = evidence::get_object_key(inode, 0);
  std::optional<uint64_t> prior_mtime_ns;
  plan.read_records(plan::kObjectChangesDataset, {key, key}, [&](const auto& change) {
    if (change.object == object) prior_mtime_ns = change.prior_mtime_ns;
  });
  if (prior_mtime_ns) return stored.mtime_ns == *prior_mtime_ns;
  return has_evidence<evidence::StoredPrimary>(
      plan, inode, [&](const auto& scanned) { return scanned.summary.version == decoded->inode.version; });
}

// Whether no MDS has written `dirfrag` since `plan` was made. An MDS sets the mtime and raises the fnode's
// version. A publisher keeps the mtime. A successor may have written the planned header over that of an MDS.
bool is_dirfrag_as_planned(store::ObjectReader& reader, store::PoolId pool, EarlierPlan& plan,
                           cephfs::DirfragId dirfrag, bool has_successor) {
  const store::ObjectId object = planner::get_dirfrag_object(pool, dirfrag);
  const store::ReadResult stored = reader.read_object({.object = object, .omap_header = true});
  const uint64_t key = evidence::get_object_key(dirfrag.inode, dirfrag.frag.value);
  bool is_as_planned = false;
  bool is_created = false;
  plan.read_records(plan::kObjectChangesDataset, {key, key}, [&](const auto& change) {
    if (change.object != object) return;
    const std::optional<plan::ValueChange>& header = change.omap_header;
    const bool has_known_header = header && (header->prior == stored.omap_header ||
                                             (!has_successor && header->planned == stored.omap_header));
    is_as_planned |=
        stored.exists ? has_known_header || stored.mtime_ns == change.prior_mtime_ns : change.removes_object;
    is_created = !change.prior_version;
  });
  if (is_created && !stored.exists) {
    // It may have been created, served and lost again. The MDS has then updated its statistics in the parent.
    if (cephfs::is_base_inode(dirfrag.inode))
      return is_base_inode_as_planned(reader, pool, plan, dirfrag.inode);
    const std::vector<cephfs::DirfragId> parents = list_parent_dirfrags(plan, dirfrag.inode);
    return !parents.empty() && std::ranges::all_of(parents, [&](cephfs::DirfragId parent) {
      return is_dirfrag_as_planned(reader, pool, plan, parent, has_successor);
    });
  }
  const std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(stored.omap_header);
  if (is_as_planned || !fnode) return is_as_planned;
  // The plan has the header only if it changes it.
  return std::ranges::any_of(read_scanned_fragments(plan, dirfrag.inode), [&](const auto& scanned) {
    return scanned.frag == dirfrag.frag && scanned.fnode && scanned.fnode->version == fnode->version;
  });
}

// Returns where a successor's `plan` has the dentry of `move`, or nullopt if that is unreadable. A primary
// dentry that lost its name is where its planned backtrace says.
std::optional<publish::DentryPosition> find_planned_position(EarlierPlan& plan, const publish::Move& move) {
  const cephfs::Dentry dentry = cephfs::decode_dentry(move.planned_dentry);
  if (!dentry.is_primary()) return move.target;
  const InodeNumber inode = dentry.store.inode.number;
  const uint64_t key = evidence::get_object_key(inode, 0);
  std::vector<cephfs::Backpointer> links;
  const bool is_readable = plan.read_payloads(plan::kObjectChangesDataset, {key, key}, [&](auto payload) {
    const auto change = deserialize<plan::ObjectChange>(payload);
    const auto backtrace = change.xattrs.find(cephfs::kBacktraceXattr);
    if (change.inode == inode && backtrace != change.xattrs.end() && backtrace->second.planned)
      links = cephfs::decode_backtrace(*backtrace->second.planned).ancestors;
  });
  if (!is_readable) return std::nullopt;
  if (links.empty() || links.front().parent == move.target.directory) return move.target;
  const cephfs::Backpointer& link = links.front();
  publish::DentryPosition position{link.parent, {}, cephfs::format_dentry_key(link.name)};
  const uint64_t parent_key = evidence::get_inode_key(link.parent);
  plan.read_records(plan::kPlannedDirectoriesDataset, {parent_key, parent_key}, [&](const auto& directory) {
    position.frag =
        directory.frag_tree.find_leaf(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, link.name));
  });
  return position;
}

void add_successors(const job::RecoveryJob& job, MoveLogTask& task) {
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  for (uint64_t number = task.job_number + 1; number < job.get_number(); ++number) {
    const auto successor = job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), number);
    const job::ControlObject control_object(job.get_store(), job.get_counter().get_job_location(number));
    const bool has_control = job.get_store().read_object({control_object.get_object_id()}).exists;
    if (!has_control && job.get_counter().has_deletion_record(number)) continue;
    const job::Control control = control_object.read_control();
    // A job that has lost its job object may never have been abandoned.
    const bool is_unfinished = control.has_writes() && !job::is_final_phase(control.phase);
    if (!has_control || control.is_recreated || is_unfinished || control.may_hold_evidence())
      task.writing_successors.push_back(number);
    if (successor && !successor->has_mds_run(filesystem)) {
      if (successor->get_parameters().format_version >= 3) task.current_successors.push_back(number);
    } else if (!has_control) {
      task.has_unknown_successor = true;
    } else if (task.has_mds_run && control.may_hold_evidence()) {
      task.served_successors.push_back({number, control.commit_bands});
    }
  }
}

}  // namespace

std::vector<engine::TaskSpec> make_move_tasks(const job::RecoveryJob& job,
                                              const job::RecoveryJob& predecessor, bool has_mds_run) {
  MoveLogTask task{.job_number = predecessor.get_number(), .has_mds_run = has_mds_run};
  add_successors(job, task);
  if (has_mds_run) task.served_bands = predecessor.get_control_object().read_control().commit_bands;
  std::vector<engine::TaskSpec> tasks;
  for (const store::ObjectId& shard : publish::list_move_log_shards(predecessor)) {
    task.shard = shard;
    tasks.push_back(make_predecessor_task(task.job_number, serialize(task)));
  }
  return tasks;
}

void scan_unfinished_moves(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<MoveLogTask>(context.get_task_parameters());
  const auto pool = deserialize<store::PoolId>(context.get_stage_parameters());
  const publish::CommitTable commits(context.get_store(), {task.shard.pool, task.shard.rados_namespace});
  EarlierPlan plan(job, task.job_number);
  const std::unique_ptr<engine::Table> table = context.open_table(evidence::kEvidenceDataset);
  std::set<uint64_t> successors(task.current_successors.begin(), task.current_successors.end());
  successors.insert(task.writing_successors.begin(), task.writing_successors.end());
  std::map<std::pair<InodeNumber, cephfs::Frag>, bool> planned_dirfrags;
  const auto is_as_planned = [&](const publish::DentryPosition& position) {
    const auto [entry, is_new] = planned_dirfrags.try_emplace({position.directory, position.frag});
    if (is_new)
      entry->second = is_dirfrag_as_planned(context.get_store(), pool, plan,
                                            {position.directory, position.frag}, !successors.empty());
    return entry->second;
  };
  std::map<uint64_t, EarlierPlan> later_plans;
  const auto get_later_plan = [&](uint64_t number) -> EarlierPlan& {
    return later_plans.try_emplace(number, job, number).first->second;
  };
  const auto may_be_served = [&](const publish::Move& move) {
    return task.has_unknown_successor || plan.may_have_written({move.target.directory, move.target.frag}) ||
           std::ranges::any_of(task.served_successors, [&](const ServedSuccessor& successor) {
             EarlierPlan& later_plan = get_later_plan(successor.job_number);
             const publish::DentryPosition position =
                 find_planned_position(later_plan, move).value_or(move.target);
             return later_plan.may_have_written({position.directory, position.frag});
           });
  };
  // A client's chmod is lost with the dentry through which an MDS has served the inode. Replay restores a
  // journaled dentry, whatever the job has written.
  const auto may_be_outdated = [&](InodeNumber inode, const publish::Move& move) {
    if (!task.has_mds_run || !move.source) return false;
    // Such a successor may have revoked the ownership, and then replaced the dirfrags that showed the reason.
    if (std::ranges::any_of(task.writing_successors, [&](uint64_t number) {
          return !has_readable_evidence(get_later_plan(number), inode);
        }))
      return true;
    if (!commits.is_committed(task.served_bands, move.source->directory) ||
        has_evidence<evidence::JournalPrimary>(plan, inode, [](const auto& /*record*/) { return true; }))
      return !is_as_planned(*move.source) || !is_as_planned(move.target);
    return !is_as_planned(move.target) && may_be_served(move);
  };
  // A successor may have compared the dirfrags with `plan` before that was lost.
  const auto is_confirmed = [&](InodeNumber inode, const InheritedDentry& record) {
    return std::ranges::any_of(task.current_successors, [&](uint64_t number) {
      return has_inherited_dentry(get_later_plan(number), inode, record, /*has_lost_ownership=*/false);
    });
  };
  // A successor's writes may have replaced the evidence by which it has revoked the ownership.
  const auto is_revoked = [&](InodeNumber inode, const InheritedDentry& record) {
    return task.has_mds_run && std::ranges::any_of(successors, [&](uint64_t number) {
             return has_inherited_dentry(get_later_plan(number), inode, record, /*has_lost_ownership=*/true);
           });
  };
  const auto is_committed_by_successor = [&](InodeNumber inode, const publish::Move& move) {
    return std::ranges::any_of(task.served_successors, [&](const ServedSuccessor& successor) {
      EarlierPlan& later_plan = get_later_plan(successor.job_number);
      const auto position = find_planned_position(later_plan, move);
      return position &&
             publish::CommitTable(context.get_store(), later_plan.get_location())
                 .is_committed(successor.commit_bands, position->directory) &&
             has_evidence<InheritedDentry>(later_plan, inode, [&](const InheritedDentry& inherited) {
               return inherited.job_number == task.job_number && inherited.parent == move.target.directory;
             });
    });
  };
  const auto inherit_move = [&](const publish::Move& move) {
    const cephfs::DentryKey key = cephfs::parse_dentry_key(move.target.omap_key).value();
    const cephfs::Dentry dentry = cephfs::decode_dentry(move.planned_dentry);
    const InodeNumber inode = dentry.get_inode_number();
    if (!key.is_head()) {
      scan::EvidenceWriter writer(context.get_output(evidence::kEvidenceDataset));
      writer.write_record(
          move.target.directory,
          evidence::JournalSnapshotDentry{std::string(key.name), key.last, 0, move.planned_dentry});
      if (dentry.is_primary()) writer.write_record(inode, evidence::SnapshotReference{});
    } else if (inode != 0 && !is_committed_by_successor(inode, move)) {
      const bool is_lost = publish::is_lost_without_backtrace(move);
      // The job has not begun this move, so the new job decides from the same evidence.
      if (is_lost && !move.source && !task.has_mds_run && has_unchanged_journaled_names(*table, plan, inode))
        return;
      // A tied source that remains is no newer copy.
      const uint64_t outdating_version = move.source_version + (move.tied_sources.empty() ? 0 : 1);
      InheritedDentry record{.kind = InheritedDentry::kMoved,
                             .parent = move.target.directory,
                             .name = std::string(key.name),
                             .version = dentry.is_primary()
                                            ? dentry.store.inode.version
                                            : read_next_fnode_version(context.get_store(), pool, move),
                             .source_version = is_lost ? dentry.store.inode.version : outdating_version,
                             .proves_existence = is_lost || (move.source && move.lacks_backtrace),
                             .encoded_dentry = move.planned_dentry,
                             .job_number = task.job_number};
      // The backtrace outranks the journal's copy, from which the job has decided, and needs its dentry.
      if (dentry.is_primary() && !task.has_mds_run && has_planned_backtrace(*table, record, inode))
        record.source_version = record.version;
      record.has_lost_ownership =
          dentry.is_primary() &&
          (is_revoked(inode, record) || (may_be_outdated(inode, move) && !is_confirmed(inode, record)));
      write_inherited_dentry(context, inode, record);
    }
  };
  publish::for_each_unfinished_move(context.get_store(), pool, task.shard, [&](const publish::Move& move) {
    if (!commits.is_committed(task.served_bands, move.target.directory)) inherit_move(move);
  });
}

}  // namespace nsrebuild::recovery
