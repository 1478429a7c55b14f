// NumPy's .npy: a header that is a Python literal, and then the elements.
#pragma once

#include "base/files/strided.h"

namespace tessel::files {

/// Checks that the contents are long enough for the array that the header describes.
std::unique_ptr<StridedSource> open_npy(std::unique_ptr<ByteSource> contents);
/// The same, but it also gives the text and dates that `wanted` declares as names and times.
std::unique_ptr<DenseSource> open_npy(std::unique_ptr<ByteSource> contents, const Type& wanted);

/// All that comes before the elements, which are packed and in row-major order. Small arrays
/// become further dimensions, and tuples and records structured types.
std::string npy_header(const Type& element, Shape shape);

/// What the header calls `descr`, for a type that is not a small array.
std::string npy_description(const Type& type);

/// A header for any type that NumPy can name, such as `'|S3'`.
std::string npy_header(std::string_view descr, const Shape& shape);

}  // namespace tessel::files
