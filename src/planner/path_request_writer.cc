#include "planner/path_request_writer.h"

namespace nsrebuild::planner {
namespace {

// A spread request may cost a remote lookup of the directory's row, so this many others share that cost.
constexpr size_t kMaxUnspreadRequests = 32;
constexpr size_t kMaxRequestsPerInode = 4;
constexpr size_t kMaxCountedDirectories = 16384;
constexpr InodeNumber kInodesPerKey = 256;

InodeNumber get_subject(const PathRequest& request) {
  const auto* backtrace = std::get_if<BacktraceRequest>(&request);
  return backtrace != nullptr ? backtrace->inode : std::get<AuditRequest>(request).findings.record.inode;
}

}  // namespace

void PathRequestWriter::write_request(InodeNumber directory, const PathRequest& request) {
  if (request_counts_.size() == kMaxCountedDirectories) request_counts_.clear();
  if (is_spreading_ && ++request_counts_[directory] >
                           std::max(kMaxRequestsPerInode, context_.scale_batch_size(kMaxUnspreadRequests))) {
    context_.get_output(kSpreadRequestsDataset)
        .append_record(get_inode_key(get_subject(request) / kInodesPerKey * kInodesPerKey), directory,
                       request);
  } else {
    context_.get_output(kPathRequestsDataset).append_record(get_inode_key(directory), request);
  }
}

}  // namespace nsrebuild::planner
