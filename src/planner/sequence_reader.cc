#include "planner/sequence_reader.h"

#include <absl/algorithm/container.h>

#include "rules/files/file_data.h"
#include "store/read_queue.h"

namespace nsrebuild::planner {
namespace {

// Returns nullopt if an OSD does not return one of the sequences.
std::optional<uint32_t> read_whiteout_sequence(const evidence::InodeEvidence& evidence,
                                               store::ObjectReader& reader) {
  std::optional<uint32_t> highest = 0;
  const auto add_result = [&](const store::ReadResult& result) {
    highest =
        highest && result.exists ? std::optional(std::max(*highest, result.truncate_sequence)) : std::nullopt;
  };
  store::ReadQueue queue(reader);
  for (const evidence::DataObject& whiteout : evidence.whiteouts) {
    for (const auto& [first, count] : evidence.list_indexes(whiteout)) {
      for (uint64_t index = first; index - first < count && highest; ++index) {
        queue.add_read({.object = {whiteout.pool, whiteout.rados_namespace,
                                   cephfs::format_object_name(evidence.inode, index)},
                        .whiteout_sequence = true},
                       add_result);
      }
    }
  }
  queue.finish_reads();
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
