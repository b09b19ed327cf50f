#include "planner/claim_origins.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"
#include "scan/encoding_refusal.h"

namespace nsrebuild::planner {
namespace {

using cephfs::InodeNumber;
using evidence::Claim;

InodeNumber get_owner(InodeNumber inode, const Claim& claim) {
  return claim.source == evidence::Source::kOwnBacktrace ? inode : claim.source_object;
}
store::ObjectId get_object(int64_t pool, InodeNumber inode, const Claim& claim) {
  return {pool, "", cephfs::format_object_name(get_owner(inode, claim), 0)};
}

bool has_link(const store::ReadResult& object, InodeNumber inode, const Claim& claim) {
  InodeNumber child = get_owner(inode, claim);
  return absl::c_any_of(decode_links(object, child), [&](const cephfs::BackpointerView& link) {
    return std::exchange(child, link.parent) == inode && link.parent == claim.parent &&
           link.name == claim.name;
  });
}

}  // namespace

std::vector<cephfs::BackpointerView> decode_links(const store::ReadResult& object, InodeNumber inode) {
  const auto bytes = object.xattrs.find(cephfs::kBacktraceXattr);
  cephfs::BacktraceView backtrace;
  try {
    if (bytes == object.xattrs.end() || !evidence::try_decode_backtrace(bytes->second, inode, backtrace))
      return {};
  } catch (const cephfs::IncompatibleEncodingError&) {
    return {};  // The scan has counted it as corrupt.
  }
  return std::move(backtrace.ancestors);
}

OriginReader::OriginReader(const evidence::Settings& settings) : pools_(settings.data_pools) {
  pools_.push_back(settings.metadata_pool);
}

void OriginReader::request_origins(InodeNumber inode, const Claim& claim) {
  for (const int64_t pool : pools_) {
    store::ReadRequest& request = reads_.get_request(get_object(pool, inode, claim));
    request.xattrs = request.truncate_sequence = true;
  }
}

std::vector<rules::BacktraceOrigin> OriginReader::list_origins(InodeNumber inode, const Claim& claim) const {
  std::vector<rules::BacktraceOrigin> origins;
  for (const int64_t pool : pools_) {
    const store::ReadResult& object = reads_.get_result(get_object(pool, inode, claim));
    const bool is_written_by_mds =
        object.writer_id == 0 && !object.is_writer_unknown && object.truncate_sequence <= 1;
    if (has_link(object, inode, claim)) origins.push_back({pool, object.mtime_ns, is_written_by_mds});
  }
  return origins;
}

std::vector<std::vector<cephfs::BackpointerView>> OriginReader::list_backtraces(InodeNumber inode,
                                                                                const Claim& claim) const {
  std::vector<std::vector<cephfs::BackpointerView>> backtraces;
  backtraces.reserve(pools_.size());
  for (const int64_t pool : pools_)
    backtraces.push_back(
        decode_links(reads_.get_result(get_object(pool, inode, claim)), get_owner(inode, claim)));
  return backtraces;
}

}  // namespace nsrebuild::planner
