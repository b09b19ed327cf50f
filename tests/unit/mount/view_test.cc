// P5 for readers: each listing is a directory's old view or its repaired view, whatever the publisher has
// written.
#include "tests/unit/mount/fixture.h"

namespace nsrebuild::mount::test {
namespace {

using recovery::RequestKind;
using ViewTest = MountTest;

constexpr lab::DamageParameters kDamage{.lost_dirfrag_count = 4,
                                        .corrupt_dirfrag_count = 2,
                                        .rename_count = 60,
                                        .collision_count = 2,
                                        .directory_rename_count = 2,
                                        .cycle_count = 1};

// Returns the directories whose listing is in neither view. A directory that only `repaired` reaches may be
// missing from `old`, and the reverse.
std::vector<InodeNumber> find_mixed_listings(const Listings& actual, const Listings& old,
                                             const Listings& repaired) {
  std::vector<InodeNumber> mixed;
  for (const auto& [directory, names] : actual) {
    if (old.contains(directory) && old.at(directory) == names) continue;
    if (repaired.contains(directory) && repaired.at(directory) == names) continue;
    mixed.push_back(directory);
  }
  return mixed;
}

TEST_F(ViewTest, ListsEveryFileOfAHealthyTreeWithoutWriting) {
  generate_filesystem();
  HookedStore store(store_);
  store.before_write = [](const store::WriteRequest& request) { ADD_FAILURE() << request.object.name; };
  const Listings listings = list_tree(*start_mount(store));
  size_t entry_count = 0;
  for (const auto& [directory, names] : listings) entry_count += names.value().size();
  EXPECT_EQ(entry_count - (listings.size() - 1), parameters_.file_count);
}

TEST_F(ViewTest, NoListingIsMixedAfterAnyWriteOfThePublisher) {
  generate_filesystem(kDamage);
  const Listings old = list_tree(*start_mount(store_));
  run_request(store_, RequestKind::kPlan);
  HookedStore publisher_store(store_);
  std::mutex mutex;
  std::vector<lab::MemoryStore> states;
  publisher_store.before_write = [&](const store::WriteRequest&) {
    const std::lock_guard lock(mutex);
    states.push_back(store_);
  };
  run_request(publisher_store, RequestKind::kPublishSubtree, "/");
  const Listings repaired = list_tree(*start_mount(store_));
  ASSERT_NE(old, repaired);
  EXPECT_THAT(repaired, testing::Each(testing::Pair(testing::_, testing::Ne(std::nullopt))));

  size_t unprotected_mixed_count = 0;
  for (lab::MemoryStore& state : states) {
    ASSERT_THAT(find_mixed_listings(list_tree(*start_mount(state)), old, repaired), testing::IsEmpty());
    // A mount that cannot find the job sees the in-place writes, which shows that the check can fail.
    job::StatePointer({state, cluster_}, parameters_.metadata_pool).remove_object();
    Filesystem unprotected({state, cluster_}, {"cephfs", "another-pool"}, cluster_.get_filesystem("cephfs"),
                           false);
    unprotected_mixed_count += find_mixed_listings(list_tree(unprotected), old, repaired).size();
  }
  EXPECT_GT(unprotected_mixed_count, 0);
}

TEST_F(ViewTest, NoListingIsMixedAndDamageStaysFencedAfterPublishingAnySubtree) {
  generate_filesystem(kDamage);
  const Listings old = list_tree(*start_mount(store_));
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  const lab::MemoryStore planned = store_;
  run_request(store_, RequestKind::kPublishSubtree, "/");
  const Listings repaired = list_tree(*start_mount(store_));

  size_t fenced_count = 0;  // Of directories below a published root.
  const auto datasets = job.get_engine_job().open_datasets();
  for (auto cursor = datasets->open_cursor(plan::kPlannedDirectoriesDataset, {}); cursor->is_valid();
       cursor->advance()) {
    const std::string path = cursor->get_record().path;
    if (!path.starts_with('/')) continue;
    SCOPED_TRACE(path);
    store_ = planned;
    run_request(store_, RequestKind::kPublishSubtree, path);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
    const Listings listings = list_tree(*filesystem);
    for (const auto& listing : listings) {
      const InodeNumber directory = listing.first;
      if (listing.second == repaired.at(directory)) continue;
      EXPECT_TRUE(!old.contains(directory) || listing.second == old.at(directory)) << directory;
      EXPECT_EQ(get_errno([&] { write_file(*filesystem, directory, "probe", ""); }), EROFS) << directory;
      fenced_count += listings.at(cephfs::kRootInode) == repaired.at(cephfs::kRootInode);
    }
  }
  EXPECT_GT(fenced_count, 0);
}

TEST_F(ViewTest, APublicationDuringAListingRestartsIt) {
  generate_filesystem(kDamage);
  const Listings old = list_tree(*start_mount(store_));
  const lab::MemoryStore damaged = store_;
  run_request(store_, RequestKind::kPlan);
  const lab::MemoryStore planned = store_;
  run_request(store_, RequestKind::kPublishSubtree, "/");
  const lab::MemoryStore published = store_;
  const Listings repaired = list_tree(*start_mount(store_));

  for (const lab::MemoryStore* initial : {&damaged, &planned}) {
    for (int switch_index = 0, read_count = 1; switch_index < read_count; switch_index += 3) {
      store_ = *initial;
      HookedStore store(store_);
      const std::unique_ptr<Filesystem> filesystem = start_mount(store);
      read_count = 0;
      store.before_read = [&] {
        if (read_count++ == switch_index) store_ = published;
      };
      Listings listings;
      // A lookup may miss a name that the old listing had.
      const int error_number = get_errno([&] { listings = list_tree(*filesystem); });
      ASSERT_THAT(error_number, testing::AnyOf(0, ENOENT));
      ASSERT_THAT(find_mixed_listings(listings, old, repaired), testing::IsEmpty()) << switch_index;
      ASSERT_TRUE(switch_index >= read_count || list_tree(*filesystem) == repaired) << switch_index;
    }
  }
}

TEST_F(ViewTest, ALostMetadataPoolGivesAPrivateRootThatCannotBeListed) {
  generate_filesystem({.loses_metadata_pool = true});
  const std::unique_ptr<Filesystem> filesystem = start_mount(store_);
  EXPECT_EQ(filesystem->get_entry(cephfs::kRootInode).store.inode.mode, S_IFDIR | 0700);
  EXPECT_EQ(list_names(*filesystem, cephfs::kRootInode), std::nullopt);
  EXPECT_EQ(get_errno([&] { filesystem->lookup_entry(cephfs::kRootInode, "name"); }), EIO);
  run_request(store_, RequestKind::kPublishSubtree, "/");
  filesystem->poll_job();
  EXPECT_THAT(list_names(*filesystem, cephfs::kRootInode),
              testing::Optional(testing::Not(testing::IsEmpty())));
}

TEST_F(ViewTest, UndoAndReopeningCloseTheMount) {
  generate_filesystem(kDamage);
  for (const RequestKind kind : {RequestKind::kUndo, RequestKind::kRepair}) {
    const job::RecoveryJob job = run_request(store_, RequestKind::kPublishSubtree, "/");
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_);
    recovery::run_request(job, {kind}, {});
    filesystem->poll_job();
    EXPECT_EQ(get_errno([&] { filesystem->list_directory(cephfs::kRootInode); }), ESTALE);
    EXPECT_THAT(filesystem->describe_state(), testing::HasSubstr("normal CephFS client"));
  }
}

TEST_F(ViewTest, AMountOfARepairedTreeListsNothingDuringUndo) {
  generate_filesystem(kDamage);
  const job::RecoveryJob job = run_request(store_, RequestKind::kRepair);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store_);
  job.get_control_object().advance_phase(job::Phase::kRepaired, job::Phase::kUndoing);
  EXPECT_EQ(get_errno([&] { filesystem->list_directory(cephfs::kRootInode); }), ESTALE);
}

TEST_F(ViewTest, AnUndoDuringTheListingOfAPublishedDirectoryEndsIt) {
  generate_filesystem(kDamage);
  const job::RecoveryJob job = run_request(store_, RequestKind::kPublishSubtree, "/");
  HookedStore store(store_);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store);
  // The root is published, because it gains lost+found.
  ASSERT_TRUE(list_names(*filesystem, cephfs::kRootInode).value().contains("lost+found"));
  store.before_read = [&] {
    job.get_control_object().advance_phase(job::Phase::kPublishing, job::Phase::kUndoing);
  };
  EXPECT_EQ(get_errno([&] { filesystem->list_directory(cephfs::kRootInode); }), ESTALE);
}

TEST_F(ViewTest, NoMountStartsDuringARollback) {
  generate_filesystem(kDamage);
  const job::RecoveryJob job = run_request(store_, RequestKind::kPublishSubtree, "/");
  job.get_control_object().advance_phase(job::Phase::kPublishing, job::Phase::kAbandoned);
  EXPECT_THAT([&] { start_mount(store_); }, testing::ThrowsMessage<Error>(testing::HasSubstr("rolled back")));
  run_request(store_, RequestKind::kPlan);
  EXPECT_NE(list_names(*start_mount(store_), cephfs::kRootInode), std::nullopt);
}

TEST(ListingTest, ResumesAtEveryOffsetAcrossTheSpillFile) {
  Listing listing(100'000);
  constexpr InodeNumber kEntryCount = 3000;
  for (InodeNumber inode = 0; inode < kEntryCount; ++inode) {
    listing.append_entry({inode, 0, std::string(1 + inode % cephfs::kMaxNameLength, 'n')});
  }
  for (const InodeNumber batch_size : {InodeNumber{1}, kEntryCount}) {
    InodeNumber expected = 0;
    for (uint64_t offset = 0, previous_offset = 1; offset != previous_offset;) {
      previous_offset = offset;
      listing.read_entries(offset, [&](const ListedEntry& entry, uint64_t next_offset) {
        EXPECT_EQ(entry.inode, expected);
        EXPECT_EQ(entry.name.size(), 1 + expected % cephfs::kMaxNameLength);
        offset = next_offset;
        return ++expected % batch_size != 0;
      });
    }
    EXPECT_EQ(expected, kEntryCount);
  }
}

}  // namespace
}  // namespace nsrebuild::mount::test
