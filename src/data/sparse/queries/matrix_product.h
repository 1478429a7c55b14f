#pragma once

#include "data/sparse/array.h"

namespace tessel::sparse {

/// The product of two sparse matrices of real numbers or integers, row by row, as Gustavson has it.
/// Each worker fetches the rows of `right` that its entries of `left` meet. With `wanted`, an array
/// of the result's shape, only the results at its keys are kept. Collective.
Sorted multiply(collectives::Team& team, Array& left, Array& right, const Shape& result,
                Array* wanted);

}  // namespace tessel::sparse
