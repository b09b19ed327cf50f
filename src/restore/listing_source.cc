// Matches the lines of a listing with the lost inodes: see journal/listing-matching.md.
#include <absl/time/clock.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <atomic>
#include <climits>
#include <filesystem>
#include <system_error>
#include <unordered_map>

#include "base/path.h"
#include "base/text.h"
#include "restore/acl.h"
#include "restore/acl_traces.h"
#include "restore/attribute_source.h"
#include "restore/listed_ancestors.h"
#include "restore/listing_reader.h"
#include "restore/repair_evidence.h"

namespace nsrebuild::restore {
namespace {

using store::InodeStatus;
using store::StatusFields;

// How many entries of a directory are read for its age.
constexpr size_t kMaxSampledEntryCount = 1000;

struct Match {
  const LostInode* lost = nullptr;
  uint64_t line_number = 0;
  bool has_inode = false;
  ListedMode mode;
  bool shows_acl = false;  // Otherwise the inode may have had one.
  Attributes attributes;
  bool has_conflict = false;
  // How a listed path compares with the repaired one. Both are true if there is none to compare.
  bool has_same_name = true;
  bool has_same_parent = true;
};

// The listed path may start with a mount point, and a dry run escapes it.
void compare_paths(const std::string& listed_path, const std::string& prefix, Match& match) {
  if (listed_path.empty() || match.lost->is_in_lost_found() || match.lost->inode == cephfs::kRootInode)
    return;
  match.has_same_name = match.has_same_parent = false;
  const std::filesystem::path listed(listed_path);
  for (const std::string& path : {match.lost->path, escape_name(match.lost->path)}) {
    const std::filesystem::path repaired(path);
    const std::string parent = repaired.parent_path();
    match.has_same_name |= listed.filename() == repaired.filename();
    match.has_same_parent |= parent == "/"
                                 ? listed.parent_path() == prefix || (prefix == "/" && match.has_same_name)
                                 : listed.parent_path().native().ends_with(parent);
  }
}

Match parse_match(const ListingEntry& entry, const LostInode& lost) {
  Match match{&lost,
              entry.line_number,
              entry.inode.has_value(),
              entry.mode,
              entry.acl_entries.has_value(),
              {parse_user(entry.owner), parse_group(entry.group), entry.mode.permissions}};
  Attributes& attributes = match.attributes;
  if (entry.acl_entries && !entry.acl_entries->empty()) {
    AclPair acls = parse_acl_entries(*entry.acl_entries);
    attributes.access_acl = std::move(acls.access_acl);
    attributes.default_acl = std::move(acls.default_acl);
    if (!entry.has_mode) attributes.permissions |= acls.permissions;
  }
  if (!entry.mtime.empty()) attributes.mtime_ns = parse_time(entry.mtime);
  attributes.symlink_target = entry.link_target;
  if (entry.link_target.size() >= PATH_MAX || entry.link_target.find('\0') != std::string::npos)
    throw_invalid_value("link target", entry.link_target, "fewer than 4096 bytes, none of them 0");
  if (match.mode.file_type == 0 && !entry.link_target.empty()) match.mode.file_type = S_IFLNK;
  return match;
}

class LineMatcher {
 public:
  LineMatcher(const LostInodes& inodes, const std::string& prefix, Decisions& decisions)
      : inodes_(inodes), prefix_(normalize_listed_path(prefix)), decisions_(decisions) {
    for (const auto& [number, lost] : inodes) {
      inodes_by_path_.emplace(lost.path, &lost);
      std::string_view path = lost.path;
      for (const uint64_t ancestor :
           lost.ancestors ? std::span(*lost.ancestors) : std::span<const uint64_t>()) {
        path = path.substr(0, std::max<size_t>(path.rfind('/'), 1));
        if (!inodes.contains(ancestor)) surviving_ancestors_.emplace(path, ancestor);
      }
    }
  }

  void add_entry(const ListingEntry& entry) {
    if (entry.inode && !entry.path.empty() && !is_within_subtree(entry.path, prefix_)) {
      // Another filesystem has the same inode numbers.
      has_foreign_line_ = true;
      return;
    }
    note_ancestor(entry);
    const LostInode* at_path = find_by_path(entry.path, prefix_);
    const LostInode* lost = at_path;
    if (entry.inode) {
      const auto found = inodes_.find(*entry.inode);
      lost = found == inodes_.end() ? nullptr : &found->second;
      if (at_path != nullptr && at_path != lost) decisions_[at_path->inode] = Reason::kOtherInode;
    }
    if (lost != nullptr) {
      Match match = parse_match(entry, *lost);
      compare_paths(entry.path, prefix_, match);
      return add_match(match);
    }
    if (!entry.inode && matches_.empty() && likely_prefix_.empty()) search_prefix(entry.path);
  }

  std::vector<Match> take_matches() {
    if (matches_.empty() && !likely_prefix_.empty()) {
      throw Error(fmt::format("no line of the listing names a lost inode; if its paths start with the mount "
                              "point, add --listing-prefix, for example '{}'",
                              escape_name(likely_prefix_)),
                  ExitCode::kUsage);
    }
    if (matches_.empty() && has_foreign_line_) {
      throw Error(fmt::format("no line of the listing names a lost inode, and some paths are outside "
                              "--listing-prefix '{}'; correct or omit that option",
                              escape_name(prefix_)),
                  ExitCode::kUsage);
    }
    std::vector<Match> matches;
    matches.reserve(matches_.size());
    for (auto& [inode, match] : matches_) matches.push_back(std::move(match));
    const auto has_other_path = [](const Match& match) {
      return !match.has_same_name && !match.has_same_parent;
    };
    const auto other_count = std::ranges::count_if(matches, has_other_path);
    const auto compared_count =
        std::ranges::count_if(matches, [](const Match& match) { return !match.lost->is_in_lost_found(); });
    if (2 * other_count > compared_count) {
      throw Error(
          fmt::format("the listing has {} of its {} lost inodes outside lost+found under unrelated "
                      "paths, so it seems to be of another filesystem; if they were moved and renamed, "
                      "remove their lines, such as line {}",
                      other_count, compared_count,
                      std::ranges::find_if(matches, has_other_path)->line_number),
          ExitCode::kUsage);
    }
    return matches;
  }

  // Of the surviving directories above the lost inodes.
  const std::map<uint64_t, ListedDirectory>& get_listed_ancestors() const { return listed_ancestors_; }

 private:
  // Returns an empty path if `path` is outside `prefix`.
  static std::string_view remove_prefix(std::string_view path, std::string_view prefix) {
    if (path.empty() || !is_within_subtree(path, prefix)) return "";
    return prefix == "/" ? path : path == prefix ? "/" : path.substr(prefix.size());
  }

  void note_ancestor(const ListingEntry& entry) {
    const auto found = surviving_ancestors_.find(remove_prefix(entry.path, prefix_));
    if (found == surviving_ancestors_.end() || entry.inode.value_or(found->second) != found->second) return;
    listed_ancestors_[found->second] = parse_listed_directory(entry);
  }

  const LostInode* find_by_path(std::string_view path, std::string_view prefix) const {
    const auto found = inodes_by_path_.find(remove_prefix(path, prefix));
    return found == inodes_by_path_.end() ? nullptr : found->second;
  }

  void search_prefix(std::string_view path) {
    for (size_t end = path.find('/', 1); end != std::string_view::npos; end = path.find('/', end + 1)) {
      if (find_by_path(path, path.substr(0, end)) != nullptr) likely_prefix_ = path.substr(0, end);
    }
  }

  // Each name of a hard-linked file has a line.
  void add_match(const Match& match) {
    Match& stored = matches_.try_emplace(match.lost->inode, match).first->second;
    if (match.has_inode && !stored.has_inode) stored = match;
    if (match.has_inode != stored.has_inode) return;
    stored.has_same_name |= match.has_same_name;
    stored.has_same_parent |= match.has_same_parent;
    stored.has_conflict |= !stored.attributes.has_same_access(match.attributes) ||
                           stored.mode.has_acl != match.mode.has_acl ||
                           stored.attributes.symlink_target != match.attributes.symlink_target;
  }

  const LostInodes& inodes_;
  std::string prefix_;
  Decisions& decisions_;
  std::unordered_map<std::string_view, const LostInode*> inodes_by_path_;
  std::unordered_map<std::string_view, uint64_t> surviving_ancestors_;
  std::map<uint64_t, ListedDirectory> listed_ancestors_;
  std::map<uint64_t, Match> matches_;
  std::string likely_prefix_;
  bool has_foreign_line_ = false;
};

// Returns the inodes of lines without a number that may have had another path when they were listed: their
// backtrace has a former location of an ancestor, whose ctime is later than the listing.
std::set<uint64_t> find_moved_inodes(const std::vector<Match>& matches, const Incident& incident,
                                     int64_t listing_time_ns, const store::MdsClient& client) {
  std::vector<const LostInode*> inodes;
  for (const Match& match : matches) {
    if (!match.has_inode && match.lost->ancestors) inodes.push_back(match.lost);
  }
  std::set<uint64_t> moved;
  for_each_prior_backtrace(incident, inodes, [&](const LostInode& lost, const cephfs::Backtrace& backtrace) {
    const std::vector<uint64_t>& ancestors = *lost.ancestors;
    std::filesystem::path path(lost.path);
    for (size_t index = 0; index < std::min(ancestors.size(), backtrace.ancestors.size());
         ++index, path = path.parent_path()) {
      const cephfs::Backpointer& entry = backtrace.ancestors[index];
      if (entry.parent == ancestors[index] && entry.name == path.filename()) continue;
      const std::optional<store::MdsInode> inode =
          client.open_inode(index == 0 ? lost.inode : ancestors[index - 1]);
      if (inode && inode->read_status(StatusFields::kAll).ctime_ns > listing_time_ns)
        moved.insert(lost.inode);
    }
  });
  return moved;
}

class MatchChecker {
 public:
  MatchChecker(const LostInodes& inodes, std::span<const BackupEvidence> backups,
               const store::MdsClient& client, int64_t listing_time_ns, bool has_no_acls,
               std::set<uint64_t> moved_inodes)
      : inodes_(inodes),
        backups_(backups),
        client_(client),
        acl_traces_(inodes, client),
        listing_time_ns_(listing_time_ns),
        has_no_acls_(has_no_acls),
        moved_inodes_(std::move(moved_inodes)) {}

  uint64_t count_possible_masks() const { return possible_mask_count_; }

  Decisions::mapped_type check_match(const Match& match) const {
    const LostInode& lost = *match.lost;
    if (match.has_conflict) return Reason::kConflictingLines;
    // The repair has set the btime to the newest mtime of the inode's objects.
    const bool is_unwritten = lost.status.btime_ns != 0 && lost.status.btime_ns <= listing_time_ns_;
    if (!match.has_inode && !is_unwritten && !has_older_entry(lost)) return Reason::kNewerThanListing;
    if (moved_inodes_.contains(lost.inode)) return Reason::kNewerThanListing;
    if (!match.has_same_name && !match.has_same_parent) return Reason::kOtherInode;
    Proposal proposal{match.attributes, fmt::format("line {}", match.line_number)};
    Attributes& attributes = proposal.attributes;
    // Its backtrace predates the listing, so the repaired path may be a former one that admits more users.
    if (!match.has_same_parent && is_unwritten) {
      attributes.permissions &= ~(S_IRWXG | S_IRWXO);
      proposal.detail += "; owner-only, since the listing has it in another directory";
    }
    // Both times are 0 for a directory whose fnode records no change of its entries.
    const bool is_mtime_replaceable =
        lost.status.mtime_ns == lost.status.btime_ns ||
        std::ranges::any_of(lost.list_effective_records(), [&](const ChangeRecord* record) {
          return record->planned.mtime_ns == lost.status.mtime_ns;
        });
    if (lost.status.btime_ns > listing_time_ns_ || !is_mtime_replaceable) attributes.mtime_ns.reset();
    if (S_ISLNK(match.mode.file_type) && !attributes.symlink_target.empty() && lost.can_become_symlink())
      return proposal;
    if (match.mode.file_type != 0 && match.mode.file_type != lost.file_type) return Reason::kOtherType;
    attributes.symlink_target.clear();
    const bool may_be_symlink = S_ISREG(lost.file_type) && lost.status.size == 0;
    if (match.mode.file_type == 0 && may_be_symlink && attributes.permissions == ACCESSPERMS) {
      attributes.permissions = S_IRUSR | S_IWUSR;
      proposal.detail += "; owner-only, since mode 0777 may be a symlink's";
    }
    restrict_group_bits(match, proposal);
    return proposal;
  }

 private:
  // Returns what the newest backup with the inode has, or else what an earlier command has restored.
  std::optional<Attributes> find_saved_attributes(const LostInode& lost) const {
    for (const BackupEvidence& backup : backups_) {
      if (const backup::InodeRecord* record = backup.find_record(lost.inode))
        return backup.is_same_inode(lost, *record, client_) ? std::optional(get_attributes(*record))
                                                            : std::nullopt;
    }
    const std::vector<const ChangeRecord*> records = lost.list_effective_records();
    return records.empty() || records.back()->is_guess ? std::nullopt
                                                       : std::optional(records.back()->planned);
  }

  // A rename or a link sets the ctime, so an intact entry with an older one was already in the directory.
  bool has_older_entry(const LostInode& lost) const {
    const std::optional<store::MdsInode> directory =
        lost.is_directory() ? client_.open_inode(lost.inode) : std::nullopt;
    if (!directory) return false;
    bool is_found = false;
    size_t entry_count = 0;
    directory->for_each_entry(StatusFields::kAll, [&](const InodeStatus& entry) {
      is_found = !inodes_.contains(entry.inode) && entry.ctime_ns != 0 && entry.ctime_ns <= listing_time_ns_;
      return !is_found && ++entry_count < kMaxSampledEntryCount;
    });
    return is_found;
  }

  // With an ACL, a mode's group bits are the mask, which may exceed what the owning group had.
  void restrict_group_bits(const Match& match, Proposal& proposal) const {
    Attributes& attributes = proposal.attributes;
    uint32_t& permissions = attributes.permissions;
    const uint32_t listed_permissions = permissions;
    if (!attributes.access_acl.empty() || (match.shows_acl && !match.mode.has_acl)) return;
    const std::optional<Attributes> saved = find_saved_attributes(*match.lost);
    if (saved && !has_no_acls_ && saved->has_same_ownership(attributes) &&
        (saved->has_acl() || !match.mode.has_acl)) {
      attributes.access_acl = saved->access_acl;
      attributes.default_acl = saved->default_acl;
    } else if (match.mode.has_acl) {
      permissions &= ~(S_IRWXG | S_IRWXO);
    } else if ((permissions & (S_IRWXG | S_IRWXO)) != 0) {
      permissions = restrict_permissions(permissions, saved && !saved->access_acl.empty()
                                                          ? saved->access_acl
                                                          : acl_traces_.find_acl(*match.lost));
      const uint32_t possible_mask =
          has_no_acls_ ? 0 : permissions & S_IRWXG & ~((permissions & S_IRWXO) << 3);
      permissions &= ~possible_mask;
      possible_mask_count_ += possible_mask != 0 ? 1 : 0;
    }
    if (permissions != listed_permissions)
      proposal.detail +=
          fmt::format("; less than mode {:04o}, since the listing lacks its ACL", listed_permissions);
  }

  const LostInodes& inodes_;
  std::span<const BackupEvidence> backups_;
  const store::MdsClient& client_;
  AclTraces acl_traces_;
  int64_t listing_time_ns_;
  bool has_no_acls_;
  std::set<uint64_t> moved_inodes_;
  mutable std::atomic<uint64_t> possible_mask_count_ = 0;
};

bool is_locked(const Match& match) { return match.lost->are_repair_defaults(match.attributes); }

bool repeats_repair(const Match& match) {
  return is_locked(match) ||
         (match.lost->state == LostInode::kGuessed && match.attributes.has_same_access(match.lost->current));
}

// One line, or a few among many, may close an inode on purpose.
bool is_of_repaired_tree(const std::vector<Match>& matches) {
  return std::ranges::count_if(matches, is_locked) > 1 &&
         std::cmp_greater(2 * std::ranges::count_if(matches, repeats_repair), matches.size());
}

int64_t read_file_mtime(const std::string& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) {
    throw Error(fmt::format("cannot read {}: {}", escape_name(path), std::generic_category().message(errno)),
                ExitCode::kUsage);
  }
  if (!S_ISREG(status.st_mode))
    throw Error(fmt::format("{} is no regular file, so it needs --listing-time", escape_name(path)),
                ExitCode::kUsage);
  return absl::ToUnixNanos(absl::TimeFromTimespec(status.st_mtim));
}

class ListingSource : public AttributeSource {
 public:
  ListingSource(ListingOptions options, const Incident& incident, std::span<BackupEvidence> backups)
      : options_(std::move(options)),
        incident_(incident),
        backups_(backups),
        time_ns_(options_.time_ns ? *options_.time_ns : read_file_mtime(options_.path)) {}

  std::string describe_origin() const override {
    const absl::Time time = absl::FromUnixNanos(time_ns_);
    return fmt::format("the listing {} of {}, {:.1f} days old by {}", escape_name(options_.path),
                       absl::FormatTime("%Y-%m-%d %H:%M:%S %z", time, absl::LocalTimeZone()),
                       absl::FDivDuration(absl::Now() - time, absl::Hours(24)),
                       options_.time_ns ? "--listing-time" : "its mtime (a copy needs --listing-time)");
  }

  bool is_guess() const override { return false; }

  Decisions decide_attributes(const LostInodes& inodes, const ParallelMds& mds) const override {
    Decisions decisions;
    LineMatcher matcher(inodes, options_.prefix, decisions);
    read_listing(options_.path, [&](const ListingEntry& entry) {
      mds.check_interruption();
      matcher.add_entry(entry);
    });
    std::vector<Match> matches = matcher.take_matches();
    const int64_t job_start_time_ns = incident_.get_start_time_ns().value_or(0);
    const std::set<uint64_t> outdated =
        find_outdated_directories(matcher.get_listed_ancestors(), time_ns_, job_start_time_ns, mds);
    const bool shows_repair = time_ns_ > job_start_time_ns && is_of_repaired_tree(matches);
    std::erase_if(matches, [&](const Match& match) {
      if (!match.lost->accepts_proposal(/*is_guess=*/false)) return true;
      const bool is_outdated = match.lost->ancestors &&
                               std::ranges::any_of(*match.lost->ancestors,
                                                   [&](uint64_t inode) { return outdated.contains(inode); });
      if (!is_outdated && !(shows_repair && repeats_repair(match))) return false;
      decisions[match.lost->inode] = is_outdated ? Reason::kUpdateLost : Reason::kListedAsLocked;
      return true;
    });
    std::vector<uint64_t> numbers;
    for (const Match& match : matches) decisions[numbers.emplace_back(match.lost->inode)];
    for (BackupEvidence& backup : backups_) backup.load_records(numbers);
    const MatchChecker checker(inodes, backups_, mds.client, time_ns_, options_.has_no_acls,
                               find_moved_inodes(matches, incident_, time_ns_, mds.client));
    mds.for_each_index(matches.size(), [&](size_t index) {
      const Match& match = matches[index];
      Decisions::mapped_type& decision = decisions.at(match.lost->inode) = Reason::kMdsError;
      try_mds_calls(match.lost->path, [&] { decision = checker.check_match(match); });
    });
    if (const uint64_t count = checker.count_possible_masks(); count > 0) {
      spdlog::warn(
          "{} modes lose group bits that may be an ACL's mask; if the site has no ACLs, add "
          "--listing-without-acls",
          count);
    }
    return decisions;
  }

 private:
  ListingOptions options_;
  const Incident& incident_;
  std::span<BackupEvidence> backups_;
  int64_t time_ns_;
};

}  // namespace

std::unique_ptr<AttributeSource> make_listing_source(ListingOptions options, const Incident& incident,
                                                     std::span<BackupEvidence> backups) {
  return std::make_unique<ListingSource>(std::move(options), incident, backups);
}

}  // namespace nsrebuild::restore
