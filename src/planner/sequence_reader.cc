#include "planner/sequence_reader.h"

#include <absl/algorithm/container.h>

#include "rules/files/file_data.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kWhiteoutsPerRead = 2048;

// Returns nullopt if an OSD does not return one of the sequences.
std::optional<uint32_t> read_whiteout_sequence(const evidence::InodeEvidence& evidence,
                                               store::ObjectReader& reader) {
  uint32_t highest = 0;
  std::vector<store::ReadRequest> requests;
  for (const evidence::DataObject& whiteout : evidence.whiteouts) {
    requests.push_back({.object = {whiteout.pool, whiteout.rados_namespace,
                                   cephfs::format_object_name(evidence.inode, whiteout.index)},
                        .whiteout_sequence = true});
    if (requests.size() < kWhiteoutsPerRead && &whiteout != &evidence.whiteouts.back()) continue;
    for (const store::ReadResult& result : reader.read_batch(requests)) {
      if (!result.exists) return std::nullopt;
      highest = std::max(highest, result.truncate_sequence);
    }
    requests.clear();
  }
  return highest;
}

}  // namespace

bool SequenceReader::is_erasure_coded(int64_t pool) {
  if (!erasure_coded_pools_) {
    erasure_coded_pools_.emplace();
    for (auto cursor = context_.open_cursor(rules::kErasureCodedPoolsDataset, {}); cursor->is_valid();
         cursor->advance()) {
      erasure_coded_pools_->insert(cursor->get_key());
    }
  }
  return erasure_coded_pools_->contains(pool);
}

void SequenceReader::complete_evidence(evidence::InodeEvidence& evidence) {
  if (!rules::has_file_data(evidence)) return;
  evidence.is_erasure_coded = absl::c_any_of(evidence.data_objects, [&](const evidence::DataObject& object) {
    return is_erasure_coded(object.pool);
  });
  evidence.whiteout_sequence = read_whiteout_sequence(evidence, context_.get_store());
}

}  // namespace nsrebuild::planner
