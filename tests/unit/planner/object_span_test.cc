// The rules give a file the same result with and without an evidence::ObjectSpan.
#include <gmock/gmock.h>

#include <random>

#include "planner/object_spans.h"
#include "rules/files/absent_objects.h"
#include "rules/files/file_data.h"
#include "rules/resolve.h"
#include "rules/snapshots/snapshot_resolution.h"

namespace nsrebuild::planner {
namespace {

using evidence::DataObject;
using evidence::ObjectStat;

constexpr int64_t kPool = 2;
constexpr uint32_t kObjectSize = 4 << 20;
constexpr uint64_t kSecond = 1'000'000'000;

struct File {
  evidence::Settings settings{.metadata_pool = 1, .data_pools = {kPool, kPool + 1}};
  std::optional<evidence::StoredPrimary> dentry;
  bool has_larger_file = false;                                // See evidence::NumberReuse.
  std::map<std::pair<int64_t, uint64_t>, ObjectStat> objects;  // By pool and index.
};

// The objects are in up to 4 runs, each of which has its own distribution of stats.
File make_random_file(uint64_t seed) {
  std::mt19937_64 generator(seed);
  const auto choose_value = [&](std::initializer_list<uint64_t> values) {
    return values.begin()[generator() % values.size()];
  };
  File file;
  if (generator() % 2 == 0) file.settings.incomplete_journal_ranks = {0};
  file.objects[{kPool, 0}] = {choose_value({0, kObjectSize}), 100 * kSecond, 1, 0};
  uint64_t end_index = 1;
  for (uint64_t run_count = 1 + generator() % 4; run_count > 0; --run_count) {
    const uint64_t size = choose_value({kObjectSize, kObjectSize, 1 << 20, 3 << 21, 5, 0, kWhiteoutSize});
    const auto sequence = static_cast<uint32_t>(choose_value({1, 1, 2, 3}));
    const int64_t pool = kPool + static_cast<int64_t>(choose_value({0, 0, 0, 0, 1}));
    const uint64_t irregular_percent = choose_value({0, 0, 10});
    for (uint64_t count = generator() % 40; count > 0; --count) {
      if (generator() % 100 < irregular_percent) ++end_index;
      const uint64_t object_size = generator() % 100 < irregular_percent ? generator() % kObjectSize : size;
      file.objects[{pool, end_index++}] = {object_size, (50 + generator() % 52) * kSecond, sequence};
    }
  }
  if (generator() % 4 == 0) return file;
  if (generator() % 8 == 0) file.objects.at({kPool, 0}).size = 0;
  for (auto& [id, stat] : file.objects) stat.mtime_ns *= generator() % 200 == 0 ? 0 : 1;
  if (generator() % 8 == 0) file.settings.max_file_size = (1 + generator() % end_index) * kObjectSize;
  file.has_larger_file = generator() % 8 == 0;
  evidence::InodeSummary summary{
      .version = 5,
      .file_type = DT_REG,
      .link_count = 1,
      .size = choose_value({0, 1, end_index / 2, end_index, end_index + 9}) * kObjectSize,
      .truncate_sequence = static_cast<uint32_t>(choose_value({1, 2, 4})),
      .layout = {kPool},
      .ctime_ceiling = static_cast<uint32_t>(choose_value({60, 100, 200}))};
  if (generator() % 4 == 0) {
    summary.layout = evidence::compact_layout({.stripe_unit = 1 << 20,
                                               .stripe_count = static_cast<uint32_t>(choose_value({2, 13})),
                                               .object_size = kObjectSize,
                                               .pool = kPool});
  }
  if (generator() % 3 == 0) {
    summary.flags = evidence::InodeSummary::kOpenForWriting;
    summary.open_file = {70 * kSecond, summary.ctime_ceiling * kSecond, generator() % 2 == 0};
  }
  file.dentry = {{cephfs::kRootInode, {}, "file"}, summary};
  return file;
}

struct Outcome {
  std::string resolution;
  std::string incomplete_file;
  size_t max_record_count = 0;
};

// With `knows_whiteouts`, the scan has omitted them.
Outcome resolve_file(const File& file, size_t max_object_count, bool knows_whiteouts) {
  evidence::InodeEvidence evidence{.inode = cephfs::kFirstRegularInode};
  ObjectSpanBuilder builder(max_object_count);
  if (file.dentry) evidence.add_record(*file.dentry);
  if (file.has_larger_file) evidence.reuse = {.shared_number = evidence.inode, .has_larger_file = true};
  for (const auto& [id, stat] : file.objects) {
    if (knows_whiteouts && stat.size == kWhiteoutSize) continue;
    evidence.add_record(
        DataObject{id.first, "", id.second, id.second == 0 ? std::optional(stat) : std::nullopt});
    builder.collect_objects(evidence);
  }
  builder.finish_inode(evidence);
  const auto read_stats = [&](std::span<DataObject> objects) {
    for (DataObject& object : objects) object.stat = file.objects.at({object.pool, object.index});
  };
  Outcome outcome;
  while (true) {
    outcome.max_record_count =
        std::max(outcome.max_record_count, evidence.data_objects.size() + evidence.whiteouts.size());
    std::ranges::copy_if(evidence.data_objects, std::back_inserter(evidence.whiteouts), is_whiteout);
    std::erase_if(evidence.data_objects, is_whiteout);
    const std::vector<size_t> positions = rules::list_needed_stats(evidence, file.settings);
    if (positions.empty()) break;
    if (builder.try_refine_span(evidence, positions, read_stats)) continue;
    for (const size_t position : positions) read_stats({&evidence.data_objects[position], 1});
  }
  rules::Resolution resolution = rules::resolve_inode(evidence, file.settings);
  rules::resolve_snapshot_state(evidence, file.settings, resolution);
  outcome.resolution = serialize(resolution);
  outcome.incomplete_file = serialize(rules::find_incomplete_file(evidence, resolution, file.settings));
  return outcome;
}

TEST(ObjectSpanTest, RandomFilesGetTheSameResolution) {
  size_t smaller_count = 0;
  for (uint64_t seed = 0; seed < 20'000 && !HasFailure(); ++seed) {
    const File file = make_random_file(seed);
    // With attributes, a listed whiteout counts as an object until it is read.
    const bool knows_whiteouts = file.dentry.has_value();
    const Outcome expected = resolve_file(file, SIZE_MAX, knows_whiteouts);
    const Outcome actual = resolve_file(file, 8, knows_whiteouts);
    EXPECT_EQ(actual.resolution, expected.resolution) << "seed " << seed;
    EXPECT_EQ(actual.incomplete_file, expected.incomplete_file) << "seed " << seed;
    smaller_count += actual.max_record_count < expected.max_record_count ? 1 : 0;
  }
  EXPECT_GT(smaller_count, 10'000);
}

TEST(ObjectSpanTest, RecordCountDoesNotFollowTheFileSize) {
  File file;
  for (uint64_t index = 0; index < 100'000; ++index)
    file.objects[{kPool, index}] = {kObjectSize, kSecond, 1, 0};
  EXPECT_LT(resolve_file(file, 8, false).max_record_count, 20) << "lost attributes";

  file.dentry = {{cephfs::kRootInode, {}, "file"},
                 {.file_type = DT_REG, .link_count = 1, .truncate_sequence = 2, .layout = {kPool}}};
  EXPECT_LT(resolve_file(file, 8, false).max_record_count, 20) << "interrupted truncation";

  file.dentry.reset();
  for (auto& [id, stat] : file.objects) stat.size = id.second == 0 ? 0 : kWhiteoutSize;
  EXPECT_LT(resolve_file(file, 8, false).max_record_count, 20) << "whiteouts";
}

// The first third of the objects has the file's data.
TEST(ObjectSpanTest, RecordCountDoesNotFollowTheObjectsAfterTheData) {
  constexpr uint64_t kObjectCount = 100'000;
  constexpr uint64_t kDataCount = kObjectCount / 3;
  const auto expect_few_records = [&](uint64_t later_size, uint32_t truncate_sequence,
                                      const auto& modify_file) {
    File file;
    for (uint64_t index = 0; index < kObjectCount; ++index)
      file.objects[{kPool, index}] = {index < kDataCount ? kObjectSize : later_size, kSecond, 1, 0};
    file.dentry = {{cephfs::kRootInode, {}, "file"},
                   {.file_type = DT_REG,
                    .link_count = 1,
                    .size = kDataCount * kObjectSize,
                    .truncate_sequence = truncate_sequence,
                    .layout = {kPool},
                    .ctime_ceiling = 2}};
    modify_file(file);
    const Outcome outcome = resolve_file(file, 8, false);
    EXPECT_EQ(outcome.resolution, resolve_file(file, SIZE_MAX, false).resolution);
    EXPECT_LT(outcome.max_record_count, kObjectCount / 100);
  };
  {
    SCOPED_TRACE("empty objects of a file without attributes");
    expect_few_records(0, 1, [](File& file) { file.dentry.reset(); });
  }
  {
    SCOPED_TRACE("a truncation that has emptied half of the later objects");
    expect_few_records(kObjectSize, 2, [&](File& file) {
      for (uint64_t index = kDataCount; index < 2 * kDataCount; ++index)
        file.objects[{kPool, index}] = {0, kSecond, 2};
    });
  }
  {
    SCOPED_TRACE("objects of an earlier file with the same inode number");
    expect_few_records(kObjectSize, 1, [](File&) {});
  }
  {
    SCOPED_TRACE("objects beyond max_file_size");
    expect_few_records(kObjectSize, 1,
                       [&](File& file) { file.settings.max_file_size = kDataCount * kObjectSize; });
  }
}

}  // namespace
}  // namespace nsrebuild::planner
