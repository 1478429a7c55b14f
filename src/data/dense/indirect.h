// Reading and writing an array at positions that another array holds. Those are row-major
// positions, of type int; a negative one means none.
//
// The scatter plan is kept for as long as the positions have the same values, as those of a mesh
// do. A use then costs what the positions cost, however large the array.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "data/dense/roots.h"

namespace tessel::dense {

/// What a plan was made for: the positions, and the shapes of the arrays read and written.
class KnownPositions {
 public:
  /// Remembers these, and returns whether they differ on any worker from the last. Costs a short
  /// collective if the positions have been written since.
  bool update(collectives::Team& team, const Array& positions, const Array& from, const Array& to);

  /// This worker's, tile after tile.
  const std::vector<std::int64_t>& positions() const { return positions_; }

 private:
  struct Shape {
    SharedLayout layout;
    Format format;
    bool operator==(const Shape&) const = default;
  };

  std::array<Shape, 3> shapes_;
  std::uint64_t version_ = 0;
  std::vector<std::int64_t> positions_;
};

/// A list of elements of an array. This worker's own are read in place, and the rest are fetched.
class ElementList {
 public:
  /// Serves arrays with the layout and format of `source`. Collective.
  ElementList(collectives::Team& team, const Array& source,
              std::span<const std::int64_t> positions);

  /// What a negative position gives, in place of zeros.
  void give_where_none(const Bytes& value) { none_ = value; }
  /// Collective. Copying then starts from the first element.
  void fetch(const Array& source);
  /// Copies the next `count` elements to consecutive places, or to the `places` listed.
  void copy_next(std::size_t count, char* to, const scatter::Index* places = nullptr);

 private:
  struct Element {
    std::uint32_t row;
    scatter::Index index;
  };

  std::vector<Element> elements_;
  std::vector<const char*> rows_;  // `none_`, what was fetched, and then this worker's tiles.
  Bytes none_;
  std::optional<scatter::Fetch> fetch_;
  std::size_t next_ = 0;
  DerivedSeal seal_;
};

/// Stores values[i] at positions[i] of the target. Of colliding stores the last in row-major order
/// of i wins. Planning finds the winners, so that a use is a gather of those alone.
class Scatter {
 public:
  void run(collectives::Team& team, const Array& values, const Array& positions, Array& target);

 private:
  void plan(collectives::Team& team, const Array& values, const Array& target);

  KnownPositions known_;
  std::vector<std::vector<scatter::Index>> stored_;  // By this worker's tiles of the target.
  std::vector<Box> written_;                         // Around each tile's of those.
  std::optional<ElementList> winners_;
  DerivedSeal seal_;
};

/// Adds to each element of the target the total of the values[i] whose positions[i] name it. Totals
/// are kept in 64 bits, as a `sum`'s are, and one that is zero changes nothing.
class ScatterAdd {
 public:
  /// Both arrays have numbers of this kind, except that f64s may be added to f32s.
  explicit ScatterAdd(Type::Kind kind) : kind_(kind) {}
  void run(collectives::Team& team, const Array& values, const Array& positions, Array& target);

 private:
  template <class Number, class Total, class Term = Number>
  void add(collectives::Team& team, bool is_new, const Array& values, Array& target);

  Type::Kind kind_;
  KnownPositions known_;
  std::optional<scatter::Reduce> reduce_;
  std::vector<Box> written_;  // By this worker's tiles of the target.
};

/// Fills `boxes` of the `targets`, one for each of this worker's tiles, with what the array has at
/// the index of each cell, border and all. Collective.
///
/// It goes element by element, so it is for strides so long that a box around the indices would be
/// nearly all waste. An index that has no value gives zeros.
void pick(collectives::Team& team, const Array& array,
          const std::function<Point(const Point&)>& index_of, std::span<const Box> boxes,
          std::span<const Patch> targets);

}  // namespace tessel::dense
