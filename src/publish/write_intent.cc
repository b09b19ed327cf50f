#include "publish/write_intent.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/envelope.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

// In the control object.
constexpr char kKeyPrefix[] = "intent/";

std::vector<Subtree> read_stored_intents(store::ObjectReader& reader, const job::ControlObject& control) {
  std::vector<Subtree> subtrees;
  store::for_each_omap_entry(
      reader, control.get_object_id(), kKeyPrefix, [&](const std::string& /*key*/, const std::string& value) {
        subtrees.push_back(engine::decode_record<Subtree>(value).value_or(Subtree{"/", "/"}));
      });
  return subtrees;
}

// An earlier release stores no intents, and may have written any directory.
bool is_published_without_intents(store::ObjectReader& reader, const job::ControlObject& control) {
  return control.read_control().has_started_publication && read_stored_intents(reader, control).empty();
}

}  // namespace

void store_write_intent(const job::RecoveryJob& job, std::optional<Subtree> subtree) {
  if (!subtree || is_published_without_intents(job.get_store(), job.get_control_object()))
    subtree = {"/", "/"};
  const uint64_t hash = hash_directory_path(subtree->path);
  job.get_store().write_object(
      {.object = job.get_control_object().get_object_id(),
       .require_exists = true,
       .set_omap = {{fmt::format("{}{:x}", kKeyPrefix, hash), engine::encode_record(*subtree)}}});
}

std::vector<Subtree> read_write_intents(store::ObjectStore& store, const engine::JobLocation& location) {
  const job::ControlObject control(store, location);
  if (is_published_without_intents(store, control)) return {Subtree{"/", "/"}};
  return read_stored_intents(store, control);
}

bool has_write_intent(std::span<const Subtree> intents, std::string_view directory_path) {
  // The path of a stray directory is not below "/".
  return std::ranges::any_of(intents, [&](const Subtree& subtree) {
    return subtree.path == "/" || subtree.contains_directory(directory_path);
  });
}

}  // namespace nsrebuild::publish
