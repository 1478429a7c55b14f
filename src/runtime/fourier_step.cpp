#include "runtime/fourier_step.h"

#include <bit>
#include <cmath>

#include "base/fourier/butterflies.h"
#include "data/dense/transfer.h"

namespace tessel::runtime {
namespace {

using dense::Layout;
using fourier::Kind;
using kernel::Complex;

/// A layout that leaves whole the lines along `dimension`: one of these two, if either does.
Layout pencils_of(const Layout& own, const Layout& usual, int dimension) {
  for (const Layout* layout : {&own, &usual})
    if (!layout->is_replicated() && !layout->cuts(dimension)) return *layout;
  return Layout::by_rule(own.region(), own.tiles(), {dense::CutRule::Kind::pencils, dimension});
}

dense::Array array_over(Layout layout, const collectives::Team& team, std::size_t bytes) {
  return dense::Array(std::make_shared<Layout>(std::move(layout)), {bytes}, team.own_tiles(),
                      Contents::anything);
}

/// Room for the array's values in that layout, unless it has it already.
std::optional<dense::Array> room_for(const dense::Array& array, const dense::SharedLayout& layout,
                                     const collectives::Team& team) {
  if (*layout == array.layout()) return std::nullopt;
  return dense::Array(layout, {array.element_bytes()}, team.own_tiles(), Contents::anything);
}

/// How many rows a lone line of this length is folded into, if it is long and its factors allow.
std::optional<std::int64_t> rows_for(std::int64_t length) {
  constexpr std::int64_t kShortest = 1 << 16, kFewestRows = 16;
  for (auto rows = std::int64_t(std::sqrt(length)); length >= kShortest && rows >= kFewestRows;
       --rows)
    if (length % rows == 0) return rows;
  return std::nullopt;
}

/// Room for a line, whose tiles have the same `rows` of `width` as those of a matrix cut in rows.
dense::Array cut_like_rows(const collectives::Team& team, const dense::Array& line,
                           std::int64_t rows, std::int64_t width) {
  dense::Region starts = line.region();
  starts.ranges[0].count = rows;
  starts.ranges[0].stride *= width;
  return array_over(Layout::in_order(starts, team.tiles()).carried_to(line.region()), team,
                    line.element_bytes());
}

dense::Array moved(collectives::Team& team, const dense::Array from, dense::Array to) {
  dense::redistribute(team, from, to);
  return to;
}

template <class Element>
Element* elements_of(const dense::Tile& tile) {
  return reinterpret_cast<Element*>(tile.patch.at(tile.box.low));
}

/// Fills the rows of a matrix from the same run of a line. An irfft is the real part of the inverse
/// of its frequencies doubled, with zeros for the negative ones.
template <class T>
void fold_line(Kind kind, const dense::Tile& line, const dense::Tile& rows, std::int64_t length) {
  for (std::int64_t i = 0; i < rows.box.size(); ++i) {
    Complex<T>& to = elements_of<Complex<T>>(rows)[i];
    const std::int64_t k = line.box.low[0] + i;
    to = i >= line.box.size() ? Complex<T>{}
         : kind == Kind::rfft ? Complex<T>{elements_of<T>(line)[i], 0}
                              : elements_of<Complex<T>>(line)[i];
    if (kind == Kind::irfft)
      to = k == 0 || 2 * k == length ? Complex<T>{to.re, 0} : kernel::add(to, to);
  }
}

template <class T>
void unfold_line(Kind kind, const dense::Tile& rows, const dense::Tile& line) {
  const Complex<T>* const from = elements_of<Complex<T>>(rows);
  if (kind != Kind::irfft) std::copy_n(from, line.box.size(), elements_of<Complex<T>>(line));
  for (std::int64_t i = 0; kind == Kind::irfft && i < line.box.size(); ++i)
    elements_of<T>(line)[i] = from[i].re;
}

/// Multiplies element (j, k) by the root of unity of jk, which is taken from two short tables.
template <class T>
void twiddle(const dense::Tile& rows, std::int64_t length, bool inverse) {
  const int bits = std::bit_width(std::uint64_t(length)) / 2;
  std::vector<Complex<double>> fine, coarse;
  for (std::int64_t m = 0; m < 1L << bits; ++m)
    fine.push_back(fourier::root_of_unity<double>(m, length));
  for (std::int64_t m = 0; m < length; m += 1L << bits)
    coarse.push_back(fourier::root_of_unity<double>(m, length));
  Complex<T>* z = elements_of<Complex<T>>(rows);
  for (std::int64_t j = rows.box.low[0]; j < rows.box.high[0]; ++j)
    for (std::int64_t k = 0; k < rows.box.high[1]; ++k, ++z) {
      const auto root = kernel::multiply(coarse[j * k >> bits], fine[j * k & (fine.size() - 1)]);
      *z = kernel::multiply(*z, kernel::convert<Complex<T>>(inverse ? kernel::conj(root) : root));
    }
}

}  // namespace

void FourierStep::choose_pencils(const dense::Array& source, const dense::Region& target) {
  const dense::SharedLayout usual = worker_.instances.registry().layout_of(source.region());
  if (pencils_.own == source.shared_layout() && pencils_.usual == usual &&
      pencils_.after->region() == target)
    return;
  const Layout pencils = pencils_of(source.layout(), *usual, step_.dimension);
  pencils_ = {source.shared_layout(), usual,
              std::make_shared<Layout>(pencils.carried_to(source.region())),
              std::make_shared<Layout>(pencils.carried_to(target))};
}

void FourierStep::run() {
  const dense::Array& source = worker_.instances.for_reading(step_.source);
  Instance& result = worker_.instances[step_.target];
  choose_pencils(source, result.region);
  if (worker_.plan.arrays[step_.target].stays_transposed)
    worker_.instances.lay_out(result, *pencils_.after);
  dense::Array& target = worker_.instances.for_writing(result);
  if (source.region().size() == 0) return;
  const std::int64_t length =
      (step_.kind == Kind::irfft ? target : source).region().ranges[step_.dimension].count;
  if (std::exchange(length_, length) != length) transforms_.clear();
  if (const auto rows = source.region().rank == 1 ? rows_for(length) : std::nullopt) {
    const bool is_single =
        std::max(source.element_bytes(), target.element_bytes()) == sizeof(Complex<float>);
    return is_single ? run_as_matrix<float>(source, target, *rows)
                     : run_as_matrix<double>(source, target, *rows);
  }

  std::optional<dense::Array> from = room_for(source, pencils_.before, worker_.team),
                              to = room_for(target, pencils_.after, worker_.team);
  if (from) there_.run(worker_.team, source, *from);
  for (const dense::Tile& tile : (from ? *from : source).tiles())
    transform_lines(step_.kind, tile, (to ? *to : target).tile(tile.number).patch, step_.dimension,
                    length);
  from.reset();
  if (to) back_.run(worker_.team, *to, target);
  target.mark_written();
}

/// Bailey's four steps: transform the columns, transpose, twiddle, and transform the columns again.
template <class T>
void FourierStep::run_as_matrix(const dense::Array& source, dense::Array& target,
                                std::int64_t rows) {
  collectives::Team& team = worker_.team;
  const std::int64_t columns = length_ / rows;
  const bool inverse = step_.kind == Kind::ifft || step_.kind == Kind::irfft;
  const auto matrix = [&](std::int64_t height, std::int64_t width, int cut) {
    const dense::CutRule rule{dense::CutRule::Kind::pencils, 1 - cut};
    return array_over(Layout::by_rule(dense::Region::of({height, width}), team.tiles(), rule), team,
                      sizeof(Complex<T>));
  };

  dense::Array line = cut_like_rows(team, source, rows, columns);
  dense::redistribute(team, source, line);
  dense::Array before = matrix(rows, columns, 0);
  for (const dense::Tile& tile : line.tiles())
    fold_line<T>(step_.kind, tile, before.tile(tile.number), length_);
  line = cut_like_rows(team, target, columns, rows);

  before = moved(team, std::move(before), matrix(rows, columns, 1));
  dense::Array after = matrix(columns, rows, 0);
  for (const dense::Tile& tile : after.tiles()) {
    dense::Patch transposed = tile.patch;
    std::swap(transposed.step[0], transposed.step[1]);
    transform_lines(inverse ? Kind::ifft : Kind::fft, before.tile(tile.number), transposed, 0,
                    rows);
    twiddle<T>(tile, length_, inverse);
  }
  before = moved(team, std::move(after), matrix(columns, rows, 1));
  for (const dense::Tile& tile : before.tiles())
    transform_lines(inverse ? Kind::ifft : Kind::fft, tile, tile.patch, 0, columns);

  after = moved(team, std::move(before), matrix(columns, rows, 0));
  for (const dense::Tile& tile : line.tiles())
    unfold_line<T>(step_.kind, after.tile(tile.number), tile);
  dense::redistribute(team, line, target);
}

void FourierStep::transform_lines(Kind kind, const dense::Tile& source, const dense::Patch& to,
                                  int dimension, std::int64_t length) {
  if (source.box.empty()) return;
  Kept& kept = transforms_[{kind, length}];
  auto& transform = kept.transform;
  if (!transform)
    transform = fourier::Transform::make(kind, worker_.plan.arrays[step_.source].element, length);
  kept.seal.use("a Fourier transform's table", [&](Flat& flat) { transform->flatten(flat); });
  const dense::Patch& from = source.patch;
  dense::Box starts = source.box;
  starts.high[dimension] = 1;
  // A task is some whole vectors of lines, and enough work to repay its buffers.
  const std::int64_t count = starts.size();
  const std::int64_t per_task =
      std::min<std::int64_t>(4096, 16 * dense::divide_up(count, 16 * worker_.threads.count()));
  worker_.threads.run(dense::divide_up(count, per_task), [&](int, std::int64_t task) {
    std::vector<fourier::Line> lines;
    for (std::int64_t i = task * per_task; i < std::min(count, (task + 1) * per_task); ++i) {
      const dense::Point start = starts.position_at(i);
      lines.push_back({from.at(start), to.at(start)});
    }
    transform->run(
        {lines, from.step[dimension] * from.element_bytes, to.step[dimension] * to.element_bytes});
  });
}

}  // namespace tessel::runtime
