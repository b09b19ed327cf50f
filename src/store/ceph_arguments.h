// The arguments in $CEPH_ARGS. librados ignores those that select the cluster, the client name and the
// configuration file.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace nsrebuild::store {

// Returns the value of the first argument that is one of `flags`, or an empty string.
std::string find_ceph_argument(std::initializer_list<std::string_view> flags);

// The $cluster in Ceph's default paths.
std::string get_cluster_name();

}  // namespace nsrebuild::store
