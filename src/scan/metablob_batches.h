// Leaves the metablobs of an outlined journal to tasks of their own. A batch is the entries between two
// flushes of a MetablobExtractor, so the records are those that one task would have written.
#pragma once

#include "engine/stage.h"
#include "scan/metablob_extractor.h"
#include "scan/stream_reader.h"

namespace nsrebuild::scan {

// Consecutive batches of one journal.
struct MetablobBatches {
  cephfs::Rank rank = 0;
  LogStream stream;
  std::vector<cephfs::ByteRange> ranges;  // Ascending. Each is a sequence of entries with a metablob.
  NSREBUILD_FIELDS(rank, stream, ranges)
};

class MetablobBatcher {
 public:
  MetablobBatcher(engine::TaskContext& context, cephfs::Rank rank, const LogStream& stream,
                  MetablobExtractor& extractor)
      : context_(context), extractor_(extractor), batches_{rank, stream} {}

  // Replaces MetablobExtractor::extract_metablob.
  void add_entry(cephfs::ByteRange entry);
  // Passes the entries of the incomplete last batch to the extractor, since later metablobs join them.
  void finish_batches();

 private:
  void write_batches();

  engine::TaskContext& context_;
  MetablobExtractor& extractor_;
  MetablobBatches batches_;
  size_t batch_count_ = 0;                      // Of batches_.
  std::vector<cephfs::ByteRange> last_ranges_;  // Of the incomplete batch.
};

void register_metablob_task(engine::TaskRegistry& registry);

// Runs the tasks that the MetablobBatchers of earlier stages have left.
void extract_metablob_batches(engine::StageRunner& runner);

}  // namespace nsrebuild::scan
