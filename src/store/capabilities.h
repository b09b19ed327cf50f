// Reads the text of cephx capabilities, for the questions that no probe can answer.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "store/cluster.h"

namespace nsrebuild::store {

// Whether `osd_capabilities` let a client read and write all of the pool `pool_name`, which is tagged with
// `application`.
bool allows_pool_access(std::string_view osd_capabilities, std::string_view pool_name,
                        std::string_view application);

// What a client with a certain key can be, with respect to one filesystem.
enum class KeyScope : uint8_t {
  kUnrelated,  // It cannot have mounted the filesystem, or cannot reach its files' data.
  kAmbiguous,
  kConfined,  // The key serves only to mount the filesystem.
};

struct KeyCapabilities {
  std::string mds;
  std::string osd;
  std::string monitor;
  std::string manager;
};

// `pools` are all pools of the cluster.
KeyScope classify_key(const KeyCapabilities& key, const FilesystemInfo& filesystem,
                      std::span<const PoolInfo> pools);

// For a key of which only the monitor capabilities are known. It is never kConfined, because its OSD
// capabilities may serve any program.
KeyScope classify_monitor_capabilities(std::string_view monitor_capabilities,
                                       std::string_view filesystem_name);

}  // namespace nsrebuild::store
