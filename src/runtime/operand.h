#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "data/dense/partition.h"
#include "data/dense/transfer.h"
#include "runtime/access.h"
#include "runtime/instances.h"
#include "runtime/picked_cells.h"

namespace tessel::runtime {

/// How the tiles of a sweep get at one operand: in their own storage, with its ghosts, in a copy
/// of the box that they need, or in a copy of just the elements that they need. It suits any array
/// with the same layout and format. All calls are collective.
class BoundOperand {
 public:
  struct Setting {
    collectives::Team& team;
    const dense::Partition& partition;
    std::span<const dense::Box> shares;  // Of this worker's tiles.
    /// The binding is for one use, so making it may not take time in proportion to the number of
    /// tiles.
    bool passing = false;
    bool shares_moved = false;  // So no copy that a tile has made is of use again.
  };

  /// Decides how far the tiles must reach. `is_produced` says that an earlier stage writes this
  /// array, so it must be read in place; the sweep itself sees to its ghosts.
  void aim(const Setting& setting, const plan::Operand& operand, const dense::Affine& indices,
           const dense::Array& array, bool is_produced);
  /// If both would copy nearly the same boxes of one array, as the points of a stencil do, widens
  /// this one's copies to serve the other too. Returns whether it did.
  bool share_copies_with(BoundOperand& other);
  /// Works out each tile's view, and the messages if there are any.
  void bind(const Setting& setting, const dense::Array& array);

  /// An operand such as `wavelet[t]` moves on every trip. Once that has cost about what the whole
  /// array would, each tile keeps it all, and a move only changes the view. Returns whether this
  /// one did; if not, the operand must be aimed and bound again.
  bool slide(const Setting& setting, const dense::Affine& indices, const dense::Array& array);

  bool needs_ghosts() const { return reach_ == Reach::ghosts; }
  bool fetches() const { return transfer_ || broadcast_ || reach_ == Reach::scattered; }
  /// The memory that its copies take just now.
  std::size_t copied_bytes() const {
    std::size_t bytes = 0;
    for (const TileView& share : shares_) bytes += share.copy.size();
    return bytes;
  }

  /// Only if it fetches. `put_back` stores what was written to copies; `drop_copies` frees them.
  void start_fetch(collectives::Team& team, const dense::Array& array);
  void finish_fetch();
  void put_back(const dense::Array& array) const;
  void drop_copies();

  /// For this worker's i-th tile. Steps are fixed by `bind`, and the origin by a fetch or a Swap.
  void set_steps(std::size_t i, kernel::View& view) const;
  char* origin(std::size_t i, const dense::Array& array) const {
    if (!stand_in_.empty()) return reinterpret_cast<char*>(std::uintptr_t(stand_in_.data()));
    const TileView& share = (lender_ ? lender_ : this)->shares_[i];
    const std::uintptr_t start =
        share.copied ? std::uintptr_t(share.copy.data()) : array.tiles()[share.home].patch.origin;
    return reinterpret_cast<char*>(start + shares_[i].offset);
  }

  /// The positions of its own that this worker's i-th tile stores to, if the operand is written.
  const dense::Box& written(std::size_t i) const { return shares_[i].written; }

 private:
  /// The furthest that any tile must go.
  enum class Reach { own, ghosts, anywhere, scattered };

  /// Where one of this worker's tiles finds the elements that its share of the sweep names.
  struct TileView {
    std::size_t home = 0;  // Which of this worker's tiles of the array it uses.
    dense::Patch storage;  // By cells, with the tile's origin or the copy's start at address 0.
    std::uintptr_t offset = 0;
    dense::Point step{}, array_step{};
    dense::Box written;

    bool copied = false;
    dense::Box needed, cells;
    dense::Patch in_copy;  // By the array's positions, for a copy at address 0.
    std::size_t copy_bytes = 0;
    Buffer copy;
  };

  bool stays_inside(const dense::Affine& cells, const Setting& setting) const;
  bool is_worth_holding_whole(const Setting& setting, const dense::Array& array);
  dense::Box cells_for(const dense::Box& share) const;
  dense::Box needed_for(const dense::Box& share) const;
  std::optional<Reach> reach_by_shift(const Setting& setting, const dense::Affine& indices,
                                      const dense::Array& array) const;
  Reach reach_by_tiles(const Setting& setting, const dense::Array& array) const;
  bool is_scattered(const Setting& setting, const dense::Array& array) const;
  void bind_scattered(const Setting& setting, const dense::Array& array);
  bool is_worth_broadcasting(const Setting& setting, const dense::Array& array) const;
  void plan_fetch(const Setting& setting, const dense::Array& array);
  bool must_copy(TileId tile, const dense::Box& needed, const dense::Array& array) const;
  void find_storage(TileView& share, const dense::Box& box, TileId tile,
                    const dense::Array& array) const;
  void find_view(TileView& share, const dense::Patch& storage) const;

  // A view's cells are the array's positions. But an operand may fall between the indices
  // of a strided array; its copy is then spread out, and its cells are indices, counted from the
  // first.
  dense::Affine cells_;
  bool spread_ = false;
  dense::Region region_;  // The array's, moved to start at 0 so that no box of cells overflows.
  Border border_ = Border::none;
  dense::Point below_{}, above_{};  // The further cells read around each one.
  bool writes_ = false, is_table_ = false, is_packed_ = false, is_snapshot_ = false;
  bool skips_outside_ = false;            // A masked store touches nothing outside its array.
  Bytes stand_in_;                        // For the elements of a table that has none.
  const BoundOperand* lender_ = nullptr;  // Whose copies it uses, if not its own.

  bool holds_all_ = false, is_flood_ = false;
  bool meets_spectrum_ = false;  // It is transposed to meet an array that stays so.
  std::uint64_t version_ = 0;    // Of the array, when this was last aimed,
  std::int64_t moves_ = 0;       // and how often it has been since that changed.

  Reach reach_ = Reach::own;
  PickedCells picked_;  // If it is scattered.
  std::vector<TileView> shares_;
  std::vector<dense::Patch> targets_;
  std::optional<dense::Transfer> transfer_;
  std::optional<dense::BoxBroadcast> broadcast_;  // In its place.
  dense::Census census_;

  /// The copies of a table, or of a small array such as a profile, last for as long as its values
  /// do.
  struct Values {
    std::uint64_t version = 0;  // 0 if the copies are not kept.
    Bytes border;
    bool operator==(const Values&) const = default;
  };
  Values values_to_keep(const dense::Array& array) const;
  void complete_copies();

  Values fetched_;
  bool is_fetching_ = false;
  std::string name_of_copy_;
  DerivedSeal seal_;
};

}  // namespace tessel::runtime
