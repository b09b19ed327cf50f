#include "report/inode_neighbors.h"

#include <spdlog/spdlog.h>

#include "cephfs/backtrace.h"

namespace nsrebuild::report {
namespace {

constexpr uint64_t kMaxDistance = 1000;
constexpr uint64_t kInodesPerBlock = 256;
// Limits the time: each block takes kInodesPerBlock reads, and a client's range has up to 8.
constexpr size_t kMaxBlockCount = 32768;
constexpr size_t kMaxPathCount = 524288;

// Returns an empty string unless `bytes` is a backtrace that reaches the root outside lost+found.
std::string decode_backtrace_path(std::string_view bytes) {
  try {
    const cephfs::Backtrace backtrace = cephfs::decode_backtrace(bytes);
    if (backtrace.ancestors.empty() || backtrace.ancestors.back().parent != cephfs::kRootInode) return "";
    std::string path;
    for (const cephfs::Backpointer& ancestor : backtrace.ancestors) path.insert(0, "/" + ancestor.name);
    return path.starts_with("/lost+found") ? "" : path;
  } catch (const cephfs::DecodeError&) {
    return "";
  }
}

}  // namespace

const NeighborFinder::Block& NeighborFinder::read_block(uint64_t block_index) {
  static const Block unread_block;
  if (const auto found = blocks_.find(block_index); found != blocks_.end()) return found->second;
  is_incomplete_ |= blocks_.size() == kMaxBlockCount || path_count_ >= kMaxPathCount;
  if (is_incomplete_) return unread_block;
  const cephfs::InodeNumber first_inode = block_index * kInodesPerBlock;
  std::vector<store::ReadRequest> requests;
  requests.reserve(kInodesPerBlock);
  for (uint64_t index = 0; index < kInodesPerBlock; ++index)
    requests.push_back(
        {.object = {pool_, "", cephfs::format_object_name(first_inode + index, 0)}, .xattrs = true});
  Block& block = blocks_[block_index];
  try {
    const std::vector<store::ReadResult> results = reader_.read_batch(requests);
    for (uint64_t index = 0; index < kInodesPerBlock; ++index) {
      const auto backtrace = results[index].xattrs.find(cephfs::kBacktraceXattr);
      if (backtrace == results[index].xattrs.end()) continue;
      if (std::string path = decode_backtrace_path(backtrace->second); !path.empty())
        block[first_inode + index] = std::move(path);
    }
  } catch (const store::StoreError& error) {
    spdlog::warn("cannot read the backtraces of neighboring inodes: {}", error.what());
    is_incomplete_ = true;
  }
  // A file between two named ones is no nameless file's neighbor.
  std::vector<cephfs::InodeNumber> inner_inodes;
  for (const auto& [inode, path] : block) {
    if (block.contains(inode - 1) && block.contains(inode + 1)) inner_inodes.push_back(inode);
  }
  for (const cephfs::InodeNumber inode : inner_inodes) block.erase(inode);
  path_count_ += block.size();
  return block;
}

InodeNeighbors NeighborFinder::find_neighbors(cephfs::InodeNumber inode) {
  InodeNeighbors neighbors;
  if (!cephfs::is_regular_inode(inode)) return neighbors;
  for (uint64_t index = inode / kInodesPerBlock; index >= (inode - kMaxDistance) / kInodesPerBlock; --index) {
    const Block& block = read_block(index);
    auto lower = block.lower_bound(inode);
    if (lower == block.begin()) continue;
    if (inode - (--lower)->first <= kMaxDistance) neighbors.lower_path = lower->second;
    break;
  }
  for (uint64_t index = inode / kInodesPerBlock; index <= (inode + kMaxDistance) / kInodesPerBlock; ++index) {
    const Block& block = read_block(index);
    const auto higher = block.upper_bound(inode);
    if (higher == block.end()) continue;
    if (higher->first - inode <= kMaxDistance) neighbors.higher_path = higher->second;
    break;
  }
  return neighbors;
}

}  // namespace nsrebuild::report
