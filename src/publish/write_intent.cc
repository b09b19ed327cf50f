#include "publish/write_intent.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "engine/envelope.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

// In the control object.
constexpr char kKeyPrefix[] = "intent/";

std::vector<Subtree> read_stored_intents(const job::RecoveryJob& job) {
  std::vector<Subtree> subtrees;
  store::for_each_omap_entry(
      job.get_store(), job.get_control_object().get_object_id(), kKeyPrefix,
      [&](const std::string& /*key*/, const std::string& value) {
        subtrees.push_back(engine::decode_record<Subtree>(value).value_or(Subtree{"/", "/"}));
      });
  return subtrees;
}

// An earlier release stores no intents, and may have written any directory.
bool is_published_without_intents(const job::RecoveryJob& job) {
  return job.get_control_object().read_control().has_started_publication && read_stored_intents(job).empty();
}

}  // namespace

void store_write_intent(const job::RecoveryJob& job, std::optional<Subtree> subtree) {
  if (!subtree || is_published_without_intents(job)) subtree = {"/", "/"};
  const uint64_t hash = XXH3_64bits(subtree->path.data(), subtree->path.size());
  job.get_store().write_object(
      {.object = job.get_control_object().get_object_id(),
       .require_exists = true,
       .set_omap = {{fmt::format("{}{:x}", kKeyPrefix, hash), engine::encode_record(*subtree)}}});
}

std::vector<Subtree> read_write_intents(const job::RecoveryJob& job) {
  if (is_published_without_intents(job)) return {Subtree{"/", "/"}};
  return read_stored_intents(job);
}

bool has_write_intent(std::span<const Subtree> intents, std::string_view directory_path) {
  // The path of a stray directory is not below "/".
  return std::ranges::any_of(intents, [&](const Subtree& subtree) {
    return subtree.path == "/" || subtree.contains_directory(directory_path);
  });
}

}  // namespace nsrebuild::publish
