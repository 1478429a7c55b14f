#include "runtime/fourier_step.h"

#include "data/dense/transfer.h"

namespace tessel::runtime {
namespace {

using dense::Layout;

/// Cuts that leave whole the lines along `dimension`: the layout's own, if they do.
std::vector<Layout::Cut> pencil_cuts(const Layout& layout, int dimension) {
  if (!layout.is_replicated() &&
      !std::ranges::count(layout.cuts(), dimension, &Layout::Cut::dimension))
    return layout.cuts();
  const auto halve = [&](const dense::Box& box, int, int tiles) -> Layout::Cut {
    int widest = dimension;
    for (int d = 0; d < box.rank; ++d)
      if (d != dimension && (widest == dimension || box.extent(d) > box.extent(widest))) widest = d;
    if (widest == dimension) return {0, dimension, tiles / 2};  // The last tile gets the one line.
    return {box.low[widest] + box.extent(widest) * (tiles / 2) / tiles, widest, tiles / 2};
  };
  return Layout(layout.region(), layout.tiles(), halve).cuts();
}

/// Room for the array's values under these cuts, unless they are its own.
std::optional<dense::Array> pencils_for(const dense::Array& array,
                                        const std::vector<Layout::Cut>& cuts) {
  if (!array.layout().is_replicated() && array.layout().cuts() == cuts) return std::nullopt;
  return dense::Array(std::make_shared<Layout>(Layout::from_cuts(array.region(), cuts, false)),
                      {array.element_bytes()}, array.owned(), dense::Buffer::Start::anything);
}

}  // namespace

void FourierStep::run(Worker& worker, const plan::Fourier& step) {
  const dense::Array& source = worker.instances.for_reading(step.source);
  dense::Array& target = worker.instances.for_writing(step.target);
  if (source.region().size() == 0) return;
  const std::int64_t length =
      (step.kind == fourier::Kind::irfft ? target : source).region().ranges[step.dimension].count;
  if (std::exchange(length_, length) != length) transform_.reset();

  const auto cuts = pencil_cuts(source.layout(), step.dimension);
  std::optional<dense::Array> from = pencils_for(source, cuts), to = pencils_for(target, cuts);
  if (from) dense::redistribute(worker.team, source, *from);
  if (!transform_ &&
      !std::ranges::all_of((from ? *from : source).tiles(), &dense::Box::empty, &dense::Tile::box))
    transform_ =
        fourier::Transform::make(step.kind, worker.plan.arrays[step.source].element, length);
  transform_tiles(worker.threads, from ? *from : source, to ? *to : target, step.dimension);
  from.reset();
  if (to) dense::redistribute(worker.team, *to, target);
  target.mark_written();
}

void FourierStep::transform_tiles(Threads& threads, const dense::Array& source,
                                  dense::Array& target, int dimension) const {
  for (const dense::Tile& tile : source.tiles()) {
    if (tile.box.empty()) continue;
    const dense::Patch &from = tile.patch, &to = target.tile(tile.number).patch;
    dense::Box starts = tile.box;
    starts.high[dimension] = 1;
    // A task is some whole vectors of lines, and enough work to repay its buffers.
    const std::int64_t count = starts.size();
    const std::int64_t per_task =
        std::min<std::int64_t>(4096, 16 * dense::divide_up(count, 16 * threads.count()));
    threads.run(dense::divide_up(count, per_task), [&](int, std::int64_t task) {
      std::vector<fourier::Line> lines;
      for (std::int64_t i = task * per_task; i < std::min(count, (task + 1) * per_task); ++i) {
        const dense::Point start = starts.position_at(i);
        lines.push_back({from.at(start), to.at(start)});
      }
      transform_->run({lines, from.step[dimension] * from.element_bytes,
                       to.step[dimension] * to.element_bytes});
    });
  }
}

}  // namespace tessel::runtime
