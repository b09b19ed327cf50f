#include "mount/transaction.h"

#include <spdlog/spdlog.h>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"
#include "mount/errno_error.h"
#include "mount/orphan_copy.h"

namespace nsrebuild::mount {
namespace {

void account_inode(cephfs::Inode& inode) {
  if (!inode.is_directory()) inode.rstat.byte_count = static_cast<int64_t>(inode.size);
  inode.rstat.ctime = std::max(inode.rstat.ctime, inode.ctime);
  inode.accounted_rstat = inode.rstat;
}

bool needs_truncation(const std::optional<cephfs::Dentry>& dentry) {
  return dentry && dentry->is_primary() && dentry->store.inode.is_regular_file() &&
         dentry->store.inode.truncate_from != 0;
}

store::ReadRequest make_read_request(const WriteStep& step) {
  store::ReadRequest request{.object = step.object,
                             .xattrs = true,
                             .omap_header = step.omap_header.has_value(),
                             .omap_keys = step.remove_omap_keys};
  if (step.replace_data) request.data.emplace();
  for (const auto& [key, value] : step.set_omap) request.omap_keys.push_back(key);
  return request;
}

// `object` is the result of make_read_request.
bool is_step_applied(const WriteStep& step, const store::ReadResult& object) {
  return object.data == step.replace_data.value_or("") &&
         object.omap_header == step.omap_header.value_or("") &&
         std::map(object.omap.begin(), object.omap.end()) == step.set_omap &&
         std::includes(object.xattrs.begin(), object.xattrs.end(), step.set_xattrs.begin(),
                       step.set_xattrs.end());
}

// Returns whether the object has the step's contents afterwards.
bool apply_step(const job::FilesystemWriter& writer, const WriteStep& step) {
  const store::WriteRequest change{.object = step.object,
                                   .replace_data = step.replace_data,
                                   .set_xattrs = step.set_xattrs,
                                   .omap_header = step.omap_header,
                                   .remove_omap_keys = step.remove_omap_keys,
                                   .set_omap = step.set_omap,
                                   .ignores_full_flag = true};
  const bool has_guard = step.require_absent || step.require_version;
  if (step.require_version && writer.write_object({step.require_version, change})) return true;
  bool is_applied = false;
  writer.update_objects({make_read_request(step)}, [&](size_t /*index*/, const store::ReadResult& object) {
    const bool is_written =
        step.require_absent ? !object.exists || job::is_placeholder(object) : !has_guard && object.exists;
    is_applied = is_written || !has_guard || is_step_applied(step, object);
    return is_written ? std::optional(change) : std::nullopt;
  });
  return is_applied;
}

// Applies `step` to a dirfrag in which another program has changed other entries. Otherwise that program
// could leave an inode both linked and orphaned. Returns whether the step's entries are stored afterwards.
bool rebase_step(const job::FilesystemWriter& writer, const WriteStep& step,
                 const std::map<std::string, std::string>& prior_entries) {
  bool is_applied = false;
  const auto make_change = [&](size_t /*index*/,
                               const store::ReadResult& object) -> std::optional<store::WriteRequest> {
    const std::map stored_entries(object.omap.begin(), object.omap.end());
    std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(object.omap_header);
    is_applied = fnode && (stored_entries == step.set_omap || stored_entries == prior_entries);
    if (!is_applied || stored_entries == step.set_omap) return std::nullopt;
    for (const auto& [key, value] : prior_entries) count_dentry(*fnode, cephfs::decode_dentry(value), -1);
    for (const auto& [key, value] : step.set_omap) count_dentry(*fnode, cephfs::decode_dentry(value), 1);
    const cephfs::Fnode planned = cephfs::decode_fnode(step.omap_header.value());
    fnode->version = std::max(fnode->version + 1, planned.version);
    fnode->fragstat.mtime = std::max(fnode->fragstat.mtime, planned.fragstat.mtime);
    fnode->rstat.ctime = std::max(fnode->rstat.ctime, planned.rstat.ctime);
    return store::WriteRequest{.omap_header = cephfs::encode_fnode(*fnode),
                               .remove_omap_keys = step.remove_omap_keys,
                               .set_omap = step.set_omap,
                               .ignores_full_flag = true};
  };
  writer.update_objects({make_read_request(step)}, make_change);
  return is_applied;
}

// Calls `write`, which changes objects in `pool`. Returns false if they can never be written: the pool is
// deleted or belongs to another application, or the OSDs reject their namespace.
bool write_if_possible(const job::FilesystemWriter& writer, store::PoolId pool,
                       const std::function<void()>& write) {
  try {
    write();
    return true;
  } catch (const store::StoreError& error) {
    const job::RecoveryJob& job = writer.get_job();
    const evidence::Settings& settings = job.get_parameters().settings;
    const int error_number = error.get_error_number();
    const bool is_foreign = error_number == EPERM && std::ranges::count(settings.data_pools, pool) == 0;
    if (pool == settings.metadata_pool || pool == job.get_location().pool ||
        (error_number != ENOENT && error_number != ENAMETOOLONG && !is_foreign)) {
      throw;
    }
    spdlog::warn("an operation of the mount omits its writes to pool {}: {}", pool, error.what());
    return false;
  }
}

// A creation writes its dentry last, so `applied_steps` have made only backtraces.
void drop_creation(const job::FilesystemWriter& writer, std::span<const WriteStep> applied_steps) {
  for (const WriteStep& step : applied_steps) {
    writer.update_objects({{step.object}}, [](size_t /*index*/, const store::ReadResult& object) {
      return object.exists ? std::optional(store::WriteRequest{.remove = true, .ignores_full_flag = true})
                           : std::nullopt;
    });
  }
}

}  // namespace

void count_dentry(cephfs::Fnode& fnode, const cephfs::Dentry& dentry, int64_t sign) {
  const bool is_directory = dentry.is_primary() && dentry.store.inode.is_directory();
  (is_directory ? fnode.fragstat.subdirectory_count : fnode.fragstat.file_count) += sign;
  if (dentry.is_primary()) add_statistics(fnode.rstat, dentry.store.inode.accounted_rstat, sign);
}

void add_statistics(cephfs::NestStat& total, const cephfs::NestStat& delta, int64_t sign) {
  total.byte_count += sign * delta.byte_count;
  total.file_count += sign * delta.file_count;
  total.subdirectory_count += sign * delta.subdirectory_count;
  total.snapshot_count += sign * delta.snapshot_count;
  total.ctime = std::max(total.ctime, delta.ctime);
}

bool apply_transaction(const job::FilesystemWriter& writer, const TransactionRecord& record,
                       const std::function<void(const store::ObjectId&)>& on_conflict) {
  for (const WriteStep& step : record.steps) {
    bool is_applied = true;
    if (!write_if_possible(writer, step.object.pool, [&] { is_applied = apply_step(writer, step); }) &&
        step.require_absent) {
      spdlog::warn("the unacknowledged creation of the file with object {} is dropped", step.object.name);
      drop_creation(writer, {record.steps.data(), &step});
      return true;
    }
    if (!is_applied) {
      if (on_conflict) on_conflict(step.object);
      const auto prior = record.prior_entries.find(step.object);
      if (prior == record.prior_entries.end() || !rebase_step(writer, step, prior->second)) return false;
    }
    if (step.object.pool == writer.get_job().get_location().pool)
      copy_orphans(writer, step.object, step.set_omap);
  }
  if (record.truncation) {
    write_if_possible(writer, record.truncation->layout.pool,
                      [&] { truncate_file_objects(writer, *record.truncation); });
  }
  return true;
}

void write_backtraces(const job::FilesystemWriter& writer, std::span<const WriteStep> steps) {
  std::map<store::PoolId, std::vector<const WriteStep*>> steps_by_pool;
  for (const WriteStep& step : steps) steps_by_pool[step.object.pool].push_back(&step);
  for (const auto& entry : steps_by_pool) {
    const std::vector<const WriteStep*>& pool_steps = entry.second;
    const bool are_directories = entry.first == writer.get_job().get_parameters().settings.metadata_pool;
    std::vector<store::ReadRequest> reads;
    reads.reserve(pool_steps.size());
    for (const WriteStep* step : pool_steps) reads.push_back({step->object});
    const auto make_change = [&](size_t index,
                                 const store::ReadResult& object) -> std::optional<store::WriteRequest> {
      if (!object.exists && !are_directories) return std::nullopt;
      return store::WriteRequest{.set_xattrs = pool_steps[index]->set_xattrs, .ignores_full_flag = true};
    };
    write_if_possible(writer, entry.first, [&] { writer.update_objects(reads, make_change); });
  }
}

void require_reachable_objects(const job::FilesystemWriter& writer, const TransactionRecord& record) {
  for (const WriteStep& step : record.steps) {
    if (step.require_version) continue;
    write_if_possible(writer, step.object.pool,
                      [&] { writer.get_job().get_store().read_object({step.object}); });
  }
}

Transaction::Transaction(store::ObjectReader& store, ViewResolver& views,
                         const store::FilesystemInfo& filesystem, PrepareFunction prepare_object,
                         InspectFunction inspect_object)
    : store_(store),
      views_(views),
      filesystem_(filesystem),
      prepare_object_(std::move(prepare_object)),
      inspect_object_(std::move(inspect_object)) {}

void Transaction::load_dentries(const Node& directory, std::span<const std::string> names) {
  const View view = views_.get_view(directory);
  std::map<cephfs::Frag, std::vector<std::string>> keys_by_frag;
  for (const std::string& name : names)
    keys_by_frag[view.find_frag(name)].push_back(cephfs::format_dentry_key(name));
  for (auto& [frag, keys] : keys_by_frag) load_keys(directory, frag, std::move(keys));
}

std::optional<cephfs::Dentry> Transaction::find_dentry(const Node& directory, const std::string& name) {
  return load_fragment(directory, name).dentries.at(cephfs::format_dentry_key(name));
}

uint64_t Transaction::set_dentry(const Node& directory, const std::string& name,
                                 std::optional<cephfs::Dentry> dentry,
                                 std::optional<cephfs::Time> modified_at) {
  Fragment& fragment = load_fragment(directory, name);
  if (!fragment.step_index) {
    fragment.step_index = record_.steps.size();
    record_.steps.emplace_back();
    record_.modified_directories.insert(directory.inode);
  }
  cephfs::Fnode& fnode = fragment.fnode;
  const std::string key = cephfs::format_dentry_key(name);
  std::optional<cephfs::Dentry>& stored = fragment.dentries.at(key);
  if (stored) count_dentry(fnode, *stored, -1);
  if (needs_truncation(dentry)) {
    // An orphan may have other links. It keeps its name in the stray directory.
    const InodeNumber inode = dentry->get_inode_number();
    record_.scheduled_truncations[inode] = {
        is_orphan_directory(directory.inode) ? get_orphan_stray_directory(inode) : directory.inode, name};
  } else if (needs_truncation(stored) && !needs_truncation(dentry) && dentry &&
             dentry->get_inode_number() == stored->get_inode_number()) {
    record_.scheduled_truncations[dentry->get_inode_number()] = std::nullopt;
  }
  stored = std::move(dentry);
  ++fnode.version;
  if (stored && stored->is_primary()) {
    cephfs::Inode& inode = stored->store.inode;
    // If an unlink is interrupted, any later change to the inode must be as new as its orphan.
    inode.version = std::max(is_orphan_directory(directory.inode) ? 0 : fnode.version, inode.version + 1);
    fnode.version = std::max(fnode.version, inode.version);
    account_inode(inode);
  }
  if (stored) {
    count_dentry(fnode, *stored, 1);
    fragment.step.set_omap[key] =
        is_orphan_directory(directory.inode) ? encode_orphan(*stored) : cephfs::encode_dentry(*stored);
  } else {
    fragment.step.set_omap.erase(key);
    fragment.step.remove_omap_keys.push_back(key);
  }
  if (modified_at) {
    fnode.fragstat.mtime = std::max(fnode.fragstat.mtime, *modified_at);
    fnode.rstat.ctime = std::max(fnode.rstat.ctime, *modified_at);
    ++fnode.fragstat.change_attr;
  }
  return fnode.version;
}

std::optional<cephfs::InodeStore> Transaction::update_inode(
    const Node& node, const std::function<void(cephfs::InodeStore&)>& update) {
  if (node.parent) {
    std::optional<cephfs::Dentry> dentry = find_dentry(*node.parent, node.name);
    if (!dentry || !dentry->is_primary() || dentry->store.inode.number != node.inode) return std::nullopt;
    update(dentry->store);
    dentry->store.inode.version = set_dentry(*node.parent, node.name, dentry);
    return std::move(dentry->store);
  }
  prepare_object_(node.inode, 0);
  const store::ObjectId object = get_base_inode_object(filesystem_.metadata_pool, node.inode);
  const store::ReadResult result = read_target({.object = object, .data = store::ByteRange{}});
  cephfs::InodeStore store = cephfs::decode_base_inode(result.data);
  update(store);
  ++store.inode.version;
  account_inode(store.inode);
  record_.steps.push_back({.object = object,
                           .require_version = result.version,
                           .replace_data = cephfs::encode_base_inode(store)});
  record_.modified_directories.insert(node.inode);
  return store;
}

uint64_t Transaction::create_inode(const Node& directory, const std::string& name,
                                   const cephfs::Dentry& dentry) {
  cephfs::Dentry linked = dentry;
  cephfs::Inode& inode = linked.store.inode;
  inode.backtrace_version = std::max(load_fragment(directory, name).fnode.version, inode.version) + 1;
  cephfs::Inode versioned = inode;
  versioned.version = inode.backtrace_version;
  WriteStep step = make_backtrace_step(directory, name, versioned);
  step.require_absent = true;
  if (inode.is_directory()) {
    step.omap_header = cephfs::encode_fnode({});
  } else if (inode.layout.pool != filesystem_.data_pools.front()) {
    // The MDS finds an inode by number through the first data pool.
    record_.steps.push_back(step);
    record_.steps.back().object.pool = filesystem_.data_pools.front();
  }
  step.set_xattrs[cephfs::kLayoutXattr] = cephfs::encode_layout(inode.layout);
  record_.steps.push_back(std::move(step));
  return set_dentry(directory, name, linked, inode.ctime);
}

void Transaction::relink_inode(const Node& directory, const std::string& name, const cephfs::Dentry& dentry,
                               cephfs::Time modified_at) {
  cephfs::Inode inode = dentry.store.inode;
  inode.version = set_dentry(directory, name, dentry, modified_at);
  prepare_object_(inode.number, 0);
  WriteStep step = make_backtrace_step(directory, name, inode);
  // A repeated step must not invalidate the guard of a later write to the same object as a dirfrag. A file's
  // object cannot be guarded, because data writes change its version.
  if (inode.is_directory()) {
    const store::ReadResult result = read_target({step.object});
    step.require_absent = !result.exists;
    if (result.exists) step.require_version = result.version;
  }
  record_.steps.push_back(std::move(step));
}

TransactionRecord Transaction::finish_record() {
  for (auto& [object, fragment] : fragments_) {
    if (!fragment.step_index) continue;
    fragment.step.omap_header = cephfs::encode_fnode(fragment.fnode);
    std::erase_if(fragment.stored_entries, [&step = fragment.step](const auto& entry) {
      return !step.set_omap.contains(entry.first) &&
             std::ranges::count(step.remove_omap_keys, entry.first) == 0;
    });
    record_.prior_entries[object] = std::move(fragment.stored_entries);
    record_.steps[*fragment.step_index] = std::move(fragment.step);
  }
  return std::move(record_);
}

store::ReadResult Transaction::read_target(store::ReadRequest request) {
  request.truncate_sequence = inspect_object_ && request.object.pool == filesystem_.metadata_pool;
  store::ReadResult result = store_.read_object(request);
  if (request.truncate_sequence) inspect_object_(request.object, result);
  return result;
}

Transaction::Fragment& Transaction::load_fragment(const Node& directory, const std::string& name) {
  return load_keys(directory, views_.get_view(directory).find_frag(name), {cephfs::format_dentry_key(name)});
}

Transaction::Fragment& Transaction::load_keys(const Node& directory, cephfs::Frag frag,
                                              std::vector<std::string> keys) {
  const store::ObjectId object = views_.get_object(directory.inode, frag);
  const auto [found, is_new] = fragments_.try_emplace(object);
  Fragment& fragment = found->second;
  std::erase_if(keys, [&](const std::string& key) { return fragment.dentries.contains(key); });
  if (keys.empty()) return fragment;

  if (is_new && !is_orphan_directory(directory.inode)) prepare_object_(directory.inode, frag.value);
  const store::ReadResult result = read_target({.object = object, .omap_header = is_new, .omap_keys = keys});
  if (!result.exists && !is_orphan_directory(directory.inode)) throw ErrnoError(EIO);
  // The transaction would store a corrupt orphan with a valid checksum.
  for (const auto& [key, value] : result.omap) {
    if (is_orphan_directory(directory.inode) && !try_decode_orphan(value)) throw ErrnoError(EIO);
  }
  if (is_new) {
    fragment.step = {.object = object, .require_absent = !result.exists};
    if (result.exists) {
      fragment.step.require_version = result.version;
      fragment.fnode = cephfs::decode_fnode(result.omap_header);
    }
  }
  fragment.stored_entries.insert(result.omap.begin(), result.omap.end());
  for (const std::string& key : keys) fragment.dentries[key];
  for (const auto& [key, value] : result.omap) fragment.dentries[key] = cephfs::decode_dentry(value);
  return fragment;
}

WriteStep Transaction::make_backtrace_step(const Node& directory, const std::string& name,
                                           const cephfs::Inode& inode) const {
  const store::PoolId pool = inode.is_directory() ? filesystem_.metadata_pool : inode.layout.pool;
  cephfs::Backtrace backtrace{inode.number, {{directory.inode, name, inode.version}}, pool, inode.old_pools};
  std::erase(backtrace.old_pools, pool);
  for (const Node* node = &directory; node->parent; node = node->parent.get()) {
    backtrace.ancestors.push_back({node->parent->inode, node->name, node->directory->inode.version});
  }
  return {.object = {pool, "", cephfs::format_object_name(inode.number, 0)},
          .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)}}};
}

}  // namespace nsrebuild::mount
