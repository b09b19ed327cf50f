#include "scan/client_survey.h"

#include "cephfs/journal.h"
#include "scan_fixture.h"

namespace nsrebuild::scan {
namespace {

using cephfs::kJournalObjectSize;
using testing::ElementsAreArray;

constexpr InodeNumber kJournal = cephfs::get_journal_inode(0);

class ClientSurveyTest : public testing::Test, protected FilesystemBuilder {
 protected:
  // Appends an entry of exactly `size` bytes that names a new client.
  void add_entry(size_t size) {
    cephfs::UpdateEvent event;
    client_ids_.push_back(100 + client_ids_.size());
    event.metablob.client_requests.push_back(
        {{{cephfs::kClientEntity, static_cast<int64_t>(client_ids_.back())}}, 0});
    event.description.resize(size - cephfs::encode_journal_event({event}).size() -
                             cephfs::kJournalEntryOverhead);
    payloads_.push_back(cephfs::encode_journal_event({event}));
  }

  void write_journal(uint64_t position = kJournalObjectSize) {
    for (auto& [name, data] :
         cephfs::make_journal_objects(kJournal, kMetadataPool, std::exchange(payloads_, {}), position))
      write_metadata(name, std::move(data));
  }

  // Each object is a slice. Entries end at a slice's end, 1 byte after it, and several slices later.
  void add_entries_at_slice_bounds() {
    for (const size_t size : {4 * kJournalObjectSize - 1000, size_t{1000}, 4 * kJournalObjectSize - 999,
                              size_t{1000}, 4 * kJournalObjectSize - 4, 5 * kJournalObjectSize, size_t{1000},
                              3 * kJournalObjectSize, size_t{1000}})
      add_entry(size);
  }

  std::vector<uint64_t> survey_client_ids() {
    lab::MemoryCluster cluster(lab::make_failed_filesystem_state(1, 1));
    std::vector<uint64_t> ids;
    engine::Program program;
    register_client_survey_tasks(program.functions);
    program.driver = [&](engine::Coordinator& coordinator, std::string_view) {
      for (const auto& [id, addresses] :
           survey_recorded_clients(coordinator, cluster, {kMetadataPool, {kDataPool}, {0}}))
        ids.push_back(id);
      return "";
    };
    engine::Job::create_or_join(store_, {99, "survey"}, "")
        .run_request(program, "survey", {.thread_count = 2});
    return ids;
  }

  std::vector<std::string> payloads_;
  std::vector<uint64_t> client_ids_;
};

TEST_F(ClientSurveyTest, FindsTheEntriesAtAndAcrossTheBoundsOfSlices) {
  add_entries_at_slice_bounds();
  write_journal();
  EXPECT_THAT(survey_client_ids(), ElementsAreArray(client_ids_));
}

TEST_F(ClientSurveyTest, FindsThemWithoutAHeader) {
  add_entries_at_slice_bounds();
  write_journal();
  remove_metadata(cephfs::format_object_name(kJournal, 0));
  EXPECT_THAT(survey_client_ids(), ElementsAreArray(client_ids_));
}

TEST_F(ClientSurveyTest, LostObjectAfterASliceLosesOnlyItsEntries) {
  for (int index = 0; index < 4; ++index) add_entry(3 * kJournalObjectSize);
  write_journal();
  remove_metadata(cephfs::format_object_name(kJournal, 5));
  client_ids_.erase(client_ids_.begin() + 1);
  EXPECT_THAT(survey_client_ids(), ElementsAreArray(client_ids_));
}

// The header covers the objects from 200 to 2,000. No whole block of 64 objects is absent before the others.
TEST_F(ClientSurveyTest, FindsTheObjectsWithinAndAroundALongHeader) {
  for (const uint64_t index : {70, 130, 200, 1215, 1216, 2000, 2050, 2120}) {
    add_entry(1000);
    write_journal(index * kJournalObjectSize);
  }
  cephfs::JournalHeader header = cephfs::make_journal_header(kMetadataPool, 200 * kJournalObjectSize);
  header.write_position = 2000 * kJournalObjectSize;
  write_metadata(cephfs::format_object_name(kJournal, 0), cephfs::encode_journal_header(header));
  EXPECT_THAT(survey_client_ids(), ElementsAreArray(client_ids_));
}

TEST_F(ClientSurveyTest, ResetInALaterSliceLeadsToTheDistantOldStream) {
  add_entry(1000);
  write_journal(1000 * kJournalObjectSize);
  add_entry(5 * kJournalObjectSize);
  payloads_.push_back(cephfs::encode_journal_event({cephfs::ResetJournalEvent{}}));
  add_entry(kJournalObjectSize);
  write_journal();
  EXPECT_THAT(survey_client_ids(), ElementsAreArray(client_ids_));
}

}  // namespace
}  // namespace nsrebuild::scan
