#include "cluster/checkpoint/piece_decoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace tessel::checkpoint {

using packing::kBlockBytes;

PieceDecoder::PieceDecoder(std::vector<Part> parts, ReadPart read_part)
    : parts_(std::move(parts)),
      read_part_(std::move(read_part)),
      bytes_left_(parts_.front().unpacked_bytes),
      buffer_(new std::byte[packing::bound(kStepBytes) + parts_.front().bytes]),
      packed_(buffer_.get(), 0) {}

void PieceDecoder::read(std::span<std::byte> into) {
  TESSEL_CHECK(into.size() <= unread_.size() + bytes_left_, "a piece is read past its end");
  while (!into.empty()) {
    std::size_t bytes = std::min(into.size() / kBlockBytes * kBlockBytes, kStepBytes);
    if (unread_.empty() && bytes > 0) {
      unpack(into.first(bytes));
    } else {
      if (unread_.empty())
        unpack(unread_ = std::span(block_).first(std::min(bytes_left_, kBlockBytes)));
      bytes = std::min(into.size(), unread_.size());
      std::memcpy(into.data(), unread_.data(), bytes);
      unread_ = unread_.subspan(bytes);
    }
    into = into.subspan(bytes);
  }
}

void PieceDecoder::unpack(std::span<std::byte> into) {
  if (packed_.size() < packing::bound(into.size()) && next_part_ < parts_.size()) {
    const Part& part = parts_[next_part_++];
    std::memmove(buffer_.get(), packed_.data(), packed_.size());
    read_part_(part, {buffer_.get() + packed_.size(), part.bytes});
    packed_ = {buffer_.get(), packed_.size() + part.bytes};
  }
  bytes_left_ -= into.size();
  const bool is_tail = into.size() < kBlockBytes;
  const bool fits = is_tail ? packed_.size() == into.size() : packing::unpack(packed_, into);
  TESSEL_CHECK(fits, "a verified piece cannot be unpacked");
  if (is_tail) std::ranges::copy(packed_, into.begin());
}

std::vector<std::vector<Part>> by_piece(std::span<const Part> parts) {
  std::vector<std::vector<Part>> pieces;
  for (auto first = parts.begin(), end = first; first != parts.end(); first = end) {
    end = std::ranges::find(first + 1, parts.end(), 0u, &Part::index);
    pieces.emplace_back(first, end);
  }
  return pieces;
}

job::SavedImage::Piece saved_piece(std::shared_ptr<CopyReader> copy,
                                   const std::vector<Part>& parts) {
  const auto read_part = [copy = std::move(copy)](const Part& part, std::span<std::byte> into) {
    if (!copy->read_part(part, into))
      throw WorldError(fmt::format("this machine's copy of tile {} cannot be read", part.tile));
  };
  const auto open = [=] {
    return std::bind_front(&PieceDecoder::read, std::make_shared<PieceDecoder>(parts, read_part));
  };
  return {parts.front().key, parts.front().unpacked_bytes, open};
}

}  // namespace tessel::checkpoint
