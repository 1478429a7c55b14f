// What a resident job offers: the functions of its program's own file, and all its inputs.
#pragma once

#include <string>
#include <vector>

#include "front/check/check.h"

namespace tessel::resident {

/// A value or an array. A `string`, `fn` or `region` parameter always has its default.
struct Parameter {
  std::string name;
  bool is_array = false, is_inout = false, has_default = false;
  std::string element;     // Without small arrays, as NumPy describes it.
  bool has_fields = true;  // False if it is known to hold no records or tuples.
};

/// A generic region, which is one-dimensional and as long as this dimension of an argument.
struct GenericRegion {
  std::string name, parameter;
  int dimension = 0;  // If negative, counted from the end: -1 is the last.
};

/// An argument that is not given is mostly a copy of its default, so that one call serves either
/// way. A **variant** comes after its function's entry, and passes the defaults themselves for some
/// of the parameters for which a copy would not do.
struct Entry {
  enum class Kind { function, variant, input };

  Kind kind = Kind::function;
  std::string name;
  Span span;
  std::vector<Parameter> parameters;  // An input has one: itself.
  std::vector<GenericRegion> regions;
  check::OutsideCall call;
  std::string obstacle;  // Why it cannot be called from outside, if it cannot.
};

/// A request's numbers are: the place of its entry among these, counted from 1, or 0 to end the
/// job; then for each parameter how many numbers were given, or -1 if it was left out; then the
/// length of each generic region.
struct Interface {
  std::vector<Entry> entries;

  /// Null if there is none.
  const Entry* find_input(const std::string& name) const;
  int request_length() const;
  std::string to_json() const;
};

/// From the syntax of a sound program, whose own file is the first. It has no variants yet,
/// and lacks all that only the checker can tell.
Interface interface_of(const Sources& sources);

}  // namespace tessel::resident
