// Checks that the dirfrags which a backup has read cover each directory. A split or a merge replaces objects
// while the pool is listed, so a directory with a gap is read again by name.
#include <dirent.h>

#include <set>

#include "backup/tasks.h"
#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "evidence/records.h"

namespace nsrebuild::backup {
namespace {

using cephfs::Frag;

constexpr uint32_t kHashCount = uint32_t{1} << cephfs::kFragHashBits;
// The reads of one search are not atomic, so they can miss both the old and the new object of a split.
constexpr uint32_t kMaxAttemptCount = 3;

struct DirectoryState {
  InodeNumber inode = 0;
  std::vector<Frag> frags;  // Those that have been read.
  std::vector<DirectoryDentry> dentries;
  bool has_stored_dentry = false;
  bool was_uncovered = false;
  bool needs_no_dirfrag = false;  // It is deleted, or a journal has all its entries.

  const DirectoryDentry& get_newest_dentry() const {
    return *std::ranges::max_element(dentries, {}, &DirectoryDentry::version);
  }

  // Returns the lowest hash that `frags` lack, or kHashCount.
  uint32_t find_gap() {
    std::ranges::sort(frags);
    uint32_t hash = 0;
    for (const Frag frag : frags) {
      if (frag.get_prefix() <= hash)
        hash = std::max(hash, frag.get_prefix() + (kHashCount >> frag.get_bits()));
    }
    return hash;
  }
};

class CoverageChecker {
 public:
  explicit CoverageChecker(engine::TaskContext& context)
      : context_(context),
        pool_(deserialize<store::PoolId>(context.get_stage_parameters())),
        coverage_(context, kCoverageDataset),
        journals_(context, Dataset<evidence::Evidence>(evidence::kEvidenceDataset)) {}

  void check_directories(std::span<const uint64_t> keys) {
    std::vector<DirectoryState> states;
    for (const uint64_t key : keys) {
      DirectoryState state = read_state(key);
      if (state.dentries.empty() || state.needs_no_dirfrag || state.find_gap() == kHashCount ||
          cephfs::is_private_directory(state.inode) ||
          cephfs::is_private_directory(state.get_newest_dentry().name.parent))
        continue;
      states.push_back(std::move(state));
    }
    remove_unlinked_directories(states);
    for (DirectoryState& state : states) check_directory(state);
  }

 private:
  // After an export, only the importer's journal has the removal of a dentry that is still stored.
  void remove_unlinked_directories(std::vector<DirectoryState>& states) {
    if (states.empty()) return;
    std::set<uint64_t> keys;
    std::map<DentryName, uint64_t> versions;
    for (const DirectoryState& state : states) {
      const DentryName& name = state.get_newest_dentry().name;
      keys.insert(evidence::get_inode_key(name.parent));
      versions.try_emplace(name);
    }
    context_.open_table(Dataset<evidence::Evidence>(evidence::kEvidenceDataset))
        ->lookup_records(std::vector(keys.begin(), keys.end()),
                         [&](uint64_t key, const evidence::Evidence& record) {
                           const auto* change = std::get_if<evidence::JournalNull>(&record);
                           if (change == nullptr) return;
                           if (const auto found = versions.find({evidence::get_key_inode(key), change->name});
                               found != versions.end())
                             found->second = std::max(found->second, change->version);
                         });
    std::erase_if(states, [&](const DirectoryState& state) {
      return versions.at(state.get_newest_dentry().name) > state.get_newest_dentry().version;
    });
  }

  void check_directory(DirectoryState& state) {
    // The root frag's object outlives a split, so one read spares most deleted directories the search.
    const bool has_object =
        !state.frags.empty() ||
        context_.get_store().read_object({{pool_, "", cephfs::format_object_name(state.inode, 0)}}).exists;
    if (!has_object && !state.has_stored_dentry) return;
    const bool is_covered = has_object && read_missing_dirfrags(state);
    const auto is_linked = [&](const DirectoryDentry& dentry) { return is_stored(dentry.name, state.inode); };
    if (is_covered || !state.was_uncovered) {
      // It may be newer than the journals' last pass, or deleted since. The next round decides that.
      if (!is_covered)
        context_.get_output(kCoverageDataset)
            .append_record(evidence::get_inode_key(state.inode), Coverage{UncoveredMark{}});
      context_.add_counter(kRereadDirectoriesCounter, 1);
    } else if (std::ranges::any_of(state.dentries, is_linked) &&
               (has_object || !read_missing_dirfrags(state))) {
      context_.add_counter(kDamagedDirectoriesCounter, 1);
    }
  }

  DirectoryState read_state(uint64_t key) {
    DirectoryState state{evidence::get_key_inode(key)};
    coverage_.read_group(key, [&](Coverage&& record) {
      if (const auto* frag = std::get_if<Frag>(&record)) state.frags.push_back(*frag);
      if (auto* dentry = std::get_if<DirectoryDentry>(&record)) state.dentries.push_back(std::move(*dentry));
      state.was_uncovered |= std::holds_alternative<UncoveredMark>(record);
    });
    state.has_stored_dentry = !state.dentries.empty();
    journals_.read_group(key, [&](evidence::Evidence&& record) {
      const auto* reference = std::get_if<evidence::ParentReference>(&record);
      state.needs_no_dirfrag |= std::holds_alternative<evidence::Deletion>(record) ||
                                (reference != nullptr && reference->is_complete);
      if (const auto* primary = std::get_if<evidence::JournalPrimary>(&record);
          primary != nullptr && primary->is_dirty && primary->summary.file_type == DT_DIR)
        state.dentries.push_back({{primary->parent, primary->name}, primary->summary.version});
    });
    return state;
  }

  // Reads each object that a dirfrag with `hash` can have. The index of a result is its frag's bit count.
  std::vector<store::ReadResult> read_candidates(InodeNumber directory, uint32_t hash,
                                                 store::ReadRequest request) const {
    std::vector<store::ReadRequest> requests;
    for (uint32_t bits = 0; bits <= cephfs::kFragHashBits; ++bits) {
      request.object = {pool_, "", cephfs::format_object_name(directory, get_frag(hash, bits).value)};
      requests.push_back(request);
    }
    return context_.get_store().read_batch(requests);
  }

  static Frag get_frag(uint32_t hash, uint32_t bits) {
    return Frag{}.get_child(hash & cephfs::kFragHashMask, cephfs::kFragHashBits).get_ancestor(bits);
  }

  // Returns false at the first hash that no readable dirfrag has.
  bool read_missing_dirfrags(DirectoryState& state) const {
    const InodeNumber directory = state.inode;
    for (uint32_t failure_count = 0; failure_count < kMaxAttemptCount;) {
      const uint32_t hash = state.find_gap();
      if (hash == kHashCount) return true;
      const std::vector<store::ReadResult> results = read_candidates(directory, hash, {.omap_header = true});
      for (uint32_t bits = 0; bits < results.size(); ++bits) {
        const cephfs::DirfragId dirfrag{directory, get_frag(hash, bits)};
        const std::string& header = results[bits].omap_header;
        if (evidence::try_decode_fnode(header) && read_dirfrag(context_, pool_, dirfrag, header))
          state.frags.push_back(dirfrag.frag);
      }
      failure_count = state.find_gap() == hash ? failure_count + 1 : 0;
    }
    return false;
  }

  // Whether a dirfrag still links `inode` at `name`. Otherwise it was deleted, and the journal trimmed.
  bool is_stored(const DentryName& name, InodeNumber inode) const {
    if (inode == cephfs::kRootInode) return true;
    for (const uint8_t dir_hash : {cephfs::kJenkinsDirHash, cephfs::kLinuxDirHash}) {
      for (const store::ReadResult& result :
           read_candidates(name.parent, cephfs::hash_dentry_name(dir_hash, name.name),
                           {.omap_keys = {cephfs::format_dentry_key(name.name)}})) {
        cephfs::Dentry dentry;
        if (!result.omap.empty() &&
            evidence::try_decode_dentry(result.omap.front().second, cephfs::kHeadSnapId, dentry) &&
            dentry.get_inode_number() == inode)
          return true;
      }
    }
    return false;
  }

  engine::TaskContext& context_;
  store::PoolId pool_;
  engine::GroupReader<Coverage> coverage_;
  engine::GroupReader<evidence::Evidence> journals_;
};

}  // namespace

void check_coverage(engine::TaskContext& context) {
  CoverageChecker checker(context);
  engine::for_each_key_batch(context, {kCoverageDataset, evidence::kEvidenceDataset},
                             [&](std::span<const uint64_t> keys) { checker.check_directories(keys); });
}

}  // namespace nsrebuild::backup
