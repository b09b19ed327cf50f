// The arguments in $CEPH_ARGS. librados ignores those that select the cluster, the client name and the
// configuration file.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace nsrebuild::store {

// Returns the value of the first argument that is one of `flags`, or an empty string.
std::string find_ceph_argument(std::initializer_list<std::string_view> flags);

// Returns `conf_option` or, if that is empty, the path in $CEPH_ARGS or $CEPH_CONF. It may be empty or a
// list.
std::string find_conf_path(const std::string& conf_option);

// The $cluster in Ceph's paths. Without --cluster, Ceph's tools take NAME from a configuration file
// NAME.conf.
std::string get_cluster_name(const std::string& conf_option);

}  // namespace nsrebuild::store
