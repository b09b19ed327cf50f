// How the records of the filesystem and the monitors' sessions decide which clients are blocklisted.
#include "recovery/fence.h"

#include <netinet/in.h>

#include "cephfs/journal.h"
#include "job_fixture.h"

namespace nsrebuild::testing {
namespace {

class ClusterWithSessions : public lab::MemoryCluster {
 public:
  using MemoryCluster::MemoryCluster;
  std::vector<store::MonitorSession> list_possible_clients(
      const store::FilesystemInfo& /*filesystem*/) override {
    return {{{7, "127.0.0.1:0/2"}}, {{8, "127.0.0.1:0/3"}}};
  }
};

using FenceTest = JobFixture;

TEST_F(FenceTest, GlobalIdIdentifiesAClientUnlessItIsOnRecordWithAnotherAddress) {
  const sockaddr_in socket{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const cephfs::EntityAddress address{
      .nonce = 1, .socket_address = {reinterpret_cast<const char*>(&socket), sizeof(socket)}};
  cephfs::UpdateEvent update;
  update.metablob.client_requests.push_back({{{cephfs::kClientEntity, 8}}, 0});
  const std::vector payloads{
      cephfs::encode_journal_event({cephfs::SessionEvent{.client = {{cephfs::kClientEntity, 7}, address}}}),
      cephfs::encode_journal_event({update})};
  const store::PoolId pool = parameters_.metadata_pool;
  for (const auto& [name, data] :
       cephfs::make_journal_objects(cephfs::get_backup_journal_inode(1), pool, payloads))
    store_.write_object({.object = {pool, "", name}, .replace_data = data});

  ClusterWithSessions cluster(cluster_.get_state(), &store_);
  const job::RecoveryJob job = recovery::start_job({store_, cluster}, selector_, {});
  run_request(job, RequestKind::kPlan);
  EXPECT_THAT(cluster.get_state().blocklist, ::testing::ElementsAre("127.0.0.1:0/1", "127.0.0.1:0/3"));
  EXPECT_THAT(recovery::list_ambiguous_clients(job),
              ::testing::ElementsAre(::testing::Field(&store::ClientInstance::address, "127.0.0.1:0/2")));
}

}  // namespace
}  // namespace nsrebuild::testing
