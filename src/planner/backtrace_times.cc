#include "planner/backtrace_times.h"

#include <absl/algorithm/container.h>

#include "planner/dirfrag_reader.h"
#include "planner/verify_claims.h"

namespace nsrebuild::planner {
namespace {

bool is_backtrace(const merge::Contender& contender) {
  return !contender.rename_stamp && contender.claim.source >= merge::Source::kOwnBacktrace;
}

bool competes_with_peer_rename(const merge::NameContest& contest, const merge::Contender& contender) {
  return is_backtrace(contender) && absl::c_any_of(contest.contenders, [](const merge::Contender& other) {
           return other.rename_stamp.has_value();
         });
}

// Whether `contender` is a backtrace with a higher version than a contender that has_later_backtrace() reads.
bool beats_comparable_contender(const merge::NameContest& contest, const merge::Contender& contender) {
  return merge::find_outdating_time(contest, contender) != cephfs::Time{} ||
         (is_backtrace(contender) && absl::c_any_of(contest.contenders, [&](const merge::Contender& other) {
            return is_backtrace(other) && other.claim.version < contender.claim.version;
          }));
}

// Whether `contender` is a backtrace that beats a hard link, with a version that `leaf` has not reached.
bool beats_link_beyond_leaf(const merge::NameContest& contest, const merge::Contender& contender,
                            const std::optional<StoredLeaf>& leaf) {
  return leaf && is_backtrace(contender) && contender.claim.version > leaf->fnode_version &&
         absl::c_any_of(contest.contenders, [&](const merge::Contender& other) {
           return other.is_remote && !other.rename_stamp && other.claim.version < contender.claim.version;
         });
}

cephfs::InodeNumber get_backtrace_owner(const merge::Contender& contender) {
  return contender.claim.source == merge::Source::kDescendantBacktrace ? contender.claim.source_object
                                                                       : contender.inode;
}

// What the objects with the backtrace of a contender say about its age.
struct BacktraceAge {
  cephfs::Time mtime;
  bool has_client_write = false;
  uint64_t parent_version =
      0;  // Of the parent's inode, if a backtrace has the contender's link and a further entry.
};

class AgeReader {
 public:
  explicit AgeReader(const merge::Settings& settings) : pools_(settings.data_pools) {
    pools_.push_back(settings.metadata_pool);
  }

  void request_age(const merge::Contender& contender) {
    for (const store::PoolId pool : pools_) {
      store::ReadRequest& request = reads_.get_request(get_object(pool, contender));
      request.xattrs = request.truncate_sequence = true;
    }
  }
  void request_leaf(const StoredLeaf& leaf) { reads_.get_request(leaf.object).truncate_sequence = true; }
  void read_ages(store::ObjectReader& reader) { reads_.execute(reader); }

  BacktraceAge get_age(const merge::Contender& contender) const {
    BacktraceAge age;
    for (const store::PoolId pool : pools_) {
      const store::ReadResult& object = reads_.get_result(get_object(pool, contender));
      age.mtime = std::max(age.mtime, merge::make_time(object.mtime_ns));
      age.has_client_write |= object.writer_id != 0;
      const std::vector<cephfs::BackpointerView> links = decode_links(object, get_backtrace_owner(contender));
      for (size_t index = 1; index < links.size(); ++index) {
        if (links[index - 1].parent == contender.claim.parent &&
            links[index - 1].name == contender.claim.name)
          age.parent_version = std::max(age.parent_version, links[index].version);
      }
    }
    return age;
  }

  // Returns 0 unless an MDS is the last writer of `leaf`. A tool that restores an earlier copy sets the
  // mtime.
  cephfs::Time get_commit_time(const StoredLeaf& leaf) const {
    const store::ReadResult& object = reads_.get_result(leaf.object);
    return object.writer_id == 0 && !object.is_writer_unknown ? merge::make_time(object.mtime_ns)
                                                              : cephfs::Time{};
  }

 private:
  static store::ObjectId get_object(store::PoolId pool, const merge::Contender& contender) {
    return {pool, "", cephfs::format_object_name(get_backtrace_owner(contender), 0)};
  }

  std::vector<store::PoolId> pools_;
  ReadBatch reads_;
};

// Whether an MDS has written the backtrace of a contender, at the same name, later than `age`
// both by its mtime and by its version of the parent. The loss of a dirfrag does not restart that version.
bool has_later_backtrace(const merge::NameContest& contest, const BacktraceAge& age, const AgeReader& ages) {
  return age.parent_version != 0 && absl::c_any_of(contest.contenders, [&](const merge::Contender& other) {
           if (other.ctime == cephfs::Time{} && !is_backtrace(other)) return false;
           const BacktraceAge other_age = ages.get_age(other);
           return !other_age.has_client_write && other_age.parent_version > age.parent_version &&
                  other_age.mtime > age.mtime;
         });
}

}  // namespace

void mark_outdated_backtraces(std::span<const LeafContest> contests, const merge::Settings& settings,
                              store::ObjectReader& reader) {
  AgeReader ages(settings);
  std::vector<std::pair<const LeafContest*, merge::Contender*>> candidates;
  for (const LeafContest& entry : contests) {
    const auto& [contest, leaf] = entry;
    for (merge::Contender& contender : contest->contenders) {
      if (beats_link_beyond_leaf(*contest, contender, leaf)) {
        ages.request_leaf(*leaf);
      } else if (!beats_comparable_contender(*contest, contender) &&
                 !competes_with_peer_rename(*contest, contender)) {
        continue;
      }
      candidates.emplace_back(&entry, &contender);
      ages.request_age(contender);
    }
    if (candidates.empty() || candidates.back().first != &entry) continue;
    for (const merge::Contender& other : contest->contenders) {
      if (other.ctime != cephfs::Time{} || is_backtrace(other)) ages.request_age(other);
    }
  }
  if (candidates.empty()) return;
  ages.read_ages(reader);
  for (const auto& [entry, contender] : candidates) {
    const auto& [contest, leaf] = *entry;
    const BacktraceAge age = ages.get_age(*contender);
    cephfs::Time outdating_time = merge::find_outdating_time(*contest, *contender);
    // A hard link has no ctime. An MDS that stores a dirfrag below an earlier backtrace's version has
    // restarted it, or has found an earlier copy, whose entries last changed before that backtrace.
    if (beats_link_beyond_leaf(*contest, *contender, leaf))
      outdating_time = std::max(outdating_time, std::min(ages.get_commit_time(*leaf), contest->stored_mtime));
    // After a lost rename, a backtrace may be the only record of the newest name. A repair tool can write one
    // without raising the mtime.
    const bool is_dated =
        age.mtime != cephfs::Time{} && (settings.incomplete_journal_ranks.empty() || !age.has_client_write);
    contender->is_outdated =
        (is_dated && age.mtime < outdating_time) ||
        (beats_comparable_contender(*contest, *contender) && has_later_backtrace(*contest, age, ages));
    if (competes_with_peer_rename(*contest, *contender))
      contest->stored_mtime = std::max(contest->stored_mtime, age.mtime);
  }
}

}  // namespace nsrebuild::planner
