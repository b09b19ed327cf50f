// Names a cephx key type that the loaded librados lacks. librados reports such a key as an I/O error.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace nsrebuild::store {

// The values of the Ceph options with these names. librados uses the first that is set.
struct KeyOptions {
  std::string key;
  std::string keyfile;
  std::string keyring;  // A list of paths, of which the first readable one counts.
};

// Returns a sentence for the operator if librados of `library_version` cannot load the key or keyring that
// `options` select. It never contains a secret.
std::optional<std::string> find_unsupported_key(const KeyOptions& options, std::string_view library_version);

}  // namespace nsrebuild::store
