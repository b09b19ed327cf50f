#include "verify/cycle_check.h"

#include <fmt/format.h>

#include "evidence/inode_key.h"

namespace nsrebuild::verify {
namespace {

constexpr char kJumpFunction[] = "verify_jump";
constexpr char kReportFunction[] = "verify_cycles";

// Key: a directory. It has at most one record of its ancestor, which sorts first.
struct Pointer {
  bool is_descendant = false;  // If set, `other` points to this directory.
  InodeNumber other = 0;
  NSREBUILD_FIELDS(is_descendant, other)
};

// Doubles the length of each pointer. A directory that points to one without a pointer drops out: its chain
// of parents ends.
void jump_pointers(engine::TaskContext& context) {
  const auto round_index = deserialize<uint32_t>(context.get_stage_parameters());
  engine::Output& output = context.get_output(get_pointer_dataset(round_index + 1));
  std::optional<uint64_t> pointing_key;
  InodeNumber ancestor = 0;
  for (auto cursor = context.open_cursor(get_pointer_dataset(round_index), context.get_range());
       cursor->is_valid(); cursor->advance()) {
    const auto pointer = deserialize<Pointer>(cursor->get_payload());
    if (!pointer.is_descendant) {
      pointing_key = cursor->get_key();
      ancestor = pointer.other;
    } else if (pointing_key == cursor->get_key()) {
      append_pointer(output, pointer.other, ancestor);
    }
  }
}

void report_cycles(engine::TaskContext& context) {
  for (auto cursor = context.open_cursor(context.get_stage_parameters(), context.get_range());
       cursor->is_valid(); cursor->advance()) {
    const auto pointer = deserialize<Pointer>(cursor->get_payload());
    if (pointer.is_descendant) continue;
    report_violation(context, "cycle", evidence::get_key_inode(cursor->get_key()),
                     "the directory is on or below a cycle");
  }
}

}  // namespace

std::string get_pointer_dataset(uint32_t round_index) {
  return fmt::format("verify_pointers_{}", round_index);
}

void append_pointer(engine::Output& output, InodeNumber directory, InodeNumber ancestor) {
  output.append_record(evidence::get_inode_key(directory), Pointer{false, ancestor});
  output.append_record(evidence::get_inode_key(ancestor), Pointer{true, directory});
}

void register_cycle_tasks(engine::TaskRegistry& registry) {
  registry[kJumpFunction] = jump_pointers;
  registry[kReportFunction] = report_cycles;
}

engine::StageResult check_cycles(engine::StageRunner& runner, uint64_t record_count) {
  // While a finite chain remains, each round removes a directory.
  uint32_t round_index = 0;
  for (uint64_t previous_count = 0; record_count != 0 && record_count != previous_count;) {
    engine::StageResult result = runner.run_stage({.name = fmt::format("{}_{}", kJumpFunction, round_index),
                                                   .function = kJumpFunction,
                                                   .progress_label = "verify",
                                                   .parameters = serialize(round_index),
                                                   .inputs = {get_pointer_dataset(round_index)}});
    previous_count = std::exchange(record_count, result.record_counts[get_pointer_dataset(++round_index)]);
  }
  if (record_count == 0) return {};
  return runner.run_stage({.name = kReportFunction,
                           .function = kReportFunction,
                           .progress_label = "verify",
                           .parameters = get_pointer_dataset(round_index),
                           .inputs = {get_pointer_dataset(round_index)}});
}

}  // namespace nsrebuild::verify
