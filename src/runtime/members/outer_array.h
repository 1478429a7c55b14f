#pragma once

#include "runtime/members/contribution.h"

namespace tessel::runtime::members {

/// An outer array as the members on one worker see it: a copy, a total, or the member's own row.
///
/// It always has the outer array's whole region, so that subscripts, borders and errors mean the
/// same. Other members' rows hold zeros, and in a large array their pages are never touched.
class OuterArray {
 public:
  /// Declares it in the members' `worker` if need be. Takes the `whole` out of the terms.
  OuterArray(Worker& worker, const Terms& terms, std::size_t number);

  /// What it took.
  Values whole();

  /// Makes it a total of nothing, if it is one.
  void start_total();
  void begin_member(std::int64_t member, std::span<const Rows> rows);
  /// Adds what the member has done, and leaves the array ready for the next. The changes to a
  /// sparse array can go to any tile, and go to `own_tile`.
  void end_member(Contribution& contribution, TileId own_tile);

  /// A snapshot of the members' worker leaves out a dense row, so these save it and put it back.
  std::string saved_row();
  std::size_t saved_bytes() const;
  void resume_member(std::int64_t member, std::span<const Rows> rows, const std::string& saved_row);

 private:
  Instance& instance() const { return *worker_.instances.name(array_.id); }
  const dense::Patch& patch() const;
  void declare();
  void take(Values values);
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
  std::vector<std::pair<TileId, dense::Box>> tiles_;  // Of a dense total.
  std::string identities_;                            // A chunk of them.
  std::int64_t touched_bytes_ = 0;
};

}  // namespace tessel::runtime::members
