// Compares the decoded events of real journals with the output of cephfs-journal-tool.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "cephfs/journal.h"
#include "corpus.h"

namespace nsrebuild::cephfs {
namespace {

using Json = nlohmann::json;

// Each describe_x returns a subset of the tool's JSON for x.

std::string describe_request(const RequestId& request) {
  return fmt::format("{}.{}:{}", request.client.type == kClientEntity ? "client" : "mds",
                     request.client.number, request.transaction_id);
}

Json describe_stat(const FragStat& stat) {
  return {
      {"version", stat.version}, {"num_files", stat.file_count}, {"num_subdirs", stat.subdirectory_count}};
}

Json describe_stat(const NestStat& stat) {
  return {{"version", stat.version},
          {"rbytes", stat.byte_count},
          {"rfiles", stat.file_count},
          {"rsubdirs", stat.subdirectory_count},
          {"rsnaps", stat.snapshot_count}};
}

Json describe_inode(const Inode& inode) {
  return {{"ino", inode.number},
          {"mode", inode.mode},
          {"size", inode.size},
          {"truncate_seq", inode.truncate_seq},
          {"truncate_size", inode.truncate_size},
          {"truncate_from", inode.truncate_from},
          {"truncate_pending", inode.truncate_pending},
          {"time_warp_seq", inode.time_warp_seq},
          {"change_attr", inode.change_attr},
          {"export_pin", inode.export_pin},
          {"dirstat", describe_stat(inode.dirstat)},
          {"rstat", describe_stat(inode.rstat)},
          {"accounted_rstat", describe_stat(inode.accounted_rstat)},
          {"version", inode.version},
          {"file_data_version", inode.file_data_version},
          {"xattr_version", inode.xattr_version},
          {"backtrace_version", inode.backtrace_version},
          {"stray_prior_path", inode.stray_prior_path}};
}

Json describe_lump(const Dirlump& lump) {
  Json json = {{"fnode",
                {{"version", lump.fnode.version},
                 {"fragstat", describe_stat(lump.fnode.fragstat)},
                 {"accounted_fragstat", describe_stat(lump.fnode.accounted_fragstat)},
                 {"rstat", describe_stat(lump.fnode.rstat)},
                 {"accounted_rstat", describe_stat(lump.fnode.accounted_rstat)}}},
               {"full bits", Json::array()},
               {"remote bits", Json::array()},
               {"null bits", Json::array()}};
  for (const FullBit& bit : lump.full_bits) {
    json["full bits"].push_back({{"dentry version", bit.version},
                                 {"snapid.first", fmt::format("{:x}", bit.first)},
                                 {"inode", describe_inode(bit.store.inode)}});
  }
  for (const RemoteBit& bit : lump.remote_bits) {
    json["remote bits"].push_back(
        {{"dentry", bit.name}, {"dentry version", bit.version}, {"inodeno", bit.inode}});
  }
  for (const NullBit& bit : lump.null_bits) {
    json["null bits"].push_back({{"dentry", bit.name}, {"dentry version", bit.version}});
  }
  return json;
}

Json describe_metablob(const MetaBlob& blob) {
  Json json = {{"lumps", Json::array()},
               {"renamed directory inodeno", blob.renamed_directory},
               {"inotable version", blob.inode_table_version},
               {"SessionMap version", blob.session_map_version},
               {"allocated ino", blob.allocated_inode},
               {"used preallocated ino", blob.used_preallocated_inode},
               {"inodes starting a truncate", blob.truncate_start},
               {"destroyed inodes", blob.destroyed_inodes},
               {"client requests", Json::array()}};
  for (const DirfragId& dirfrag : blob.lump_order) {
    json["lumps"].push_back({{"dirlump", describe_lump(blob.lumps.at(dirfrag))}});
  }
  for (const auto& [request, oldest] : blob.client_requests) {
    json["client requests"].push_back(
        {{"request ID", describe_request(request)}, {"oldest request on client", oldest}});
  }
  return json;
}

Json describe_event(const JournalEvent& event) {
  Json json = Json::object();
  if (const auto* update = std::get_if<UpdateEvent>(&event.body)) {
    json = {{"type", update->description},
            {"metablob", describe_metablob(update->metablob)},
            {"had peers", update->had_peers ? "true" : "false"}};
    if (update->had_peers) json["reqid"] = describe_request(update->request_id);
  } else if (const auto* peer = std::get_if<PeerUpdateEvent>(&event.body)) {
    json = {{"metablob", describe_metablob(peer->metablob)},
            {"metareqid", describe_request(peer->request_id)},
            {"leader", peer->leader_rank},
            {"op", peer->operation},
            {"original op", peer->request_type}};
  } else if (const auto* map = std::get_if<SubtreeMapEvent>(&event.body)) {
    json = {{"metablob", describe_metablob(map->metablob)}, {"expire position", map->expire_position}};
  } else if (const auto* fragment = std::get_if<FragmentEvent>(&event.body)) {
    json = {{"ino", fmt::format("{:#x}", fragment->inode)}, {"bits", fragment->bits}};
  } else if (const auto* committed = std::get_if<CommittedEvent>(&event.body)) {
    json = {{"reqid", describe_request(committed->request_id)}};
  } else if (const auto* server = std::get_if<TableServerEvent>(&event.body)) {
    json = {{"table id", server->table},
            {"op", server->operation},
            {"by mds", server->rank},
            {"tid", server->transaction_id},
            {"version", server->table_version}};
  } else if (const auto* client = std::get_if<TableClientEvent>(&event.body)) {
    json = {{"op", client->operation}, {"tid", client->transaction_id}};
  } else if (const auto* session = std::get_if<SessionEvent>(&event.body)) {
    json = {{"open", session->is_open ? "true" : "false"}};
  }
  return json;
}

// Objects may have additional keys in `expected`; arrays must have the same length.
void expect_subset(const Json& actual, const Json& expected, const std::string& path) {
  if (actual.is_object()) {
    for (const auto& [key, value] : actual.items()) {
      ASSERT_TRUE(expected.contains(key)) << path << "/" << key;
      expect_subset(value, expected[key], fmt::format("{}/{}", path, key));
    }
  } else if (actual.is_array()) {
    ASSERT_EQ(actual.size(), expected.size()) << path;
    for (size_t index = 0; index < actual.size(); ++index) {
      expect_subset(actual[index], expected[index], fmt::format("{}/{}", path, index));
    }
  } else {
    EXPECT_EQ(actual, expected) << path;
  }
}

class JournalEventTest : public ::testing::TestWithParam<int> {};

TEST_P(JournalEventTest, EventsMatchTheJournalTool) {
  const Corpus& corpus = get_corpus(GetParam());
  std::set<std::string_view> type_names;
  for (const Rank rank : {0, 1}) {
    Json events = Json::array();
    for (const std::string& payload : corpus.read_log(get_journal_inode(rank))) {
      const JournalEvent event = decode_journal_event(payload);
      type_names.insert(event.get_type_name());
      events.push_back(describe_event(event));
    }
    expect_subset(events, corpus.events[rank], fmt::format("rank {}", rank));
  }
  EXPECT_THAT(type_names, ::testing::IsSupersetOf({"SUBTREEMAP", "UPDATE", "PEERUPDATE", "COMMITTED",
                                                   "EXPORT", "IMPORTSTART", "IMPORTFINISH", "FRAGMENT",
                                                   "SESSION", "PURGED", "TABLESERVER", "TABLECLIENT"}));
}

TEST_P(JournalEventTest, CorruptTypeIsNeverMistakenForANewerRelease) {
  constexpr size_t kTypeOffset = 10;
  std::map<std::string_view, std::string> payloads;
  for (const std::string& payload : get_corpus(GetParam()).samples.at("journal_event")) {
    payloads[decode_journal_event(payload).get_type_name()] = payload;
  }
  for (auto& [name, payload] : payloads) {
    for (int code = 0; code < 256; ++code) {
      payload[kTypeOffset] = static_cast<char>(code);
      try {
        decode_journal_event(payload);
      } catch (const DecodeError&) {
      } catch (const IncompatibleEncodingError& error) {
        ADD_FAILURE() << name << " as type " << code << ": " << error.what();
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, JournalEventTest, ::testing::ValuesIn(kCorpusReleases),
                         ::testing::PrintToStringParamName());

TEST(MetaBlobTest, JournaledBitsBecomeDentries) {
  UpdateEvent update;
  Dirlump& lump = update.metablob.add_lump({kRootInode});
  const InodeStore symlink{make_inode(kFirstRegularInode, S_IFLNK | 0777, {5, 6}), "target"};
  lump.full_bits.push_back({.name = "primary", .first = 7, .store = symlink, .alternate_name = "long"});
  lump.remote_bits.push_back({.name = "remote", .inode = kFirstRegularInode, .dentry_type = 10});
  const JournalEvent event = decode_journal_event(encode_journal_event({update}));
  ASSERT_EQ(*event.get_metablob(), update.metablob);

  const Dentry primary = decode_dentry(encode_dentry(make_dentry(lump.full_bits[0])));
  EXPECT_EQ(primary.store, symlink);
  EXPECT_EQ(primary.first, 7);
  EXPECT_EQ(primary.alternate_name, "long");
  EXPECT_EQ(make_dentry(lump.remote_bits[0]),
            make_remote_dentry(kFirstRegularInode, get_dentry_type(S_IFLNK)));
  EXPECT_EQ(JournalEvent{ResetJournalEvent{}}.get_metablob(), nullptr);
}

TEST(MetaBlobTest, CorruptLumpLengthIsDamage) {
  UpdateEvent update;
  update.metablob.add_lump({kRootInode});
  update.metablob.add_lump({kLostAndFoundInode});
  std::string payload = encode_journal_event({update});
  char& length = payload[payload.find(encode_fnode({})) - sizeof(uint32_t)];
  for (int step = 1; step < 256; ++step) {
    ++length;
    ASSERT_THROW(decode_journal_event(payload), DecodeError) << step;
  }
}

TEST(MetaBlobTest, RejectsALumpOrderThatNamesAnotherDirfrag) {
  UpdateEvent update;
  update.metablob.add_lump({kRootInode});
  update.metablob.lump_order[0].inode = kLostAndFoundInode;
  EXPECT_THROW(decode_journal_event(encode_journal_event({update})), DecodeError);
}

}  // namespace
}  // namespace nsrebuild::cephfs
