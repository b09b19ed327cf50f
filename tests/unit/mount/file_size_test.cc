// A file's size and its data agree for every reader, at every step of a write.
#include <future>

#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using recovery::RequestKind;

// Calls `after_read` once, between a read and the return of its result.
class DelayedReplyStore : public HookedStore {
 public:
  using HookedStore::HookedStore;

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    std::vector<store::ReadResult> results = HookedStore::read_batch(requests);
    if (after_read && requests.front().object == delayed_object) std::exchange(after_read, nullptr)();
    return results;
  }

  store::ObjectId delayed_object;
  std::function<void()> after_read;
};

class FileSizeTest : public SmallMountTest {
 protected:
  FileSizeTest() {
    directory_ = fs_.add_directory(kRootInode, "directory");
    file_ = fs_.add_file(directory_, "file", "first");
    fs_.add_link(kRootInode, "link", file_);
    fs_.recover();
    run_request(RequestKind::kPlan);
    writer_ = start_mount(store_, true);
    resolve_path(*writer_, "/directory/file");
  }
  ~FileSizeTest() override { store_.before_write = nullptr; }

  std::string read_through_new_mount(const std::string& path = "/directory/file") {
    const std::unique_ptr<Filesystem> reader = start_mount();
    return read_file(*reader, resolve_path(*reader, path));
  }
  void fail_data_writes(int error_number) {
    store_.before_write = [error_number](const store::WriteRequest& request) {
      if (!request.write_data.empty()) throw store::StoreError("injected", error_number);
    };
  }

  InodeNumber directory_ = 0;
  InodeNumber file_ = 0;
  DelayedReplyStore store_{fs_.get_store()};
  std::unique_ptr<Filesystem> writer_;
};

TEST_F(FileSizeTest, ALookupThatOverlapsACloseHasTheFlushedSize) {
  std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, "second");
  write_file(*writer_, directory_, "other", "");  // The lookup then reads the dirfrag.
  store_.delayed_object = nsrebuild::testing::get_dirfrag(directory_);
  store_.after_read = [&] {
    handle->file->flush_writes();
    handle.reset();
  };
  EXPECT_EQ(writer_->lookup_entry(directory_, "file").store.inode.size, 11);
  EXPECT_EQ(handle, nullptr);
}

TEST_F(FileSizeTest, AFileThatIsOpenedDuringATruncationGetsItsSize) {
  std::future<std::unique_ptr<FileHandle>> opened;
  store_.before_write = [&](const store::WriteRequest& request) {
    if (!request.set_omap.contains("file_head")) return;
    opened = std::async(std::launch::async, [&] { return writer_->open_file(file_, false); });
    opened.wait_for(std::chrono::milliseconds(200));  // It may wait for the truncation.
  };
  writer_->set_attributes(file_, {.size = 8});
  EXPECT_EQ(writer_->read_file(*opened.get(), 0, 100).bytes, std::string("first\0\0\0", 8));
}

TEST_F(FileSizeTest, AnotherMountReadsNoZerosAtAnyStepOfAnAppend) {
  const std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, "second");
  std::set<std::string> contents;
  store_.before_write = [&](const store::WriteRequest&) { contents.insert(read_through_new_mount()); };
  handle->file->flush_writes();
  contents.insert(read_through_new_mount());
  EXPECT_THAT(contents, ::testing::ElementsAre("first", "firstsecond"));
}

TEST_F(FileSizeTest, AnOpenFileOnAnotherMountReadsNoZerosAfterATruncation) {
  const std::unique_ptr<Filesystem> reader = start_mount();
  const std::unique_ptr<FileHandle> handle = reader->open_file(resolve_path(*reader, "/link"), false);
  const std::unique_ptr<Filesystem> early_reader = start_mount();
  const auto early_handle = early_reader->open_file(resolve_path(*early_reader, "/link"), false);
  writer_->set_attributes(file_, {.size = 2});
  EXPECT_THAT(early_reader->read_file(*early_handle, 0, 100).bytes, ::testing::AnyOf("first", "fi"));
  writer_.reset();  // It cuts the objects.
  EXPECT_EQ(reader->read_file(*handle, 0, 100).bytes, "fi");
}

TEST_F(FileSizeTest, PagesThatWereRequestedBeforeATruncationGetTheFormerBytes) {
  const uint64_t page_size = getpagesize();
  std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 0, std::string(3 * page_size, 'x'));
  writer_->set_attributes(file_, {.size = 2});
  EXPECT_EQ(writer_->read_file(*handle, 0, 3 * page_size, true).bytes, std::string(3 * page_size, 'x'));
  EXPECT_EQ(writer_->read_file(*handle, 0, page_size, true).bytes, "xx");
  EXPECT_EQ(writer_->read_file(*handle, 0, 3 * page_size).bytes, "xx");
  handle.reset();
  writer_.reset();
  EXPECT_EQ(fs_.read_object(nsrebuild::testing::get_data_object(file_)).data, "xx");
}

TEST_F(FileSizeTest, AFileThatIsOpenedBeforeTheKernelAppliesATruncationGetsTheFormerBytes) {
  const std::string content(size_t{3} * getpagesize(), 'x');
  const InodeNumber inode = write_file(*writer_, directory_, "closed", content);
  writer_->set_attributes(inode, {.size = 2});
  EXPECT_EQ(writer_->read_file(*writer_->open_file(inode, false), 0, content.size(), true).bytes, content);
  for (int poll_count = 0; fs_.read_object(nsrebuild::testing::get_data_object(inode)).data == content;
       ++poll_count) {
    ASSERT_LT(poll_count, 1200) << "the object was not truncated";
    engine::get_system_runtime().sleep_for(std::chrono::milliseconds(50));
    writer_->finish_truncations();
  }
  EXPECT_EQ(fs_.read_object(nsrebuild::testing::get_data_object(inode)).data, "xx");
}

TEST_F(FileSizeTest, ATruncatedFileThatTheKernelForgetsKeepsItsFormerBytes) {
  writer_->set_attributes(file_, {.size = 2});
  writer_->release_references(file_, 1);
  const std::unique_ptr<FileHandle> handle = writer_->open_file(resolve_path(*writer_, "/link"), false);
  EXPECT_EQ(writer_->read_file(*handle, 0, uint64_t{2} * getpagesize(), true).bytes, "first");
}

TEST_F(FileSizeTest, AnOpenDropsTheKernelsPagesOnlyIfTheyMayBeOutdated) {
  EXPECT_FALSE(writer_->keep_cached_pages(file_));
  EXPECT_TRUE(writer_->keep_cached_pages(file_));
  try {
    throw store::StoreError("injected", EDQUOT);
  } catch (const store::StoreError& error) {
    writer_->handle_exception(error, true);
  }
  EXPECT_FALSE(writer_->keep_cached_pages(file_));

  const std::unique_ptr<Filesystem> reader = start_mount();
  reader->keep_cached_pages(resolve_path(*reader, "/link"));
  EXPECT_FALSE(reader->keep_cached_pages(file_));
}

TEST_F(FileSizeTest, ARefusedAppendLeavesNothingAndIsReportedToItsWriterOnly) {
  const std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, "refused");
  fail_data_writes(EDQUOT);
  EXPECT_EQ(read_file(*writer_, file_), "first");
  EXPECT_EQ(writer_->set_attributes(file_, {.mode = 0600}).store.inode.size, 5);
  EXPECT_THROW(handle->flush_writes(), store::StoreError);

  store_.before_write = nullptr;
  writer_->write_file(*handle, 12, "second", true);  // At the size that the kernel has cached.
  handle->flush_writes();
  EXPECT_EQ(read_through_new_mount(), "firstsecond");
}

TEST_F(FileSizeTest, TheDataOfAnInterruptedAppendIsRemovedAtReopening) {
  const std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, std::string(5 << 20, 'x'));
  const store::ObjectId second_object = nsrebuild::testing::get_data_object(file_, 1);
  store_.before_write = [&](const store::WriteRequest&) {
    if (fs_.read_object(second_object).data.starts_with('x')) throw store::StoreError("", ESHUTDOWN);
  };
  EXPECT_THROW(handle->file->flush_writes(), store::StoreError);
  run_request(RequestKind::kRepair);
  EXPECT_EQ(fs_.read_dentry(directory_, "file").store.inode.size, 5);
  EXPECT_EQ(fs_.read_object(nsrebuild::testing::get_data_object(file_)).data, "first");
  EXPECT_FALSE(fs_.read_object(second_object).exists);
}

TEST_F(FileSizeTest, TheRollbackOfATimedOutAppendSparesLaterWrites) {
  std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, "timed out");
  fail_data_writes(ETIMEDOUT);
  EXPECT_THROW(handle->file->flush_writes(), store::StoreError);
  store_.before_write = nullptr;
  handle.reset();
  writer_->set_attributes(file_, {.size = 11});
  handle = writer_->open_file(file_, true);
  writer_->write_file(*handle, 5, "second");
  handle->file->flush_writes();
  run_request(RequestKind::kRepair);
  EXPECT_EQ(read_through_new_mount(), "firstsecond");
}

TEST_F(FileSizeTest, AHardLinkIsReadableAtEveryStepOfARenameOfItsPrimary) {
  const std::unique_ptr<Filesystem> reader = start_mount();
  int step_count = 0;
  store_.before_write = [&](const store::WriteRequest&) {
    ++step_count;
    EXPECT_EQ(read_through_new_mount("/link"), "first");
  };
  writer_->rename_entry(directory_, "file", "renamed", false);
  EXPECT_GE(step_count, 3);
}

TEST_F(FileSizeTest, AHardLinkIsFoundIfItsPrimaryIsRenamedAfterItsBacktraceWasRead) {
  DelayedReplyStore reader_store(fs_.get_store());
  const std::unique_ptr<Filesystem> reader = start_mount(reader_store, false);
  reader_store.delayed_object = nsrebuild::testing::get_data_object(file_);
  reader_store.after_read = [&] { writer_->rename_entry(directory_, "file", "renamed", false); };
  EXPECT_EQ(resolve_path(*reader, "/link"), file_);
  EXPECT_EQ(reader_store.after_read, nullptr);
}

}  // namespace
}  // namespace nsrebuild::mount::test
