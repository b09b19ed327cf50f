// A journal that many tasks read must give the records that one task gives.
#include "scan/journal_outline.h"

#include <random>

#include "base/shortcuts.h"
#include "scan/client_survey.h"
#include "scan/journal_coverage.h"
#include "scan/journal_diagnosis.h"
#include "scan/replay_outcome.h"
#include "scan_fixture.h"

namespace nsrebuild::scan {
namespace {

using cephfs::kJournalObjectSize;

constexpr InodeNumber kJournal = cephfs::get_journal_inode(0);
constexpr uint64_t kObjectCount = kMinOutlinedObjectCount + 3;

struct ScanRecords {
  std::map<std::string, std::vector<std::pair<uint64_t, std::string>>> by_dataset;
  std::map<std::string, uint64_t> task_counts;  // By stage.
};

class JournalOutlineTest : public testing::Test, protected FilesystemBuilder {
 protected:
  uint32_t draw_below(uint32_t limit) { return generator_() % limit; }
  cephfs::DirfragId draw_dirfrag() { return {kDirectory + draw_below(40)}; }

  cephfs::MetaBlob draw_metablob() {
    cephfs::MetaBlob metablob;
    for (uint32_t count = 1 + draw_below(3); count > 0; --count) {
      cephfs::Dirlump& lump = metablob.add_lump(draw_dirfrag());
      lump.fnode.version = ++version_;
      lump.state = draw_below(8);
      const InodeNumber inode = draw_below(3) == 0 ? draw_dirfrag().inode : kFile + draw_below(300);
      lump.full_bits.push_back({.name = std::to_string(inode),
                                .version = version_,
                                .store = make_inode_store(inode, inode < kFile ? S_IFDIR : S_IFREG, version_),
                                .state = static_cast<uint8_t>(draw_below(4))});
      if (draw_below(4) == 0) lump.null_bits.push_back({.name = "removed", .version = version_});
    }
    if (draw_below(20) == 0) metablob.destroyed_inodes = {kFile + draw_below(300)};
    if (draw_below(100) == 0) metablob.lumps.begin()->second.fnode.version = UINT64_MAX;  // Implausible.
    return metablob;
  }

  cephfs::JournalEvent draw_event() {
    const cephfs::Time stamp{++seconds_, 0};
    const cephfs::RequestId request{{cephfs::kClientEntity, 4100}, seconds_ / 16};
    switch (draw_below(20)) {
      case 0:
        return {cephfs::ExportEvent{stamp, draw_metablob(), draw_dirfrag(), {draw_dirfrag()}}};
      case 1:
        return {cephfs::ImportStartEvent{stamp, {kDirectory}, draw_metablob()}};
      case 2:
        return {cephfs::ImportFinishEvent{stamp, {kDirectory}}};
      case 3:
        return {cephfs::PeerUpdateEvent{
            .stamp = stamp, .request_id = request, .leader_rank = 1, .metablob = draw_metablob()}};
      case 4:
        return {cephfs::PeerUpdateEvent{stamp, "", request, 1, cephfs::PeerOperation::kCommit}};
      case 5:
        return {cephfs::OpenEvent{stamp, draw_metablob()}};
      default:
        return {cephfs::UpdateEvent{.stamp = stamp,
                                    .description = std::string(draw_below(100'000), 'x'),
                                    .metablob = draw_metablob(),
                                    .had_peers = draw_below(5) == 0}};
    }
  }

  void add_event(const cephfs::JournalEvent& event) {
    positions_.push_back(end_position_);
    end_position_ +=
        payloads_.emplace_back(cephfs::encode_journal_event(event)).size() + cephfs::kJournalEntryOverhead;
  }

  void add_events_until(uint64_t position) {
    while (end_position_ < position) add_event(draw_event());
  }

  void write_journal() {
    add_events_until((kObjectCount + 1) * kJournalObjectSize - (1 << 20));
    for (auto& [name, data] : cephfs::make_journal_objects(kJournal, kMetadataPool, payloads_))
      write_metadata(name, std::move(data));
    write_metadata(cephfs::format_journal_pointer_object_name(0), cephfs::encode_journal_pointer({kJournal}));
  }

  void edit_object(uint64_t index, const std::function<void(std::string&)>& edit) {
    std::string data = read_metadata(cephfs::format_object_name(kJournal, index));
    edit(data);
    write_metadata(cephfs::format_object_name(kJournal, index), std::move(data));
  }

  void set_header_positions(uint64_t expire_position, uint64_t write_position) {
    cephfs::JournalHeader header = cephfs::make_journal_header(kMetadataPool);
    header.expire_position = expire_position;
    header.write_position = write_position;
    write_metadata(cephfs::format_object_name(kJournal, 0), cephfs::encode_journal_header(header));
  }

  // Only a journal that the survey has found is outlined. `after_survey` is null to omit the survey.
  ScanRecords scan_journal(const std::function<void()>& after_survey) {
    lab::MemoryCluster cluster(lab::make_failed_filesystem_state(2, 1));
    const evidence::Settings settings{kMetadataPool, {kDataPool}, {0, 1}};
    engine::Program program;
    register_tasks(program.functions);
    engine::TaskFunction& function = program.functions["scan_metablobs"];
    function = [this, body = function](engine::TaskContext& context) {
      before_metablob_task_();
      body(context);
    };
    program.driver = [&](engine::Coordinator& coordinator, std::string_view request) {
      if (request == "start") {
        survey_recorded_clients(coordinator, cluster, settings);
        outline_long_journals(coordinator, kMetadataPool);
        return "";
      }
      if (after_survey && !is_resumed_) {
        survey_recorded_clients(coordinator, cluster, settings);
        after_survey();
      }
      run_scan(coordinator, cluster, settings, {ScanPath::kAgent});
      return "";
    };
    const engine::Job job = engine::Job::create_or_join(store_, {99, "scan"}, "");
    if (after_survey && is_resumed_) job.run_request(program, "start", {.thread_count = 3});
    job.run_request(program, "scan", {.thread_count = 3});
    ScanRecords records;
    const auto datasets = job.open_datasets();
    for (const std::string& dataset :
         engine::DatasetNames{evidence::kEvidenceDataset, evidence::kSystemEvidenceDataset,
                              evidence::kIncompleteJournalsDataset, kJournalCoverageDataset,
                              kJournalDiagnosesDataset, kReplayOutcomesDataset}) {
      for (auto cursor = datasets->open_cursor(dataset, {}); cursor->is_valid(); cursor->advance())
        records.by_dataset[dataset].emplace_back(cursor->get_key(), cursor->get_payload());
    }
    for (const engine::StageStatus& stage : job.get_status().progress.stages)
      records.task_counts[stage.name] = stage.task_count;
    job.delete_job();
    return records;
  }

  void expect_same_records(const std::function<void()>& after_survey = [] {}) {
    ScanRecords actual = scan_journal(after_survey);
    ScanRecords expected = scan_journal(nullptr);
    EXPECT_EQ(expected.task_counts["scan_metablobs"], 0);
    EXPECT_EQ(actual.task_counts["scan_metablobs"] > 1, are_shortcuts_enabled());
    EXPECT_GT(expected.by_dataset[std::string(evidence::kEvidenceDataset)].size(), 1000);
    EXPECT_EQ(actual.by_dataset.size(), expected.by_dataset.size());
    for (const auto& [dataset, records] : expected.by_dataset)
      EXPECT_TRUE(actual.by_dataset[dataset] == records) << dataset;
  }

  bool is_resumed_ = false;  // An earlier run of the driver has made the survey and the outlines.
  std::function<void()> before_metablob_task_ = [] {};
  std::mt19937 generator_{1};  // NOLINT: the tests are repeatable.
  uint64_t version_ = 10;
  uint32_t seconds_ = 100;
  std::vector<std::string> payloads_;
  std::vector<uint64_t> positions_;
  uint64_t end_position_ = kJournalObjectSize;
};

TEST_F(JournalOutlineTest, IntactJournalWithAnEntryOfSeveralObjects) {
  add_event(cephfs::make_initial_event(0));
  add_events_until(3 * kJournalObjectSize);
  add_event({cephfs::UpdateEvent{.description = std::string(3 * kJournalObjectSize, 'x'),
                                 .metablob = draw_metablob()}});
  write_journal();
  expect_same_records();
}

TEST_F(JournalOutlineTest, LostShortAndCorruptObjects) {
  write_journal();
  remove_metadata(cephfs::format_object_name(kJournal, 4));
  edit_object(7, [](std::string& data) { data.resize(data.size() / 2); });
  edit_object(9, [](std::string& data) { std::ranges::fill(data, 'y'); });
  edit_object(kObjectCount, [](std::string& data) { data.resize(data.size() - 5); });
  for (size_t index = 5; index < positions_.size(); index += 31) {
    const uint64_t position = positions_[index] + draw_below(30);  // In the framing or the event's envelope.
    if (position / kJournalObjectSize == 12)
      edit_object(12, [&](std::string& data) { data[position % kJournalObjectSize] ^= 0x10; });
  }
  expect_same_records();
}

TEST_F(JournalOutlineTest, ExpiredEntriesAndAnOutdatedWritePosition) {
  write_journal();
  set_header_positions(positions_[positions_.size() / 9], positions_[positions_.size() / 2]);
  expect_same_records();
}

TEST_F(JournalOutlineTest, ResumedScanUsesTheOutlines) {
  write_journal();
  is_resumed_ = true;
  expect_same_records();
}

TEST_F(JournalOutlineTest, LostHeader) {
  write_journal();
  remove_metadata(cephfs::format_object_name(kJournal, 0));
  expect_same_records();
}

TEST_F(JournalOutlineTest, SegmentOfAnotherRank) {
  add_events_until(5 * kJournalObjectSize);
  add_event(cephfs::make_initial_event(1));
  add_events_until(7 * kJournalObjectSize);
  add_event({cephfs::SubtreeMapEvent{.stamp = {seconds_, 0}}});
  write_journal();
  expect_same_records();
}

// A client can store such bytes in an xattr. The task of the second object takes them for an entry.
TEST_F(JournalOutlineTest, EntryWithinAnotherEntryIsIgnored) {
  add_events_until(3 * kJournalObjectSize - 200'000);
  add_event({cephfs::UpdateEvent{.description = std::string(300'000, 'x')}});
  write_journal();
  cephfs::UpdateEvent nested;
  nested.metablob.destroyed_inodes = {kFile + 1000};
  const std::string entry =
      cephfs::encode_journal_entry(3 * kJournalObjectSize + 100, cephfs::encode_journal_event({nested}));
  edit_object(3, [&](std::string& data) { data.replace(100, entry.size(), entry); });
  expect_same_records();
}

TEST_F(JournalOutlineTest, ObjectsThatChangedAfterTheSurvey) {
  write_journal();
  const std::string name = cephfs::format_object_name(kJournal, 6);
  const std::string data = read_metadata(name);
  remove_metadata(name);
  expect_same_records([&] {
    write_metadata(name, data);
    remove_metadata(cephfs::format_object_name(kJournal, 11));
  });
}

TEST_F(JournalOutlineTest, EntryThatVanishesAfterItsOutlineFailsTheScan) {
  if (!are_shortcuts_enabled()) GTEST_SKIP() << "no journal is outlined";
  write_journal();
  before_metablob_task_ = [&] { remove_metadata(cephfs::format_object_name(kJournal, 5)); };
  EXPECT_THAT([&] { scan_journal([] {}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("rank 0 has changed during the scan")));
}

}  // namespace
}  // namespace nsrebuild::scan
