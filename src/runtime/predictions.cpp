#include "runtime/predictions.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using Keys = std::vector<std::uint64_t>;

struct Prediction {
  Keys keys;  // Of the relation's arrays.
  dense::Relation relation;
  std::uint64_t hash = 0;
  TESSEL_FIELDS(keys, relation, hash)
};

std::vector<dense::Patch> patches_of(const Keys& keys, const SavedArrays& arrays, TileId tile) {
  std::vector<dense::Patch> patches;
  for (const std::uint64_t key : keys) patches.push_back(arrays.at(key)->tile(tile).patch);
  return patches;
}

std::uint64_t hash_of(const dense::Tile& tile) {
  constexpr std::size_t kRunBytes = 2 << 10;
  Hasher hasher;
  pack(tile.patch, tile.box, kRunBytes, [&](std::span<const std::byte> run) { hasher.add(run); });
  return hasher.value();
}

/// The arrays that share the largest box, of those whose tile is saved as one piece.
Keys largest_arrays(const SavedArrays& arrays, TileId tile) {
  Keys keys;
  dense::Box largest{.rank = 1};
  for (const auto& [key, array] : arrays) {
    const dense::Box& box = array->tile(tile).box;
    if (array->layout().recipe().replicated || !suits_relations(box)) continue;
    const auto extents = array->seal_changes(tile);
    if (extents.size() != 1 || extents.front().box != box) continue;
    if (box.size() > largest.size()) {
      largest = box;
      keys.clear();
    }
    if (box == largest) keys.push_back(key);
  }
  return keys;
}

}  // namespace

std::optional<dense::Relation> Predictor::Search::recall(const Keys& keys,
                                                         std::span<const dense::Patch> patches,
                                                         const dense::Box& box) const {
  constexpr double kSlackBits = 0.75;
  for (const auto& [its_keys, relation, bits] : fitted) {
    if (its_keys != keys) continue;
    if (relation.sampled_bits(patches, box) <= bits + kSlackBits) return relation;
    for (std::uint32_t array = relation.terms.back().array; array > 0; --array) {
      dense::Relation rescaled = relation.rescaled(array, patches, box);
      if (rescaled.sampled_bits(patches, box) <= bits + kSlackBits) return rescaled;
    }
  }
  return std::nullopt;
}

std::optional<dense::Relation> Predictor::Search::find(Keys& keys, std::size_t changed,
                                                       const SavedArrays& arrays, TileId tile) {
  const dense::Box& box = arrays.at(keys.front())->tile(tile).box;
  const auto try_target = [&, all = keys] {
    keys = all;
    std::swap(keys.front(), keys[*target]);
    const std::vector<dense::Patch> patches = patches_of(keys, arrays, tile);
    std::optional<dense::Relation> found = recall(keys, patches, box);
    if (found) return found;
    found = find_relation(patches, box, fit);
    if (!found) return found;
    const std::size_t terms = found->terms.size();
    std::erase_if(fitted, [&](const Fitted& old) { return old.relation.terms.size() == terms; });
    fitted.resize(std::min<std::size_t>(fitted.size(), 1));
    fitted.insert(fitted.begin(), {keys, *found, found->sampled_bits(patches, box)});
    return found;
  };
  bytes_since += changed * box.size() * sizeof(double);
  ++saves;
  if (target && *target < changed) {
    if (auto relation = try_target()) return relation;
    ++failures;
  }
  target.reset();
  fitted.clear();

  // A search takes milliseconds, so after each failure it waits for four times as many bytes. All
  // workers wait for one that searches, so those that keep failing try again at the same saves.
  constexpr int kMostFailures = 6;
  const auto first_bytes = threshold<std::uint64_t>(512 << 10, 1 << 10);
  if (bytes_since < first_bytes << 2 * std::min(failures, kMostFailures)) return std::nullopt;
  if (saves % (1 << 2 * std::min(vain_searches, kMostFailures)) != 0) return std::nullopt;
  bytes_since = 0;
  for (target = 0; *target < changed; ++*target) {
    fit = {};
    if (auto relation = try_target()) {
      vain_searches = 0;
      return relation;
    }
  }
  target.reset();
  ++failures;
  ++vain_searches;
  return std::nullopt;
}

Keys Predictor::shorten(job::Snapshot::Image& image, const SavedArrays& arrays) {
  constexpr std::size_t kMostArrays = 4;
  Search& search = searches_[image.tile];
  Keys keys = largest_arrays(arrays, image.tile);
  const bool is_first = search.versions.empty();  // So it cannot tell which arrays change.
  auto earlier_versions = std::exchange(search.versions, {});
  for (const std::uint64_t key : keys)
    search.versions[key] = arrays.at(key)->seal_changes(image.tile).front().version;
  // An array that has not changed is not written again, so it can only help to predict another.
  const auto unchanged = std::ranges::stable_partition(
      keys, [&](std::uint64_t key) { return search.versions[key] != earlier_versions[key]; });
  const std::size_t changed = std::min(keys.size() - unchanged.size(), kMostArrays);
  keys.resize(std::min(keys.size(), kMostArrays));
  if (changed < 2 || is_first) return {};
  const std::optional<dense::Relation> relation = search.find(keys, changed, arrays, image.tile);
  if (!relation) return {};

  const dense::Tile& tile = arrays.at(keys.front())->tile(image.tile);
  const auto piece = std::ranges::find(image.pieces, keys.front(), &job::Snapshot::Piece::key);
  const std::uint64_t version = piece->version = ~piece->version;  // Its bytes are not the array's.
  const auto prediction = std::make_shared<Prediction>(Prediction{keys, *relation});
  const auto hash = std::make_shared<std::optional<std::uint64_t>>();
  piece->write_to = [prediction, hash, patches = patches_of(keys, arrays, image.tile),
                     &tile](const ByteSink& sink) {
    *hash = prediction->relation.write_differences(patches, tile.box, sink);
    sink(std::as_bytes(std::span(&tile.box, 1)));
  };
  // It goes last, so that the disks have the others to write meanwhile.
  std::rotate(piece, piece + 1, image.pieces.end());
  image.pieces.push_back({kPredictionKey, version, encoding::encode(*prediction).size(),
                          [prediction, hash, &tile](const ByteSink& sink) {
                            // A host need not have asked for the differences.
                            prediction->hash = *hash ? **hash : hash_of(tile);
                            const std::string bytes = encoding::encode(*prediction);
                            sink(std::as_bytes(std::span(bytes)));
                          }});
  return keys;
}

void add_predictions(const job::SavedImage& image, const SavedArrays& arrays) {
  const auto piece = std::ranges::find(image.pieces, kPredictionKey, &job::SavedImage::Piece::key);
  if (piece == image.pieces.end()) return;
  const std::vector<std::byte> bytes = piece->read_all();
  const auto prediction =
      encoding::decode<Prediction>({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  TESSEL_CHECK(prediction, "a verified checkpoint cannot be decoded");
  const dense::Tile& tile = arrays.at(prediction->keys.front())->tile(image.tile);
  prediction->relation.add_predictions(patches_of(prediction->keys, arrays, image.tile), tile.box);
  if (hash_of(tile) != prediction->hash) {
    throw WorldError(
        fmt::format("tile {} was restored wrongly from an intact checkpoint, so this machine's "
                    "processor or memory may be faulty",
                    int(image.tile)));
  }
}

}  // namespace tessel::runtime
