// NumPy's text and `datetime64`, for an array that is declared with names or times.
#pragma once

#include "base/files/strided.h"

namespace tessel::files {

/// A field of the file's records, or its whole element, that holds no number.
struct OtherField {
  std::string name;
  std::string code;  // Such as `<U5` or `<M8[ns]`.
  std::size_t offset = 0, bytes = 0;
};

/// The same list, whose elements also have those fields as names and times.
std::unique_ptr<DenseSource> with_names_and_times(std::unique_ptr<StridedSource> list,
                                                  std::vector<OtherField> fields);

}  // namespace tessel::files
