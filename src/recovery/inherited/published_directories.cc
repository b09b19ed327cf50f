#include "recovery/inherited/published_directories.h"

#include "evidence/plausibility.h"
#include "evidence/system_evidence.h"
#include "mount/write_log.h"
#include "planner/dirfrag_reader.h"
#include "planner/published_directories.h"
#include "publish/commit_table.h"
#include "publish/view_switch.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited/evidence_access.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kDirectoriesPerRead = 1024;
constexpr size_t kNamesPerRead = 1024;

// Returns the serialized reports of the journals among the records that `read_payloads` passes to its
// argument.
template <class Reader>
std::set<std::string> list_journal_reports(Reader read_payloads) {
  std::set<std::string> reports;
  read_payloads([&](uint64_t /*key*/, std::string_view payload) {
    if (std::holds_alternative<evidence::JournalReport>(deserialize<evidence::SystemEvidence>(payload)))
      reports.emplace(payload);
  });
  return reports;
}

class DirectoryEmitter {
 public:
  DirectoryEmitter(engine::TaskContext& context, EarlierPlan& plan)
      : context_(context), plan_(plan), evidence_(context.open_table(evidence::kEvidenceDataset)) {}

  void emit_directory(cephfs::InodeNumber inode) {
    context_.get_output(planner::kPublishedDirectoriesDataset)
        .append_record(evidence::get_inode_key(inode),
                       has_same_journals() ? planner::PublishedDirectory{} : find_undecided_names(inode));
  }

 private:
  // The operator may have restored a journal since the plan was made.
  bool has_same_journals() {
    if (!has_same_journals_) {
      has_same_journals_ = list_journal_reports([&](auto consume) {
                             plan_.read_entries(evidence::kSystemEvidenceDataset, {}, consume);
                           }) == list_journal_reports([&](auto consume) {
                             context_.open_table(evidence::kSystemEvidenceDataset)
                                 ->lookup_keys(std::array{uint64_t{0}}, consume);
                           });
    }
    return *has_same_journals_;
  }

  planner::PublishedDirectory find_undecided_names(cephfs::InodeNumber directory) {
    std::map<std::string, uint64_t> versions;  // By name, of its last journaled change.
    std::vector<cephfs::Frag> frags;
    const uint64_t key = evidence::get_inode_key(directory);
    evidence_->lookup_keys({&key, 1}, [&](uint64_t /*key*/, std::string_view payload) {
      evidence::expand_payload(directory, payload, [&](evidence::Evidence&& record) {
        if (const auto* fragment = std::get_if<evidence::FragmentSummary>(&record))
          frags.push_back(fragment->frag);
        if (const auto* change = std::get_if<evidence::JournalNull>(&record))
          versions[change->name] = std::max(versions[change->name], change->version);
      });
    });
    if (versions.empty()) return {};
    const bool is_readable =
        plan_.read_payloads(evidence::kEvidenceDataset, {key, key}, [&](std::string_view payload) {
          evidence::expand_payload(directory, payload, [&](evidence::Evidence&& record) {
            const auto* seen = std::get_if<evidence::JournalNull>(&record);
            const auto found = seen != nullptr ? versions.find(seen->name) : versions.end();
            if (found != versions.end() && found->second <= seen->version) versions.erase(found);
          });
        });
    if (!is_readable) return {};
    std::set<std::string> names;
    store::ReadRequest request;
    for (auto entry = versions.begin(); entry != versions.end();) {
      request.omap_keys.clear();
      for (; entry != versions.end() && request.omap_keys.size() < kNamesPerRead; ++entry)
        request.omap_keys.push_back(cephfs::format_dentry_key(entry->first));
      for (const cephfs::Frag frag : frags) {
        request.object = planner::get_dirfrag_object(pool_, {directory, frag});
        for (const auto& [omap_key, value] : context_.get_store().read_object(request).omap) {
          const evidence::DentryAddress address{directory, frag,
                                                std::string(cephfs::parse_dentry_key(omap_key).value().name)};
          if (is_scanned_dentry(address, value)) names.insert(address.name);
        }
      }
    }
    return {{names.begin(), names.end()}};
  }

  // Whether the earlier job's scan has found the dentry `value` at `address`.
  bool is_scanned_dentry(const evidence::DentryAddress& address, const std::string& value) {
    cephfs::Dentry dentry;
    if (!evidence::try_decode_dentry(value, cephfs::kHeadSnapId, dentry)) return false;
    if (!dentry.is_primary()) {
      return has_evidence<evidence::StoredRemote>(
          plan_, dentry.get_inode_number(), [&](const auto& scanned) { return scanned.address == address; });
    }
    return has_evidence<evidence::StoredPrimary>(plan_, dentry.get_inode_number(), [&](const auto& scanned) {
      return scanned.address == address && scanned.summary.version == dentry.store.inode.version;
    });
  }

  engine::TaskContext& context_;
  EarlierPlan& plan_;
  const store::PoolId pool_ = deserialize<store::PoolId>(context_.get_stage_parameters());
  std::unique_ptr<engine::Table> evidence_;
  std::optional<bool> has_same_journals_;
};

// A mount writes only to directories that are published or need no repair.
void emit_modified_directories(const job::RecoveryJob& earlier, DirectoryEmitter& emitter) {
  bool has_orphans = false;
  for (const cephfs::InodeNumber inode : mount::read_modified_directories(
           earlier.get_store(), earlier.get_control_object().get_object_id(), has_orphans)) {
    emitter.emit_directory(inode);
  }
}

}  // namespace

void add_published_directory_tasks(const job::RecoveryJob& job, std::vector<engine::TaskSpec>& tasks) {
  if (job.get_control_object().read_control().phase == job::Phase::kRetired) add_range_tasks(job, tasks);
}

void scan_published_directories(engine::TaskContext& context, const job::RecoveryJob& job) {
  const auto task = deserialize<RangeTask>(context.get_task_parameters());
  const auto earlier =
      job::RecoveryJob::find_by_number(job.get_backend(), job.get_counter(), task.job_number);
  if (!earlier) return;
  EarlierPlan plan(job, task.job_number);
  DirectoryEmitter emitter(context, plan);
  if (task.range.first == 0) emit_modified_directories(*earlier, emitter);
  if (!earlier->get_control_object().read_control().has_partial_publication) return;
  const publish::SwitchedDirectories switched = publish::are_switched_directories_written(*earlier)
                                                    ? publish::read_switched_directories(*earlier)
                                                    : publish::SwitchedDirectories{};
  const publish::CommitTable commits(context.get_store(), earlier->get_location());
  std::vector<plan::PlannedDirectory> batch;
  const auto flush_batch = [&] {
    if (batch.empty()) return;
    const std::vector<bool> is_committed = commits.are_published(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (is_committed[index]) emitter.emit_directory(batch[index].inode);
    }
    batch.clear();
  };
  plan.read_records(plan::kPlannedDirectoriesDataset, task.range, [&](plan::PlannedDirectory directory) {
    // A switch of all directories by release 0.4.0 may have left the stray directories unwritten.
    if (switched.contains_directory(directory.inode) && directory.path.starts_with('/'))
      return emitter.emit_directory(directory.inode);
    batch.push_back(std::move(directory));
    if (batch.size() == kDirectoriesPerRead) flush_batch();
  });
  flush_batch();
}

}  // namespace nsrebuild::recovery
