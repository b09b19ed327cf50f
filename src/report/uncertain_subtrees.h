// An index of the records with the finding kSubtreeUncertain.
#pragma once

#include <map>

#include "rules/audit_record.h"

namespace nsrebuild::report {

// Not thread-safe.
class UncertainSubtrees {
 public:
  // Ignores a record without lost_changes. Call it before any query.
  void add_record(const rules::AuditRecord& record);

  // Returns the innermost subtree that has `path`, or null if there is none or an intact one is nested in it.
  const rules::AuditRecord* find_covering_subtree(std::string_view path) const;

  // Returns, by path, the subtrees in which a nameless `file` may have been created: those of the rank that
  // has allocated its number. If some of them have its pool and RADOS namespace, returns only those.
  const std::vector<const rules::AuditRecord*>& list_fitting_subtrees(const rules::AuditRecord& file) const;

 private:
  std::map<std::string, std::optional<rules::AuditRecord>, std::less<>>
      records_;  // nullopt for an intact subtree.
  mutable std::map<std::tuple<uint32_t, int64_t, std::string>, std::vector<const rules::AuditRecord*>>
      fitting_subtrees_;
};

}  // namespace nsrebuild::report
