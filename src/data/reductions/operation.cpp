#include "data/reductions/operation.h"

#include "base/copying.h"

namespace tessel::reductions {

Elements Sieve::keep(const plan::Reduction& reduction, const Elements& elements) {
  if (!elements.mask) return elements;
  if (std::ssize(origins_) < elements.count) origins_.resize(elements.count);
  std::int64_t kept = 0;
  for (std::int64_t i = 0; i < elements.count; ++i) {
    origins_[kept] = static_cast<std::int32_t>(i);
    kept += elements.mask[i];
  }
  if (kept == elements.count) return {elements.inputs, nullptr, kept};

  const std::size_t inputs = reduction.input_bytes.size();
  if (columns_.size() < inputs) columns_.resize(inputs);
  inputs_.resize(inputs);
  for (std::size_t input = 0; input < inputs; ++input) {
    const std::size_t bytes = reduction.input_bytes[input];
    std::vector<char>& column = columns_[input];
    if (column.size() < kept * bytes) column.resize(elements.count * bytes);
    copy_from_places(column.data(), elements.inputs[input], origins_.data(), kept, bytes);
    inputs_[input] = column.data();
  }
  return {inputs_.data(), nullptr, kept};
}

}  // namespace tessel::reductions
