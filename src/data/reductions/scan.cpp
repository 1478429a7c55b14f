// A scan sees its arrays with their dimensions rearranged, the scanned ones last. Its order is then
// row-major, and each tile is some runs of that order. One pass finds each run's state, and after
// the carries have been found, another writes the results.
#include "data/reductions/scan.h"

#include <algorithm>

#include "base/copying.h"
#include "base/errors.h"
#include "data/reductions/carries.h"

namespace tessel::reductions {
namespace {

using dense::Box;
using dense::Patch;
using dense::Point;

constexpr std::int64_t kChunk = 1024, kChunkBytes = 1 << 20;

/// The arrays' dimensions, in the scan's order.
class Order {
 public:
  Order(int rank, const std::vector<int>& scanned) {
    for (int d = 0; d < rank; ++d)
      if (std::ranges::count(scanned, d) == 0) dimensions_.push_back(d);
    kept_ = static_cast<int>(dimensions_.size());
    dimensions_.insert(dimensions_.end(), scanned.begin(), scanned.end());
  }

  /// So many come first, and are not scanned.
  int kept() const { return kept_; }
  bool is_natural() const { return std::ranges::is_sorted(dimensions_); }

  Box of(const Box& box) const { return {box.rank, of(box.low), of(box.high)}; }
  Patch of(const Patch& patch) const { return {patch.origin, of(patch.step), patch.element_bytes}; }

 private:
  Point of(const Point& point) const {
    Point rearranged{};
    for (std::size_t d = 0; d < dimensions_.size(); ++d) rearranged[d] = point[dimensions_[d]];
    return rearranged;
  }

  std::vector<int> dimensions_;
  int kept_;
};

/// An array's elements along the last dimension of the order, a chunk at a time, made adjacent.
class Column {
 public:
  Column(const Patch& patch, int last, std::int64_t chunk)
      : patch_(patch),
        step_(patch.step[last]),
        copy_(step_ == 1 ? 0 : chunk * patch.element_bytes) {}

  std::size_t bytes() const { return patch_.element_bytes; }
  /// Where the elements from `start` on are to be written, before `store`.
  char* place(const Point& start) { return step_ == 1 ? patch_.at(start) : copy_.data(); }
  const char* load(const Point& start, std::int64_t count) {
    if (step_ != 1) copy_strided(copy_.data(), 1, patch_.at(start), step_, count, bytes());
    return place(start);
  }
  void store(const Point& start, std::int64_t count) {
    if (step_ != 1) copy_strided(patch_.at(start), step_, copy_.data(), 1, count, bytes());
  }

 private:
  Patch patch_;
  std::int64_t step_;
  std::vector<char> copy_;
};

class TileScan {
 public:
  TileScan(const Scan& scan, const Order& order, int tile)
      : operation_(scan.operation),
        all_(order.of(scan.target->region().box())),
        box_(order.of(scan.target->tile(tile).box)),
        last_(box_.rank - 1),
        first_in_run_(last_),
        chunk_(chunk_for(scan)),
        target_(order.of(scan.target->tile(tile).patch), last_, chunk_),
        pointers_(scan.inputs.size()) {
    while (first_in_run_ > order.kept() && box_.extent(first_in_run_) == all_.extent(first_in_run_))
      --first_in_run_;
    for (const dense::Array* input : scan.inputs)
      inputs_.emplace_back(order.of(input->tile(tile).patch), last_, chunk_);
    if (scan.mask) mask_.emplace(order.of(scan.mask->tile(tile).patch), last_, chunk_);
  }

  Runs accumulate(Lines lines) {
    Runs runs;
    const std::size_t bytes = operation_.state_bytes();
    for_each_run([&](const Box& run) {
      runs.starts.push_back(all_.offset_of(run.low));
      runs.states.resize(runs.states.size() + bytes);
      char* state = runs.states.data() + runs.states.size() - bytes;
      operation_.identity(state);
      if ((runs.starts.back() + run.size()) % lines.length == 0) return;  // Nobody needs it.
      for_each_chunk(run, [&](const Point&, const Elements& elements) {
        const Elements kept = sieve_.keep(*operation_.plan, elements);
        if (kept.count > 0)
          operation_.reducer->accumulate(operation_.context, state, kept.inputs, kept.count);
      });
    });
    return runs;
  }

  /// `carries` has a state for each run, or is null if the runs are whole lines.
  void write(char* carries) {
    std::vector<char> fresh(operation_.state_bytes());
    for_each_run([&](const Box& run) {
      char* state = carries ? std::exchange(carries, carries + fresh.size()) : fresh.data();
      if (!carries) operation_.identity(state);
      for_each_chunk(run, [&](const Point& start, const Elements& elements) {
        scan_chunk(state, elements, target_.place(start));
        target_.store(start, elements.count);
      });
    });
  }

 private:
  static std::int64_t chunk_for(const Scan& scan) {
    std::int64_t bytes = 1 + scan.target->element_bytes();
    for (const dense::Array* input : scan.inputs) bytes += input->element_bytes();
    return std::clamp<std::int64_t>(kChunkBytes / bytes, 1, kChunk);
  }

  template <class Visit>
  void for_each_run(Visit visit) const {
    if (box_.empty()) return;
    Box starts = box_, run = box_;
    for (int d = first_in_run_; d <= last_; ++d) starts.high[d] = starts.low[d] + 1;
    dense::for_each_row(starts, [&](const Point& start) {
      for (int d = 0; d < first_in_run_; ++d) {
        run.low[d] = start[d];
        run.high[d] = start[d] + 1;
      }
      visit(run);
    });
  }

  template <class Visit>
  void for_each_chunk(const Box& run, Visit visit) {
    dense::for_each_row(run, [&](Point start) {
      for (; start[last_] < run.high[last_]; start[last_] += chunk_) {
        const std::int64_t count = std::min(chunk_, run.high[last_] - start[last_]);
        for (std::size_t i = 0; i < inputs_.size(); ++i)
          pointers_[i] = inputs_[i].load(start, count);
        const char* mask = mask_ ? mask_->load(start, count) : nullptr;
        visit(start, Elements{pointers_.data(), reinterpret_cast<const bool*>(mask), count});
      }
    });
  }

  /// An element that the mask leaves out still gets the result so far.
  void scan_chunk(char* state, const Elements& elements, char* results) {
    const bool* mask = elements.mask;
    for (std::int64_t done = 0, count; done < elements.count; done += count) {
      const bool kept = !mask || mask[done];
      count =
          (mask ? std::find(mask + done, mask + elements.count, !kept) - mask : elements.count) -
          done;
      char* next = results + done * target_.bytes();
      if (kept) {
        operation_.reducer->scan(operation_.context, state, pointers_.data(), next, count);
      } else {
        operation_.finalize(state, next);
        repeat_first(next, count, target_.bytes());
      }
      for (std::size_t i = 0; i < inputs_.size(); ++i) pointers_[i] += count * inputs_[i].bytes();
    }
  }

  Operation operation_;
  Box all_, box_;
  int last_, first_in_run_;  // The dimensions that a run spans.
  std::int64_t chunk_;
  Column target_;
  std::vector<Column> inputs_;
  std::optional<Column> mask_;
  std::vector<const char*> pointers_;
  Sieve sieve_;
};

bool cuts_lines(const dense::Layout& layout, const std::vector<int>& scanned) {
  return !layout.is_replicated() &&
         std::ranges::any_of(layout.cuts(), [&](const dense::Layout::Cut& cut) {
           return std::ranges::count(scanned, cut.dimension) > 0;
         });
}

}  // namespace

void scan(collectives::Team& team, const Scan& scan) {
  const dense::Layout& layout = scan.target->layout();
  for (const dense::Array* input : scan.inputs)
    TESSEL_CHECK(input->layout() == layout, "a scan's arrays have different layouts");
  const Box all = layout.region().box();
  const Order order(all.rank, scan.dimensions);
  const collectives::Run tiles = team.own_tiles();
  std::vector<Runs> runs(tiles.size());

  const bool has_carries = !all.empty() && cuts_lines(layout, scan.dimensions);
  if (has_carries) {
    Lines lines{all.size(), 1};
    for (const int d : scan.dimensions) lines.length *= all.extent(d);
    for (int tile = tiles.begin; tile < tiles.end; ++tile)
      runs[tile - tiles.begin] = TileScan(scan, order, tile).accumulate(lines);
    team.count_round();
    find_carries(team, scan.operation, lines, layout.is_ordered() && order.is_natural(), runs);
  }
  for (int tile = tiles.begin; tile < tiles.end; ++tile)
    TileScan(scan, order, tile)
        .write(has_carries ? runs[tile - tiles.begin].states.data() : nullptr);
}

}  // namespace tessel::reductions
