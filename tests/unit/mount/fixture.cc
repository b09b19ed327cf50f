#include "tests/unit/mount/fixture.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fmt/format.h>

#include "mount/errno_error.h"
#include "planner/dirfrag_reader.h"

namespace nsrebuild::mount::test {
namespace {

constexpr store::PoolId kMetadataPool = 1;

using Counts = std::array<int64_t, 3>;

Counts get_counts(const cephfs::NestStat& stat) {
  return {stat.byte_count, stat.file_count, stat.subdirectory_count};
}
Counts get_counts(const cephfs::FragStat& stat) { return {0, stat.file_count, stat.subdirectory_count}; }

void add_counts(Counts& total, const Counts& counts) {
  for (size_t index = 0; index < total.size(); ++index) total[index] += counts[index];
}

class Scrub {
 public:
  explicit Scrub(store::ObjectReader& store) : store_(store) {}

  void check_directory(const cephfs::InodeStore& directory) {
    const cephfs::Inode& inode = directory.inode;
    Counts dirstat{};
    Counts rstat{0, 0, 1};
    for (const cephfs::Frag frag : directory.frag_tree.get_leaves()) {
      const cephfs::Fnode fnode = check_fragment(inode.number, frag);
      add_counts(dirstat, get_counts(fnode.fragstat));
      add_counts(rstat, get_counts(fnode.rstat));
      require(fnode.fragstat.mtime <= inode.dirstat.mtime && fnode.rstat.ctime <= inode.rstat.ctime, "times",
              inode.number);
    }
    require(dirstat == get_counts(inode.dirstat), "dirstat", inode.number);
    require(rstat == get_counts(inode.rstat) && inode.rstat == inode.accounted_rstat, "rstat", inode.number);
  }

  std::vector<std::string> problems;

 private:
  void require(bool condition, std::string_view subject, InodeNumber inode) {
    if (!condition) problems.push_back(fmt::format("{} of {:x}", subject, inode));
  }

  cephfs::Fnode check_fragment(InodeNumber directory, cephfs::Frag frag) {
    store::ReadRequest request{.object = planner::get_dirfrag_object(kMetadataPool, {directory, frag}),
                               .omap_header = true,
                               .omap_range = store::OmapRange{}};
    Counts fragstat{};
    Counts rstat{};
    store::ReadResult page;
    do {
      page = store_.read_object(request);
      for (const auto& [key, value] : page.omap) {
        request.omap_range->start_after = key;
        const cephfs::Dentry dentry = cephfs::decode_dentry(value);
        ++fragstat[dentry.is_primary() && dentry.store.inode.is_directory() ? 2 : 1];
        if (!dentry.is_primary()) continue;
        add_counts(rstat, get_counts(dentry.store.inode.accounted_rstat));
        check_primary(directory, cephfs::parse_dentry_key(key)->name, dentry.store);
      }
    } while (page.has_more_omap);
    cephfs::Fnode fnode = cephfs::decode_fnode(page.omap_header);
    require(fragstat == get_counts(fnode.fragstat) && rstat == get_counts(fnode.rstat), "fnode", directory);
    require(fnode.fragstat == fnode.accounted_fragstat && fnode.rstat == fnode.accounted_rstat, "accounting",
            directory);
    return fnode;
  }

  void check_primary(InodeNumber directory, std::string_view name, const cephfs::InodeStore& store) {
    const cephfs::Inode& inode = store.inode;
    if (!inodes_.insert(inode.number).second) return require(false, "second primary", inode.number);
    const store::PoolId pool = inode.is_directory() ? kMetadataPool : inode.layout.pool;
    store::ReadResult result = store_.read_object(
        {.object = {pool, "", cephfs::format_object_name(inode.number, 0)}, .xattrs = true});
    const cephfs::Backpointer link = cephfs::decode_backtrace(result.xattrs["parent"]).ancestors.at(0);
    require(link.parent == directory && link.name == name && link.version <= inode.version, "backtrace",
            inode.number);
    if (inode.is_directory()) return check_directory(store);
    require(get_counts(inode.rstat) == Counts{static_cast<int64_t>(inode.size), 1, 0}, "rstat", inode.number);
  }

  store::ObjectReader& store_;
  std::set<InodeNumber> inodes_;
};

}  // namespace

std::vector<store::WriteResult> HookedStore::write_batch(std::span<const store::WriteRequest> requests) {
  std::vector<store::WriteResult> results;
  for (const store::WriteRequest& request : requests) {
    if (before_write) before_write(request);
    results.push_back(get_target().write_object(request));
  }
  return results;
}

int get_errno(const std::function<void()>& operation) {
  try {
    operation();
    return 0;
  } catch (const ErrnoError& error) {
    return error.code().value();
  }
}

std::optional<Names> list_names(Filesystem& filesystem, InodeNumber directory) {
  Names names;
  const int error_number = get_errno([&] {
    filesystem.list_directory(directory).read_entries(0, [&](const ListedEntry& entry, uint64_t) {
      EXPECT_TRUE(names.emplace(entry.name, entry.inode).second) << entry.name;
      return true;
    });
  });
  if (error_number == EIO) return std::nullopt;
  EXPECT_EQ(names.erase(".") + names.erase(".."), 2);
  return names;
}

Listings list_tree(Filesystem& filesystem) {
  Listings listings;
  for (std::vector<InodeNumber> stack{cephfs::kRootInode}; !stack.empty();) {
    const InodeNumber directory = stack.back();
    stack.pop_back();
    const auto [listing, is_new] = listings.emplace(directory, list_names(filesystem, directory));
    if (!is_new || !listing->second) continue;
    for (const auto& [name, inode] : *listing->second) {
      const Entry entry = filesystem.lookup_entry(directory, name);
      // A publication between the listing and the lookup may have given the name to another inode.
      if (entry.store.inode.number != inode) {
        EXPECT_EQ(list_names(filesystem, directory).value().at(name), entry.store.inode.number);
        continue;
      }
      if (entry.store.inode.is_directory()) stack.push_back(inode);
    }
  }
  return listings;
}

InodeNumber resolve_path(Filesystem& filesystem, const std::string& path) {
  InodeNumber inode = cephfs::kRootInode;
  for (const auto name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    inode = filesystem.lookup_entry(inode, {name.data(), name.size()}).store.inode.number;
  }
  return inode;
}

InodeNumber write_file(Filesystem& filesystem, InodeNumber directory, const std::string& name,
                       std::string_view content) {
  const InodeNumber inode = filesystem.create_inode(directory, name, S_IFREG | 0644, {}).store.inode.number;
  const std::unique_ptr<FileHandle> handle = filesystem.open_file(inode, true);
  filesystem.write_file(*handle, 0, content);
  handle->file->flush_writes();
  return inode;
}

std::string read_file(Filesystem& filesystem, InodeNumber inode) {
  const std::unique_ptr<FileHandle> handle = filesystem.open_file(inode, false);
  std::string content;
  for (;;) {
    const FileSlice slice = filesystem.read_file(*handle, content.size(), 100'000);
    if (slice.bytes.empty()) return content;
    content += slice.bytes;
  }
}

std::vector<std::string> scrub_store(store::ObjectReader& store) {
  Scrub scrub(store);
  for (const InodeNumber inode : {cephfs::kRootInode, cephfs::get_mdsdir_inode(0)}) {
    const store::ReadRequest request{get_base_inode_object(kMetadataPool, inode), store::ByteRange{}};
    scrub.check_directory(cephfs::decode_base_inode(store.read_object(request).data));
  }
  return scrub.problems;
}

}  // namespace nsrebuild::mount::test
