// Reads each moved dentry on the host of its old dirfrag, and sends it to the task that builds the new one.
// That task could read it too, but it would then contact nearly every host. See journal/local-repairs.md.
#include "engine/groups.h"
#include "planner/emitter.h"
#include "planner/object_builder.h"
#include "planner/stages.h"

namespace nsrebuild::planner {

void read_dentry_sources(engine::TaskContext& context) {
  Emitter emitter(context);
  const auto get_dirfrag = [&](const SourceRequest& request) {
    return tree::get_dirfrag_object(emitter.get_settings().metadata_pool,
                                    {request.address.parent, request.address.frag});
  };
  engine::GroupReader<SourceRequest> requests(context, kSourceRequestsDataset);
  std::vector<SourceRequest> batch;
  const auto flush_batch = [&] {
    tree::ReadBatch reads;
    for (const SourceRequest& request : batch)
      reads.get_request(get_dirfrag(request))
          .omap_keys.push_back(cephfs::format_dentry_key(request.address.name));
    reads.execute(context.get_store());
    for (SourceRequest& request : std::exchange(batch, {})) {
      const std::string* value = tree::find_omap_value(reads.get_result(get_dirfrag(request)),
                                                       cephfs::format_dentry_key(request.address.name));
      // build_objects reports a dentry that has disappeared.
      if (value != nullptr)
        emitter.emit_object_edit(request.target, SourceDentry{std::move(request.address), *value});
    }
  };
  engine::for_each_key_batch(context, {kSourceRequestsDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      requests.read_group(key, [&](SourceRequest&& request) {
        batch.push_back(std::move(request));
        if (batch.size() >= count_edits_per_batch(context)) flush_batch();
      });
    }
    flush_batch();
  });
}

}  // namespace nsrebuild::planner
