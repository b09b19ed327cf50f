#include "job/control.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>

namespace nsrebuild::job {
namespace {

constexpr char kControlKey[] = "control";
// The id of the mount that may write, or "0". Unlike kControlKey, it does not change on renewal.
constexpr char kLeaseKey[] = "control.lease";
// A task's error reaches the driver only as a message and an exit code.
constexpr std::string_view kPhaseErrorPrefix = "the job is in phase";

std::optional<std::string> read_control_bytes(store::ObjectStore& store, const store::ObjectId& object) {
  store::ReadResult result = store.read_object({.object = object, .omap_keys = {kControlKey}});
  if (result.omap.empty()) return std::nullopt;
  return std::move(result.omap.front().second);
}

// `later_fields` are the bytes that a later release has appended.
uint64_t compute_checksum(Control control, std::string_view later_fields = {}) {
  control.checksum = 0;
  const std::string bytes = serialize(control).append(later_fields);
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

bool is_corrupt_record(std::string_view bytes) {
  Control control;
  try {
    consume_serialized(bytes, control);
  } catch (const SerializationError&) {
    return true;
  }
  if (control.checksum != 0) return control.checksum != compute_checksum(control, bytes);
  return !bytes.empty() || control.phase > Phase::kRetired;
}

Control decode_control(const store::ObjectId& object, const std::optional<std::string>& bytes) {
  if (!bytes) return {.phase = Phase::kRetired};
  if (is_corrupt_record(*bytes)) {
    throw Error(
        fmt::format("object '{}' in namespace '{}' of the state pool is corrupt; replace the job with "
                    "`nsrebuild recover --restart`",
                    object.name, object.rados_namespace));
  }
  return deserialize<Control>(*bytes);
}

// A running mount of an earlier release refuses a record with more fields than it knows. So the last
// `absent_field_count` fields are omitted if they have their default values, each of which is one zero byte.
std::map<std::string, std::string> encode_control(Control control, size_t absent_field_count = 0) {
  control.checksum = 0;
  std::string bytes = serialize(control);
  if (absent_field_count > 0 && bytes.ends_with(std::string(absent_field_count, '\0'))) {
    bytes.resize(bytes.size() - absent_field_count);
  } else {
    control.checksum = compute_checksum(control);
    bytes = serialize(control);
  }
  const bool is_leased = control.mount && control.is_lease_holder(control.mount->lease_id);
  return {{kControlKey, bytes}, {kLeaseKey, std::to_string(is_leased ? control.mount->lease_id : 0)}};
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

void ControlObject::create_if_absent(const Control& control) const {
  store_->write_object({.object = object_, .require_absent = true, .set_omap = encode_control(control)});
}

Control ControlObject::read_control() const {
  return decode_control(object_, read_control_bytes(*store_, object_));
}

bool ControlObject::is_record_corrupt() const {
  const std::optional<std::string> bytes = read_control_bytes(*store_, object_);
  return bytes && is_corrupt_record(*bytes);
}

void ControlObject::replace_corrupt_record(const Control& control) const {
  const std::optional<std::string> bytes = read_control_bytes(*store_, object_);
  if (!bytes || !is_corrupt_record(*bytes)) return;
  store_->write_object(
      {.object = object_, .require_omap = {{kControlKey, *bytes}}, .set_omap = encode_control(control)});
}

Control ControlObject::update_control(const std::function<void(Control&)>& modify) const {
  while (true) {
    const std::optional<std::string> bytes = read_control_bytes(*store_, object_);
    Control control = decode_control(object_, bytes);
    const std::string prior_bytes = serialize(control);
    modify(control);
    if (!bytes || serialize(control) == prior_bytes) return control;
    const store::WriteRequest request{
        .object = object_,
        .require_omap = {{kControlKey, *bytes}},
        .set_omap = encode_control(control, prior_bytes.size() - bytes->size())};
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

void ControlObject::store_entries(Phase phase, const std::map<std::string, std::string>& entries) const {
  store::WriteRequest request{.object = object_, .set_omap = entries};
  do {
    const std::optional<std::string> bytes = read_control_bytes(*store_, object_);
    job::require_phase(decode_control(object_, bytes), phase, phase);
    request.require_omap[kControlKey] = bytes.value();
  } while (!store_->write_object(request).applied);
}

store::WriteRequest ControlObject::make_lease_guarded_write(uint64_t lease_id) const {
  return {.object = object_, .require_omap = {{kLeaseKey, std::to_string(lease_id)}}};
}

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
