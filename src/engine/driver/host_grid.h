// Arranges the workers' hosts in rows, and gives each host one key range. See journal/engine-shuffle.md.
//
// A row is a range of origins. Key ranges ascend along each row and interleave across the rows, so the hosts
// of about one key form a column. A merge reads within a row, and the task after it within a column.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "engine/protocol.h"
#include "engine/scheduling/host_speeds.h"

namespace nsrebuild::engine {

class HostGrid {
 public:
  // Little data is merged in this many columns only, which makes its merge stage shorter.
  static constexpr size_t kHubColumnCount = 4;

  // Uses the hosts of the agents, or all hosts if there is no agent.
  explicit HostGrid(std::span<const WorkerInfo> workers);

  size_t count_hosts() const { return hosts_.size(); }
  uint64_t count_threads() const { return thread_offsets_.back(); }
  size_t count_rows() const { return row_count_; }
  size_t count_columns() const { return hosts_.size() / row_count_; }
  // Whether `other` only lacks a few hosts, so that keeping this grid's key ranges is better.
  bool is_similar(const HostGrid& other) const;

  // The lowest origin in a row. That of row 0 is 0.
  uint32_t get_first_origin(size_t row_index) const;
  // The row that has the origin of `host`, which need not be in the grid.
  size_t find_row(std::string_view host) const;
  // Returns an empty name if no host has `origin`.
  std::string find_origin_host(uint32_t origin) const;
  // The host of a row whose key range is near `position`, which is a fraction of the key space in [0, 1).
  const std::string& get_row_host(size_t row_index, double position) const;
  // The host whose key range has `position`.
  const std::string& get_key_host(double position) const;
  // The host of a row that merges part `part_index` of `part_count` equal parts of the keys.
  const std::string& get_merging_host(size_t row_index, size_t part_index, size_t part_count) const;
  // The hosts from which `host` reads: its row, its column and its hub column. Empty if it is not in the
  // grid.
  std::set<std::string_view> list_peers(std::string_view host) const;

  // Tiles the key space with at most `task_count` tasks. Each has a part of one host's key range, or the key
  // ranges of several hosts, and prefers such a host. A range's length follows its hosts' thread count.
  std::vector<TaskSpec> partition_keys(uint64_t task_count) const;
  // Splits each task of a slow host among the next hosts of its row.
  std::vector<TaskSpec> relieve_hosts(std::vector<TaskSpec> tasks, const HostNames& slow_hosts) const;

 private:
  struct Host {
    uint32_t origin = 0;
    std::string name;
    uint64_t thread_count = 0;
    auto operator<=>(const Host&) const = default;
  };

  size_t get_row_begin(size_t row_index) const { return row_index * hosts_.size() / row_count_; }
  // `thread_index` counts the threads of all hosts in key order.
  uint64_t get_first_key(uint64_t thread_index) const;

  std::vector<Host> hosts_;  // By origin.
  size_t row_count_ = 1;
  std::vector<size_t> key_order_;  // Indexes of hosts_.
  // For each element of key_order_, the threads of the hosts before it. Then the total.
  std::vector<uint64_t> thread_offsets_;
};

}  // namespace nsrebuild::engine
