// Checks the codec against the objects of real MDS daemons. A round trip alone would not detect two swapped
// fields, so the decoded values are also compared with what a client and cephfs-journal-tool reported.
#include "corpus.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "cephfs/backtrace.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"
#include "cephfs/snapshot.h"
#include "decoder_checks.h"

namespace nsrebuild::cephfs {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Key;
using ::testing::MatchesRegex;
using ::testing::Pair;

class CorpusTest : public ::testing::TestWithParam<int> {
 protected:
  // Resolves `path` as the MDS does: through each directory's fragtree and name hash.
  Dentry look_up(std::string_view path, SnapId last = kHeadSnapId) const {
    Dentry dentry = make_primary_dentry(read_base_inode(kRootInode));
    while (!path.empty()) {
      const std::string_view name = path.substr(1, path.find('/', 1) - 1);
      path.remove_prefix(name.size() + 1);
      const Inode& directory = dentry.store.inode;
      const Frag leaf = dentry.store.frag_tree.find_leaf(hash_dentry_name(directory.dir_hash, name));
      const CorpusObject& object =
          corpus_.get_metadata_object(format_object_name(directory.number, leaf.value));
      dentry = decode_dentry(object.omap.at(format_dentry_key(name, path.empty() ? last : kHeadSnapId)));
    }
    return dentry;
  }

  InodeStore read_base_inode(InodeNumber inode) const {
    return decode_base_inode(corpus_.get_metadata_object(format_base_inode_object_name(inode)).data);
  }

  const Corpus& corpus_ = get_corpus(GetParam());
};

TEST_P(CorpusTest, EveryStructureRoundTrips) {
  for (const DecoderCheck& check : get_decoder_checks()) {
    if (check.name == "symlink" && GetParam() == 16) continue;  // Ceph 16 does not write this xattr.
    ASSERT_THAT(corpus_.samples, Contains(Key(check.name)));
    for (const std::string& sample : corpus_.samples.at(check.name)) {
      ASSERT_EQ(check.reencode(sample), sample) << check.name;
    }
  }
}

TEST_P(CorpusTest, InodesMatchWhatTheClientSaw) {
  ASSERT_GT(corpus_.files.size(), 50);
  for (const auto& [path, expected] : corpus_.files) {
    if (path == "/flushed/case/MixedCase") continue;  // See CaseInsensitiveNamesAreStoredFolded.
    SCOPED_TRACE(path);
    const Dentry dentry = look_up(path);
    EXPECT_EQ(dentry.get_inode_number(), expected["inode"]);
    if (dentry.is_remote()) {
      EXPECT_EQ(get_file_type(dentry.remote_type), expected["mode"].get<uint32_t>() & S_IFMT);
      continue;
    }
    const Inode& inode = dentry.store.inode;
    EXPECT_EQ(inode.mode, expected["mode"]);
    EXPECT_EQ(inode.uid, expected["uid"]);
    EXPECT_EQ(inode.gid, expected["gid"]);
    EXPECT_EQ(inode.rdev, expected["rdev"]);
    if (inode.is_directory()) continue;
    EXPECT_EQ(inode.size, expected["size"]);
    EXPECT_EQ(inode.nlink, expected["nlink"]);
    EXPECT_EQ(inode.mtime.seconds, expected["mtime"]);
  }
}

TEST_P(CorpusTest, DecodesAttributesThatStatDoesNotShow) {
  EXPECT_THAT(look_up("/flushed/plain").store.xattrs,
              ElementsAre(Pair("user.sample", std::string("\0value", 6))));
  EXPECT_EQ(decode_snap_realm(look_up("/flushed/plain").store.snap_blob).flags & kSnapRealmParentIsGlobal, 1);
  EXPECT_EQ(look_up("/flushed/symlink").store.symlink_target, "../target");
  EXPECT_EQ(look_up("/flushed/truncated").store.inode.truncate_size, 17);
  EXPECT_EQ(look_up("/flushed/rank1").store.inode.export_pin, 1);
  EXPECT_TRUE(look_up("/flushed/rank1/hard_link").is_remote());
  const Inode directory = look_up("/flushed/layout").store.inode;
  EXPECT_EQ(directory.layout, (FileLayout{65536, 3, 131072, directory.layout.pool, "space"}));
  EXPECT_EQ(directory.quota, (Quota{1 << 30, 777}));
}

TEST_P(CorpusTest, CaseInsensitiveNamesAreStoredFolded) {
  const bool is_supported = GetParam() >= 20;
  const Dentry dentry = look_up(is_supported ? "/flushed/case/mixedcase" : "/flushed/case/MixedCase");
  EXPECT_EQ(dentry.alternate_name, is_supported ? "MixedCase" : "");
  EXPECT_EQ(look_up("/flushed/case").store.inode.envelope.tail.empty(), !is_supported);
  EXPECT_EQ(has_name_encoding(look_up("/flushed/case").store.inode), is_supported);
  EXPECT_FALSE(has_name_encoding(look_up("/flushed/layout").store.inode));
}

TEST_P(CorpusTest, ObjectLengthsGiveTheSizeOfAStripedFile) {
  const Inode inode = look_up("/flushed/layout/striped").store.inode;
  uint64_t size = 0;
  uint64_t object_count = 0;
  for (const CorpusObject& object : corpus_.objects) {
    const std::optional<ObjectId> id = parse_object_name(object.name);
    if (object.pool_namespace != "space" || !id) continue;
    size = std::max(size, get_object_end_offset(inode.layout, id->index, object.size));
    ++object_count;
  }
  EXPECT_EQ(size, 500'000);
  EXPECT_EQ(get_object_count(inode.layout, size), object_count);
}

TEST_P(CorpusTest, FragTreeMatchesTheLeafObjects) {
  const InodeStore directory = look_up("/flushed/large").store;
  std::vector<Frag> leaves;
  int64_t file_count = 0;
  for (const CorpusObject& object : corpus_.objects) {
    const std::optional<ObjectId> id = parse_object_name(object.name);
    if (!id || id->inode != directory.inode.number || object.header.empty()) continue;
    leaves.push_back({static_cast<uint32_t>(id->index)});
    file_count += decode_fnode(object.header).fragstat.file_count;
  }
  EXPECT_EQ(leaves.size(), 4);
  EXPECT_EQ(make_frag_tree(leaves), directory.frag_tree);
  EXPECT_EQ(file_count, 30);
}

TEST_P(CorpusTest, BacktraceNamesTheAncestors) {
  const Inode inode = look_up("/flushed/rank1/moved_directory").store.inode;
  const Backtrace backtrace = decode_backtrace(
      corpus_.get_metadata_object(format_object_name(inode.number, 0)).xattrs.at(kBacktraceXattr));
  EXPECT_EQ(backtrace.inode, inode.number);
  ASSERT_EQ(backtrace.ancestors.size(), 3);
  EXPECT_EQ(backtrace.ancestors[0].name, "moved_directory");
  EXPECT_EQ(backtrace.ancestors[0].parent, look_up("/flushed/rank1").get_inode_number());
  EXPECT_LE(backtrace.ancestors[0].version, inode.version);
  EXPECT_EQ(backtrace.ancestors[2].parent, kRootInode);
}

TEST_P(CorpusTest, SnapTableAgreesWithTheRealm) {
  const SnapTable table = decode_snap_table(corpus_.get_metadata_object(kSnapTableObjectName).data);
  const InodeStore directory = look_up("/flushed/snapshots").store;
  ASSERT_THAT(table.snapshots, ElementsAre(Key(2)));
  const SnapInfo& snapshot = table.snapshots.at(2);
  EXPECT_EQ(snapshot.name, "kept");
  EXPECT_EQ(snapshot.inode, directory.inode.number);
  EXPECT_EQ(table.last_created, 3);
  EXPECT_EQ(table.last_destroyed, 4);
  const SnapRealm realm = decode_snap_realm(directory.snap_blob);
  EXPECT_THAT(realm.snapshots.at(2).metadata, ElementsAre(Pair("purpose", "corpus")));
  EXPECT_EQ(deserialize<SnapInfo>(serialize(realm.snapshots.at(2))), realm.snapshots.at(2));
  EXPECT_EQ(directory.old_inodes.rbegin()->second.inode.mode, S_IFDIR | 0755);
  EXPECT_EQ(look_up("/flushed/snapshots/removed", 3).store.inode.mode, S_IFREG | 0640);
}

TEST_P(CorpusTest, InodeTablesExcludeEveryFile) {
  for (const auto& [path, file] : corpus_.files) {
    const Rank rank = get_inode_rank(file["inode"]);
    const InodeTable table =
        decode_inode_table(corpus_.get_metadata_object(format_inode_table_object_name(rank)).data);
    EXPECT_FALSE(table.is_free(file["inode"])) << path;
    EXPECT_TRUE(table.is_free(get_rank_inode_range(rank + 1).start - 1));
  }
}

TEST_P(CorpusTest, SessionsHaveAddresses) {
  const CorpusObject& object = corpus_.get_metadata_object(format_session_map_object_name(0));
  ASSERT_FALSE(object.omap.empty());
  for (const auto& [key, value] : object.omap) {
    const EntityInstance client = decode_session(value).client;
    EXPECT_EQ(fmt::format("client.{}", client.name.number), key);
    EXPECT_THAT(format_entity_address(client.address).value_or(""), MatchesRegex("127\\.0\\.0\\.1:0/[0-9]+"));
  }
}

TEST_P(CorpusTest, PurgeQueueHoldsTheDeletions) {
  std::set<std::pair<PurgeAction, uint64_t>> items;
  for (const std::string& payload : corpus_.read_log(get_purge_queue_inode(0))) {
    const PurgeItem item = decode_purge_item(payload);
    EXPECT_TRUE(is_regular_inode(item.inode));
    items.emplace(item.action, item.size);
  }
  EXPECT_THAT(items, Contains(Pair(PurgeAction::kPurgeFile, ::testing::Ge(4242))));
  EXPECT_THAT(items, Contains(Key(PurgeAction::kPurgeDirectory)));
}

TEST_P(CorpusTest, NewStructuresMatchThoseOfTheMds) {
  const std::string& header_bytes = corpus_.logs.at(format_object_name(get_purge_queue_inode(1), 0));
  const int64_t metadata_pool = decode_journal_header(header_bytes).layout.pool;
  EXPECT_EQ(encode_journal_header(make_journal_header(metadata_pool)), header_bytes);
  EXPECT_EQ(encode_journal_pointer({get_journal_inode(1)}),
            corpus_.logs.at(format_journal_pointer_object_name(1)));

  const InodeStore root = read_base_inode(kRootInode);
  const InodeStore new_root = make_root_inode(root.inode.layout.pool, {});
  EXPECT_EQ(new_root.inode.mode, root.inode.mode);
  EXPECT_EQ(new_root.inode.layout, root.inode.layout);
  EXPECT_EQ(decode_snap_realm(new_root.snap_blob).sequence, decode_snap_realm(root.snap_blob).sequence);
  EXPECT_EQ(make_system_directory_inode(get_mdsdir_inode(1), {}).inode.mode,
            read_base_inode(get_mdsdir_inode(1)).inode.mode);

  const InodeStore fifo = look_up("/flushed/fifo").store;
  InodeStore expected{make_inode(fifo.inode.number, S_IFIFO | 0600, fifo.inode.ctime, fifo.inode.layout)};
  expected.inode.version = fifo.inode.version;
  expected.inode.backtrace_version = fifo.inode.backtrace_version;
  expected.inode.envelope = fifo.inode.envelope;
  expected.inode.rstat.ctime = fifo.inode.rstat.ctime;
  expected.inode.accounted_rstat.ctime = fifo.inode.accounted_rstat.ctime;
  EXPECT_EQ(encode_inode_store(expected), encode_inode_store(fifo));
}

// Returns at most `limit` samples, spread over the distinct lengths.
std::vector<std::string> select_samples(const std::vector<std::string>& samples, size_t limit) {
  std::map<size_t, std::string> by_length;
  for (const std::string& sample : samples) by_length.emplace(sample.size(), sample);
  std::vector<std::string> selected;
  size_t index = 0;
  for (const auto& [length, sample] : by_length) {
    if (index++ % (by_length.size() / limit + 1) == 0) selected.push_back(sample);
  }
  return selected;
}

// An IncompatibleEncodingError stops the plan, so damage must not cause one.
TEST_P(CorpusTest, DamageIsNeverMistakenForANewerRelease) {
  for (const DecoderCheck& check : get_decoder_checks()) {
    if (!corpus_.samples.contains(check.name)) continue;
    for (std::string bytes : select_samples(corpus_.samples.at(check.name), 6)) {
      for (size_t offset = 0; offset < std::min<size_t>(bytes.size(), 2000); ++offset) {
        for (const uint8_t mask : {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0xff}) {
          bytes[offset] ^= mask;
          try {
            const std::string normalized = check.reencode(bytes);
            ASSERT_EQ(check.reencode(normalized), normalized) << check.name << " at " << offset;
          } catch (const DecodeError&) {
          } catch (const IncompatibleEncodingError& error) {
            ADD_FAILURE() << check.name << " at " << offset << " mask " << int{mask} << ": " << error.what();
          }
          bytes[offset] ^= mask;
        }
      }
    }
  }
}

TEST_P(CorpusTest, EveryTruncationIsADecodeError) {
  for (const DecoderCheck& check : get_decoder_checks()) {
    // A prefix of a name can be another name.
    if (!corpus_.samples.contains(check.name) || check.name == "object_name" || check.name == "dentry_key")
      continue;
    for (const std::string& bytes : select_samples(corpus_.samples.at(check.name), 4)) {
      for (size_t length = 0; length < bytes.size(); ++length) {
        ASSERT_THROW(check.reencode(bytes.substr(0, length)), DecodeError) << check.name << " at " << length;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, CorpusTest, ::testing::ValuesIn(kCorpusReleases),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace nsrebuild::cephfs
