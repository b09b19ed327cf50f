#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "admin/key_roles.h"
#include "base/text.h"
#include "cli/commands.h"
#include "job/backup_pool_name.h"
#include "job/scratch_pool.h"
#include "store/ceph_arguments.h"
#include "store/key_type.h"
#include "store/library_version.h"

namespace nsrebuild::cli {
namespace {

struct KeyOptions {
  std::string output_directory = "/etc/ceph";
  std::vector<std::string> readable_pool_names;
};

void require_writable_directory(const std::string& path) {
  if (access((path + "/.").c_str(), W_OK) == 0 && !path.empty()) return;
  throw Error(fmt::format("cannot write keyrings to '{}': {}; choose another --output-directory",
                          escape_name(path), std::generic_category().message(path.empty() ? ENOENT : errno)),
              ExitCode::kRefused);
}

// Replaces the file atomically. It has mode 0600 from its creation on, whatever that of its predecessor.
void write_private_file(const std::string& path, const std::string& contents) {
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());
  if (descriptor < 0) throw fmt::system_error(errno, "cannot create {}", escape_name(path));
  const absl::Cleanup remove_temporary_file = [&] {
    close(descriptor);
    unlink(temporary_path.c_str());
  };
  errno = ENOSPC;  // A short write sets none.
  if (write(descriptor, contents.data(), contents.size()) != std::ssize(contents) || fsync(descriptor) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0)
    throw fmt::system_error(errno, "cannot write {}", escape_name(path));
}

// Returns the key, and "created", "extended" or "unchanged". An existing key may serve another filesystem's
// recovery, so it keeps its secret and its capabilities.
std::pair<store::CephxKey, std::string> ensure_key(store::KeyDatabase& database, const admin::KeyRole& role) {
  std::optional<store::CephxKey> key = database.find_key(role.entity_name);
  if (!key) return {database.create_key(role.entity_name, admin::add_grants({}, role)), "created"};
  const store::CapabilityMap capabilities = admin::add_grants(key->capabilities, role);
  if (capabilities == key->capabilities) return {*key, "unchanged"};
  database.set_capabilities(role.entity_name, capabilities);
  key->capabilities = capabilities;
  return {*key, "extended"};
}

void run_create_keys(const CommonOptions& options, const KeyOptions& key_options) {
  require_writable_directory(key_options.output_directory);
  const Connection connection(options);
  store::Cluster& cluster = connection.get_backend().cluster;
  const std::vector<admin::KeyRole> roles =
      admin::list_key_roles({cluster.get_filesystem(options.selector.filesystem_name), cluster.list_pools(),
                             options.selector.get_state_pool_name(), key_options.readable_pool_names});
  for (const std::string& name : key_options.readable_pool_names) {
    if (!cluster.find_pool(name))
      throw Error(fmt::format("--read-pool: pool '{}' does not exist", name), ExitCode::kRefused);
  }
  const std::string& filesystem_name = options.selector.filesystem_name;
  for (const std::string& name :
       {options.selector.get_state_pool_name(), job::get_backup_pool_name(filesystem_name),
        job::get_scratch_pool_name(filesystem_name)}) {
    // It refuses a pool of any filesystem, whose files the keys could otherwise write.
    if (const auto pool = cluster.find_pool(name)) connection.get_backend().open_state_store(pool->id);
  }
  store::KeyDatabase database(options.connection);
  nlohmann::ordered_json keys = nlohmann::ordered_json::array();
  for (const admin::KeyRole& role : roles) {
    const auto [key, state] = ensure_key(database, role);
    const std::string path =
        std::filesystem::path(key_options.output_directory) /
        fmt::format("{}.{}.keyring", store::get_cluster_name(options.connection.conf_path), key.entity_name);
    write_private_file(path, key.format_keyring());
    if (const auto problem = store::find_unsupported_key({.key = key.secret}, store::get_library_version()))
      spdlog::warn("{}: {}", key.entity_name, *problem);
    keys.push_back(
        {{"name", key.entity_name}, {"state", state}, {"keyring", path}, {"capabilities", key.capabilities}});
    if (!options.is_json()) fmt::print("{:<24} {:<10} {}\n", key.entity_name, state, escape_name(path));
  }
  if (options.is_json()) print_json({{"keys", keys}});
}

}  // namespace

void register_create_keys_command(CLI::App& app, CommonOptions& options) {
  const auto key_options = std::make_shared<KeyOptions>();
  CLI::App& command =
      add_command(app, options, "create-keys",
                  "Create the cephx keys of the operator, agents, mount, readers and backup timer");
  command
      .add_option("--output-directory", key_options->output_directory,
                  "Directory for the keyring files (default: /etc/ceph)")
      ->type_name("PATH");
  command
      .add_option("--read-pool", key_options->readable_pool_names,
                  "A further pool that the keys may read, such as an earlier job's state pool. Repeatable")
      ->type_name("NAME");
  command.callback([&options, key_options] { run_create_keys(options, *key_options); });
}

}  // namespace nsrebuild::cli
