// A transaction that has timed out takes effect before anything that depends on it, and blocks nothing else.
#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using nsrebuild::testing::get_dirfrag;
using nsrebuild::testing::kDataPool;

// The objects for which `is_inactive` holds time out.
class InactivePgStore : public HookedStore {
 public:
  using HookedStore::HookedStore;

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    for (const store::ReadRequest& request : requests) require_active(request.object);
    return HookedStore::read_batch(requests);
  }
  void require_active(const store::ObjectId& object) const {
    if (is_inactive && is_inactive(object)) throw store::StoreError("injected", ETIMEDOUT);
  }

  std::function<bool(const store::ObjectId&)> is_inactive;
};

class PendingTransactionTest : public SmallMountTest {
 protected:
  PendingTransactionTest() {
    directory_ = fs_.add_directory(kRootInode, "directory");
    other_directory_ = fs_.add_directory(kRootInode, "other");
    file_ = fs_.add_file(directory_, "file", "first");
    fs_.add_file(directory_, "sibling", "sibling");
    fs_.recover();
    run_request(recovery::RequestKind::kPlan);
    writer_ = start_mount(store_, true);
    resolve_path(*writer_, "/directory/file");
    resolve_path(*writer_, "/other");
    store_.before_write = [this](const store::WriteRequest& request) {
      if (is_dirfrag_unwritable_ && request.object == get_dirfrag(directory_))
        throw store::StoreError("injected", ETIMEDOUT);
      store_.require_active(request.object);
    };
  }

  void interrupt_operation(const std::function<void()>& operation) {
    is_dirfrag_unwritable_ = true;
    EXPECT_THROW(operation(), store::StoreError);
    is_dirfrag_unwritable_ = false;
  }

  InodeNumber directory_ = 0;
  InodeNumber other_directory_ = 0;
  InodeNumber file_ = 0;
  bool is_dirfrag_unwritable_ = false;
  InactivePgStore store_{fs_.get_store()};
  std::unique_ptr<Filesystem> writer_;
};

TEST_F(PendingTransactionTest, ALookupCompletesARename) {
  interrupt_operation([&] { writer_->rename_entry(directory_, "file", "renamed", false); });
  EXPECT_EQ(get_errno([&] { writer_->lookup_entry(directory_, "file"); }), ENOENT);
  EXPECT_EQ(resolve_path(*writer_, "/directory/renamed"), file_);
}

TEST_F(PendingTransactionTest, ALoggedCreationNeverFailsWithErofs) {
  store_.before_write = [this](const store::WriteRequest& request) {
    if (request.object == get_dirfrag(directory_)) throw LeaseLostError("injected");
  };
  int error_number = 0;
  try {
    writer_->create_inode(directory_, "new", S_IFREG, {});
  } catch (const std::exception& error) {
    error_number = writer_->handle_exception(error, true);
  }
  EXPECT_EQ(error_number, EIO);
}

TEST_F(PendingTransactionTest, AListingCompletesACreation) {
  interrupt_operation([&] { writer_->create_inode(directory_, "new", S_IFREG, {}); });
  EXPECT_TRUE(list_names(*writer_, directory_).value().contains("new"));
}

TEST_F(PendingTransactionTest, AnAppendToAnOpenFileFollowsATruncation) {
  const std::unique_ptr<FileHandle> handle = writer_->open_file(file_, true);
  interrupt_operation([&] { writer_->set_attributes(file_, {.size = 2}); });
  writer_->write_file(*handle, 5, "nal", true);  // At the size that the kernel has cached.
  handle->flush_writes();
  EXPECT_EQ(read_file(*writer_, file_), "final");
}

TEST_F(PendingTransactionTest, OtherNamesAndDirectoriesStayUsable) {
  interrupt_operation([&] { writer_->set_attributes(file_, {.mode = 0600}); });
  is_dirfrag_unwritable_ = true;
  EXPECT_THROW(writer_->lookup_entry(directory_, "file"), store::StoreError);
  EXPECT_EQ(read_file(*writer_, resolve_path(*writer_, "/directory/sibling")), "sibling");
  EXPECT_EQ(read_file(*writer_, write_file(*writer_, other_directory_, "new", "data")), "data");

  is_dirfrag_unwritable_ = false;
  write_file(*writer_, directory_, "new", "data");
  EXPECT_EQ(fs_.read_dentry(directory_, "file").store.inode.mode, S_IFREG | 0600);
}

TEST_F(PendingTransactionTest, ACreationInAnInactivePgIsNotLogged) {
  store_.is_inactive = [](const store::ObjectId& object) { return object.pool == kDataPool; };
  EXPECT_THROW(writer_->create_inode(directory_, "new", S_IFREG, {}), store::StoreError);
  writer_->create_inode(directory_, "new", S_IFDIR, {});
  EXPECT_TRUE(fs_.read_dentry(directory_, "new").store.inode.is_directory());
}

}  // namespace
}  // namespace nsrebuild::mount::test
