// Matches the lines of a listing with the lost inodes: see journal/listing-matching.md.
#include <absl/time/clock.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <climits>
#include <system_error>
#include <unordered_map>

#include "base/path.h"
#include "base/text.h"
#include "restore/acl.h"
#include "restore/acl_traces.h"
#include "restore/attribute_source.h"
#include "restore/listing_reader.h"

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
};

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
    for (const auto& [number, lost] : inodes) inodes_by_path_.emplace(lost.path, &lost);
  }

  void add_entry(const ListingEntry& entry) {
    if (entry.inode && !entry.path.empty() && !is_within_subtree(entry.path, prefix_)) {
      // Another filesystem has the same inode numbers.
      has_foreign_line_ = true;
      return;
    }
    const LostInode* at_path = find_by_path(entry.path, prefix_);
    const LostInode* lost = at_path;
    if (entry.inode) {
      const auto found = inodes_.find(*entry.inode);
      lost = found == inodes_.end() ? nullptr : &found->second;
      if (at_path != nullptr && at_path != lost) decisions_[at_path->inode] = Reason::kOtherInode;
    }
    if (lost != nullptr) return add_match(parse_match(entry, *lost));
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
    return matches;
  }

 private:
  const LostInode* find_by_path(std::string_view path, std::string_view prefix) const {
    if (path.empty() || !is_within_subtree(path, prefix)) return nullptr;
    if (prefix != "/") path = path == prefix ? "/" : path.substr(prefix.size());
    const auto found = inodes_by_path_.find(path);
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
    stored.has_conflict |= !stored.attributes.has_same_access(match.attributes) ||
                           stored.mode.has_acl != match.mode.has_acl ||
                           stored.attributes.symlink_target != match.attributes.symlink_target;
  }

  const LostInodes& inodes_;
  std::string prefix_;
  Decisions& decisions_;
  std::unordered_map<std::string_view, const LostInode*> inodes_by_path_;
  std::map<uint64_t, Match> matches_;
  std::string likely_prefix_;
  bool has_foreign_line_ = false;
};

class MatchChecker {
 public:
  MatchChecker(const LostInodes& inodes, const BackupEvidence* backup, const store::MdsClient& client,
               int64_t listing_time_ns)
      : inodes_(inodes),
        client_(client),
        acl_traces_(inodes, backup, client),
        listing_time_ns_(listing_time_ns) {}

  Decisions::mapped_type check_match(const Match& match) const {
    const LostInode& lost = *match.lost;
    if (match.has_conflict) return Reason::kConflictingLines;
    // The repair has set the btime to the newest mtime of the inode's objects.
    const bool is_unwritten = lost.status.btime_ns != 0 && lost.status.btime_ns <= listing_time_ns_;
    if (!match.has_inode && !is_unwritten && !has_older_entry(lost)) return Reason::kNewerThanListing;
    Proposal proposal{match.attributes, fmt::format("line {}", match.line_number)};
    Attributes& attributes = proposal.attributes;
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
    uint32_t& permissions = proposal.attributes.permissions;
    const uint32_t listed_permissions = permissions;
    if (!proposal.attributes.access_acl.empty() || (permissions & (S_IRWXG | S_IRWXO)) == 0) return;
    if (match.mode.has_acl) {
      permissions &= ~(S_IRWXG | S_IRWXO);
    } else if (!match.shows_acl) {
      permissions = restrict_permissions(permissions, acl_traces_.find_acl(*match.lost));
    }
    if (permissions != listed_permissions)
      proposal.detail +=
          fmt::format("; less than mode {:04o}, since the listing lacks its ACL", listed_permissions);
  }

  const LostInodes& inodes_;
  const store::MdsClient& client_;
  AclTraces acl_traces_;
  int64_t listing_time_ns_;
};

bool is_locked(const Match& match) { return match.lost->are_repair_defaults(match.attributes); }

// The few lines that an operator writes, or a copy of an older listing, may close an inode on purpose.
bool are_mostly_locked(const std::vector<Match>& matches) {
  constexpr size_t kMinLockedCount = 10;
  return std::cmp_greater_equal(std::ranges::count_if(matches, is_locked),
                                std::max(kMinLockedCount, matches.size() / 2));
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
  ListingSource(ListingOptions options, BackupEvidence* backup)
      : options_(std::move(options)),
        backup_(backup),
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
    const bool shows_repair = time_ns_ > options_.job_start_time_ns && are_mostly_locked(matches);
    std::erase_if(matches, [&](const Match& match) {
      if (!match.lost->accepts_proposal(/*is_guess=*/false)) return true;
      if (!shows_repair || !is_locked(match)) return false;
      decisions[match.lost->inode] = Reason::kListedAsLocked;
      return true;
    });
    std::vector<uint64_t> numbers;
    for (const Match& match : matches) decisions[numbers.emplace_back(match.lost->inode)];
    if (backup_ != nullptr) backup_->load_records(std::move(numbers));
    const MatchChecker checker(inodes, backup_, mds.client, time_ns_);
    mds.for_each_index(matches.size(), [&](size_t index) {
      const Match& match = matches[index];
      Decisions::mapped_type& decision = decisions.at(match.lost->inode) = Reason::kMdsError;
      try_mds_calls(match.lost->path, [&] { decision = checker.check_match(match); });
    });
    return decisions;
  }

 private:
  ListingOptions options_;
  BackupEvidence* backup_;
  int64_t time_ns_;
};

}  // namespace

std::unique_ptr<AttributeSource> make_listing_source(ListingOptions options, BackupEvidence* backup) {
  return std::make_unique<ListingSource>(std::move(options), backup);
}

}  // namespace nsrebuild::restore
