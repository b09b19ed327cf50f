// A small filesystem whose repair moves inodes, and the state after each write of a command on it. Commands
// run in virtual time, so leases expire at once.
#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "../planner/small_filesystem.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"
#include "job_fixture.h"
#include "lab/simulation/simulator.h"
#include "mount/filesystem.h"
#include "plan/whole_object.h"
#include "recovery/cleanup.h"

namespace nsrebuild::testing {

using cephfs::kRootInode;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Tree = std::map<std::string, std::string>;  // The attributes by path.

constexpr store::PoolId kStatePool = 4;

class ReplacementTest : public ::testing::Test {
 protected:
  struct State {
    lab::MemoryStore store;
    lab::MemoryClusterState cluster;
  };

  ~ReplacementTest() override { spdlog::set_level(spdlog::level::info); }

  ReplacementTest() {
    spdlog::set_level(spdlog::level::err);
    filesystem_.edit_dentry(source_, "file",
                            [](cephfs::Dentry& dentry) { dentry.store.xattrs["user.a"] = "b"; });
    filesystem_.edit_dentry(source_, "symlink", [](cephfs::Dentry& dentry) {
      dentry.store.inode.mode = S_IFLNK | 0777;
      dentry.store.symlink_target = "target";
    });
    filesystem_.add_file(directory_, "nested");
    filesystem_.add_link(source_, "hard-link", linked_);
    filesystem_.add_link(healthy_, "second", filesystem_.add_file(healthy_, "first"));
    filesystem_.add_file(healthy_, "removed");
    filesystem_.add_directory(healthy_, "empty");
    filesystem_.recover();
    lab::remove_interlock_keys(store_, 1);
    for (const auto& [object, contents] : store_.dump_pool(kStatePool))
      store_.write_object({.object = object, .remove = true});
    damage_filesystem();
    const State damaged = save_state();
    recover_filesystem();
    expected_ = read_tree();
    restore_state(damaged);
  }

  void damage_filesystem() {
    const auto move_inode = [&](store::PoolId pool, InodeNumber inode, InodeNumber parent, const char* name) {
      filesystem_.write_backtrace(pool, inode, {{parent, name, 500}});
    };
    move_inode(kDataPool, file_, target_, "file");
    move_inode(kDataPool, symlink_, target_, "symlink");
    move_inode(kMetadataPool, directory_, target_, "directory");
    move_inode(kDataPool, left_, target_, "right");
    move_inode(kDataPool, right_, source_, "left");
    // It loses its name to file_, and no object shows that it exists.
    store_.write_object({.object = get_data_object(evicted_), .remove = true});
    const cephfs::Dentry link = filesystem_.read_dentry(source_, "hard-link");
    filesystem_.remove_dentry(source_, "hard-link");
    filesystem_.write_dentry(source_, "hard-link", link, {1 << 24});
    filesystem_.write_log(
        cephfs::get_purge_queue_inode(0),
        {cephfs::encode_purge_item({.action = cephfs::PurgeAction::kPurgeFile, .inode = purged_})});
    write_journal(0);
  }

  // Creates /target/journaled. Creates and, after `padding_bytes`, unlinks two names in /healthy.
  void write_journal(size_t padding_bytes) {
    cephfs::UpdateEvent creation;
    cephfs::UpdateEvent removal;
    const cephfs::UpdateEvent padding{.description = std::string(padding_bytes, ' ')};
    for (const auto& [parent, name] :
         {std::pair(target_, "journaled"), std::pair(healthy_, "reused"), std::pair(healthy_, "relinked")}) {
      cephfs::FullBit bit{
          .name = name, .version = 800, .store = filesystem_.read_dentry(target_, "file").store};
      bit.store.inode.number = filesystem_.allocate_inode();
      bit.store.inode.version = bit.version;
      creation.metablob.add_lump({parent}).full_bits.push_back(bit);
      if (parent != healthy_) continue;
      removal.metablob.add_lump({parent}).null_bits.push_back({.name = name, .version = 900});
      removal.metablob.destroyed_inodes.push_back(bit.store.inode.number);
    }
    filesystem_.write_log(cephfs::get_journal_inode(0),
                          {cephfs::encode_journal_event({creation}), cephfs::encode_journal_event({padding}),
                           cephfs::encode_journal_event({removal})});
  }

  State save_state() const { return {store_, cluster_.get_state()}; }
  void restore_state(const State& state) {
    store_ = state.store;
    cluster_.update_state([&](lab::MemoryClusterState& current) { current = state.cluster; });
  }

  void run_command(const std::function<void(const job::Backend&)>& command) {
    lab::Simulator simulator(++command_count_);
    std::exception_ptr exception;
    simulator.run_until_idle([&] {
      try {
        command({hooked_, cluster_, simulator.create_process()});
      } catch (const Error&) {
        exception = std::current_exception();
      }
    });
    if (exception) std::rethrow_exception(exception);
  }

  void start_job(const recovery::JobOptions& options = {}) {
    run_command([&](const job::Backend& backend) { recovery::start_job(backend, selector_, options); });
  }

  std::string run_request(RequestKind kind, const std::string& path = "") {
    std::string outcome;
    run_command([&](const job::Backend& backend) {
      outcome = run_answered_request(job::RecoveryJob::open(backend, selector_), {kind, path});
    });
    return outcome;
  }

  void make_plan(const recovery::JobOptions& options = {}) {
    start_job(options);
    run_request(RequestKind::kPlan);
  }

  void recover_filesystem(const recovery::JobOptions& options = {}) {
    start_job(options);
    run_request(RequestKind::kRecover);
  }

  void clean_up_job(uint64_t number) {
    run_command([&](const job::Backend& backend) {
      recovery::clean_up_job(job::RecoveryJob::open(backend, {"cephfs", "", number}), true);
    });
  }

  void start_and_stop_mds() {
    lab::remove_interlock_keys(store_, 1);
    cluster_.set_joinable("cephfs", true);
    cluster_.fail_filesystem("cephfs");
  }

  void delete_runs() {
    for (const auto& [object, contents] : store_.dump_pool(kStatePool)) {
      if (object.name.starts_with("run.")) store_.write_object({.object = object, .remove = true});
    }
  }

  // Returns the state after each write of `action`.
  std::vector<State> record_states(const std::function<void()>& action) {
    std::vector<State> states;
    hooked_.after_write = [&](const store::WriteRequest& request) {
      const std::string& name = request.object.name;
      // Only a live process reads these.
      if (!name.starts_with("inbox.") && !name.starts_with("mailbox.")) states.push_back(save_state());
    };
    action();
    hooked_.after_write = [](const auto&) {};
    return states;
  }

  // Runs `check` from the state after each write of `action`.
  void check_each_crash(const std::function<void()>& action, const std::function<void()>& check) {
    const std::vector<State> states = record_states(action);
    EXPECT_GT(states.size(), 2);
    for (size_t index = 0; index < states.size() && !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("crash after write {} of {}", index + 1, states.size()));
      restore_state(states[index]);
      check();
    }
  }

  bool has_dentry(InodeNumber directory, const std::string& name) {
    return !store_
                .read_object(
                    {.object = get_dirfrag(directory), .omap_keys = {cephfs::format_dentry_key(name)}})
                .omap.empty();
  }

  // Leaves the job crashed with /source written and /target not. That gets back what the first pass removed.
  void interrupt_moves() {
    make_plan();
    const store::ReadResult prior = plan::read_whole_object(store_, get_dirfrag(target_));
    hooked_.before_write = [&](const store::WriteRequest& request) {
      if (request.object != get_dirfrag(target_) || request.set_omap.empty()) return;
      store_.write_object({.object = request.object,
                           .omap_header = prior.omap_header,
                           .set_omap = {prior.omap.begin(), prior.omap.end()}});
    };
    expect_error(ExitCode::kFailure, "modified by another program",
                 [&] { run_request(RequestKind::kRecover); });
    hooked_.before_write = [](const auto&) {};
    ASSERT_FALSE(has_dentry(source_, "symlink") || has_dentry(target_, "symlink"));
  }

  mount::Filesystem start_mount() {
    return {{hooked_, cluster_}, selector_, cluster_.get_filesystem("cephfs"), true};
  }

  void create_file(mount::Filesystem& mount, const std::string& name) const {
    const auto handle = mount.make_file_handle(mount.create_inode(healthy_, name, S_IFREG | 0644, {}));
    mount.write_file(*handle, 0, "new content");
    handle->file->flush_writes();
  }

  void write_through_mount() {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    mount.remove_entry(healthy_, "removed", false);
    mount.remove_entry(healthy_, "empty", true);
    mount.rename_entry(healthy_, "second", "relinked", false);
    mount.remove_entry(healthy_, "first", false);
    create_file(mount, "reused");
    expected_["/healthy/reused"] = describe_dentry(filesystem_.read_dentry(healthy_, "reused"));
    expected_["/healthy/relinked"] =
        describe_dentry(cephfs::make_primary_dentry(mount.lookup_entry(healthy_, "relinked").store));
    EXPECT_THAT(expected_["/healthy/relinked"], HasSubstr("uid 1001 nlink 1"));
    for (const std::string name : {"removed", "empty", "first", "second"})
      expected_.erase("/healthy/" + name);
  }

  static std::string describe_dentry(const cephfs::Dentry& dentry) {
    if (!dentry.is_primary()) return fmt::format("link to {:x}", dentry.remote_inode);
    const cephfs::Inode& inode = dentry.store.inode;
    // Each job has its own inode numbers for the directories that it creates.
    const bool is_created = inode.is_directory() && inode.uid == 0;
    return fmt::format("inode {:x} mode {:o} uid {} nlink {} size {} target '{}' xattrs {}",
                       is_created ? 0 : inode.number, inode.mode, inode.uid, inode.nlink, inode.size,
                       dentry.store.symlink_target, dentry.store.xattrs.size());
  }

  Tree read_tree() {
    Tree tree;
    for (const auto& [path, dentry] : filesystem_.read_tree()) tree[path] = describe_dentry(dentry);
    return tree;
  }

  void restart_and_compare() {
    recover_filesystem({.restart = true});
    EXPECT_THAT(read_tree(), ::testing::ContainerEq(expected_));
    EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
  }

  SmallFilesystem filesystem_;
  const InodeNumber source_ = filesystem_.add_directory(kRootInode, "source");
  const InodeNumber target_ = filesystem_.add_directory(kRootInode, "target");
  const InodeNumber healthy_ = filesystem_.add_directory(kRootInode, "healthy");
  const InodeNumber file_ = filesystem_.add_file(source_, "file");
  const InodeNumber symlink_ = filesystem_.add_file(source_, "symlink", "");
  const InodeNumber directory_ = filesystem_.add_directory(source_, "directory");
  const InodeNumber left_ = filesystem_.add_file(source_, "left");
  const InodeNumber right_ = filesystem_.add_file(target_, "right");
  const InodeNumber evicted_ = filesystem_.add_file(target_, "file", "");
  const InodeNumber purged_ = filesystem_.add_file(source_, "purged");
  const InodeNumber linked_ = filesystem_.add_file(target_, "linked");

  lab::MemoryStore& store_ = filesystem_.get_store();
  HookedStore hooked_{store_};
  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state(1, 2), &store_};
  const job::JobSelector selector_{"cephfs"};
  uint64_t command_count_ = 0;
  Tree expected_;
};

}  // namespace nsrebuild::testing
