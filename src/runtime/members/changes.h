// What members have done to one tile of the outer arrays, as a list of records in their order.
//
//   dense    array, offset in the tile's box, count;  the elements of that stretch of one row
//   sparse   array, turn within the batch, count;     row-major positions;  the values
#pragma once

#include "runtime/members/contribution.h"

namespace tessel::runtime::members {

void add_dense_change(std::string& changes, std::size_t array, std::int64_t offset,
                      std::int64_t count, std::string_view elements);
void add_sparse_change(std::string& changes, std::size_t array, std::int64_t turn,
                       std::span<const std::int64_t> positions, std::string_view values);

/// Appends a member's value of a total, without the words in which it is still `identity`. Each run
/// is the count of bytes left out, the count of bytes that follow, and those bytes.
void add_total(std::string& totals, const std::byte* value, std::span<const std::byte> identity);
/// Takes such a value from the front of `totals`, with every bit as it was.
Bytes take_total(std::span<const std::byte>& totals, std::span<const std::byte> identity);

/// Every worker calls this for each batch, with its own tiles' parcels.
void apply_changes(Worker& worker, const Terms& terms, const Contribution& contribution,
                   SliceTotals& totals);

/// Adds a member's total in one of the terms' slices.
void add_slice(Parcels& parcels, const Terms& terms, std::size_t slice, const std::byte* total);

}  // namespace tessel::runtime::members
