#include "publish/commit_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "evidence/inode_key.h"

namespace nsrebuild::publish {
namespace {

// A commit key is the depth followed by kHashBits of the inode's hash.
constexpr unsigned kHashBits = 32;
constexpr uint64_t kHashMask = (uint64_t{1} << kHashBits) - 1;

std::string format_commit_omap_key(cephfs::InodeNumber inode) { return fmt::format("{:x}", inode); }

const job::CommitBand& get_band(const job::Control& control, uint32_t depth) {
  const auto band = std::partition_point(control.commit_bands.begin(), control.commit_bands.end(),
                                         [depth](const auto& other) { return other.min_depth > depth; });
  if (band == control.commit_bands.end())
    throw Error(fmt::format("the plan has no directory at depth {}", depth));
  return *band;
}

}  // namespace

std::vector<job::CommitBand> make_commit_bands(const std::map<uint32_t, uint64_t>& directory_counts,
                                               uint64_t directories_per_shard) {
  std::vector<job::CommitBand> bands;
  uint64_t band_size = 0;
  for (const auto& [depth, count] : boost::adaptors::reverse(directory_counts)) {
    if (!bands.empty() && band_size + count <= directories_per_shard) {
      bands.back().min_depth = depth;
      band_size += count;
    } else {
      const uint64_t shard_count = (count + directories_per_shard - 1) / directories_per_shard;
      bands.push_back({depth, depth, static_cast<uint32_t>(shard_count)});
      band_size = count;
    }
  }
  return bands;
}

uint64_t get_commit_key(uint32_t depth, cephfs::InodeNumber inode) {
  return uint64_t{depth} << kHashBits | evidence::get_inode_key(inode) >> (64 - kHashBits);
}

uint32_t get_commit_shard(const job::CommitBand& band, uint64_t commit_key) {
  return (commit_key & kHashMask) * band.shard_count >> kHashBits;
}

engine::KeyRange get_commit_key_range(const job::CommitBand& band, uint32_t first_shard, uint32_t end_shard) {
  const auto get_first_hash = [&band](uint64_t shard) {
    return ((shard << kHashBits) + band.shard_count - 1) / band.shard_count;
  };
  return {(uint64_t{band.min_depth} << kHashBits) + get_first_hash(first_shard),
          (uint64_t{band.max_depth} << kHashBits) + get_first_hash(end_shard) - 1};
}

CommitTable::CommitTable(store::ObjectStore& store, engine::JobLocation location)
    : store_(&store), location_(std::move(location)) {}

bool CommitTable::is_published(const plan::PlannedDirectory& directory) const {
  return are_published({&directory, 1}).front();
}

std::vector<bool> CommitTable::are_published(std::span<const plan::PlannedDirectory> directories) const {
  const job::Control control = job::ControlObject(*store_, location_).read_control();
  std::vector<bool> results(directories.size(),
                            control.phase > job::Phase::kPublishing && control.phase < job::Phase::kUndoing);
  // A job that is retired after its reopening began has written every directory.
  if (control.has_partial_publication && control.has_complete_tree) results.assign(results.size(), true);
  const bool has_kept_commits =
      control.has_partial_publication && !control.has_complete_tree && !control.commit_bands.empty();
  if (control.phase != job::Phase::kPublishing && !has_kept_commits) return results;

  std::vector<store::ReadRequest> requests;
  for (const plan::PlannedDirectory& directory : directories) {
    const auto depth = static_cast<uint32_t>(directory.ancestors.size());
    const job::CommitBand& band = get_band(control, depth);
    const uint32_t shard = get_commit_shard(band, get_commit_key(depth, directory.inode));
    requests.push_back(
        {.object = get_shard_object(band, shard), .omap_keys = {format_commit_omap_key(directory.inode)}});
  }
  const std::vector<store::ReadResult> commits = store_->read_batch(requests);
  std::transform(commits.begin(), commits.end(), results.begin(),
                 [](const store::ReadResult& commit) { return !commit.omap.empty(); });
  return results;
}

bool CommitTable::is_committed(std::span<const job::CommitBand> bands, cephfs::InodeNumber directory) const {
  if (bands.empty()) return false;
  std::vector<store::ReadRequest> requests;
  for (const job::CommitBand& band : bands) {
    requests.push_back(
        {.object = get_shard_object(band, get_commit_shard(band, get_commit_key(0, directory))),
         .omap_keys = {format_commit_omap_key(directory)}});
  }
  return std::ranges::any_of(store_->read_batch(requests),
                             [](const store::ReadResult& commit) { return !commit.omap.empty(); });
}

void CommitTable::commit_directories(const job::CommitBand& band, uint32_t shard,
                                     std::span<const cephfs::InodeNumber> inodes) const {
  store::WriteRequest request{.object = get_shard_object(band, shard)};
  for (const cephfs::InodeNumber inode : inodes) request.set_omap[format_commit_omap_key(inode)];
  store_->write_object(request);
}

store::ObjectId CommitTable::get_shard_object(const job::CommitBand& band, uint32_t shard) const {
  return {location_.pool, location_.rados_namespace, fmt::format("published.{}.{}", band.max_depth, shard)};
}

}  // namespace nsrebuild::publish
