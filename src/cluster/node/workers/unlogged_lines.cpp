#include "cluster/node/workers/unlogged_lines.h"

#include "base/encoding.h"

namespace tessel::node {
namespace {

constexpr std::uint64_t kFirstKey = ~std::uint64_t{0} << 32;
constexpr std::size_t kSealedBytes = 16 << 10;

job::Snapshot::Piece piece_of(std::uint64_t key, std::uint64_t version, const std::string& bytes) {
  return {key, version, bytes.size(),
          [&bytes](const ByteSink& sink) { sink(std::as_bytes(std::span(bytes))); }};
}

template <class T>
T decode(std::span<const std::byte> bytes) {
  return encoding::decode<T>({reinterpret_cast<const char*>(bytes.data()), bytes.size()}).value();
}

}  // namespace

void UnloggedLines::note_line(const says::Line& line) {
  if (batches_.empty() || batches_.back().bytes >= kSealedBytes) {
    batches_.push_back({kFirstKey + batches_made_++});
  }
  batches_.back().lines.push_back(line);
  batches_.back().end = line.number + 1;
  batches_.back().bytes += protocol::kept_bytes(line.text);
  bytes_ += protocol::kept_bytes(line.text);
}

void UnloggedLines::add_to(job::Snapshot::Image& image, std::int64_t logged_lines) {
  ++version_;
  while (bytes_ > protocol::kKeptLogBytes && batches_.front().end <= logged_lines) {
    bytes_ -= batches_.front().bytes;
    batches_.pop_front();
  }
  for (Batch& batch : batches_) {
    if (batch.encoded.empty()) {
      encoded_tail_ = encoding::encode(batch.lines);
      if (batch.bytes >= kSealedBytes) {
        batch.encoded = std::move(encoded_tail_);
        batch.lines = {};
      }
    }
    image.pieces.push_back(batch.encoded.empty() ? piece_of(batch.key, version_, encoded_tail_)
                                                 : piece_of(batch.key, 0, batch.encoded));
  }
}

std::vector<says::Line> UnloggedLines::take_from(job::SavedImage& image) {
  std::vector<says::Line> lines;
  // A loaded image has its pieces in the order of their keys.
  for (const job::SavedImage::Piece& piece : image.pieces) {
    if (piece.key < kFirstKey) continue;
    for (says::Line& line : decode<std::vector<says::Line>>(piece.read_all())) {
      lines.push_back(std::move(line));
    }
  }
  std::erase_if(image.pieces, [](const auto& piece) { return piece.key >= kFirstKey; });
  return lines;
}

}  // namespace tessel::node
