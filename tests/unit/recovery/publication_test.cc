// The order of publication, subtrees, and the publisher's side of the writing mount.
#include <mutex>

#include "base/path.h"
#include "job_fixture.h"
#include "publish/commit_table.h"
#include "publish/object_lock.h"
#include "publish/unpublished_subtrees.h"

namespace nsrebuild::testing {
namespace {

using plan::ObjectChange;
using plan::PlannedDirectory;

class PublicationTest : public JobFixture {
 protected:
  bool has_planned_contents(const ObjectChange& change) {
    store::ReadRequest request{.object = change.object, .xattrs = true, .omap_header = true};
    for (const auto& [key, value] : change.omap) request.omap_keys.push_back(key);
    const store::ReadResult stored = store_.read_object(request);
    if (change.removes_object) return !stored.exists;
    std::vector<std::pair<std::string, std::string>> entries;
    for (const auto& [key, value] : change.omap) {
      if (value.planned) entries.emplace_back(key, *value.planned);
    }
    return stored.omap == entries &&
           (!change.omap_header || change.omap_header->planned.value_or("") == stored.omap_header) &&
           std::all_of(change.xattrs.begin(), change.xattrs.end(), [&](const auto& xattr) {
             const auto found = stored.xattrs.find(xattr.first);
             return found == stored.xattrs.end() ? !xattr.second.planned
                                                 : found->second == xattr.second.planned;
           });
  }

  std::set<cephfs::InodeNumber> list_published() {
    const std::vector<bool> is_published =
        publish::CommitTable(store_, job_.get_location()).are_published(directories_);
    std::set<cephfs::InodeNumber> published;
    for (size_t index = 0; index < directories_.size(); ++index) {
      if (is_published[index]) published.insert(directories_[index].inode);
    }
    return published;
  }

  // A published directory has all of its objects, and no unpublished directory below it within
  // `subtree_path`. Outside that path, only its ancestors may be published.
  void expect_consistent_publication(const std::string& subtree_path = "") {
    const std::set<cephfs::InodeNumber> published = list_published();
    for (const ObjectChange& change : changes_) {
      EXPECT_TRUE(!published.contains(change.directory) || has_planned_contents(change))
          << change.object.name;
    }
    for (const PlannedDirectory& directory : directories_) {
      if (!subtree_path.empty() && !is_within_subtree(directory.path, subtree_path) &&
          !is_within_subtree(subtree_path, directory.path)) {
        EXPECT_FALSE(published.contains(directory.inode)) << directory.path << " for " << subtree_path;
        continue;
      }
      for (const cephfs::InodeNumber ancestor : directory.ancestors) {
        EXPECT_TRUE(published.contains(directory.inode) || !published.contains(ancestor)) << directory.path;
      }
    }
  }

  bool is_fenced(const std::string& path) {
    const auto fenced = publish::list_unpublished_subtrees(job_, 1000).directories;
    return std::any_of(fenced.begin(), fenced.end(), [&](const publish::UnpublishedSubtree& directory) {
      return directory.includes_descendants ? is_within_subtree(path, directory.path)
                                            : path == directory.path;
    });
  }

  const ObjectChange& find_statistics_change() {
    return *std::find_if(changes_.begin(), changes_.end(), [&](const ObjectChange& change) {
      return change.omap_header &&
             std::none_of(directories_.begin(), directories_.end(),
                          [&](const auto& other) { return other.inode == change.directory; });
    });
  }

  const job::RecoveryJob job_ = make_plan();
  const std::vector<PlannedDirectory> directories_ = read_dataset(job_, plan::kPlannedDirectoriesDataset);
  const std::vector<ObjectChange> changes_ = read_dataset(job_, plan::kObjectChangesDataset);
};

TEST_F(PublicationTest, IsConsistentAfterEveryWrite) {
  std::mutex mutex;
  std::set<size_t> published_counts;
  hooked_.after_write = [&](const store::WriteRequest& /*request*/) {
    const std::lock_guard lock(mutex);
    expect_consistent_publication();
    published_counts.insert(list_published().size());
  };
  run_request(job_, RequestKind::kRecover);
  EXPECT_THAT(published_counts, ::testing::IsSupersetOf({size_t{0}, directories_.size()}));
}

TEST_F(PublicationTest, SubtreeLiftsItsFenceAndLeavesOthers) {
  const lab::MemoryStore planned_store = store_;
  size_t partial_count = 0;
  for (const PlannedDirectory& directory : directories_) {
    if (!directory.path.starts_with('/')) continue;
    store_ = planned_store;
    EXPECT_TRUE(is_fenced(directory.path));
    run_request(job_, RequestKind::kPublishSubtree, directory.path);
    EXPECT_FALSE(is_fenced(directory.path)) << directory.path;
    expect_consistent_publication(directory.path);
    EXPECT_FALSE(has_planned_contents(find_statistics_change()));
    partial_count += list_published().size() < directories_.size() / 2;
  }
  EXPECT_GT(partial_count, 0);
  EXPECT_FALSE(cluster_.get_filesystem("cephfs").joinable);
  run_request(job_, RequestKind::kRecover);
  expect_recovered();
}

TEST_F(PublicationTest, UndoUnpublishesEveryDirectoryBeforeItsFirstWrite) {
  run_request(job_, RequestKind::kPublishSubtree, "/");
  EXPECT_FALSE(list_published().empty());
  run_partly(job_, RequestKind::kUndo, 0);
  EXPECT_TRUE(list_published().empty());
}

TEST_F(PublicationTest, ClaimedObjectKeepsTheWritesOfTheMount) {
  publish::MountLease lease(job_, "mount-host");
  lease.record_client_writes();
  const ObjectChange& change = find_statistics_change();
  publish::lock_object(lease, {&change, 1});
  EXPECT_TRUE(has_planned_contents(change));
  lease.get_writer().update_objects({{change.object}},
                                    [](size_t /*index*/, const store::ReadResult& /*object*/) {
                                      return store::WriteRequest{.omap_header = "written by the mount"};
                                    });
  publish::lock_object(lease, {&change, 1});

  expect_error(ExitCode::kRefused, "a client has written", [&] { run_request(job_, RequestKind::kUndo); });
  run_request(job_, RequestKind::kRepair);
  EXPECT_EQ(store_.read_object({.object = change.object, .omap_header = true}).omap_header,
            "written by the mount");
}

TEST_F(PublicationTest, ReopeningRevokesTheMountLeaseBeforeTheStatistics) {
  publish::MountLease lease(job_, "mount-host");
  EXPECT_TRUE(store_.write_object(lease.make_guarded_write()).applied);
  const store::ObjectId statistics_object = find_statistics_change().object;
  std::atomic<bool> was_blocklisted = false;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object == statistics_object) was_blocklisted = !cluster_.get_state().blocklist.empty();
  };
  run_request(job_, RequestKind::kRepair);
  EXPECT_TRUE(was_blocklisted);
  EXPECT_FALSE(lease.renew());
  EXPECT_FALSE(store_.write_object(lease.make_guarded_write()).applied);
  expect_error(ExitCode::kRefused, "lost its write lease", [&] { lease.record_client_writes(); });
  expect_error(ExitCode::kRefused, "phase 'repaired'", [&] { publish::MountLease(job_, "late-host"); });
}

TEST_F(PublicationTest, SecondMountIsRefusedUntilTheFirstStopsRenewing) {
  publish::MountLease first(job_, "first-host");
  HookedStore second_store(store_);
  const job::RecoveryJob second_job = job::RecoveryJob::open({second_store, cluster_}, selector_);
  second_store.before_read = [&](const auto&) { first.renew(); };
  expect_error(ExitCode::kRefused, "first-host", [&] { publish::MountLease(second_job, "second-host"); });
  EXPECT_TRUE(cluster_.get_state().blocklist.empty());

  second_store.before_read = [](const auto&) {};
  publish::MountLease second(second_job, "second-host");
  EXPECT_FALSE(cluster_.get_state().blocklist.empty());
  EXPECT_FALSE(first.renew());
  EXPECT_TRUE(second.renew());
}

}  // namespace
}  // namespace nsrebuild::testing
