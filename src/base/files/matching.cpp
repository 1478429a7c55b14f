#include "base/files/matching.h"
#include "base/types/catalogue_types.h"

#include <fmt/format.h>

#include <algorithm>

namespace tessel::files {
namespace {

using Splits = std::vector<int>;

bool is_sparse(const Source& source) { return dynamic_cast<const SparseSource*>(&source); }

/// Returns the type of the file's elements, and adds the dimensions that lie inside `type`.
Type item_of(const Source& source, Type type, Shape& inner) {
  while (!is_sparse(source) && !type.fields.empty() && !is_catalogue_type(type)) {
    const bool is_row = type.kind == Type::Kind::small;
    const bool is_like_a_row =
        !source.element.is_record() &&
        std::ranges::count(type.fields, type.fields[0]) == std::ssize(type.fields);
    if (!is_row && !is_like_a_row) break;
    inner.push_back(is_row ? type.length : std::ssize(type.fields));
    type = Type(type.fields[0]);
  }
  return type;
}

/// The ways in which a file's dimensions may stand for the array's, the plainest first.
std::vector<Splits> allowed_splits(const Source& source, const Declared& array,
                                   const Shape& inner) {
  const int rank = int(array.shape.size());
  if (is_sparse(source)) {
    std::vector<Splits> allowed{{array.row_rank(), rank - array.row_rank()}};
    if (rank == 1) allowed.insert(source.shape[0] == 1 ? allowed.begin() : allowed.end(), {0, 1});
    return allowed;
  }
  std::vector<Splits> allowed{Splits(rank, 1)};
  if (array.factors.size() > 1 && array.factors != allowed[0]) allowed.push_back(array.factors);
  // One column or one row is as good as a vector.
  if (rank == 1 && source.shape.size() == 2 && std::ranges::count(source.shape, 1))
    allowed.push_back(source.shape[1] == 1 ? Splits{1, 0} : Splits{0, 1});
  // And one element is as good as a vector of one.
  if (rank == 1 && source.shape == inner) allowed.emplace_back();
  return allowed;
}

Shape joined(std::span<const std::int64_t> shape, const Splits& splits) {
  Shape result;
  for (const int count : splits) {
    result.push_back(volume(shape.first(count)));
    shape = shape.subspan(count);
  }
  return result;
}

/// A sentence on why the array's shape is what it is, if that may be the real mistake.
std::string explain_mismatch(const Source& source, const Declared& array) {
  if (array.shape.size() > 1 && array.shape == Shape(source.shape.rbegin(), source.shape.rend()))
    return ". Is it transposed?";
  for (std::size_t d = 0; d < array.size_origins.size(); ++d) {
    const bool agrees = source.shape.size() == array.shape.size()
                            ? source.shape[d] == array.shape[d]
                            : std::ranges::count(source.shape, array.shape[d]) > 0;
    if (!agrees && !array.size_origins[d].empty())
      return fmt::format(". The size {} is {}", array.shape[d], array.size_origins[d]);
  }
  return "";
}

}  // namespace

Match match_source(const Source& source, const Declared& array) {
  if (source.element.fields.empty())
    throw Malformed(
        "expected numbers, but found text, dates or other objects. A table or an .npy file can "
        "give a `string` or a `utc`");
  Shape inner;
  Match match{.item = item_of(source, array.element, inner), .view = {array.shape}};
  match.view.shape.insert(match.view.shape.end(), inner.begin(), inner.end());
  std::vector<std::string> expected;
  std::vector<Splits> allowed = allowed_splits(source, array, inner);
  // A vector may hold all the elements, though it cannot give the size of a `?`.
  if (array.shape.size() > 1 && source.shape.size() == 1 + inner.size())
    allowed.push_back({int(array.shape.size())});
  for (Splits splits : allowed) {
    const bool is_one_element = splits.empty() && !array.shape.empty();
    if (is_one_element && array.shape[0] != 1) continue;
    splits.insert(splits.end(), inner.size(), 1);
    if (is_one_element && !inner.empty()) splits[0] = 2;
    const Shape shape = joined(match.view.shape, splits);
    if (shape == source.shape) {
      match.transposed = is_sparse(source) && splits == Splits{0, 1};
      match.view.splits = splits;
      return match;
    }
    expected.push_back(to_string(shape));
  }
  throw Malformed(fmt::format("expected the shape {}, but found {}{}", fmt::join(expected, " or "),
                              to_string(source.shape), explain_mismatch(source, array)));
}

std::int64_t measure_source(const Source& source, const Declared& array, int dimension) {
  Shape inner;
  item_of(source, array.element, inner);
  std::vector<std::size_t> ranks;
  for (const Splits& splits : allowed_splits(source, array, inner)) {
    ranks.push_back(splits.size() + inner.size());
    if (ranks.back() != source.shape.size()) continue;
    if (splits.empty()) return 1;
    std::size_t file = 0;
    for (int covered = splits[0]; covered <= dimension;) covered += splits[++file];
    if (splits[file] == 1) return source.shape[file];
    throw Malformed(fmt::format(
        "its shape {} joins {} dimensions in one, so it cannot give the size of a `?` among them. "
        "Make that size a parameter",
        to_string(source.shape), splits[file]));
  }
  throw Malformed(fmt::format("expected {} dimension{}, but found the shape {}",
                              fmt::join(ranks, " or "), ranks.back() == 1 ? "" : "s",
                              to_string(source.shape)));
}

}  // namespace tessel::files
