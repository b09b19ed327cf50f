// Chooses the view in which a directory is read. This base class shows the stored objects. Thread-safe.
#pragma once

#include <chrono>
#include <map>

#include "engine/runtime.h"
#include "tree/dirfrag_reader.h"
#include "tree/node.h"

namespace nsrebuild::tree {

// How long cached state is used without a new read, where another process can change it.
constexpr std::chrono::seconds kCacheTimeout{1};

enum class ViewKind : uint8_t {
  kBeforePlan,  // The stored objects, or a replaced plan's view. Unchanged until a plan is committed.
  kPrior,       // The stored objects overlaid with the plan's prior values, until the directory is published.
  kCurrent,     // The stored objects, which only a read-write mount changes.
};

struct View {
  ViewKind kind = ViewKind::kCurrent;
  InodeNumber directory = 0;
  cephfs::FragTree frag_tree;
  uint8_t dir_hash = 0;

  cephfs::Frag find_frag(std::string_view name) const {
    return frag_tree.splits.empty() ? cephfs::Frag{}
                                    : frag_tree.find_leaf(cephfs::hash_dentry_name(dir_hash, name));
  }
};

// The values that publication overwrites in one object; std::nullopt is absence.
struct PriorValues {
  bool exists = false;
  std::optional<std::string> data;         // Set if it changes.
  std::optional<std::string> omap_header;  // Set if it changes.
  std::map<std::string, std::optional<std::string>> omap;
};

class ViewResolver {
 public:
  explicit ViewResolver(store::PoolId metadata_pool) : metadata_pool_(metadata_pool) {}
  virtual ~ViewResolver() = default;

  virtual ViewKind get_view_kind(InodeNumber /*directory*/) { return ViewKind::kCurrent; }
  virtual View get_view(const Node& directory) {
    return {get_view_kind(directory.inode), directory.inode, directory.directory->frag_tree,
            directory.directory->inode.dir_hash};
  }
  // Whether reads that completed before this call belong to the view.
  virtual bool confirm_view(ViewKind /*kind*/, InodeNumber /*directory*/) { return true; }

  // Whether a view of `kind` can differ from the stored objects.
  virtual bool has_overlay(ViewKind /*kind*/) const { return false; }
  // Returns null unless a plan that a view of `kind` omits changes `object`, which is
  // `<inode>.<index>[.inode]`.
  virtual std::shared_ptr<const PriorValues> find_prior_values(ViewKind /*kind*/,
                                                               const store::ObjectId& /*object*/,
                                                               InodeNumber /*inode*/) {
    return nullptr;
  }
  virtual store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag) {
    return get_dirfrag_object(metadata_pool_, {directory, frag});
  }
  virtual engine::Runtime& get_runtime() const { return engine::get_system_runtime(); }
  virtual bool has_plan() { return false; }

 private:
  store::PoolId metadata_pool_;
};

}  // namespace nsrebuild::tree
