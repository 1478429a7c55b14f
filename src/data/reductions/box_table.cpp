// The table of a reduction along dimensions.
#include <algorithm>

#include "base/errors.h"
#include "data/dense/patch.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

using dense::Box;
using dense::Point;

/// Whether `inner` is one stretch of the row-major order of `outer`.
bool is_contiguous(const Box& inner, const Box& outer) {
  Point last{};
  for (int d = 0; d < inner.rank; ++d) last[d] = inner.high[d] - 1;
  return outer.offset_of(last) - outer.offset_of(inner.low) + 1 == inner.size();
}

/// Has a state for each position of a box of the target, in row-major order.
class BoxTable : public StateTable {
 public:
  Kind kind() const override { return Kind::box; }

  void begin(const Operation& operation, const Shape& shape) override {
    bins_ = shape.bins;
    keys_ = {.rank = static_cast<int>(shape.dimensions->size())};
    if (shape.elements.empty()) return;
    for (int k = 0; k < keys_.rank; ++k) {
      keys_.low[k] = shape.elements.low[(*shape.dimensions)[k]];
      keys_.high[k] = shape.elements.high[(*shape.dimensions)[k]];
    }
    TESSEL_CHECK(bins_->layout().region().box().contains(keys_),
                 "a sweep's keys are outside its target");
    states_.reserve(keys_.size() * operation.state_bytes());
    operation.identity(states_.data(), keys_.size());
  }

  char* states() override { return states_.data(); }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    if (keys_.empty()) return;
    const std::size_t bytes = operation.state_bytes();
    const dense::Patch table = dense::Patch::packed(states_.data(), keys_, bytes);
    bins_->layout().for_each_overlap(keys_, [&](TileId tile, const Box& shared) {
      char* states = table.at(shared.low);
      if (!is_contiguous(shared, keys_))
        dense::pack(table, shared, states = arena.make<char>(shared.size() * bytes));
      cut_for_tile(tile, shared, states, bytes, arena, pieces);
    });
  }

 private:
  /// `states` are those of `shared`, packed.
  void cut_for_tile(TileId tile, const Box& shared, const char* states, std::size_t bytes,
                    Arena& arena, std::vector<Piece>& pieces) const {
    const Box box = bins_->layout().box(tile);
    const bool dense = is_contiguous(shared, box);
    std::uint16_t* offsets = dense ? nullptr : arena.make<std::uint16_t>(shared.size());
    std::int64_t last_bin = -1;
    const auto add_stretch = [&](std::int64_t begin, std::int64_t length) {
      for (const std::int64_t end = begin + length; begin < end;) {
        const std::int64_t bin = begin / Bins::kKeys;
        const auto first = static_cast<std::int32_t>(begin % Bins::kKeys);
        const std::int64_t count = std::min(end - begin, Bins::kKeys - first);
        if (bin != std::exchange(last_bin, bin))
          pieces.push_back(
              {{.owner = tile, .block = std::int32_t(bin), .first = dense ? first : -1},
               offsets,
               states});
        pieces.back().label.count += count;
        if (!dense)
          for (std::int64_t i = 0; i < count; ++i) *offsets++ = first + i;
        states += count * bytes;
        begin += count;
      }
    };
    if (dense) return add_stretch(box.offset_of(shared.low), shared.size());
    dense::for_each_row(shared, [&](const Point& start) {
      add_stretch(box.offset_of(start), shared.extent(shared.rank - 1));
    });
  }

  const Bins* bins_ = nullptr;
  Box keys_;
  Buffer states_;
};

}  // namespace

std::unique_ptr<StateTable> make_box_table() { return std::make_unique<BoxTable>(); }

}  // namespace tessel::reductions
