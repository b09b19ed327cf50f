// Varies every field of a file's records, and compares the plain records and their shortcut with the general
// records and the decision rules.
#include "evidence/plain_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "rules/files/file_data.h"
#include "rules/resolve.h"

namespace nsrebuild::rules {
namespace {

constexpr InodeNumber kParent = cephfs::kFirstRegularInode + 5;
constexpr InodeNumber kInode = cephfs::kFirstRegularInode + 9;
constexpr int64_t kPool = 2;
constexpr uint64_t kObjectSize = 4 << 20;

class PlainFileTest : public testing::Test {
 protected:
  // Returns `usual`, or sometimes one of `others`.
  template <class T>
  T choose_value(T usual, std::initializer_list<T> others) {
    return random_() % 16 != 0 ? usual : others.begin()[random_() % others.size()];
  }

  evidence::CompactLayout generate_layout() {
    return choose_value<evidence::CompactLayout>(
        {kPool}, {{3}, {kPool, cephfs::FileLayout{65536, 4, 1 << 20, kPool}}});
  }

  evidence::ObjectStat generate_stat() {
    return {choose_value<uint64_t>(100, {0, 101, kObjectSize}), random_(), choose_value<uint32_t>(1, {0, 2})};
  }

  evidence::StoredPrimary generate_dentry(InodeNumber parent, const std::string& name, uint64_t last_index) {
    const uint64_t size = last_index * kObjectSize + 100;
    const SnapId first = cephfs::kFirstSnapId + random_() % 3;
    const bool has_realm = choose_value(false, {true});
    return {{choose_value(parent, {kParent + 1}), {choose_value<uint32_t>(0, {0x01800000})}, name},
            {.version = 10,
             .file_type = choose_value<uint8_t>(DT_REG, {DT_LNK}),
             .flags = choose_value<uint32_t>(
                 0, {InodeSummary::kTruncatePending, InodeSummary::kPendingStatistics}),
             .link_count = choose_value(1, {0, 2}),
             .size = choose_value<uint64_t>(size, {0, size - 1, size + 1}),
             .truncate_sequence = choose_value<uint32_t>(1, {0, 2}),
             .layout = generate_layout(),
             .ctime_ceiling = static_cast<uint32_t>(random_()),
             .accounted_rstat = choose_value<std::optional<cephfs::NestStat>>({}, {cephfs::NestStat{}}),
             .newest_snap_id = first > cephfs::kFirstSnapId ? first - 1 : 0,
             .realm_sequence = has_realm ? 4U : 0U,
             .first = first,
             .versions = has_realm ? std::optional(evidence::RealmSummary{}) : std::nullopt}};
  }

  evidence::OwnBacktrace generate_backtrace(int64_t pool, InodeNumber parent, const std::string& name) {
    return {.object_pool = pool,
            .is_corrupt = choose_value(false, {true}),
            .parent = parent,
            .name = choose_value<std::string>(name, {"other"}),
            .version = choose_value<uint64_t>(10, {9, 11}),
            .depth = choose_value<uint32_t>(3, {0, 1}),
            .inode_pool = choose_value<std::optional<int64_t>>({}, {3}),
            .layout = choose_value<std::optional<evidence::CompactLayout>>(generate_layout(), {std::nullopt}),
            .symlink_target = choose_value<std::optional<std::string>>({}, {"target"})};
  }

  // Fills records_ with the general form and payloads_ with what a scanner writes, both sorted.
  void generate_file() {
    records_.clear();
    payloads_.clear();
    const auto parent =
        choose_value<InodeNumber>(kParent, {cephfs::kRootInode, cephfs::get_stray_inode(0, 1), 0x100});
    const auto name = choose_value<std::string>("name", {"", "..", "a/b"});
    const uint64_t last_index = random_() % 3;
    for (int count = choose_value(1, {0, 2, 3}); count > 0; --count)
      add_dentry(generate_dentry(parent, name, last_index));
    for (const int64_t pool : choose_value<std::vector<int64_t>>({kPool}, {{}, {3}, {kPool, 3}})) {
      add_first_object(generate_backtrace(pool, parent, name), {pool, "", 0, generate_stat()});
    }
    for (uint64_t index = 1; index <= last_index; ++index) {
      add_records({evidence::DataObject{
          choose_value<int64_t>(kPool, {3}), choose_value<std::string>("", {"namespace"}), index,
          choose_value<std::optional<evidence::ObjectStat>>(generate_stat(), {std::nullopt})}});
    }
    if (choose_value(false, {true})) add_records({evidence::Deletion{}});
    std::sort(records_.begin(), records_.end());
    std::sort(payloads_.begin(), payloads_.end());
  }

  void add_records(const std::vector<evidence::Evidence>& records,
                   std::optional<std::string_view> plain = std::nullopt) {
    for (const evidence::Evidence& record : records) {
      records_.push_back(serialize(record));
      if (!plain) payloads_.push_back(records_.back());
    }
    if (plain) payloads_.emplace_back(*plain);
  }

  void add_dentry(const evidence::StoredPrimary& dentry) {
    add_records({dentry}, encoder_.encode_dentry(kInode, dentry));
  }

  void add_first_object(const evidence::OwnBacktrace& backtrace, const evidence::DataObject& object) {
    add_records({backtrace, object}, encoder_.encode_first_object(kInode, backtrace, object));
  }

  // Returns nullopt if the rules need the size of another object.
  std::optional<Resolution> resolve_payloads(const std::vector<std::string>& payloads) {
    InodeEvidence evidence{kInode};
    for (const std::string& payload : payloads) {
      evidence::expand_payload(kInode, payload,
                               [&](evidence::Evidence&& record) { evidence.add_record(std::move(record)); });
    }
    if (!list_needed_stats(evidence, settings_).empty()) return std::nullopt;
    return resolve_inode(evidence, settings_);
  }

  const Settings settings_{1, {kPool, 3}, {0}};
  std::mt19937_64 random_{1};
  evidence::PlainEncoder encoder_;
  std::vector<std::string> records_;
  std::vector<std::string> payloads_;
};

TEST_F(PlainFileTest, PlainRecordsExpandToTheOriginalsAndResolveAlike) {
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    generate_file();
    std::vector<std::string> expanded;
    for (const std::string& payload : payloads_) {
      evidence::expand_payload(
          kInode, payload, [&](const evidence::Evidence& record) { expanded.push_back(serialize(record)); });
    }
    std::sort(expanded.begin(), expanded.end());
    ASSERT_EQ(expanded, records_);
    ASSERT_EQ(serialize(resolve_payloads(payloads_)), serialize(resolve_payloads(records_)));
  }
}

TEST_F(PlainFileTest, ShortcutAcceptsOnlyFilesThatTheRulesFindIntact) {
  int accepted_count = 0;
  evidence::PlainFile file;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    generate_file();
    file.reset(kInode);
    if (!std::all_of(payloads_.begin(), payloads_.end(),
                     [&](const std::string& payload) { return file.try_add_payload(payload); }) ||
        !file.is_consistent(settings_) || !file.is_intact()) {
      continue;
    }
    ++accepted_count;
    const std::optional<Resolution> resolution = resolve_payloads(records_);
    ASSERT_TRUE(resolution && is_intact_file(*resolution)) << "iteration " << iteration;
  }
  EXPECT_GT(accepted_count, 20'000);
}

}  // namespace
}  // namespace nsrebuild::rules
