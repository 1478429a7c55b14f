// The table of a keyed reduction that has far more keys than one tile has elements, for as long as
// the tile's keys lie close together: sorted keys, or the neighbours of a cell or a particle.
//
// A page is the states of a few consecutive keys of one bin. It is made when one of them is first
// met, so elements go straight to their states, and memory follows the keys that occur. Once the
// pages have outgrown the elements, those of all other keys go to a sorted table. If that happens
// in the first block, all do. Either way a key's elements are taken one by one, in order, and the
// pieces follow from the tile's own keys.
#include <algorithm>
#include <array>
#include <cstring>

#include "base/copying.h"
#include "base/thresholds.h"
#include "data/reductions/table.h"

namespace tessel::reductions {
namespace {

class PagedTable : public StateTable {
 public:
  Kind kind() const override { return Kind::paged; }

  void begin(const Operation& operation, const Shape& shape) override {
    bins_ = shape.bins;
    page_bytes_ = kPage * operation.state_bytes();
    most_pages_ = pages_for(shape.elements.size(), kBytesPerElement);
    drop_pages();
    chapter_of_.resize(bins_->count());
    seen_ = 0;
    is_full_ = has_rest_ = false;
    rest_->begin(operation, shape);
  }

  void add(const Operation& operation, const Elements& elements,
           const std::int64_t* keys) override {
    if (elements.count == 0) return;
    if (is_full_ && pages_ == 0) return rest_->add(operation, elements, keys);
    const bool is_first = seen_ == 0;
    seen_ += elements.count;
    slots_.assign(keys, keys + elements.count);
    bins_->locate(slots_);
    const std::int64_t old_pages = pages_;
    const bool have_pages = find_slots();
    if (is_first && !have_pages) {
      drop_pages();
      has_rest_ = true;
      return rest_->add(operation, elements, keys);
    }
    if (is_first) memory_.reserve(most_pages_ * page_bytes_);
    operation.identity(memory_.data() + old_pages * page_bytes_, (pages_ - old_pages) * kPage);
    if (have_pages) return take(operation, elements);
    take_some(operation, elements, keys);
  }

  [[nodiscard]] bool is_thin() const override { return has_rest_ || pages_ * kPage > 2 * seen_; }

  void cut(const Operation& operation, Arena& arena, std::vector<Piece>& pieces) override {
    for (const Chapter& chapter : chapters_) {
      const Piece::Label label = bins_->label(chapter.bin);
      const std::int64_t keys = std::min(
          Bins::kKeys, bins_->layout().box(label.owner).size() - label.block * Bins::kKeys);
      const std::int64_t pages = kPagesPerBin - std::ranges::count(chapter.pages, 0);
      Piece piece = 2 * pages * kPage > keys ? dense_piece(operation, chapter, keys, arena)
                                             : listed_piece(operation, chapter, pages, arena);
      piece.label.owner = label.owner;
      piece.label.block = label.block;
      if (piece.label.count > 0) pieces.push_back(piece);
    }
    if (has_rest_) rest_->cut(operation, arena, pieces);
  }

 private:
  static constexpr std::int64_t kPage = kernel::kKeysPerGroup, kPagesPerBin = Bins::kKeys / kPage;
  /// The pages may take so much for each of the tile's elements; and until those have all come, so
  /// much for each that has. A block's neighbours lie in rows that later blocks will fill.
  static constexpr double kBytesPerElement = 32, kBytesPerEarlyElement = 128;

  /// The pages of one bin.
  struct Chapter {
    std::int64_t bin;
    std::array<std::uint32_t, kPagesPerBin> pages{};  // Their numbers, from 1.
  };

  std::int64_t pages_for(std::int64_t elements, double bytes_each) const {
    const double bytes = threshold<double>(16 << 10, 1 << 10) + bytes_each * double(elements);
    return std::int64_t(std::min<double>(bytes / double(1 + page_bytes_), INT32_MAX));
  }

  void drop_pages() {
    for (const Chapter& chapter : chapters_) chapter_of_[chapter.bin] = 0;
    chapters_.clear();
    pages_ = 0;
  }

  const char* page(std::uint32_t number) const {
    return memory_.data() + (number - 1) * page_bytes_;
  }

  /// Returns its number, or 0 if there is no more room. There never is again, or a key could be
  /// in both tables.
  std::uint32_t add_page(std::uint64_t located) {
    is_full_ = is_full_ || pages_ >= std::min(most_pages_, pages_for(seen_, kBytesPerEarlyElement));
    if (is_full_) return 0;
    std::uint32_t& chapter = chapter_of_[located / Bins::kKeys];
    if (chapter == 0) {
      chapters_.push_back({std::int64_t(located / Bins::kKeys)});
      chapter = chapters_.size();
    }
    return chapters_[chapter - 1].pages[located % Bins::kKeys / kPage] = ++pages_;
  }

  /// Replaces each located key by the place of its state, or by a negative number if it has none.
  /// Returns whether all have one.
  bool find_slots() {
    bool have_pages = true;
    for (std::int64_t& slot : slots_) {
      const std::uint64_t located = slot;
      const std::uint32_t chapter = chapter_of_[located / Bins::kKeys];
      std::uint32_t number =
          chapter == 0 ? 0 : chapters_[chapter - 1].pages[located % Bins::kKeys / kPage];
      if (number == 0) [[unlikely]] {
        number = add_page(located);
        have_pages &= number != 0;
      }
      slot = (std::int64_t{number} - 1) * kPage + std::int64_t(located % kPage);
    }
    return have_pages;
  }

  void take(const Operation& operation, const Elements& elements) {
    operation.reducer->accumulate_at(operation.context, memory_.data(), slots_.data(),
                                     elements.inputs, elements.count);
  }

  /// Parts the elements whose keys have pages from the others.
  void take_some(const Operation& operation, const Elements& elements, const std::int64_t* keys) {
    std::vector<std::int64_t> places(elements.count), other_keys;
    const std::int64_t paged = std::ranges::count_if(slots_, [](auto slot) { return slot >= 0; });
    for (std::int64_t i = 0, next = 0; i < elements.count; ++i) {
      places[slots_[i] >= 0 ? next : paged + i - next] = i;
      if (slots_[i] >= 0)
        slots_[next++] = slots_[i];
      else
        other_keys.push_back(keys[i]);
    }
    std::vector<Buffer> columns;
    std::vector<const char*> own, others;
    for (const std::size_t bytes : operation.plan->input_bytes) {
      char* const column = columns.emplace_back(elements.count * bytes, Contents::anything).data();
      copy_from_places(column, elements.inputs[own.size()], places.data(), elements.count, bytes);
      own.push_back(column);
      others.push_back(column + paged * bytes);
    }
    take(operation, {own.data(), paged});
    rest_->add(operation, {others.data(), elements.count - paged}, other_keys.data());
    has_rest_ = true;
  }

  Piece dense_piece(const Operation& operation, const Chapter& chapter, std::int64_t keys,
                    Arena& arena) const {
    const Piece::Label label{.first = 0, .count = std::int32_t(keys)};
    const auto pages = std::span(chapter.pages).first(dense::divide_up(keys, kPage));
    const auto has_gap = [](std::uint32_t one, std::uint32_t next) { return next != one + 1; };
    if (pages[0] != 0 && std::ranges::adjacent_find(pages, has_gap) == pages.end())
      return {label, nullptr, page(pages[0])};
    char* const states = arena.make<char>(pages.size() * page_bytes_);
    for (char* next = states; const std::uint32_t number : pages) {
      if (number == 0)
        operation.identity(next, kPage);
      else
        std::memcpy(next, page(number), page_bytes_);
      next += page_bytes_;
    }
    return {label, nullptr, states};
  }

  /// Of the states that are not the identity.
  Piece listed_piece(const Operation& operation, const Chapter& chapter, std::int64_t pages,
                     Arena& arena) const {
    auto* const offsets = arena.make<std::uint16_t>(pages * kPage);
    char* const states = arena.make<char>(pages * page_bytes_);
    char* const identity = arena.make<char>(operation.state_bytes());
    operation.identity(identity);
    std::int32_t count = 0;
    with_size(operation.state_bytes(), [&](auto bytes) {
      for (std::int64_t p = 0; p < kPagesPerBin; ++p)
        for (std::int64_t i = 0; chapter.pages[p] != 0 && i < kPage; ++i) {
          const char* const state = page(chapter.pages[p]) + i * bytes;
          offsets[count] = std::uint16_t(p * kPage + i);
          std::memcpy(states + count * bytes, state, bytes);
          count += std::memcmp(state, identity, bytes) != 0;
        }
    });
    return {{.count = count}, offsets, states};
  }

  const Bins* bins_ = nullptr;
  std::size_t page_bytes_ = 0;
  std::int64_t pages_ = 0, most_pages_ = 0, seen_ = 0;
  bool is_full_ = false, has_rest_ = false;
  Buffer memory_;
  std::vector<Chapter> chapters_;
  std::vector<std::uint32_t> chapter_of_;  // By bin, from 1.
  std::vector<std::int64_t> slots_;        // Of the block in hand.
  const std::unique_ptr<StateTable> rest_ = make_sorted_table();
};

}  // namespace

std::unique_ptr<StateTable> make_paged_table() { return std::make_unique<PagedTable>(); }

}  // namespace tessel::reductions
