// Encodings that no release in the corpus writes: older ones, and those that a future release could write.
#include <gmock/gmock.h>

#include "cephfs/backtrace.h"
#include "cephfs/journal.h"
#include "corpus.h"

namespace nsrebuild::cephfs {
namespace {

Dentry make_file_dentry() {
  return make_primary_dentry(
      {make_inode(kFirstRegularInode, S_IFREG | 0644, {1, 2}, make_default_layout(3))});
}

std::vector<Envelope*> list_envelopes(Dentry& dentry) {
  Inode& inode = dentry.store.inode;
  return {&dentry.envelope,        &dentry.store.envelope, &inode.envelope,      &inode.layout.envelope,
          &inode.dirstat.envelope, &inode.rstat.envelope,  &inode.quota.envelope};
}

TEST(VersioningTest, UnknownFieldsSurviveAnEditAtEveryLevel) {
  Dentry dentry = make_file_dentry();
  for (Envelope* envelope : list_envelopes(dentry)) {
    envelope->version += 10;
    envelope->tail = "future field " + std::to_string(envelope->version);
  }
  Dentry edited = decode_dentry(encode_dentry(dentry));
  edited.store.inode.size = dentry.store.inode.size = 99;
  const std::string bytes = encode_dentry(edited);
  EXPECT_EQ(bytes, encode_dentry(dentry));
  for (const Envelope* envelope : list_envelopes(dentry))
    EXPECT_THAT(bytes, ::testing::HasSubstr(envelope->tail));
}

TEST(VersioningTest, NewerCompatVersionIsIncompatibleOnlyIfPlausible) {
  const std::vector<uint8_t> newest_versions = {2, 6, 20, 2, 3, 3, 1};
  for (size_t index = 0; index < newest_versions.size(); ++index) {
    const auto decode_with = [&](int version_increase, int compat_increase) {
      Dentry dentry = make_file_dentry();
      list_envelopes(dentry)[index]->version = newest_versions[index] + version_increase;
      list_envelopes(dentry)[index]->compat_version = newest_versions[index] + compat_increase;
      decode_dentry(encode_dentry(dentry));
    };
    EXPECT_NO_THROW(decode_with(1, 0));
    EXPECT_THROW(decode_with(1, 1), IncompatibleEncodingError);
    EXPECT_THROW(decode_with(3, 2), IncompatibleEncodingError);
    EXPECT_THROW(decode_with(0, 1), DecodeError);
    EXPECT_THROW(decode_with(100, 100), DecodeError);
  }
}

// Ceph 16 refuses this inode although the codec knows version 19, so it must not count as intact.
TEST(VersioningTest, CompatVersionAboveTheVersionIsDamage) {
  Dentry dentry = make_file_dentry();
  dentry.store.inode.envelope = {17, 19};
  EXPECT_THROW(decode_dentry(encode_dentry(dentry)), DecodeError);
}

TEST(VersioningTest, NewerCompatVersionWithAnInconsistentLengthIsDamage) {
  std::string bytes = encode_backtrace({.envelope = {6, 6}});
  EXPECT_THROW(decode_backtrace(bytes), IncompatibleEncodingError);
  bytes.pop_back();
  EXPECT_THROW(decode_backtrace(bytes), DecodeError);
}

TEST(VersioningTest, NewerJournalEventsAreIncompatible) {
  for (const std::string& payload : get_corpus(20).samples.at("journal_event")) {
    for (const int increase : {1, 2, 3}) {
      for (int compat_increase = 1; compat_increase <= increase; ++compat_increase) {
        JournalEvent event = decode_journal_event(payload);
        Envelope& envelope = std::visit([](auto& body) -> Envelope& { return body.envelope; }, event.body);
        envelope.compat_version = envelope.version + compat_increase;
        envelope.version += increase;
        envelope.tail += "future field";
        ASSERT_THROW(decode_journal_event(encode_journal_event(event)), IncompatibleEncodingError)
            << event.get_type_name();
      }
    }
  }
}

TEST(VersioningTest, NewJournalEventTypeIsIncompatible) {
  constexpr size_t kTypeOffset = 10;
  std::string payload = encode_journal_event({SegmentEvent{.sequence = ~0ULL, .envelope = {1, 1, "more"}}});
  payload[kTypeOffset] = 102;
  EXPECT_THROW(decode_journal_event(payload), IncompatibleEncodingError);
}

TEST(VersioningTest, OlderInodeVersionsDefaultTheLaterFields) {
  Dentry newest = make_file_dentry();
  newest.store.inode.envelope.version = 19;
  newest.store.inode.export_pin = 3;
  newest.store.inode.fscrypt_auth = "key";
  Dentry reused;
  for (uint8_t version = 6; version <= 19; ++version) {
    Dentry older = newest;
    older.store.inode.envelope.version = version;
    const std::string bytes = encode_dentry(older);
    decode_dentry(encode_dentry(newest), reused);
    decode_dentry(bytes, reused);
    EXPECT_EQ(reused.store.inode.export_pin, version >= 15 ? 3 : -1);
    EXPECT_EQ(reused.store.inode.fscrypt_auth, version >= 18 ? "key" : "");
    EXPECT_EQ(encode_dentry(reused), bytes);
  }
}

TEST(VersioningTest, LegacyMarkersRoundTrip) {
  const std::string remote("\2\0\0\0\0\0\0\0L\x07\0\0\0\0\1\0\0\x08", 18);
  const Dentry link = decode_dentry(remote);
  EXPECT_EQ(link.remote_inode, kFirstRegularInode + 7);
  EXPECT_EQ(get_file_type(link.remote_type), S_IFREG);
  EXPECT_EQ(encode_dentry(link), remote);
  EXPECT_THROW(decode_dentry(remote + "x"), DecodeError);

  constexpr size_t kEnvelopeLength = 6;
  const InodeStore store = make_file_dentry().store;
  const std::string primary = remote.substr(0, 8) + "I" + encode_inode_store(store).substr(kEnvelopeLength);
  for (const size_t omitted_length : {0, 4, 12}) {
    const std::string bytes = primary.substr(0, primary.size() - omitted_length);
    EXPECT_EQ(decode_dentry(bytes).store.inode, store.inode);
    EXPECT_EQ(encode_dentry(decode_dentry(bytes)), bytes);
  }
}

TEST(VersioningTest, LegacyLayoutRoundTrips) {
  const std::string unset(28, '\0');
  EXPECT_EQ(decode_layout(unset), FileLayout{});
  EXPECT_EQ(encode_layout(decode_layout(unset)), unset);
}

TEST(VersioningTest, ReferentDentryIsOpaqueButACorruptMarkerIsDamage) {
  constexpr size_t kMarkerOffset = 8;
  Dentry dentry = make_file_dentry();
  std::string bytes = encode_dentry(dentry);
  bytes[kMarkerOffset] = 'r';
  EXPECT_THROW(decode_dentry(bytes), DecodeError);

  dentry.store.inode.envelope.version = 21;
  bytes = encode_dentry(dentry);
  bytes[kMarkerOffset] = 'r';
  EXPECT_EQ(decode_dentry(bytes).kind, DentryKind::kOpaque);
  EXPECT_EQ(encode_dentry(decode_dentry(bytes)), bytes);
}

TEST(VersioningTest, FnodeWithTrailingBytesIsDamage) {
  EXPECT_THROW(decode_fnode(encode_fnode({}) + "x"), DecodeError);
}

}  // namespace
}  // namespace nsrebuild::cephfs
