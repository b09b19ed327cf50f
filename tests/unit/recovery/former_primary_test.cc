// An MDS that starts in mid-job must not find two primary dentries of an inode: unlinking one purges the
// data.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class FormerPrimaryTest : public ReplacementTest {
 protected:
  void expect_no_second_primary() {
    std::set<InodeNumber> inodes;
    for (const auto& [object, contents] : store_.dump_pool(kMetadataPool)) {
      if (!cephfs::parse_object_name(object.name)) continue;
      for (const auto& [key, value] : contents.omap) {
        const cephfs::Dentry dentry = cephfs::decode_dentry(value);
        if (!dentry.is_primary()) continue;
        EXPECT_TRUE(inodes.insert(dentry.get_inode_number()).second) << key << " in " << object.name;
      }
    }
  }

  PoolContents dump_filesystem() const {
    PoolContents contents = dump_contents(store_, {kMetadataPool, kDataPool});
    std::erase_if(contents, [](const auto& entry) { return !entry.first.rados_namespace.empty(); });
    return contents;
  }

  uint64_t count_missing_entries() {
    auto losses = job::RecoveryJob::open({store_, cluster_}, selector_).read_plan_summary().value().losses;
    return losses[plan::LossKind::kMissing].total.count +
           losses[plan::LossKind::kUncertainEntries].total.count;
  }

  // Returns the state after each write of `action` to /source or /target.
  std::vector<State> record_move_states(const std::function<void()>& action) {
    std::vector<State> states;
    hooked_.after_write = [&](const store::WriteRequest& request) {
      if (request.object == get_dirfrag(source_) || request.object == get_dirfrag(target_))
        states.push_back(save_state());
    };
    action();
    hooked_.after_write = [](const auto&) {};
    return states;
  }

  void check_publication_and_undo(size_t min_write_count) {
    make_plan();
    const uint64_t missing_count = count_missing_entries();
    const PoolContents damaged = dump_filesystem();
    const std::vector<State> states = record_move_states([&] {
      run_request(RequestKind::kRepair);
      run_request(RequestKind::kUndo);
    });
    EXPECT_GE(states.size(), min_write_count);
    for (size_t index = 0; index < states.size() && !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("crash after write {} of {}", index + 1, states.size()));
      restore_state(states[index]);
      expect_no_second_primary();
      run_request(RequestKind::kUndo);
      EXPECT_TRUE(dump_filesystem() == damaged);

      restore_state(states[index]);
      start_and_stop_mds();  // The writes then stay.
      // With that leftover, an emptied /source counts as split, and its inode has the count of the absent
      // leaf.
      const bool has_leftover = store_.read_object({get_dirfrag(source_, {1 << 24})}).exists;
      const bool is_emptied = plan::read_whole_object(store_, get_dirfrag(source_)).omap.empty();
      restart_and_compare();
      EXPECT_TRUE(count_missing_entries() <= missing_count || (has_leftover && is_emptied));
    }
  }

  store::ObjectId get_pointer_object() const { return {kMetadataPool, "", "400.00000000"}; }

  bool is_replay_blocked() {
    const store::ReadResult stored = store_.read_object({get_pointer_object(), store::ByteRange{}});
    return stored.size > 0 && cephfs::decode_journal_pointer(stored.data).back == 0x400;
  }
};

TEST_F(FormerPrimaryTest, NoWriteOfAPublicationOrUndoLeavesASecondPrimary) { check_publication_and_undo(4); }

TEST_F(FormerPrimaryTest, NoWriteOfAChangeWithSeveralPartsLeavesASecondPrimary) {
  for (const auto& [path, name] : {std::pair("/target/file", "file"), std::pair("/target/right", "left")}) {
    filesystem_.edit_dentry(source_, name, [&, path = path](cephfs::Dentry& dentry) {
      dentry.store.xattrs["user.a"] = std::string(5 << 20, 'x');
      expected_[path] = describe_dentry(dentry);
    });
  }
  check_publication_and_undo(8);
}

TEST_F(FormerPrimaryTest, PublicationResumesAfterEachWrite) {
  make_plan();
  for (const State& state : record_move_states([&] { run_request(RequestKind::kRepair); })) {
    restore_state(state);
    run_request(RequestKind::kRecover);
    EXPECT_THAT(read_tree(), ::testing::ContainerEq(expected_));
  }
}

TEST_F(FormerPrimaryTest, RollbackAroundAModifiedTargetLeavesNoSecondPrimary) {
  make_plan();
  run_request(RequestKind::kPublishSubtree, "/");
  filesystem_.edit_dentry(target_, "symlink", [](cephfs::Dentry& dentry) { dentry.store.inode.uid = 7; });
  expected_["/target/symlink"] = describe_dentry(filesystem_.read_dentry(target_, "symlink"));
  check_each_crash([&] { start_job({.restart = true}); }, [&] { expect_no_second_primary(); });
  restart_and_compare();
}

// A rollback skips the modified dirfrag, so it cannot restore a remote dentry that `undo` has removed there.
TEST_F(FormerPrimaryTest, PromotedHardLinkSurvivesAnOutsideWriteAfterEachWriteOfAnUndo) {
  const InodeNumber inode = filesystem_.add_file(healthy_, "unlinked");
  const cephfs::Dentry primary = filesystem_.read_dentry(healthy_, "unlinked");
  filesystem_.add_link(target_, "promoted", inode);
  filesystem_.remove_dentry(healthy_, "unlinked");
  const InodeNumber stray_directory = cephfs::get_stray_inode(0, 0);
  const std::string stray_name = fmt::format("{:x}", inode);
  filesystem_.write_dentry(stray_directory, stray_name, primary);
  filesystem_.write_backtrace(kDataPool, inode, {{stray_directory, stray_name, primary.store.inode.version}});
  make_plan();
  run_request(RequestKind::kRepair);
  ASSERT_TRUE(filesystem_.read_dentry(target_, "promoted").is_primary());

  const std::vector<State> states = record_move_states([&] { run_request(RequestKind::kUndo); });
  EXPECT_GE(states.size(), 2);
  for (size_t index = 0; index < states.size(); ++index) {
    SCOPED_TRACE(fmt::format("crash after write {} of {}", index + 1, states.size()));
    restore_state(states[index]);
    filesystem_.add_file(target_, "injected");
    recover_filesystem({.restart = true});
    ASSERT_TRUE(has_dentry(target_, "promoted"));
    EXPECT_EQ(describe_dentry(filesystem_.read_dentry(target_, "promoted")), describe_dentry(primary));
    EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
  }
}

// Two directories exchange a file, so the first write of the second pass restores the source of one move.
TEST_F(FormerPrimaryTest, MovedFileKeepsItsModeAfterEachWriteOfAnUndo) {
  const std::array names{"first", "second"};
  const std::array directories{filesystem_.add_directory(kRootInode, names[0]),
                               filesystem_.add_directory(kRootInode, names[1])};
  for (const size_t index : {0, 1}) {
    const InodeNumber file = filesystem_.add_file(directories[index], "file");
    filesystem_.write_backtrace(kDataPool, file, {{directories[1 - index], "moved", 500}});
  }
  const uint32_t mode = filesystem_.read_dentry(directories[0], "file").store.inode.mode;
  make_plan();
  run_request(RequestKind::kRepair);
  check_each_crash([&] { run_request(RequestKind::kUndo); },
                   [&] {
                     if (has_dentry(directories[0], "file") == has_dentry(directories[1], "file")) return;
                     start_and_stop_mds();  // The writes then stay.
                     recover_filesystem({.restart = true});
                     for (const InodeNumber directory : directories)
                       EXPECT_EQ(filesystem_.read_dentry(directory, "moved").store.inode.mode, mode);
                   });
}

TEST_F(FormerPrimaryTest, OldJournalCannotBeReplayedOverAMove) {
  store_.write_object({.object = get_pointer_object(),
                       .replace_data = cephfs::encode_journal_pointer({cephfs::get_journal_inode(0)})});
  const auto read_journal = [&] {
    return store_.read_object({{kMetadataPool, "", "200.00000001"}, store::ByteRange{}}).data;
  };
  const std::string old_journal = read_journal();
  ASSERT_THAT(old_journal, HasSubstr("journaled"));
  make_plan();
  check_each_crash(
      [&] {
        run_request(RequestKind::kRepair);
        EXPECT_FALSE(is_replay_blocked());
        run_request(RequestKind::kUndo);
      },
      [&] {
        EXPECT_TRUE(!has_dentry(target_, "symlink") || read_journal() != old_journal || is_replay_blocked());
      });
  EXPECT_FALSE(is_replay_blocked());
}

TEST_F(FormerPrimaryTest, AMountsWriteBlocksReplayUntilASuccessorHasResetTheJournal) {
  store_.write_object({.object = get_pointer_object(), .remove = true});
  make_plan();
  write_through_mount();
  EXPECT_TRUE(is_replay_blocked());
  lab::remove_interlock_keys(store_, 1);
  start_job({.restart = true});
  run_request(RequestKind::kRepair);
  run_request(RequestKind::kUndo);
  EXPECT_TRUE(is_replay_blocked());
  restart_and_compare();
  EXPECT_FALSE(is_replay_blocked());
}

}  // namespace
}  // namespace nsrebuild::testing
