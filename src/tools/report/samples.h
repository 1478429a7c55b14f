// As much of an output array as a page can show.
#pragma once

#include <nlohmann/json.hpp>

#include "base/files/location.h"

namespace tessel::report {

/// One sample for the array, or one for each field if it holds records:
///
///   {"name", "type", "shape", "counts", "values"}   or   {"name", "problem"}
///
/// `counts` says at how many evenly spaced positions each dimension was sampled, and `values` holds
/// those elements in base 64, as float64 if they are few or extreme, and otherwise as float32. A
/// complex value gives its size. For a sparse file, each value is the largest entry of a cell.
nlohmann::json sample_output(const files::Location& location);

}  // namespace tessel::report
