// What all the members of one run of an `each` start from. It is the same on every worker.
#pragma once

#include <memory>
#include <vector>

#include "runtime/members/allowance.h"
#include "runtime/members/slices.h"
#include "runtime/members/teams.h"
#include "runtime/members/values.h"

namespace tessel::runtime::members {

/// The members first <= m < end. They are numbered from 0, whatever their indices.
struct Batch {
  std::int64_t first = 0, end = 0;
  TESSEL_FIELDS(first, end)

  std::int64_t size() const { return end - first; }
  auto operator<=>(const Batch&) const = default;
};

/// All of an array's values, until the first member to run on this worker takes them out. That may
/// be in a later run of the loop.
using Handover = std::shared_ptr<std::optional<Values>>;

struct Terms {
  struct Array {
    plan::ArrayId id;
    MemberUse use;
    Type element;
    dense::Region region;
    dense::Format format;
    dense::SharedLayout layout;  // Null if it is stored sparsely.
    Handover whole;              // If it `is_copied`, unless it `goes_by_tiles`.

    bool is_sparse() const { return !layout; }
    bool goes_by_rows() const { return use.own_dimension && !is_sparse(); }
    bool is_copied() const { return use.combine == Combine::none && !goes_by_rows(); }
    /// Each of a member's tiles fetches its own part of the copy.
    bool goes_by_tiles() const { return is_copied() && !whole; }
  };

  /// A box of positions that holds these members' rows. It is empty if the array has none of them.
  dense::Box rows_of(const Array& array, Batch batch) const;
  std::span<const std::byte> identity_of(const Slice& slice) const {
    return std::span(values[slice.value]).subspan(slice.offset, size_of(slice.type));
  }

  kernel::Range range{};
  Teams teams;
  std::int64_t group = 1;  // In members; see README.md.
  Allowance allowance;
  std::vector<Bytes> values;  // As in plan::Boundary. A total's is its identity.
  std::vector<Slice> slices;
  std::vector<Array> arrays;
};

/// The last copy of an array that was made for this worker's members.
struct Copy {
  std::uint64_t serial = 0, version = 0;
  Handover values;
};
using Copies = std::map<plan::ArrayId, Copy>;

/// Collective.
Terms gather_terms(Worker& worker, const plan::Members& step, Teams teams, Copies& copies);

}  // namespace tessel::runtime::members
