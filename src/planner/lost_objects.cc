#include "planner/lost_objects.h"

#include <absl/algorithm/container.h>
#include <dirent.h>
#include <fmt/format.h>

#include "rules/files/file_layout.h"

namespace nsrebuild::planner {
namespace {

using evidence::InodeSummary;

// Whether data beyond the recorded size would belong to the file.
bool may_exceed_size(const InodeSummary& summary, const evidence::Settings& settings) {
  return (summary.flags & (InodeSummary::kTruncatePending | InodeSummary::kTruncateUntrimmed)) == 0 &&
         (summary.open_file || !settings.incomplete_journal_ranks.empty());
}

}  // namespace

std::vector<uint64_t> read_lost_indexes(engine::GroupReader<LostObject>& reader, uint64_t key,
                                        const cephfs::FileLayout& layout) {
  std::vector<uint64_t> indexes;
  reader.read_group(key, [&](const LostObject& lost) {
    if (rules::is_in_layout(lost.object, layout)) indexes.push_back(lost.object.index);
  });
  absl::c_sort(indexes);
  return indexes;
}

void report_overwritten_object(std::span<const LostObject> lost_objects, rules::Resolution& resolution) {
  const auto found = absl::c_find_if(lost_objects, std::mem_fn(&LostObject::is_overwritten));
  if (found == lost_objects.end() || resolution.is_unlinked_everywhere) return;
  resolution.findings.push_back(
      {audit::Finding::kDataUncertain,
       fmt::format("another program wrote object {} during an earlier job, whose mount had changed the file",
                   found->object.index)});
}

void report_lost_file_end(std::span<const LostObject> lost_objects, const evidence::InodeEvidence& evidence,
                          const evidence::Settings& settings, rules::Resolution& resolution) {
  if (resolution.file_type != DT_REG || resolution.presence == rules::Presence::kAbsent ||
      resolution.is_unlinked_everywhere ||
      (resolution.summary && !may_exceed_size(*resolution.summary, settings))) {
    return;
  }
  const cephfs::FileLayout layout = evidence::expand_layout(resolution.file.layout);
  const uint64_t size = resolution.file.size;
  const uint64_t object_count = size > 0 ? cephfs::get_object_count(layout, size) : 0;
  std::optional<uint64_t> last_index;
  for (const auto& [object, may_be_whiteout, is_overwritten] : lost_objects) {
    // Without attributes, the remaining objects give the layout.
    if (!may_be_whiteout && !is_overwritten && object.index >= object_count &&
        (!resolution.summary || rules::is_in_layout(object, layout)))
      last_index = std::max(last_index.value_or(0), object.index);
  }
  const auto is_last_object = [&](const evidence::DataObject& object) {
    return evidence::contains_index(evidence.list_indexes(object), *last_index) &&
           rules::is_in_layout(object, layout);
  };
  if (!last_index || absl::c_any_of(evidence.data_objects, is_last_object)) return;
  resolution.findings.push_back(
      {audit::Finding::kDataUncertain,
       fmt::format("object {} was lost after an earlier job's scan, so the size may have exceeded {}",
                   *last_index, size)});
}

}  // namespace nsrebuild::planner
