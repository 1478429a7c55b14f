#pragma once

#include <array>
#include <functional>
#include <memory>

#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/packing.h"

namespace tessel::checkpoint {

/// Unpacks a piece as it is read. However large that is, it holds one part at a time.
class PieceDecoder {
 public:
  /// Puts the stored bytes of a part in a span of their size. They must have been verified.
  using ReadPart = std::function<void(const Part&, std::span<std::byte>)>;

  PieceDecoder(std::vector<Part> parts, ReadPart read_part);

  /// Fills `into` with the piece's next bytes.
  void read(std::span<std::byte> into);

 private:
  static constexpr std::size_t kStepBytes = 32 * packing::kBlockBytes;

  /// Whole blocks, at most a step; or else all that follows the last whole block.
  void unpack(std::span<std::byte> into);

  std::vector<Part> parts_;
  ReadPart read_part_;
  std::size_t next_part_ = 0;
  std::uint64_t bytes_left_;  // To be unpacked.
  std::unique_ptr<std::byte[]> buffer_;
  std::span<const std::byte> packed_;  // In `buffer_`.
  std::array<std::byte, packing::kBlockBytes> block_;
  std::span<std::byte> unread_;  // In `block_`.
};

/// The parts of each piece.
std::vector<std::vector<Part>> by_piece(std::span<const Part> parts);

/// Reading it throws a WorldError if the copy no longer has those parts intact.
job::SavedImage::Piece saved_piece(std::shared_ptr<CopyReader> copy,
                                   const std::vector<Part>& parts);

}  // namespace tessel::checkpoint
