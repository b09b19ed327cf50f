#include "planner/emitter.h"
#include "planner/object_builder.h"
#include "planner/stages.h"
#include "planner/stages/check_dentry_counts.h"
#include "scan/object_key.h"

namespace nsrebuild::planner {
namespace {

void emit_object_change(const ObjectWork& work, std::span<const plan::ObjectChange> parts, Emitter& emitter,
                        engine::TaskContext& context) {
  engine::Output& output = context.get_output(plan::kObjectChangesDataset);
  const uint64_t key = scan::get_object_key(emitter.get_settings(), get_target_object(work.target));
  // The runs of the plan then do not overlap, so they need no merge, and a PG's task reads only its own.
  if (emitter.get_parameters().splits_runs_by_pg)
    output.add_run_boundary(emitter.get_host_order().find_range_start(key));
  const std::set<std::string> imported_keys = list_imported_keys(work);
  for (const plan::ObjectChange& part : parts) {
    output.append_record(key, part);
    emit_encoded_dentries(part, imported_keys, emitter);
  }
}

}  // namespace

void build_objects(engine::TaskContext& context) {
  constexpr size_t kBytesPerEdit = 4096;
  // A journaled dentry is in the edit, decoded, encoded again, and in the output record.
  constexpr size_t kPayloadCopyCount = 4;
  const size_t edits_per_batch = count_edits_per_batch(context);
  Emitter emitter(context);
  const evidence::Settings& settings = emitter.get_settings();
  const auto cursor = context.open_cursor(kObjectEditsDataset, context.get_range());
  while (cursor->is_valid()) {
    std::vector<ObjectWork> batch;
    uint64_t last_key = cursor->get_key();
    size_t edit_count = 0;
    size_t batch_bytes = 0;
    const auto is_full = [&] {
      return edit_count >= edits_per_batch || batch_bytes >= context.get_memory_budget();
    };
    for (; cursor->is_valid() && (!is_full() || cursor->get_key() == last_key);
         cursor->advance(), ++edit_count) {
      batch_bytes += kBytesPerEdit + kPayloadCopyCount * cursor->get_payload().size();
      auto record = deserialize<ObjectEdit>(cursor->get_payload());
      if (batch.empty() || !(batch.back().target == record.target)) batch.push_back({record.target});
      batch.back().edits.push_back(std::move(record.edit));
      last_key = cursor->get_key();
    }

    PriorContents prior;
    for (const ObjectWork& work : batch) request_prior_contents(work, settings, prior);
    prior.snapshot_dentries.execute(context.get_store(), context.get_memory_budget());
    prior.reads.execute(context.get_store());
    for (const ObjectWork& work : batch)
      emit_object_change(work, build_object_change(work, settings, prior, context.get_store()), emitter,
                         context);
    if (cursor->is_valid() && !context.checkpoint(cursor->get_key())) return;
  }
}

}  // namespace nsrebuild::planner
