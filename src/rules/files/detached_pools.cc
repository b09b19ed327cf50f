#include "rules/files/detached_pools.h"

#include "rules/attributes.h"
#include "rules/files/file_data.h"

namespace nsrebuild::rules {

std::optional<DetachedPoolUse> find_detached_pool(const InodeEvidence& evidence, const Settings& settings) {
  // Only an empty file can change its pool, so a file with data in a scanned pool has none elsewhere.
  if (settings.detached_pools.empty() || has_file_data(evidence)) return std::nullopt;
  const evidence::OwnBacktrace* backtrace =
      find_newest_backtrace(evidence, [](const evidence::OwnBacktrace&) { return true; });
  const AttributeChoice attributes = choose_attributes(evidence);
  const InodeSummary* summary = attributes.summary;

  if (summary != nullptr && settings.detached_pools.contains(summary->layout.pool)) {
    // A pool change stays in the journal until the backtrace in the old pool names the new one.
    const bool is_contradicted = !summary->directory && summary->size == 0 && !evidence.journal_primary &&
                                 backtrace != nullptr && !backtrace->inode_pool;
    if (!is_contradicted) return DetachedPoolUse{summary->layout.pool, summary->directory.has_value()};
  }
  if (backtrace == nullptr || (summary != nullptr && summary->version > backtrace->version))
    return std::nullopt;
  const int64_t pool =
      backtrace->inode_pool.value_or(backtrace->layout ? backtrace->layout->pool : backtrace->object_pool);
  if (!settings.detached_pools.contains(pool)) return std::nullopt;
  return DetachedPoolUse{pool, backtrace->object_pool == settings.metadata_pool};
}

}  // namespace nsrebuild::rules
