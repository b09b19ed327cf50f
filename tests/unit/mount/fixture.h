// A generated filesystem in memory, with real recovery jobs and mounts that bypass FUSE.
#pragma once

#include <gmock/gmock.h>

#include "admin/ambiguous_clients.h"
#include "lab/damage/injector.h"
#include "lab/memory/memory_cluster.h"
#include "lab/memory/memory_store.h"
#include "mount/filesystem.h"
#include "recovery/recovery.h"
#include "store/forwarding_store.h"

namespace nsrebuild::mount::test {

// Calls a hook before each read batch and each single write. A hook may throw.
class HookedStore : public store::ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    if (before_read) before_read();
    return get_target().read_batch(requests);
  }
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;

  std::function<void()> before_read;
  std::function<void(const store::WriteRequest&)> before_write;
};

using Names = std::map<std::string, InodeNumber>;
// The listing of each reachable directory; std::nullopt is EIO.
using Listings = std::map<InodeNumber, std::optional<Names>>;

// Returns the errno value that `operation` throws, or 0.
int get_errno(const std::function<void()>& operation);
std::optional<Names> list_names(Filesystem& filesystem, InodeNumber directory);
Listings list_tree(Filesystem& filesystem);
InodeNumber resolve_path(Filesystem& filesystem, const std::string& path);
InodeNumber write_file(Filesystem& filesystem, InodeNumber directory, const std::string& name,
                       std::string_view content);
std::string read_file(Filesystem& filesystem, InodeNumber inode);
// Returns what a forward scrub would report about statistics and backtraces, in the tree and in rank 0's
// mdsdir.
std::vector<std::string> scrub_store(store::ObjectReader& store);

class MountTest : public testing::Test {
 protected:
  void generate_filesystem(const lab::DamageParameters& damage = {}) {
    lab::write_filesystem(store_, parameters_, damage);
  }
  std::unique_ptr<Filesystem> start_mount(store::ObjectStore& store, bool is_writable = false) {
    return std::make_unique<Filesystem>(job::Backend{store, cluster_}, selector_,
                                        cluster_.get_filesystem("cephfs"), is_writable);
  }
  job::RecoveryJob run_request(store::ObjectStore& store, recovery::RequestKind kind,
                               std::string subtree_path = {}) {
    job::RecoveryJob job = recovery::start_job({store, cluster_}, selector_, {});
    if (kind == recovery::RequestKind::kRecover)
      admin::store_client_answer(job, admin::ClientAnswer::kIgnore);
    recovery::run_request(job, {kind, std::move(subtree_path)}, {});
    return job;
  }

  lab::NamespaceParameters parameters_{.file_count = 400,
                                       .directory_percent = 20,
                                       .largest_directory = 120,
                                       .chain_depth = 3,
                                       .fragment_size = 30};
  lab::MemoryStore store_{{.max_omap_entries = 16}};
  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state(), &store_};
  job::JobSelector selector_{"cephfs"};
};

}  // namespace nsrebuild::mount::test
