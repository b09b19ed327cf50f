// The output of restore-attributes. Each list begins with the directories that have the most files.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "restore/lost_entry.h"
#include "restore/lost_inode.h"

namespace nsrebuild::restore {

// Prints a row for each planned change and each inode that stays closed. It is a valid listing, in which the
// latter, and the rows of `entries`, have a blank owner, group and mode.
void print_csv(const LostInodes& inodes, const LostEntries& entries);
std::string format_plan(const LostInodes& inodes);
std::string format_result(const LostInodes& inodes);
// Counts the entries by their action or reason. With `lists_creations`, it names each recreated empty file.
std::string format_entries(const LostEntries& entries, bool lists_creations);
// Its `changes` are those planned, or after apply_changes those applied.
nlohmann::ordered_json make_result_json(const LostInodes& inodes, const LostEntries& entries);
// Prints JSON Lines.
void print_log(const ChangeLog& log);

}  // namespace nsrebuild::restore
