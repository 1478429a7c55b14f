// The geometry of a plan::RecurrenceOf, once its numbers are known: which elements of the table its
// trips store, and in which other orders they may do so.
//
// The stores' subscripts map trips one to one to positions of the table, so all else is put in
// terms of those. Another access to a stored array then lies at a fixed **distance** from the
// store. Turn each distance so that it points from the earlier trip to the later. If no two of them
// point opposite ways along any dimension, boxes of the table may run in the order that they point
// in. Diagonals, reversed axes and signs that are chosen at run time are all just numbers here.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "compiler/plan/private_loop.h"
#include "data/dense/border.h"
#include "runtime/wavefront.h"

namespace tessel::runtime {

class AffineNest {
 public:
  using Recurrence = plan::RecurrenceOf<plan::Slot>;

  struct Linear {
    std::int64_t offset = 0;
    dense::Point factors{};

    std::int64_t at(const dense::Point& point) const;
    /// The least and the greatest value in a box that is not empty.
    std::pair<std::int64_t, std::int64_t> range_in(const dense::Box& box) const;
  };
  struct Operand {
    dense::Region region;
    Border border = Border::none;
    bool writes = false;
  };

  /// Nothing if the trips must run as they are written, store outside the table, or are none.
  static std::optional<AffineNest> analyse(const Recurrence& nest,
                                           std::span<const std::int64_t> forms,
                                           std::vector<Operand> operands);

  /// Around the positions that are stored.
  const dense::Box& window() const { return window_; }
  const Wavefront::Course& course() const { return course_; }
  /// The positions of an operand that the trips in `box` may read.
  dense::Box footprint(std::uint32_t operand, const dense::Box& box) const;

  /// Covers the trips in `box` by boxes that have nothing else, in an order that the course allows.
  /// Each is given as in plan::RecurrenceOf::piece.
  using Visit = std::function<void(std::span<const std::int64_t>)>;
  void for_each_piece(const dense::Box& box, const Visit& visit) const;
  static std::size_t piece_length(int depth) { return std::size_t(depth + 1) * (depth + 2); }

 private:
  struct Access {
    std::uint32_t operand = 0;
    bool writes = false;
    std::vector<std::optional<Linear>> positions;  // By dimension of its array.
  };
  struct Bounds {
    std::vector<Linear> firsts, ends;
  };

  bool find_counters(const std::vector<Linear>& stored);
  Linear by_position(const Linear& by_counters) const;
  bool add_trips(std::span<const Bounds> bounds, const std::vector<Linear>& stored, int loop,
                 dense::Point& counters);
  void find_turns(const Recurrence& nest);
  bool add_dependence(const Recurrence& nest, const Access& access);
  std::optional<std::pair<dense::Box, dense::Box>> cut(const dense::Box& box,
                                                       const Linear& form) const;
  std::pair<dense::Box, dense::Box> cut_at(const dense::Box& box, int d, std::int64_t at) const;
  void give_piece(const dense::Box& box, bool is_inside, const Visit& visit) const;

  int depth_ = 0;
  std::vector<Operand> operands_;
  dense::Box window_, all_counters_;
  Wavefront::Course course_;

  // These forms are of the position that a trip stores.
  std::vector<Linear> counters_;
  Linear turn_;
  std::vector<Access> accesses_;
  std::vector<Linear> limits_;  // A position has a trip if none of these is negative,
  std::vector<Linear> edges_;   // and its accesses are inside their arrays if none of these is.
};

}  // namespace tessel::runtime
