#pragma once

#include "runtime/members/contribution.h"
#include "runtime/members/paused.h"

namespace tessel::runtime::members {

/// An outer array as the members on one team see it: a copy, a total, or the member's own row.
///
/// It always has the outer array's whole region, so that subscripts, borders and errors mean the
/// same. Other members' rows hold zeros, and in a large array their pages are never touched.
/// All that is not const is collective.
class OuterArray {
 public:
  /// Declares it in the members' `worker` if need be. With one tile, takes the `whole` out of the
  /// terms.
  OuterArray(Worker& worker, const Terms& terms, std::size_t number);

  /// What it took.
  Values whole();

  /// Makes it a total of nothing, if it is one.
  void start_total();
  /// Adds the boxes of the outer array that `begin_member` will want on this worker.
  void list_needs(std::int64_t member, std::vector<Rows>& needs);
  void begin_member(std::int64_t member, std::span<const Rows> rows);
  /// Adds what the member has done, and leaves the array ready for the next. The changes to a
  /// sparse array can go to any tile, and go to `own_tile`.
  void end_member(Contribution& contribution, TileId own_tile);

  /// A snapshot of the members' worker leaves out a dense row, so these save it and put it back.
  /// It is saved as extents, which must come back in their order. See dense::Changes.
  using Extent = dense::Changes::Extent;
  std::vector<Extent> extents_to_save(TileId tile) const;
  std::string copy_of(TileId tile, const dense::Box& extent) const;
  std::size_t saved_bytes(TileId tile) const;
  void resume_member(std::int64_t member, std::span<const Rows> rows,
                     const std::multimap<int, std::string_view>& copies);

 private:
  /// Where one of this worker's tiles meets one of the outer array's.
  struct Overlap {
    TileId own, outer;
    dense::Box box;
  };

  Instance& instance() const { return *worker_.instances.name(array_.id); }
  dense::Array& elements();
  dense::Box part_for(std::int64_t member) const;
  bool has_row_to_save() const;
  dense::Box saved_box(TileId tile) const;
  void for_each_overlap(const dense::Box& box, const auto& visit) const;
  void declare();
  void take(const Values& values);
  void set_entries(sparse::EntryList entries);
  sparse::EntryList old_row() const;
  void give_entries(Contribution& contribution, TileId own_tile);
  void give_row(Contribution& contribution);
  void give_total(Contribution& contribution);

  Worker& worker_;
  const Terms& terms_;
  std::size_t number_;
  const Terms::Array& array_;
  dense::Box row_;                          // Of the member that is running.
  std::optional<sparse::Sorted> all_rows_;  // If it is sparse, and members store to their rows.
  std::vector<Overlap> overlaps_;           // Of a dense total, once a member has ended.
  std::string identities_;                  // A chunk of them.
  std::int64_t touched_bytes_ = 0;
};

}  // namespace tessel::runtime::members
