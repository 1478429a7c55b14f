// The two ways of packing.h whose codes vary in length. Each packs one block, after its head, and
// returns null if it would take `to_beat` bytes or more. Bits fill a byte from its low end.
// Stored checkpoints depend on every constant of prefix_codes.cpp.
#pragma once

#include <cstddef>
#include <span>

namespace tessel::checkpoint::packing {

/// For doubles that resemble their neighbours. First come the 64 mantissas. Then each word has a
/// Huffman code for whether its sign has changed, and for how far its exponent is from the higher
/// of the two before it. That takes 3 or 4 bits, where a window takes 4.5.
std::byte* pack_steps(const std::byte* block, std::byte* into, std::size_t to_beat);
bool unpack_steps(std::span<const std::byte>& packed, std::byte* into);

/// For small numbers with a long tail, such as differences from a prediction. Each has an
/// exponential Golomb code, whose order is in the first byte. One code stands for any larger word,
/// and those follow, each in one of four widths.
std::byte* pack_graded(const std::byte* block, std::byte* into, std::size_t to_beat);
bool unpack_graded(std::span<const std::byte>& packed, std::byte* into);

}  // namespace tessel::checkpoint::packing
