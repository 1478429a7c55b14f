// Formats that a library decodes whole: miniSEED, and MATLAB's before 7.3. As HDF5's is, the
// library is loaded only in a Sandbox, which holds the arrays and gives out the bytes asked for.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// Measuring a `?` needs only the shape. Such a source cannot be read.
enum class Need { shape, values };

struct Decoded {
  Shape shape;
  Element element;
  bool is_column_major = false;
  std::string bytes;  // These stay in the library's process.
  TESSEL_FIELDS(shape, element, is_column_major)
};

/// A source for each array that the format's decoder gives.
std::vector<std::unique_ptr<DenseSource>> decode(Format format, const InputFile& file,
                                                 const Location& location, Need need);

/// For a decoder. Throws Malformed if the library is not installed.
void* symbol_in(const char* library, const char* name);
#define TESSEL_LOAD(library, name) \
  const auto name = reinterpret_cast<decltype(&::name)>(symbol_in(library, #name))

}  // namespace tessel::files
