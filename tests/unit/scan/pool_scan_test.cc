#include <fmt/format.h>

#include <random>

#include "cephfs/inode_table.h"
#include "scan/ancestor_cache.h"
#include "scan/ancestor_chain.h"
#include "scan_fixture.h"

namespace nsrebuild::scan {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class PoolScanTest : public testing::Test, protected FilesystemBuilder {};

TEST_F(PoolScanTest, EachListedObjectHasOneCategory) {
  write_backtrace(kFile, {{cephfs::kRootInode, "file", 3}});
  write_data_object(kFile, 9);
  write_data_object(kFile + 1, 0, {{"parent", "garbage"}});
  write_data_object(kFile + 2, 0, {}, "project");
  store_.write_object({.object = {kDataPool, "", "rbd_header.1"}});
  write_dirfrag({kDirectory}, {});
  write_metadata(cephfs::format_object_name(kDirectory + 1, 0), "");
  write_metadata(cephfs::format_object_name(kDirectory, 0x01000001), "");  // An invalid frag.
  write_metadata("1.00000000.inode", cephfs::encode_base_inode(cephfs::make_root_inode(kDataPool, {})));
  write_metadata("100.00000000.inode", read_metadata("1.00000000.inode"));
  write_metadata("200.00000007", "");
  write_metadata("mds0_openfiles.0", "");
  write_metadata("mds0_sessionmap", "");

  const ScanResult result = scan_store(store_);
  EXPECT_EQ(result.totals.listed_object_count, 13);
  EXPECT_THAT(result.totals.object_counts,
              UnorderedElementsAre(Pair("data_with_backtrace", 1), Pair("data_beyond_first_object", 1),
                                   Pair("data_with_corrupt_backtrace", 1), Pair("data_without_backtrace", 1),
                                   Pair("unrecognized", 2), Pair("dirfrag", 1), Pair("empty_dirfrag", 1),
                                   Pair("base_inode", 1), Pair("corrupt_base_inode", 1),
                                   Pair("journal_or_purge_queue", 1), Pair("table", 2)));
  EXPECT_THAT(result.system_objects, UnorderedElementsAre("200.00000007", "mds0_openfiles.0"));
  EXPECT_THAT(result.find_records<evidence::StoredPrimary>(cephfs::kRootInode), SizeIs(1));
  EXPECT_THAT(result.find_records<evidence::FragmentSummary>(kDirectory + 1), IsEmpty());
  const evidence::DataObject namespaced = result.find_records<evidence::DataObject>(kFile + 2).at(0);
  EXPECT_EQ(namespaced.rados_namespace, "project");
  EXPECT_EQ(namespaced.stat.value_or(evidence::ObjectStat{}).size, 4);
}

TEST_F(PoolScanTest, BacktraceYieldsAClaimForEachEntry) {
  write_backtrace(kFile, {{kDirectory, "file", 3}, {kDirectory + 1, "directory", 8}});
  const ScanResult result = scan_store(store_);
  const evidence::OwnBacktrace own = result.find_records<evidence::OwnBacktrace>(kFile).at(0);
  EXPECT_EQ(std::tie(own.parent, own.name, own.version, own.depth), std::tuple(kDirectory, "file", 3, 2));
  EXPECT_EQ(result.find_records<evidence::AncestorClaim>(kDirectory).at(0).tie_fields(),
            std::tuple(kDirectory + 1, "directory", 8, kFile));
  EXPECT_THAT(result.find_records<evidence::ParentReference>(kDirectory + 1), SizeIs(1));
}

TEST_F(PoolScanTest, ImplausibleBacktracesAreCorrupt) {
  write_data_object(kFile, 0, {{"parent", cephfs::encode_backtrace({kFile + 9, {{kDirectory, "name", 1}}})}});
  write_backtrace(kFile + 1, {{kDirectory, "name", uint64_t{1} << 62}});
  write_backtrace(kFile + 2, {{kDirectory, "name", 1}, {0x200, "journal", 1}});
  write_backtrace(kFile + 3, {{cephfs::kRootInode, "name", 1}, {kDirectory, "root", 1}});
  const ScanResult result = scan_store(store_);
  EXPECT_THAT(result.totals.object_counts, ElementsAre(Pair("data_with_corrupt_backtrace", 4)));
  EXPECT_TRUE(result.find_records<evidence::OwnBacktrace>(kFile + 2).at(0).is_corrupt);
  EXPECT_THAT(result.find_records<evidence::AncestorClaim>(kDirectory), IsEmpty());
}

TEST_F(PoolScanTest, DirfragIsSummarizedAcrossOmapPages) {
  std::map<std::string, std::string> entries;
  for (uint32_t index = 0; index < 30; ++index) {
    cephfs::InodeStore file = make_inode_store(kFile + index, S_IFREG, 10 + index);
    file.inode.uid = index % 3 == 0 ? 7 : 8;
    entries["file" + std::to_string(index) + "_head"] = encode_primary(file);
  }
  entries["link_head"] = cephfs::encode_dentry(cephfs::make_remote_dentry(kFile, 8));
  entries["removed_1f"] = encode_primary(make_inode_store(kFile + 100));
  entries["truncated_head"] = entries["file0_head"].substr(0, 100);
  entries["mode_head"] = encode_primary(make_inode_store(kFile + 101, 0));
  entries["no suffix"] = entries["file0_head"];
  write_dirfrag({kDirectory, {0x01000000}}, entries);

  const ScanResult result = scan_store(store_);
  const evidence::FragmentSummary summary = result.find_records<evidence::FragmentSummary>(kDirectory).at(0);
  EXPECT_EQ(summary.key_count, 35);
  EXPECT_EQ(summary.usage.entry_files, 31);
  EXPECT_EQ(summary.max_entry_version, 39);
  EXPECT_EQ(summary.newest_snap_id, 0x1f);
  EXPECT_EQ(summary.misplaced_hashes, 6);
  EXPECT_EQ(summary.common_owner, (evidence::Ownership{.uid = 8}));
  EXPECT_THAT(result.find_records<evidence::CorruptEntry>(kDirectory), SizeIs(3));
  EXPECT_EQ(result.find_records<evidence::StoredRemote>(kFile).at(0).fnode_version, 77);
  EXPECT_THAT(result.find_records<evidence::SnapshotReference>(kFile + 100), SizeIs(1));
  for (uint32_t index = 0; index < 30; ++index) {
    EXPECT_THAT(result.find_records<evidence::StoredPrimary>(kFile + index), SizeIs(1));
  }
}

TEST_F(PoolScanTest, CorruptFnodeKeepsTheDentries) {
  write_dirfrag({kDirectory}, {{"file_head", encode_primary(make_inode_store(kFile))}}, "garbage");
  const ScanResult result = scan_store(store_);
  const evidence::FragmentSummary summary = result.find_records<evidence::FragmentSummary>(kDirectory).at(0);
  EXPECT_FALSE(summary.fnode);
  EXPECT_THAT(result.find_records<evidence::StoredPrimary>(kFile), SizeIs(1));
}

TEST_F(PoolScanTest, NewerEncodingStopsTheJobAndNamesTheObject) {
  cephfs::Dentry dentry = cephfs::make_primary_dentry(make_inode_store(kFile));
  dentry.envelope = {3, 3};
  write_dirfrag({kDirectory}, {{"file_head", cephfs::encode_dentry(dentry)}});
  try {
    scan_store(store_);
    FAIL() << "the scan succeeded";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_exit_code(), ExitCode::kRefused);
    EXPECT_THAT(error.what(), HasSubstr("10000000000.00000000"));
  }
}

TEST_F(PoolScanTest, TablesAreReportedWhetherReadableOrNot) {
  write_metadata("mds0_inotable", cephfs::encode_inode_table(cephfs::make_inode_table(0)));
  write_metadata("mds1_inotable", read_metadata("mds0_inotable"));  // It has another rank's inodes.
  write_metadata("mds_snaptable", cephfs::encode_snap_table(
                                      {.last_snap = 9, .snapshots = {{4, {.id = 4, .inode = kDirectory}}}}));
  const ScanResult result = scan_store(store_);
  EXPECT_THAT(
      result.find_report<evidence::InodeTableReport>([](auto& table) { return table.rank == 0; }).free_ranges,
      SizeIs(1));
  EXPECT_FALSE(result.find_report<evidence::InodeTableReport>([](auto& table) { return table.rank == 1; })
                   .is_readable);
  EXPECT_EQ(result.find_report<evidence::SnapTableReport>([](auto&) { return true; }).last_snap_id, 9);
  EXPECT_THAT(result.find_records<evidence::TableSnapshot>(kDirectory), SizeIs(1));
}

class ClaimCollector : public engine::Output {
 public:
  void append_payload(uint64_t, std::string_view payload) override {
    const auto claim = std::get<evidence::AncestorClaim>(deserialize<evidence::Evidence>(payload));
    claims.push_back(fmt::format("{} v{} from {}", claim.name, claim.version, claim.descendant));
  }

  std::vector<std::string> claims;
};

TEST(AncestorCacheTest, WritesOnlyTheClaimsThatBeatEarlierOnes) {
  ClaimCollector output;
  EvidenceWriter writer(output);
  AncestorCache cache(writer, 1 << 20);
  cache.add_claim(kDirectory, {1, "old", 4}, 30);
  cache.add_claim(kDirectory, {1, "old", 5}, 40);
  cache.add_claim(kDirectory, {1, "new", 2}, 50);
  cache.flush_claims();
  cache.add_claim(kDirectory, {1, "old", 4}, 10);
  cache.add_claim(kDirectory, {1, "old", 5}, 41);
  cache.add_claim(kDirectory, {1, "new", 2}, 49);
  cache.flush_claims();
  EXPECT_THAT(output.claims, ElementsAre("old v5 from 40", "new v2 from 50", "new v2 from 49"));
}

// The strongest claim for each ancestor, parent and name in the chains that it is given.
struct StrongestClaims : engine::Output {
  void append_payload(uint64_t key, std::string_view payload) override {
    std::vector<cephfs::BackpointerView> links;
    add_chain(decode_chain(evidence::get_key_inode(key), payload, links));
  }

  void add_chain(const AncestorChain& chain) {
    for (size_t index = 0; index < chain.links.size(); ++index, ++link_count) {
      const cephfs::BackpointerView& link = chain.links[index];
      auto& strongest = claims[{chain.get_ancestor(index), link.parent, std::string(link.name)}];
      strongest = std::max(strongest, {link.version, ~chain.descendant});
    }
  }

  std::map<std::tuple<InodeNumber, InodeNumber, std::string>, std::pair<uint64_t, uint64_t>> claims;
  size_t link_count = 0;
};

TEST(ChainWriterTest, OmitsLinksButKeepsTheStrongestOfEachClaim) {
  for (const uint64_t memory_limit_bytes : {10'000, 1'000'000}) {
    StrongestClaims expected;
    StrongestClaims output;
    ChainWriter writer(output, memory_limit_bytes);
    std::mt19937_64 random(memory_limit_bytes);
    for (int backtrace = 0; backtrace < 5000; ++backtrace) {
      // A ternary tree whose directories have two names each. The root's parent wraps around to 2^64 - 1.
      const InodeNumber first_ancestor = random() % 500;
      std::vector<cephfs::BackpointerView> links;
      for (InodeNumber ancestor = first_ancestor; ancestor != UINT64_MAX; ancestor = links.back().parent) {
        links.push_back({(ancestor + 2) / 3 - 1, random() % 10 == 0 ? "" : "name", random() % 4});
      }
      const AncestorChain chain{1 + random() % 100'000, first_ancestor, links};
      expected.add_chain(chain);
      writer.write_chain(chain);
    }
    EXPECT_EQ(output.claims, expected.claims);
    EXPECT_LT(output.link_count, expected.link_count * 3 / 4);
  }
}

TEST(AncestorCacheTest, LosesNoClaimWhenFull) {
  ClaimCollector output;
  EvidenceWriter writer(output);
  AncestorCache cache(writer, 1000);
  for (InodeNumber ancestor = 0; ancestor < 100; ++ancestor) cache.add_claim(ancestor, {1, "name", 1}, 1);
  EXPECT_GT(output.claims.size(), 80);
  cache.flush_claims();
  EXPECT_THAT(output.claims, SizeIs(100));
}

}  // namespace
}  // namespace nsrebuild::scan
