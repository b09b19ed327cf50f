#include "planner/assessment.h"

#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

// Key: the Finding. Each record starts with a path, and that of kSubtreeUncertain is a
// plan::UncertainSubtree.
constexpr std::string_view kListedPathsDataset = "listed_paths";
constexpr size_t kMaxListedPathCount = 1000;

std::string get_replay_counter(Finding finding) { return "replay_" + get_finding_counter(finding); }

std::string get_nameless_counter(cephfs::Rank rank) { return "nameless_files/" + std::to_string(rank); }

// Returns the first records of `finding` in the order of get_path(record).
template <class Record, class Projection>
std::vector<Record> read_listed_records(engine::DatasetReader& reader, Finding finding, Projection get_path) {
  std::vector<Record> records;
  const auto keep_first_records = [&] {
    std::ranges::stable_sort(records, {}, get_path);
    records.resize(std::min(records.size(), kMaxListedPathCount));
  };
  const auto key = static_cast<uint64_t>(finding);
  for (auto cursor = reader.open_cursor(kListedPathsDataset, {key, key}); cursor->is_valid();
       cursor->advance()) {
    if (records.size() == 2 * kMaxListedPathCount) keep_first_records();
    records.push_back(deserialize<Record>(cursor->get_payload()));
  }
  keep_first_records();
  return records;
}

}  // namespace

void add_to_assessment(const rules::AuditRecord& record, engine::TaskContext& context) {
  const auto key = static_cast<uint64_t>(record.finding);
  if (record.is_replay) context.add_counter(get_replay_counter(record.finding), 1);
  if (record.finding == Finding::kNoBacktrace) {
    context.add_counter(get_nameless_counter(cephfs::get_inode_rank(record.inode)), 1);
  } else if (record.finding == Finding::kSnapshotIncomplete) {
    context.get_output(kListedPathsDataset)
        .append_record(key, record.previous_path.empty() ? record.path : record.previous_path);
  } else if (record.lost_changes) {
    context.get_output(kListedPathsDataset)
        .append_record(key, plan::UncertainSubtree{record.path, *record.lost_changes});
  }
}

plan::Assessment read_assessment(engine::DatasetReader& reader,
                                 const std::map<std::string, uint64_t>& counters,
                                 std::vector<plan::DamagedJournal> journals) {
  plan::Assessment assessment{.journals = std::move(journals)};
  for (const audit::FindingInfo& info : audit::list_findings()) {
    if (const uint64_t count = get_count(counters, get_replay_counter(info.finding)))
      assessment.replay_counts[info.finding] = count;
  }
  for (plan::DamagedJournal& journal : assessment.journals)
    journal.nameless_file_count = get_count(counters, get_nameless_counter(journal.rank));
  assessment.subtrees = read_listed_records<plan::UncertainSubtree>(reader, Finding::kSubtreeUncertain,
                                                                    &plan::UncertainSubtree::path);
  assessment.incomplete_snapshots =
      read_listed_records<std::string>(reader, Finding::kSnapshotIncomplete, std::identity());
  return assessment;
}

}  // namespace nsrebuild::planner
