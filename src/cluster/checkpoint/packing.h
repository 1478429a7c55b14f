// Makes arrays smaller without loss, at the speed of a copy, because the disk sets a save's pace.
//
// The mantissas of computed numbers are noise, but neighbours have nearly the same exponent. So
// each block of 64 words is stored in one of these ways, after two bytes that say which:
//
//   zeros     nothing more
//   window    seven bytes a word, with its sign, its mantissa and which of seven exponents it has;
//             and a byte or three for each other exponent
//   doubles   if those are many: the signs; seven bytes a word, with its mantissa and how far its
//             exponent is below the block's highest; and two bytes for each that is too far below
//   singles   the same for 128 floats, in 28 bits each with their signs
//   narrow    for each eight words a width, and then that many bits of each: small integers, such
//             as counts
//   smooth    the first word, and then the third differences of the words, or of their halves, as
//             narrow numbers: a field that varies slowly, or rising indices
//   patched   which words are wide; the others, side by side, as narrow numbers; and the wide ones
//             as they are: differences from a prediction that sometimes fails, or a sparse field
//   steps     for doubles that resemble their neighbours, and
//   graded    for differences from a prediction: see prefix_codes.h
//   plain     as it is
//
// Doubles and floats that are not smooth come to 89%. No type need be known. Bytes after the last
// whole block are stored as they are.
#pragma once

#include <cstddef>
#include <span>

namespace tessel::checkpoint::packing {

inline constexpr std::size_t kBlockBytes = 512;

/// The room that `bytes` may need, with a little slack that packing may scribble on.
constexpr std::size_t bound(std::size_t bytes) { return bytes + bytes / kBlockBytes * 2 + 256; }

/// To be `thorough` is to try steps and graded codes too. That spares 3% of a solver's state, and
/// takes twice as long, so it pays only if the workers would wait for the disk anyway.
enum class Effort { quick, thorough };

/// Packs whole blocks, and returns the end of what it has stored.
std::byte* pack(std::span<const std::byte> blocks, std::byte* into, Effort effort);

/// Fills `blocks`, which are whole, and takes their bytes off the front of `packed`. False if those
/// are too few, or were not made by `pack`.
bool unpack(std::span<const std::byte>& packed, std::span<std::byte> blocks);

}  // namespace tessel::checkpoint::packing
