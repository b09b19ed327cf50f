#include "lab/generator/file_shapes.h"

#include <algorithm>

#include "lab/generator/random.h"

namespace nsrebuild::lab {

FileShapes::FileShapes(const NamespaceParameters& parameters) : shapes_(kPeriod) {
  const uint64_t state = derive_random(parameters.seed, 0xf11e);

  // The objects beyond each file's first are distributed by the 8th power of a uniform weight: most files get
  // none.
  std::vector<double> cumulative_weights;
  double total_weight = 0;
  for (uint64_t file = 0; file < kPeriod; ++file) {
    double weight = convert_to_fraction(derive_random(state, file));
    for (int squaring = 0; squaring < 3; ++squaring) weight *= weight;
    total_weight += weight;
    cumulative_weights.push_back(total_weight);
  }
  const uint64_t extra_count = (parameters.objects_per_100_files - 100) * kPeriod / 100;

  uint64_t assigned_count = 0;
  for (uint64_t file = 0; file < kPeriod; ++file) {
    const auto next_assigned_count =
        static_cast<uint64_t>(static_cast<double>(extra_count) * (cumulative_weights[file] / total_weight));
    const uint64_t random = derive_random(state, kPeriod + file);
    FileShape& shape = shapes_[file];
    shape.object_count = 1 + next_assigned_count - assigned_count;
    shape.object_stride = random % 8 == 0 ? 2 + (random >> 8) % 30 : 1;
    const bool is_empty = shape.object_count == 1 && (random >> 16) % 32 == 0;
    shape.object_length = is_empty ? 0 : 1 + (random >> 32) % 512;
    assigned_count = next_assigned_count;
    bytes_before_.push_back(bytes_before_.back() + shape.get_size());
    objects_before_.push_back(objects_before_.back() + shape.object_count);
  }
}

std::pair<uint64_t, uint32_t> FileShapes::locate_object(uint64_t object) const {
  const uint64_t offset = object % objects_before_.back();
  const auto entry = std::upper_bound(objects_before_.begin(), objects_before_.end(), offset) - 1;
  return {object / objects_before_.back() * kPeriod + (entry - objects_before_.begin()), offset - *entry};
}

}  // namespace nsrebuild::lab
