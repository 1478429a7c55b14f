#include "data/sparse/products/operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cmath>

#include "comm/collectives/setup.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

std::vector<std::int64_t> positions_in(const dense::Box& block, const dense::Box& whole) {
  std::vector<std::int64_t> positions;
  dense::for_each_row(block, [&](const dense::Point& first) {
    for (std::int64_t i = 0; i < block.extent(block.rank - 1); ++i)
      positions.push_back(whole.offset_of(first) + i);
  });
  return positions;
}

/// Finds the position that each slot stands for. Those are not stored, so it fetches a vector whose
/// elements are their own positions.
class SlotFinder {
 public:
  explicit SlotFinder(const SidePlan& link) : fetch_(link.plan, sizeof(std::int64_t)) {
    const dense::Box whole = link.layout->region().box();
    fetch_.begin();
    for (int tile = 0; tile < std::ssize(link.owners); ++tile) {
      const dense::Blocks& blocks = link.owners[tile].blocks;
      for (std::int64_t block = 0; block < blocks.count(); ++block)
        if (fetch_.wants(tile, block))
          link.put(fetch_, tile, block, positions_in(blocks[block], whole).data());
    }
    fetch_.start();
    fetch_.finish();
    for (int tile = 0; tile < std::ssize(link.owners); ++tile)
      positions_.push_back(reinterpret_cast<const std::int64_t*>(fetch_.take(tile)));
  }

  std::int64_t position(int tile, std::uint32_t slot) const { return positions_[tile][slot]; }

 private:
  scatter::Fetch fetch_;
  std::vector<const std::int64_t*> positions_;
};

std::string describe_layout(const dense::Layout& layout) {
  if (layout.is_replicated()) return "copied on every process, and summed in a reduction round";
  if (const int blocks = layout.recipe().least_blocks; blocks > 1)
    return fmt::format(
        "cut by work, in about {} blocks a tile or more, so that a block's nonzeros stay in cache "
        "for a second product",
        blocks);
  if (layout == dense::Layout::balanced(layout.region(), layout.tiles())) return "cut evenly";
  return layout.box(TileId(1)).empty() ? "on a few tiles, to spare messages" : "cut by work";
}

}  // namespace

Operator::Operator(Team& team, Sorted matrix, dense::Registry& registry,
                   std::optional<Policy> forced)
    : element_bytes_(size_of(matrix.element)) {
  NonzeroPlacement placement = place(team, matrix, registry, forced);
  policy_ = placement.policy;
  all_lodge_ = placement.all_lodge;
  estimates_ = placement.estimates;
  std::vector<EntryList> bins =
      redistribute(team, std::move(matrix.tiles), std::move(placement.bins), kBinsPerTile);

  std::vector<Slots> slots(team.own_tiles().size());
  for (int i = 0; i < team.own_tiles().size(); ++i)
    shards_.push_back(build_shard(placement, team.own_tiles().begin + i,
                                  std::move(bins[bin_of(i, kHome)]),
                                  std::move(bins[bin_of(i, kDisplaced)]), slots[i]));
  connect(team, std::move(slots), placement.rows, placement.columns);
}

Operator::Operator(Team& team, std::vector<Tile> tiles, dense::SharedLayout rows,
                   dense::SharedLayout columns)
    : element_bytes_(tiles.front().element_bytes),
      policy_(tiles.front().policy),
      all_lodge_(tiles.front().all_lodge),
      estimates_(tiles.front().estimates) {
  std::vector<Slots> slots;
  for (Tile& tile : tiles) {
    shards_.push_back(std::move(tile.shard));
    slots.push_back(std::move(tile.slots));
  }
  connect(team, std::move(slots), std::move(rows), std::move(columns));
}

void Operator::flatten(int tile, Flat& flat) const {
  flat(element_bytes_, policy_, all_lodge_, estimates_, shards_[tile], rows_.plan->leaves(tile),
       columns_.plan->leaves(tile));
}

std::vector<Operator::Tile> Operator::take_tiles() && {
  std::vector<Tile> tiles;
  for (int tile = 0; Shard & shard : shards_) {
    tiles.push_back({element_bytes_,
                     policy_,
                     all_lodge_,
                     estimates_,
                     std::move(shard),
                     {rows_.plan->leaves(tile), columns_.plan->leaves(tile)}});
    ++tile;
  }
  return tiles;
}

Operator::Operator(std::shared_ptr<const Operator> original, std::span<const double* const> weights)
    : element_bytes_(original->element_bytes_),
      policy_(original->policy_),
      all_lodge_(original->all_lodge_),
      rows_(original->rows_),
      columns_(original->columns_),
      counts_(original->counts_),
      original_(std::move(original)) {
  const Panels::By of_displaced = home() == Side::columns ? Panels::By::major : Panels::By::minor;
  for (std::size_t tile = 0; const Shard& shard : original_->shards_) {
    const double* const factors = weights[tile++];
    shards_.push_back({shard.home.times(factors, Panels::By::minor),
                       shard.whole_rows.times(factors, of_displaced),
                       shard.cut_rows.times(factors, of_displaced), shard.interior});
  }
}

std::uint64_t Operator::new_serial() {
  static std::atomic<std::uint64_t> last = 0;
  return ++last;
}

void Operator::connect(Team& team, std::vector<Slots> slots, dense::SharedLayout rows,
                       dense::SharedLayout columns) {
  std::vector<scatter::Leaves> of_rows, of_columns;
  for (Slots& of_tile : slots) {
    of_rows.push_back(std::move(of_tile.rows));
    of_columns.push_back(std::move(of_tile.columns));
  }
  rows_ = SidePlan(team, std::move(rows), std::move(of_rows), sizeof(double));
  columns_ = SidePlan(team, std::move(columns), std::move(of_columns), sizeof(double));
  count(team);
}

void Operator::count(Team& team) {
  Counts own{.remote_slots = rows_.remote_slots + columns_.remote_slots};
  for (std::size_t i = 0; const Shard& shard : shards_) {
    own.formats = own.formats + shard.counts();
    own.fullest_tile = std::max(own.fullest_tile, shard.counts().nonzeros());
    own.displaced += shard.counts().nonzeros() - shard.home.counts().nonzeros();
    own.in_cut_rows += shard.cut_rows.counts().nonzeros();
    own.slots += rows_.slots(i) + columns_.slots(i);
    ++i;
  }
  counts_ = collectives::combine_all(team, own, [](const Counts& a, const Counts& b) {
    return Counts{a.formats + b.formats,     std::max(a.fullest_tile, b.fullest_tile),
                  a.displaced + b.displaced, a.in_cut_rows + b.in_cut_rows,
                  a.slots + b.slots,         a.remote_slots + b.remote_slots};
  });
}

double Operator::imbalance() const {
  const std::int64_t nonzeros = counts_.formats.nonzeros();
  return nonzeros == 0 ? 1
                       : double(counts_.fullest_tile) * rows_.layout->tiles() / double(nonzeros);
}

std::string Operator::describe() const {
  const FormatCounts& formats = counts_.formats;
  const double nonzeros = double(std::max<std::int64_t>(1, formats.nonzeros()));
  std::string text = fmt::format("nonzeros live {}", to_string(policy_));
  if (estimates_.empty()) text += ", the plain choice for a matrix of this shape";
  for (const char* joint = ", the cheapest estimate: "; const Estimate& estimate : estimates_)
    text += fmt::format("{}{:.2f} a nonzero {}", std::exchange(joint, "; "),
                        estimate.cost / nonzeros, to_string(estimate.policy));
  text += fmt::format("\nthe fullest of {} tiles has {:.2f} x the mean", rows_.layout->tiles(),
                      imbalance());
  if (counts_.in_cut_rows > 0)
    text += fmt::format("; {} nonzeros of heavy rows or columns are shared out{}",
                        counts_.in_cut_rows, all_lodge_ ? ", with no further exchange" : "");
  text += fmt::format("\nvectors over the rows are {}; over the columns, {}",
                      describe_layout(*rows_.layout), describe_layout(*columns_.layout));
  text += fmt::format("\na product sends {} values between tiles", counts_.remote_slots);
  text += fmt::format("\n{:.1f} bytes a nonzero, empty lines left out", formats.bytes / nonzeros);
  const char* joint = ": ";
  for (int format = 0; format < kFormats; ++format)
    if (const std::int64_t count = formats.in_format[format]; count > 0)
      text += fmt::format("{}{:.0f}% in {}", std::exchange(joint, "; "), 100 * count / nonzeros,
                          kFormatNames[format]);
  return text + "\n";
}

EntryList Operator::entries(Team&) const {
  const SlotFinder rows(rows_), columns(columns_);
  EntryList list(element_bytes_);
  for (int tile = 0; tile < std::ssize(shards_); ++tile) {
    const Shard& shard = shards_[tile];
    for (std::int64_t block = 0; block < shard.home.blocks(); ++block) {
      const SidePlan& side = side_plan(*home());
      const auto majors =
          positions_in(side.owners[tile].blocks[block], side.layout->region().box());
      shard.home.for_each(
          shard.home.of_block(block), [&](auto major, auto minor, const char* value) {
            list.append(home() == Side::rows ? Key{majors[major], columns.position(tile, minor)}
                                             : Key{rows.position(tile, minor), majors[major]},
                        value);
          });
    }
    for (const Panels* displaced : {&shard.whole_rows, &shard.cut_rows})
      displaced->for_each(displaced->all(), [&](auto major, auto minor, const char* value) {
        list.append({rows.position(tile, major), columns.position(tile, minor)}, value);
      });
  }
  return list;
}

}  // namespace tessel::sparse
