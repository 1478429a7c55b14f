#include "cluster/checkpoint/shortcut.h"

#include <algorithm>
#include <map>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"

namespace tessel::checkpoint {
namespace {

/// The piece with `kFirstShortcutKey`.
struct Contents {
  Shortcut shortcut;
  std::map<std::uint64_t, std::uint64_t> keys;  // From that of a stored piece to its own.
  TESSEL_FIELDS(shortcut, keys)
};

/// It is the same at each shortcut, so a piece that has not changed since the last stays there.
std::uint64_t stored_key_for(std::uint64_t key) {
  return kFirstShortcutKey + 1 +
         hash_bytes(std::as_bytes(std::span(&key, 1))) % (kFirstShortcutKey - 1);
}

Contents contents_of(const job::SavedImage& image) {
  const auto piece =
      std::ranges::find(image.pieces, kFirstShortcutKey, &job::SavedImage::Piece::key);
  TESSEL_CHECK(piece != image.pieces.end(), "a shortcut lacks the list of its pieces");
  const std::vector<std::byte> bytes = piece->read_all();
  return encoding::decode<Contents>({reinterpret_cast<const char*>(bytes.data()), bytes.size()})
      .value();
}

std::vector<std::uint64_t> leave_out(job::SavedImage& image, const auto& is_left_out) {
  std::vector<std::uint64_t> keys;
  std::erase_if(image.pieces, [&](const job::SavedImage::Piece& piece) {
    if (!is_left_out(piece.key)) return false;
    keys.push_back(piece.key);
    return true;
  });
  return keys;
}

}  // namespace

bool Shortcut::is_on_the_way(std::span<const job::Change> changes, std::uint64_t its_doubts) const {
  if (its_doubts != doubts) return false;
  return changes.size() <= changes_made || !changes[changes_made].is_due_at(trip_start);
}

std::optional<Point> next_shortcut(Point last, std::int64_t iteration) {
  const Point first(iteration, Point::kFirstShortcut);
  if (first > last) return first;
  if (iteration < last.iteration || !last.is_shortcut()) return std::nullopt;
  return Point(iteration, last.interim + 1);
}

void make_shortcut(job::Snapshot& snapshot, const Shortcut& shortcut, const Stager& stager) {
  for (job::Snapshot::Image& image : snapshot.images) {
    Contents contents{shortcut};
    for (job::Snapshot::Piece& piece : std::exchange(image.pieces, {})) {
      if (stager.has_stored(image.tile, piece)) {
        contents.keys[piece.key] = piece.key;
      } else if (!job::is_optional(piece.key)) {
        contents.keys[stored_key_for(piece.key)] = piece.key;
        piece.key = stored_key_for(piece.key);
        image.pieces.push_back(std::move(piece));
      }
    }
    const std::string bytes = encoding::encode(contents);
    image.pieces.push_back(
        {kFirstShortcutKey, hash_text(bytes) / 2, bytes.size(),
         [bytes](const ByteSink& sink) { sink(std::as_bytes(std::span(bytes))); }});
  }
}

Shortcut shortcut_in(const job::SavedImage& image) { return contents_of(image).shortcut; }

std::vector<std::uint64_t> narrow_to_later_state(job::SavedImage& image) {
  const Contents contents = contents_of(image);
  std::vector<std::uint64_t> left_out =
      leave_out(image, [&](std::uint64_t key) { return !contents.keys.contains(key); });
  for (job::SavedImage::Piece& piece : image.pieces) piece.key = contents.keys.at(piece.key);
  std::ranges::sort(image.pieces, {}, &job::SavedImage::Piece::key);
  return left_out;
}

std::vector<std::uint64_t> narrow_to_base(job::SavedImage& image) {
  return leave_out(image, is_of_shortcut);
}

}  // namespace tessel::checkpoint
