// Finds the directories that are on or below a cycle, by pointer jumping: O(log depth) stages that each
// stream their input with constant memory.
#pragma once

#include "engine/stage.h"
#include "verify/records.h"

namespace nsrebuild::verify {

// Returns the name of the dataset that round `round_index` reads. The caller fills that of round 0.
std::string get_pointer_dataset(uint32_t round_index);

// Appends the records that say that `ancestor` is above `directory`.
void append_pointer(engine::Output& output, InodeNumber directory, InodeNumber ancestor);

void register_cycle_tasks(engine::TaskRegistry& registry);

// Reports a violation for each directory whose chain of parents never ends. Returns the counters.
engine::StageResult check_cycles(engine::StageRunner& runner, uint64_t record_count);

}  // namespace nsrebuild::verify
