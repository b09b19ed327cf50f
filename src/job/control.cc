#include "job/control.h"

#include <fmt/format.h>

#include <array>
#include <utility>

namespace nsrebuild::job {
namespace {

constexpr char kControlKey[] = "control";
// The id of the mount that may write, or "0". Unlike kControlKey, it does not change on renewal.
constexpr char kLeaseKey[] = "control.lease";

std::optional<std::string> read_control_bytes(store::ObjectStore& store, const store::ObjectId& object) {
  store::ReadResult result = store.read_object({.object = object, .omap_keys = {kControlKey}});
  if (result.omap.empty()) return std::nullopt;
  return std::move(result.omap.front().second);
}

Control decode_control(const std::optional<std::string>& bytes) {
  return bytes ? deserialize<Control>(*bytes) : Control{.phase = Phase::kRetired};
}

std::map<std::string, std::string> encode_control(const Control& control) {
  const bool is_leased = control.mount && control.is_lease_holder(control.mount->lease_id);
  return {{kControlKey, serialize(control)},
          {kLeaseKey, std::to_string(is_leased ? control.mount->lease_id : 0)}};
}

}  // namespace

std::string_view get_phase_name(Phase phase) {
  constexpr std::array<std::string_view, 10> kNames = {"planning",   "publishing", "reopening", "repaired",
                                                       "activating", "finished",   "undoing",   "undone",
                                                       "abandoned",  "abandoned"};
  return kNames.at(static_cast<size_t>(phase));
}

ControlObject::ControlObject(store::ObjectStore& store, const engine::JobLocation& location)
    : store_(&store), object_{location.pool, location.rados_namespace, "recovery_control"} {}

void ControlObject::create_if_absent() const {
  store_->write_object({.object = object_, .require_absent = true, .set_omap = encode_control({})});
}

Control ControlObject::read_control() const { return decode_control(read_control_bytes(*store_, object_)); }

Control ControlObject::update_control(const std::function<void(Control&)>& modify) const {
  while (true) {
    const std::optional<std::string> bytes = read_control_bytes(*store_, object_);
    Control control = decode_control(bytes);
    const Phase prior_phase = control.phase;
    modify(control);
    if (!bytes || serialize(control) == *bytes) return control;
    if (control.phase != prior_phase) write_markers(std::exchange(control.markers, {}), true);
    const store::WriteRequest request{
        .object = object_, .require_omap = {{kControlKey, *bytes}}, .set_omap = encode_control(control)};
    if (store_->write_object(request).applied) return control;
  }
}

Control ControlObject::advance_phase(Phase first, Phase target) const {
  return update_control([&](Control& control) {
    job::require_phase(control, first, target);
    control.phase = target;
  });
}

Control ControlObject::require_phase(Phase first, Phase last) const {
  Control control = read_control();
  job::require_phase(control, first, last);
  return control;
}

// All markers exist before the control names them, so none is created after its removal.
PhaseMarkers ControlObject::provide_markers(Phase phase, PhaseMarkers candidate) const {
  const auto lacks_markers = [phase](const Control& control) {
    return control.phase == phase && control.markers.count == 0;
  };
  Control control = read_control();
  if (lacks_markers(control)) {
    write_markers(candidate, false);
    control = update_control([&](Control& current) {
      if (lacks_markers(current)) current.markers = candidate;
    });
  }
  return control.phase == phase ? control.markers : PhaseMarkers{};
}

store::ObjectId ControlObject::get_marker_object(const PhaseMarkers& markers, uint32_t index) const {
  return {object_.pool, object_.rados_namespace, fmt::format("phase.{:016x}.{}", markers.id, index)};
}

void ControlObject::write_markers(const PhaseMarkers& markers, bool removes) const {
  std::vector<store::WriteRequest> requests;
  requests.reserve(markers.count);
  for (uint32_t index = 0; index < markers.count; ++index)
    requests.push_back({.object = get_marker_object(markers, index), .remove = removes});
  if (!requests.empty()) store_->write_batch(requests);
}

store::WriteRequest ControlObject::make_lease_guarded_write(uint64_t lease_id) const {
  return {.object = object_, .require_omap = {{kLeaseKey, std::to_string(lease_id)}}};
}

// A task's error reaches the driver only as a message and an exit code.
constexpr std::string_view kPhaseErrorPrefix = "the job is in phase";

bool is_phase_error(const Error& error) {
  return std::string_view(error.what()).starts_with(kPhaseErrorPrefix);
}

void require_phase(const Control& control, Phase first, Phase last) {
  if (control.phase >= first && control.phase <= last) return;
  throw Error(fmt::format("{} '{}', but this step requires phase '{}'{}", kPhaseErrorPrefix,
                          get_phase_name(control.phase), get_phase_name(first),
                          first == last ? "" : fmt::format(" to '{}'", get_phase_name(last))),
              ExitCode::kRefused);
}

}  // namespace nsrebuild::job
