// How a tile's nonzeros lie in memory, and the loops that multiply by them.
//
// A line is the part of one row, or of one column, that a tile holds. Its `major` index says which
// row or column that is, and each of its nonzeros has a `minor` index along it. Both count elements
// of the short local vectors that the loops are given. A panel is some lines with majors near one
// another, in four formats, in this order:
//
//   bands    8 lines with consecutive majors, each the last one shifted by one: stencils and banded
//            matrices. They are stored a step (one nonzero of each line) at a time, with one index.
//   groups   up to 8 short lines, longest first, stored a step at a time without padding.
//   singles  a long line. If its minors are consecutive, it is dense and only the first is stored.
//   points   the nonzeros of the shortest lines, each with both of its indices.
//
// A single with few distinct values is coded: it stores those, then 4 bits for each nonzero. A
// panel whose values are all ones stores none.
//
// The arithmetic is fixed, whatever the instructions: a line of a band or group is summed from left
// to right; a single is summed in 8 interleaved lanes, which are then folded in halves; and updates
// of one element happen in one order, which for all but bands is that of storage.
#pragma once

#include <stddef.h>
#include <stdint.h>

namespace tessel::sparse {

constexpr int kLanes = 8;

struct Band {
  uint32_t length;
  uint32_t major;
};

struct Group {
  uint16_t majors[kLanes];
  uint8_t lengths[kLanes];  // Falling, to 0 where there is no line.
};

struct Single {
  uint32_t length;
  uint16_t major;
  uint8_t dense;
  uint8_t dictionary;  // How many values it has, if it is coded.
};

constexpr size_t kMostCodes = 16;
/// Loops may read this far past the last value.
constexpr size_t kSlackBytes = 128;

/// How many values' room a line's codes take.
static constexpr size_t code_room(size_t length, size_t element_bytes) {
  return (length + 2 * element_bytes - 1) / (2 * element_bytes);
}

struct Panel {
  /// The bands, groups and singles, the points' majors (16 bits, an even number), and the minors.
  const char* structure = nullptr;
  const char* values = nullptr;  // Null for ones.
  uint32_t bands = 0, groups = 0, singles = 0, points = 0;
  uint32_t first_major = 0, first_minor = 0;  // Added to every index.
  bool wide = false;                          // Minors have 32 bits rather than 16.
};

/// See repeats.h. Each has a minor and a value.
struct Factors {
  const uint32_t* minors;
  const char* values;
  size_t count;
};

/// For one element type and one kind of processor. All kinds give the same bits.
struct Kernels {
  /// majors[i] += line i . minors. Unless `add` is set, the majors must be zeros.
  void (*dot)(const Panel&, const char* minors, char* majors, bool add);
  /// minors += majors[i] * line i, for each i.
  void (*update)(const Panel&, const char* majors, char* minors);
  /// `dot` into `majors`, which are zeros, then `update` of `back` by weights[i] * majors[i], in
  /// one reading. Null `weights` are ones.
  void (*round_trip)(const Panel&, const char* minors, const char* weights, char* majors,
                     char* back);
  /// terms[i] = value i * minors[minor i].
  void (*expand)(Factors, const char* minors, char* terms);
  /// minors[minor i] += value i * sums[i], which becomes zero.
  void (*contract)(Factors, char* sums, char* minors);

  // These take indices that all differ.
  /// to[i] = from[at[i]].
  void (*pick16)(const char* from, const uint16_t* at, size_t count, char* to);
  void (*pick32)(const char* from, const uint32_t* at, size_t count, char* to);
  /// to[at[i]] = from[i].
  void (*put32)(const char* from, const uint32_t* at, size_t count, char* to);
  /// to[at[i]] += from[i].
  void (*add16)(const char* from, const uint16_t* at, size_t count, char* to);
  void (*add32)(const char* from, const uint32_t* at, size_t count, char* to);
  /// to[i] += from[i].
  void (*add)(const char* from, size_t count, char* to);
  /// to[at[i]] += from[at[i]], which becomes zero.
  void (*drain16)(char* from, const uint16_t* at, size_t count, char* to);
  /// to[i] += from[i], which becomes zero.
  void (*drain)(char* from, size_t count, char* to);
  bool (*all_finite)(const char* from, size_t count);
};

enum class Instructions { baseline, avx2, avx512 };

/// The fastest that this processor has.
Instructions available_instructions();

/// For f32 or f64, by the size of an element.
const Kernels& kernels_for(size_t element_bytes, Instructions = available_instructions());

const Kernels& baseline_kernels(size_t element_bytes);
const Kernels& avx2_kernels(size_t element_bytes);
const Kernels& avx512_kernels(size_t element_bytes);

}  // namespace tessel::sparse
