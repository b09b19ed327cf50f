#include "planner/other_paths.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "planner/path_readers.h"

namespace nsrebuild::planner {
namespace {

// Returns the stored dentry that the inode leaves, if the plan moves it or removes a duplicate. An inode that
// descendants' backtraces send to lost+found may never have had the name that they claim.
// For a deleted inode that stays in a stray directory, returns its last claim outside those.
const evidence::Claim* find_former_location(const rules::FindingGroup& findings) {
  const bool is_lost = !findings.record.path.empty();
  if (cephfs::is_stray_directory(findings.parent)) {
    const auto claim = absl::c_find_if(findings.record.claims, [](const evidence::Claim& candidate) {
      return !cephfs::is_stray_directory(candidate.parent);
    });
    if (claim != findings.record.claims.end()) return &*claim;
  }
  if (absl::c_none_of(findings.notes, [&](const rules::FindingNote& note) {
        return is_lost ? note.finding == Finding::kDescendantOverride
                       : note.finding == Finding::kMoved || note.finding == Finding::kDuplicatePrimary;
      })) {
    return nullptr;
  }
  const auto claim = absl::c_find_if(findings.record.claims, [&](const evidence::Claim& candidate) {
    return candidate.source == evidence::Source::kDentry &&
           (candidate.parent != findings.parent || candidate.name != findings.name);
  });
  return claim == findings.record.claims.end() ? nullptr : &*claim;
}

bool has_link_paths(Finding finding) {
  return audit::get_finding_info(finding).severity != audit::Severity::kRepaired;
}

}  // namespace

std::vector<OtherPathRequest> list_other_paths(const AuditRequest& request) {
  const rules::FindingGroup& findings = request.findings;
  const InodeNumber inode = findings.record.inode;
  std::vector<OtherPathRequest> paths;
  if (const evidence::Claim* former = find_former_location(findings);
      former != nullptr && former->parent != 0)
    paths.push_back({inode, former->parent, former->name, get_entry_owner(request), NameAge::kFormer});
  // trace_paths adds notes only to a kAttributesLost, which has link_paths itself.
  if (absl::c_none_of(findings.notes, [](const auto& note) { return has_link_paths(note.finding); }))
    return paths;
  for (const auto& [parent, name] : findings.remote_links)
    paths.push_back({inode, parent, name, get_entry_owner(request), NameAge::kCurrent});
  return paths;
}

void trace_other_path(const OtherPathRequest& request, const Ancestry& ancestry, Emitter& emitter) {
  emitter.emit_record(
      kOtherPathsDataset, request.inode,
      OtherPathRecord{TracedPath{request,
                                 {ancestry.format_former_path(request.parent, request.name),
                                  find_path_readers(ancestry, request.parent, request.owner, request.age)}}});
}

void OtherPathJoiner::emit_audit_records(uint64_t key) {
  absl::flat_hash_map<std::string, rules::RestrictedPath> paths;  // By the serialized request.
  const auto complete_record = [&](rules::AuditRecord& record, const OtherPathRequest& request) {
    const auto found = paths.find(serialize(request));
    if (found == paths.end()) {
      throw Error(
          fmt::format("a path of inode {:#x} was not traced, because another build ran an earlier "
                      "stage of this job; repeat the command with --restart",
                      record.inode));
    }
    if (request.age == NameAge::kFormer) {
      record.previous_path = found->second.path;
      record.previous_readers = found->second.readers;
    } else if (has_link_paths(record.finding)) {
      record.link_paths.push_back(found->second);
    }
  };
  records_.read_group(key, [&](OtherPathRecord&& value) {
    if (auto* traced = std::get_if<TracedPath>(&value)) {
      paths[serialize(traced->request)] = std::move(traced->path);
      return;
    }
    auto& [requests, records] = std::get<IncompleteAuditRecords>(value);
    for (rules::AuditRecord& record : records) {
      for (const OtherPathRequest& request : requests) complete_record(record, request);
      emitter_.emit_audit_record(record);
    }
  });
}

}  // namespace nsrebuild::planner
