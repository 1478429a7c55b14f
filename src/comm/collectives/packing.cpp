#include "comm/collectives/packing.h"

#include <algorithm>

namespace tessel::collectives {

void Packing::fold_tiles(const TreeFold& fold, std::byte* registers) const {
  for (std::size_t i = 0; i < count(); ++i) {
    const Field& field = *fields_[i];
    fold_parts(
        fold, field, field.parts, [&](int tile) { return field.states + tile * field.stride; },
        [&](int target) { return registers + target * bytes_ + offsets_[i]; });
  }
}

void Packing::merge(const Merge& merge, const std::byte* const* forests,
                    std::byte* registers) const {
  merge.fold.run(
      [&](int input) {
        return forests[merge.origins[input].forest] + merge.origins[input].node * bytes_;
      },
      [&](int target) { return registers + target * bytes_; },
      [&](std::byte* to, const std::byte* from) { std::memcpy(to, from, bytes_); },
      [&](std::byte* left, const std::byte* right) {
        for (std::size_t i = 0; i < count(); ++i)
          fields_[i]->combine(left + offsets_[i], right + offsets_[i], fields_[i]->parts);
      });
}

void Packing::merge(const Merge& merge, const std::byte* const* forests, std::byte* registers,
                    std::size_t field, Share parts) const {
  const std::size_t offset = offsets_[field] + parts.begin * fields_[field]->part_bytes;
  fold_parts(
      merge.fold, *fields_[field], parts.size(),
      [&](int input) {
        return forests[merge.origins[input].forest] + merge.origins[input].node * bytes_ + offset;
      },
      [&](int target) { return registers + target * bytes_ + offset; });
}

void Packing::unpack_results(const std::byte* node) const {
  for (std::size_t i = 0; i < count(); ++i)
    std::copy_n(node + offsets_[i], fields_[i]->bytes(), fields_[i]->result);
}

}  // namespace tessel::collectives
