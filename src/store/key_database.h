// The monitors' database of cephx keys. Every method throws Error(kRefused) if this client lacks the
// capability, and StoreError for another failure.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "store/rados.h"

namespace nsrebuild::store {

class RadosClient;

using CapabilityMap = std::map<std::string, std::string>;  // By service: "mon", "osd", "mgr" or "mds".

struct CephxKey {
  std::string entity_name;  // For example "client.admin".
  std::string secret;
  CapabilityMap capabilities;

  std::string format_keyring() const { return "[" + entity_name + "]\n\tkey = " + secret + "\n"; }
};

class KeyDatabase {
 public:
  explicit KeyDatabase(const ConnectionOptions& options);
  ~KeyDatabase();

  std::optional<CephxKey> find_key(const std::string& entity_name);
  // The key has the cluster's default type.
  CephxKey create_key(const std::string& entity_name, const CapabilityMap& capabilities);
  // Replaces the capabilities for all services.
  void set_capabilities(const std::string& entity_name, const CapabilityMap& capabilities);
  // A ceph.conf with the fsid and the monitors' addresses, which is all that a key's holder needs besides.
  std::string generate_minimal_conf();

 private:
  std::unique_ptr<RadosClient> client_;
};

}  // namespace nsrebuild::store
