// The first pass over the journals and purge queues. It finds their clients and delimits their live entries:
// see journal/log-salvage.md.
#pragma once

#include "engine/stage.h"
#include "scan/log_reader.h"
#include "scan/recorded_clients.h"

namespace nsrebuild::scan {

struct LiveLog {
  Log log;
  // Earlier bytes are expired or precede a reset. Later bytes are a torn tail or leftovers of an old stream.
  ByteRange live_range;
  // From live_range.begin on, the chunks that have entries. No entry contains the start of one of a later
  // chunk.
  std::vector<ByteRange> chunks;
  NSREBUILD_FIELDS(log, live_range, chunks)
};

// What all surviving entries of a rank's journals say about clients, even if they have expired.
struct JournaledClients {
  RecordedClients clients;
  bool has_loss = false;      // A live entry is lost, or is a reset.
  bool is_restarted = false;  // A reset has started a new stream in the first objects, far from the old one.
};

struct LogIndex {
  std::vector<LiveLog> current_logs;
  std::map<cephfs::Rank, JournaledClients> ranks;
};

void register_log_index_task(engine::TaskRegistry& registry);

// Runs a stage with one task for each chunk. Calls with different `logs` need a different `stage_suffix`.
LogIndex index_logs(engine::StageRunner& runner, const std::vector<Log>& logs,
                    const std::string& stage_suffix, const std::string& progress_label);

}  // namespace nsrebuild::scan
