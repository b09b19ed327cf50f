#include "publish/mds_interlock.h"

#include "cephfs/session_map.h"
#include "publish/object_claim.h"

namespace nsrebuild::publish {
namespace {

constexpr char kInterlockKey[] = "unfinished recovery: run nsrebuild recover";

store::ObjectId get_session_map(const job::RecoveryJob& job) {
  return {job.get_parameters().settings.metadata_pool, "", cephfs::format_session_map_object_name(0)};
}

}  // namespace

void set_mds_interlock(const job::FilesystemWriter& writer) {
  const store::ObjectId object = get_session_map(writer.get_job());
  store_object_claim(writer.get_job(), object);
  writer.update_objects(
      {{.object = object, .omap_header = true}}, [](size_t, const store::ReadResult& stored) {
        store::WriteRequest change{.set_omap = {{kInterlockKey, ""}}, .ignores_full_flag = true};
        // An MDS reads the keys only if there is a header.
        if (stored.omap_header.empty()) change.omap_header = cephfs::encode_session_map_header({});
        return change;
      });
}

void clear_mds_interlock(const job::FilesystemWriter& writer) {
  const std::string header = cephfs::encode_session_map_header({});
  writer.update_objects({{.object = get_session_map(writer.get_job()),
                          .omap_header = true,
                          .omap_range = store::OmapRange{.max_entries = 1}}},
                        [&](size_t, const store::ReadResult& stored) -> std::optional<store::WriteRequest> {
                          if (stored.omap.empty() && stored.omap_header == header) return std::nullopt;
                          return store::WriteRequest{
                              .clear_omap = true, .omap_header = header, .ignores_full_flag = true};
                        });
}

}  // namespace nsrebuild::publish
