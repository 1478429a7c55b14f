// Sparse arrays to and from files of any format. All are collective, and fail alike on all workers.
#pragma once

#include <optional>

#include "data/dense/array_files.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// The rule by which an input without an annotation is sparse. Beyond this share, gathering costs
/// more than multiplying by zeros.
inline bool is_mostly_zero(std::int64_t nonzeros, const Shape& shape) {
  return 3 * double(nonzeros) <= shape.size();
}

/// Reads the nonzeros, adding up entries that are listed twice. If storage is automatic, returns
/// nothing unless the array is mostly zero.
std::optional<Sorted> read_entries(collectives::Team& team, const files::Location& location,
                                   const files::Declared& declared, const dense::Region& region,
                                   Storage storage, Zeros zeros = Zeros::drop,
                                   files::Intake* intake = nullptr);

void write_entries(dense::ArrayFiles& files, const files::Location& location,
                   const files::Declared& declared, const Sorted& matrix,
                   const files::DraftOptions& options = {});

/// Visits this worker's entries, tile by tile. It is not collective.
void visit_entries(const Sorted& matrix, const files::EntryVisitor& visit);

}  // namespace tessel::sparse
