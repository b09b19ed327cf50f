// The reopening gets past the logged transactions that a mount of release 0.2.0 could never apply.
#include "tests/unit/mount/small_mount.h"

namespace nsrebuild::mount::test {
namespace {

using cephfs::kRootInode;
using nsrebuild::testing::get_data_object;
using recovery::RequestKind;

constexpr store::PoolId kDeletedPool = 9;

class FailingPoolStore : public HookedStore {
 public:
  FailingPoolStore(store::ObjectStore& inner, int error_number)
      : HookedStore(inner), error_number_(error_number) {}

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    for (const store::ReadRequest& request : requests) {
      if (request.object.pool == kDeletedPool) throw store::StoreError("injected", error_number_);
    }
    read_count += requests.size();
    if (read_count > 1'000'000) throw Error("the replay reads too many objects");
    return HookedStore::read_batch(requests);
  }

  size_t read_count = 0;

 private:
  int error_number_;
};

class ImpossibleTransactionTest : public SmallMountTest {
 protected:
  ImpossibleTransactionTest() {
    file_ = fs_.add_file(kRootInode, "file", "data");
    fs_.recover();
  }

  void replay_record(const TransactionRecord& record, int error_number = ENOENT) {
    const job::RecoveryJob job = run_request(RequestKind::kPlan);
    fs_.write_object({.object = job.get_control_object().get_object_id(),
                      .set_omap = {{"log/1", serialize(uint32_t{2}) + serialize(record)}}});
    FailingPoolStore store(fs_.get_store(), error_number);
    replay_write_log({job::RecoveryJob::open({store, cluster_}, {"cephfs"}), [](const job::Control&) {}});
  }
  TransactionRecord make_creation(InodeNumber inode) {
    const store::ObjectId root = nsrebuild::testing::get_dirfrag(kRootInode);
    return {
        .steps = {{.object = get_data_object(inode), .require_absent = true, .set_xattrs = {{"parent", "x"}}},
                  {.object = get_data_object(inode, 0, kDeletedPool), .require_absent = true},
                  {.object = root,
                   .require_version = fs_.read_object(root).version,
                   .set_omap = {{"new_head", "x"}}}}};
  }

  InodeNumber file_ = 0;
};

TEST_F(ImpossibleTransactionTest, ACreationInADeletedPoolIsDropped) {
  const InodeNumber inode = fs_.allocate_inode();
  replay_record(make_creation(inode));
  EXPECT_FALSE(fs_.read_object(get_data_object(inode)).exists);
  EXPECT_THAT(fs_.read_tree(), ::testing::ElementsAre(::testing::Key("/file")));
}

TEST_F(ImpossibleTransactionTest, ATimeoutDoesNotDropACreation) {
  EXPECT_THROW(replay_record(make_creation(fs_.allocate_inode()), ETIMEDOUT), store::StoreError);
}

TEST_F(ImpossibleTransactionTest, ATruncationInARejectedNamespaceIsOmitted) {
  EXPECT_NO_THROW(replay_record(
      {.truncation = Truncation{file_, cephfs::make_default_layout(kDeletedPool), 9, 1}}, ENAMETOOLONG));
}

TEST_F(ImpossibleTransactionTest, ATruncationFromACorruptSizeEnds) {
  const cephfs::FileLayout layout = cephfs::make_default_layout(nsrebuild::testing::kDataPool);
  replay_record({.truncation = Truncation{file_, layout, uint64_t{1} << 56, 1}});
  EXPECT_EQ(fs_.read_object(get_data_object(file_)).data, "d");
}

}  // namespace
}  // namespace nsrebuild::mount::test
