// Decides which findings a report has, and which of their paths it shows.
#pragma once

#include "report/audit_log.h"
#include "report/inode_neighbors.h"
#include "report/report_row.h"
#include "report/uncertain_subtrees.h"

namespace nsrebuild::report {

struct Audience {
  enum Kind : uint8_t {
    kUnrestricted,
    kUser,
    kGroup,
    kEveryone,  // It gets only the findings that every report of a user or a group has.
  };
  Kind kind = kUnrestricted;
  uint32_t id = 0;  // The uid or the gid.
  auto operator<=>(const Audience&) const = default;
};

// What all reports of one command share.
struct SelectionContext {
  std::optional<Subtrees> roots;  // For --path: see list_current_subtrees.
  UncertainSubtrees uncertain_subtrees;
  std::map<int64_t, std::string> pool_names;
  std::map<std::string, uint64_t> blocked_counts;  // By path: see plan::LossKind::kBlocked.
  NeighborFinder* neighbor_finder = nullptr;
};

// Whether `record` is any finding of a file that has kNoBacktrace.
bool is_of_nameless_file(const rules::AuditRecord& record);

class RowSelector {
 public:
  RowSelector(const SelectionContext& context, Audience audience) : context_(context), audience_(audience) {}

  // Returns nullopt if the report lacks `record`.
  std::optional<ReportRow> select_row(const rules::AuditRecord& record);
  // Call it after the last record. Returns the uncertain subtrees that are not public, but above a selected
  // row. The readers may have worked in the others too, so it adds one row without a path for each start
  // time.
  std::vector<ReportRow> list_enclosing_rows() const;
  // Whether `record` is in the report for its own sake, and not because it affects those that are.
  bool is_own_record(const rules::AuditRecord& record) const;
  // Whether `record` can change the report of an audience that none of its readers names.
  bool is_shared_record(const rules::AuditRecord& record) const;

 private:
  bool is_reader(const rules::PathReaders& readers) const;
  bool is_in_scope(std::string_view path) const;
  bool is_related_to_scope(std::string_view path) const;
  bool is_visible(std::string_view path, const rules::PathReaders& readers) const;
  bool affects_scope(const rules::AuditRecord& record) const;
  bool is_public_context(const rules::AuditRecord& record) const;
  std::optional<NamelessHints> find_hints(const rules::AuditRecord& record) const;
  ReportRow make_row(const rules::AuditRecord& record) const;

  const SelectionContext& context_;
  Audience audience_;
  std::set<const rules::AuditRecord*> enclosing_subtrees_;
  std::vector<const rules::AuditRecord*> hidden_subtrees_;
};

}  // namespace nsrebuild::report
