#include "engine/state/job_salvage.h"

#include <spdlog/spdlog.h>

#include "engine/state/catalog.h"
#include "engine/state/job_object.h"
#include "engine/state/stored_log.h"
#include "store/omap_paging.h"

namespace nsrebuild::engine {
namespace {

// Returns the keys with `prefix` whose value `is_selected`.
std::vector<std::string> select_keys(const JobContext& context, const std::string& prefix,
                                     const std::function<bool(const std::string&)>& is_selected) {
  std::vector<std::string> keys;
  store::for_each_omap_entry(context.store, context.get_object_id(kJobObjectName), prefix,
                             [&](const std::string& key, const std::string& value) {
                               if (is_selected(value)) keys.push_back(key);
                             });
  return keys;
}

std::vector<std::string> list_keys(const JobContext& context, const std::string& prefix) {
  return select_keys(context, prefix, [](const std::string& /*value*/) { return true; });
}

bool is_log_readable(const JobContext& context) {
  try {
    Catalog::load_log(context);
    return true;
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error&) {
    return false;
  }
}

// Returns whether the job has changed. The log can be checked only under an intact control record.
bool salvage_keys(JobContext context, bool checks_log, const std::function<std::string()>& rebuild_parameters,
                  const std::function<void()>& before_change) {
  OmapValues values = read_job_keys(context, {kVersionKey, kParametersKey, kControlKey});
  if (values.empty()) return false;
  refuse_newer_format(context, values[kVersionKey]);
  std::optional<Control> control = decode_record<Control>(values[kControlKey]);
  store::WriteRequest request{.object = context.get_object_id(kJobObjectName),
                              .require_exists = true,
                              .require_omap = {{kControlKey, values[kControlKey]}}};
  if (!is_known_format(values[kVersionKey]))
    request.set_omap[kVersionKey] = request.set_omap[kVersionCopyKey] = kEngineFormat;
  if (!decode_record<std::string>(values[kParametersKey]))
    request.set_omap[kParametersKey] = encode_record(rebuild_parameters());
  if (!control) {
    const SnapshotInfo snapshot =
        read_optional_job_key<SnapshotInfo>(context, kSnapshotKey).value_or(SnapshotInfo());
    control = {.job_id = context.runtime.generate_random(),
               .log_length = snapshot.log_length + list_keys(context, "log.").size()};
    request.remove_omap_keys = list_keys(context, "outcome.");
  } else {
    context.job_id = control->job_id;
    request.remove_omap_keys = select_keys(
        context, "value.", [](const std::string& value) { return !decode_record<std::string>(value); });
    if (checks_log && !is_log_readable(context)) {
      // Later entries overwrite those keys.
      control->log_length = 0;
      request.remove_omap_keys.push_back(kRevokedRunsKey);
      request.remove_omap_keys.push_back(kSnapshotKey);
      request.set_omap[get_value_key(kLostLogValue)] = encode_record(std::string("1"));
    }
    if (request.remove_omap_keys.empty() && request.set_omap.empty()) return false;
    ++control->epoch;
    if (control->state == RequestState::kRunning) control->state = RequestState::kPaused;
  }
  before_change();
  spdlog::warn("the object {}/{} in the state pool has corrupt keys, which are discarded",
               context.location.rados_namespace, kJobObjectName);
  request.set_omap[kControlKey] = encode_record(*control);
  context.store.write_object(request);
  return true;
}

}  // namespace

void salvage_job(store::ObjectStore& store, const JobLocation& location, Runtime& runtime, bool checks_log,
                 const std::function<std::string()>& rebuild_parameters,
                 const std::function<void()>& before_change) {
  while (salvage_keys({store, runtime, location}, checks_log, rebuild_parameters, before_change)) continue;
}

}  // namespace nsrebuild::engine
