// Writes through the mount: the fence, crashes and failed writes at every step, and settlement.
#include <random>
#include <thread>

#include "mount/settlement.h"
#include "planner/dirfrag_reader.h"
#include "tests/unit/mount/fixture.h"
#include "tests/unit/publish/empty_job.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using recovery::RequestKind;
using testing::IsEmpty;

class WriteTest : public MountTest {
 protected:
  void finalize_writes(store::ObjectStore& store, const job::RecoveryJob& job) {
    const job::FilesystemWriter writer(
        job::RecoveryJob::open({store, cluster_}, {"cephfs", "", job.get_number()}),
        [](const job::Control&) {});
    finalize_mount_writes(writer, cluster_.get_filesystem("cephfs"));
  }

  // Returns a directory with several fragments, and its entries. Looks up every inode.
  static std::pair<InodeNumber, Names> find_largest_directory(Filesystem& filesystem) {
    std::pair<InodeNumber, Names> largest;
    for (const auto& [directory, names] : list_tree(filesystem)) {
      if (names && names->size() > largest.second.size()) largest = {directory, *names};
    }
    return largest;
  }

  // Each kind of operation, in and below the directory with several fragments.
  static void run_operations(Filesystem& filesystem, InodeNumber directory, const Names& names) {
    const InodeNumber child =
        filesystem.create_inode(directory, "child", S_IFDIR | 0755, {}).store.inode.number;
    const InodeNumber file = write_file(filesystem, child, "file", "content");
    filesystem.set_attributes(file, {.size = 3});
    filesystem.rename_entry(directory, "child", "renamed", false);
    auto name = names.begin();
    for (int index = 0; index < 3; ++index) {
      const std::string& source = name++->first;
      filesystem.rename_entry(directory, source, name++->first, true);
    }
    filesystem.remove_entry(child, "file", false);
    filesystem.remove_entry(directory, "renamed", true);
    filesystem.set_attributes(kRootInode, {.mode = 0700});
  }
};

TEST_F(WriteTest, RefusesWritesBeforeThePlanAndOnAReadOnlyMount) {
  generate_filesystem();
  const std::unique_ptr<Filesystem> writable = start_mount(store_, true);
  EXPECT_EQ(get_errno([&] { write_file(*writable, kRootInode, "file", "text"); }), EROFS);
  EXPECT_EQ(get_errno([&] { writable->set_attributes(kRootInode, {.uid = 1}); }), EROFS);
  run_request(store_, RequestKind::kPlan);
  EXPECT_EQ(get_errno([&] { write_file(*start_mount(store_), kRootInode, "file", "text"); }), EROFS);
  EXPECT_EQ(read_file(*writable, write_file(*writable, kRootInode, "file", "text")), "text");
}

TEST_F(WriteTest, RefusesWritesInADirectoryWithACharmap) {
  generate_filesystem();
  const store::ObjectId object = get_base_inode_object(parameters_.metadata_pool, kRootInode);
  cephfs::InodeStore root =
      cephfs::decode_base_inode(store_.read_object({.object = object, .data = store::ByteRange{}}).data);
  root.inode.envelope = {20, 6, std::string("\1\1\4\0\0\0\1\0\0\0", 10)};
  store_.write_object({.object = object, .replace_data = cephfs::encode_base_inode(root)});
  run_request(store_, RequestKind::kPlan);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, kRootInode, "MixedCase", "text"); }), EROFS);
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, find_largest_directory(*filesystem).first, "a", "b"); }),
            0);
}

TEST_F(WriteTest, ExtendingAFileDoesNotExposeAnUnfinishedTruncation) {
  generate_filesystem();
  run_request(store_, RequestKind::kPlan);
  const InodeNumber inode = write_file(*start_mount(store_, true), kRootInode, "file", "old secret");
  const store::ObjectId dirfrag = planner::get_dirfrag_object(parameters_.metadata_pool, {kRootInode, {}});
  cephfs::Dentry dentry = cephfs::decode_dentry(
      store_.read_object({.object = dirfrag, .omap_keys = {"file_head"}}).omap.at(0).second);
  dentry.store.inode.truncate_from = std::exchange(dentry.store.inode.size, 3);  // As a plan leaves it.
  store_.write_object({.object = dirfrag, .set_omap = {{"file_head", cephfs::encode_dentry(dentry)}}});

  const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
  const std::unique_ptr<FileHandle> handle = filesystem->open_file(resolve_path(*filesystem, "/file"), true);
  filesystem->write_file(*handle, 6, "new");
  handle->file->flush_writes();
  EXPECT_EQ(read_file(*filesystem, inode), std::string("old\0\0\0new", 9));
}

TEST_F(WriteTest, WritesBesideUnpublishedDamageSurviveRecovery) {
  size_t early_file_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    store_ = lab::MemoryStore();
    generate_filesystem(
        {.seed = seed, .lost_dirfrag_count = 3, .rename_count = 4, .directory_rename_count = 2});
    run_request(store_, RequestKind::kPlan);
    std::map<std::pair<InodeNumber, std::string>, InodeNumber> written;
    const auto count_refusals = [&](const std::string& name) {
      const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
      const Listings before = list_tree(*filesystem);
      size_t refusal_count = 0;
      for (const auto& listing : before) {
        const InodeNumber directory = listing.first;
        const int error_number = get_errno([&] {
          written[{directory, name}] = write_file(*filesystem, directory, name, name);
        });
        EXPECT_THAT(error_number, testing::AnyOf(0, EROFS));
        refusal_count += error_number == EROFS;
      }
      std::erase_if(written, [](const auto& file) { return file.second == 0; });
      return refusal_count;
    };
    EXPECT_GT(count_refusals("early"), 0);
    early_file_count += written.size();
    run_request(store_, RequestKind::kPublishSubtree, "/");
    EXPECT_EQ(count_refusals("late"), 0);
    run_request(store_, RequestKind::kRepair);

    EXPECT_THAT(scrub_store(store_), IsEmpty());
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_);
    const Listings listings = list_tree(*filesystem);
    std::set<InodeNumber> inodes;
    for (const auto& [link, inode] : written) {
      EXPECT_EQ(listings.at(link.first).value().at(link.second), inode);
      EXPECT_EQ(read_file(*filesystem, inode), link.second);
      EXPECT_TRUE(inodes.insert(inode).second);
    }
    run_request(store_, RequestKind::kRecover);
    cluster_.update_state([](lab::MemoryClusterState& state) {
      state.filesystems = lab::make_failed_filesystem_state().filesystems;
    });
    EXPECT_EQ(run_request(store_, RequestKind::kPlan).read_plan_summary()->object_change_count, 0);
  }
  EXPECT_GT(early_file_count, 100);
}

TEST_F(WriteTest, ACrashAtAnyWriteLeavesAConsistentTree) {
  generate_filesystem();
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  const lab::MemoryStore planned = store_;
  for (int crash_index = 0, write_count = 1; crash_index < write_count; ++crash_index) {
    SCOPED_TRACE(crash_index);
    store_ = planned;
    HookedStore store(store_);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
    const auto [directory, names] = find_largest_directory(*filesystem);
    write_count = 0;
    store.before_write = [&](const store::WriteRequest&) {
      if (write_count++ >= crash_index) throw store::StoreError("blocklisted", ESHUTDOWN);
    };
    try {
      run_operations(*filesystem, directory, names);
    } catch (const store::StoreError&) {
      ++write_count;
    }
    finalize_writes(store_, job);
    ASSERT_THAT(scrub_store(store_), IsEmpty());
    // No inode has an object without a dentry.
    std::set<InodeNumber> linked;
    for (const auto& [object, contents] : store_.dump_pool(parameters_.metadata_pool)) {
      if (!cephfs::parse_object_name(object.name)) continue;
      for (const auto& [key, value] : contents.omap)
        linked.insert(cephfs::decode_dentry(value).get_inode_number());
    }
    for (const auto& [object, contents] : store_.dump_pool(parameters_.data_pool)) {
      ASSERT_TRUE(linked.contains(cephfs::parse_object_name(object.name)->inode)) << object.name;
    }
  }
}

TEST_F(WriteTest, AnInterruptedTransactionCompletesBeforeTheNextOne) {
  generate_filesystem();
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  const lab::MemoryStore planned = store_;
  for (int failure_index = 0, write_count = 1; failure_index < write_count; ++failure_index) {
    SCOPED_TRACE(failure_index);
    store_ = planned;
    HookedStore store(store_);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
    const auto [directory, names] = find_largest_directory(*filesystem);
    write_count = 0;
    store.before_write = [&](const store::WriteRequest& request) {
      if (write_count++ != failure_index) return;
      if (failure_index % 2 == 0) store_.write_object(request);
      throw store::StoreError("timed out", ETIMEDOUT);
    };
    try {
      run_operations(*filesystem, directory, names);
    } catch (const store::StoreError& error) {
      ASSERT_EQ(error.get_error_number(), ETIMEDOUT);
      ++write_count;
    }
    store.before_write = nullptr;
    write_file(*filesystem, directory, "after", "text");
    finalize_writes(store_, job);
    ASSERT_THAT(scrub_store(store_), IsEmpty());
  }
}

TEST_F(WriteTest, SettlementResumesAfterACrashAtAnyWrite) {
  generate_filesystem();
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  {
    const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
    const auto [directory, names] = find_largest_directory(*filesystem);
    run_operations(*filesystem, directory, names);
  }
  ASSERT_THAT(scrub_store(store_), testing::Not(IsEmpty()));
  const lab::MemoryStore written = store_;
  for (int crash_index = 0, write_count = 1; crash_index < write_count; ++crash_index) {
    store_ = written;
    HookedStore store(store_);
    write_count = 0;
    store.before_write = [&](const store::WriteRequest&) {
      if (write_count++ == crash_index) throw store::StoreError("blocklisted", ESHUTDOWN);
    };
    try {
      finalize_writes(store, job);
    } catch (const store::StoreError&) {
      ++write_count;
      finalize_writes(store_, job);
    }
    ASSERT_THAT(scrub_store(store_), IsEmpty()) << crash_index;
  }
}

TEST_F(WriteTest, ARevokedLeaseStopsBufferedWritesWithoutTheBlocklist) {
  generate_filesystem();
  run_request(store_, RequestKind::kPlan);
  HookedStore store(store_);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
  const std::unique_ptr<FileHandle> handle =
      filesystem->open_file(write_file(*filesystem, kRootInode, "file", "old"), true);
  filesystem->write_file(*handle, 0, "new");
  run_request(store_, RequestKind::kRepair);
  const auto metadata = store_.dump_pool(parameters_.metadata_pool);
  const auto data = store_.dump_pool(parameters_.data_pool);
  try {
    handle->file->flush_writes();
    ADD_FAILURE() << "the flush succeeded";
  } catch (const std::exception& error) {
    EXPECT_EQ(filesystem->handle_exception(error, true), EROFS);
  }
  EXPECT_TRUE(store_.dump_pool(parameters_.metadata_pool) == metadata);
  EXPECT_TRUE(store_.dump_pool(parameters_.data_pool) == data);
}

TEST_F(WriteTest, ACreationThatFailsWithErofsLeavesNoFile) {
  generate_filesystem();
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  const lab::MemoryStore planned = store_;
  std::set<int> error_numbers;
  for (int eviction_index = 0; !error_numbers.contains(0); ++eviction_index) {
    store_ = planned;
    HookedStore store(store_);
    const std::unique_ptr<Filesystem> filesystem = start_mount(store, true);
    int write_count = 0;
    store.before_write = [&](const store::WriteRequest&) {
      if (write_count++ >= eviction_index) throw store::StoreError("blocklisted", ESHUTDOWN);
    };
    int error_number = 0;
    try {
      filesystem->create_inode(kRootInode, "file", S_IFREG, {});
    } catch (const std::exception& error) {
      error_number = filesystem->handle_exception(error, true);
    }
    error_numbers.insert(error_number);
    finalize_writes(store_, job);
    EXPECT_FALSE(error_number == EROFS && list_names(*start_mount(store_), kRootInode)->contains("file"));
  }
  EXPECT_THAT(error_numbers, testing::ElementsAre(0, EIO, EROFS));
}

TEST_F(WriteTest, ADirectoryWithTwoPrimaryDentriesIsFencedUntilPublished) {
  generate_filesystem();
  const store::ObjectId root = planner::get_dirfrag_object(parameters_.metadata_pool, {kRootInode, {}});
  const auto dentries = store_.read_object({.object = root, .omap_range = store::OmapRange{}}).omap;
  const auto original = std::find_if(dentries.begin(), dentries.end(), [](const auto& entry) {
    return cephfs::decode_dentry(entry.second).store.inode.is_directory();
  });
  cephfs::Dentry loser = cephfs::decode_dentry(original->second);
  --loser.store.inode.version;
  store_.write_object({.object = root, .set_omap = {{"loser_head", cephfs::encode_dentry(loser)}}});
  run_request(store_, RequestKind::kPlan);

  const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
  const InodeNumber directory = resolve_path(*filesystem, "/loser");
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, directory, "file", "text"); }), EROFS);
  run_request(store_, RequestKind::kPublishSubtree, "/");
  EXPECT_EQ(get_errno([&] { write_file(*filesystem, directory, "file", "text"); }), 0);
}

TEST_F(WriteTest, ConcurrentWritersLeaveAConsistentTree) {
  generate_filesystem();
  const job::RecoveryJob job = run_request(store_, RequestKind::kPlan);
  const std::unique_ptr<Filesystem> filesystem = start_mount(store_, true);
  const InodeNumber directory = find_largest_directory(*filesystem).first;
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (int thread_index = 0; thread_index < 8; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      for (int index = 0; index < 50; ++index) {
        const std::string name = std::to_string(thread_index);
        const InodeNumber inode = write_file(*filesystem, directory, name + ".new", name);
        filesystem->rename_entry(directory, name + ".new", name, true);
        EXPECT_EQ(read_file(*filesystem, inode), name);
      }
    });
  }
  threads.clear();
  finalize_writes(store_, job);
  EXPECT_THAT(scrub_store(store_), IsEmpty());
}

job::FilesystemWriter make_writer(store::ObjectStore& store) {
  static lab::MemoryCluster cluster;
  return {job::create_empty_job(store, cluster), [](const job::Control&) {}};
}

TEST(FileDataTest, MatchesAByteArrayInEveryLayout) {
  constexpr uint32_t kUnit = 65536;
  for (const auto& [stripe_count, object_size] : {std::pair{1U, kUnit}, {1U, 3 * kUnit}, {3U, 2 * kUnit}}) {
    lab::MemoryStore store;
    cephfs::Inode inode =
        cephfs::make_inode(0x10000000000, S_IFREG, {}, {kUnit, stripe_count, object_size, 2, "ns"});
    std::string expected;
    std::mt19937_64 random(object_size);
    for (int step = 0; step < 300; ++step) {
      const uint64_t offset = random() % 20 * kUnit + random() % 3 * (random() % kUnit) / 2;
      if (random() % 4 == 0) {
        if (offset < expected.size())
          truncate_file_objects(make_writer(store), {inode.number, inode.layout, expected.size(), offset});
        expected.resize(offset);
      } else {
        const std::string bytes(1 + random() % (8 * kUnit), static_cast<char>(step));
        write_file_extents(make_writer(store), inode,
                           {{offset, std::string(bytes.size(), '?')}, {offset, bytes}});
        expected.resize(std::max(expected.size(), offset + bytes.size()));
        expected.replace(offset, bytes.size(), bytes);
      }
      const uint64_t start = random() % (expected.size() + 1);
      ASSERT_TRUE(read_file_range(store, inode, start, expected.size() - start) == expected.substr(start))
          << step;
    }
  }
}

TEST(FileDataTest, HidesAndDiscardsTheBytesOfObjectsThatMissedATruncation) {
  constexpr uint32_t kUnit = 65536;
  lab::MemoryStore store;
  cephfs::Inode inode = cephfs::make_inode(0x10000000000, S_IFREG, {}, {kUnit, 1, kUnit, 2, ""});
  inode.size = inode.max_size_ever = 3 * kUnit;
  write_file_extents(make_writer(store), inode, {{0, std::string(inode.size, 'x')}});
  // The file was truncated to 10 bytes, and then its last object was written again.
  inode.truncate_seq = 2;
  inode.truncate_size = 10;
  store.set_truncate_sequence({2, "", cephfs::format_object_name(inode.number, 2)}, 2);
  const std::string expected =
      std::string(10, 'x') + std::string(2 * kUnit - 10, '\0') + std::string(kUnit, 'x');
  EXPECT_TRUE(read_file_range(store, inode, 0, inode.size) == expected);
  EXPECT_TRUE(read_file_range(store, inode, 20, 5) == expected.substr(20, 5));
  discard_hidden_data(make_writer(store), inode, inode.size);
  inode.truncate_size = inode.size;
  EXPECT_TRUE(read_file_range(store, inode, 0, inode.size) == expected);
}

TEST(ReadAheadTest, ReturnsTheRightBytesAndSurvivesFailedPrefetches) {
  lab::MemoryStore memory;
  auto inode = std::make_shared<cephfs::Inode>(
      cephfs::make_inode(0x10000000000, S_IFREG, {}, cephfs::make_default_layout(2)));
  std::string expected;
  expected.resize(21'000'001);
  std::generate(expected.begin(), expected.end(), std::minstd_rand());
  inode->size = expected.size();
  write_file_extents(make_writer(memory), *inode, {{0, expected}});
  HookedStore store(memory);
  std::atomic<int> background_read_count = 0;
  store.before_read = [&, reader = std::this_thread::get_id()] {
    if (std::this_thread::get_id() != reader && ++background_read_count % 3 == 0)
      throw store::StoreError("", EIO);
  };
  ReadAheadPool pool(store);
  ReadAhead read_ahead(pool);
  for (uint64_t offset : {0, 9'000'000}) {
    for (; offset < expected.size(); offset += 300'000) {
      ASSERT_TRUE(read_ahead.read_range(inode, offset, 300'000).bytes == expected.substr(offset, 300'000))
          << offset;
    }
  }
  EXPECT_GT(background_read_count, 3);
}

}  // namespace
}  // namespace nsrebuild::mount::test
