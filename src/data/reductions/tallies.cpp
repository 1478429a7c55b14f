#include "data/reductions/tallies.h"

#include <algorithm>
#include <vector>

#include "base/processor.h"
#include "base/thresholds.h"

namespace tessel::reductions {
namespace {

using Tally = std::uint32_t;

std::int64_t words_in(const kernel::Context* context) {
  return static_cast<const Tallies::Context*>(context)->words;
}

void clear(const kernel::Context* context, char* tallies, std::int64_t count) {
  std::fill_n(reinterpret_cast<Tally*>(tallies), count * words_in(context), 0);
}

TESSEL_WIDEST_VECTORS void add_words(Tally* totals, const Tally* more, std::int64_t words) {
#pragma omp simd
  for (std::int64_t i = 0; i < words; ++i) totals[i] += more[i];
}

TESSEL_WIDEST_VECTORS void narrow_words(Tally* to, const std::uint64_t* from, std::int64_t words) {
#pragma omp simd
  for (std::int64_t i = 0; i < words; ++i) to[i] = Tally(from[i]);
}

TESSEL_WIDEST_VECTORS void widen_words(std::uint64_t* to, const Tally* from, std::int64_t words) {
#pragma omp simd
  for (std::int64_t i = 0; i < words; ++i) to[i] = from[i];
}

void add(const kernel::Context* context, char* left, const char* right, std::int64_t count) {
  add_words(reinterpret_cast<Tally*>(left), reinterpret_cast<const Tally*>(right),
            count * words_in(context));
}

void add_at(const kernel::Context* context, char* left, const std::uint16_t* slots,
            const char* right, std::int64_t count) {
  auto* const totals = reinterpret_cast<Tally*>(left);
  const auto* const more = reinterpret_cast<const Tally*>(right);
  const std::int64_t words = words_in(context);
  for (std::int64_t word = 0; word < words; ++word)
    for (std::int64_t i = 0; i < count; ++i)
      totals[slots[i] * words + word] += more[i * words + word];
}

constexpr kernel::Reducer kSteps{.identity = clear, .combine = add, .combine_at = add_at};

}  // namespace

std::unique_ptr<Tallies> Tallies::of(const Operation& operation) {
  if (!operation.plan->only_counts || !operation.plan->exact) return nullptr;
  const std::size_t words = operation.state_bytes() / sizeof(std::int64_t);
  using Words = std::vector<std::int64_t>;
  Words first(words), twos(words, 1);
  const Words ones = twos;
  operation.identity(reinterpret_cast<char*>(first.data()));
  // Of the operations by which exact states combine, only addition makes 2 of 1 and 1.
  operation.combine(reinterpret_cast<char*>(twos.data()),
                    reinterpret_cast<const char*>(ones.data()));
  if (first != Words(words, 0) || twos != Words(words, 2)) return nullptr;
  return std::make_unique<Tallies>(words);
}

bool Tallies::suffice_for(double elements) {
  return elements <= threshold<double>(UINT32_MAX / kernel::Taker::kMostCountsPerElement, 1000);
}

Tallies::Tallies(std::int64_t words) {
  context_.words = words;
  plan_.state_bytes = words * sizeof(Tally);
  plan_.exact = true;
}

Operation Tallies::operation() const { return {&plan_, &kSteps, &context_}; }

void Tallies::narrow(Piece& piece, Arena& arena) const {
  const std::int64_t words = piece.label.count * context_.words;
  auto* const tallies = arena.make<Tally>(words);
  narrow_words(tallies, reinterpret_cast<const std::uint64_t*>(piece.elements), words);
  piece.elements = reinterpret_cast<const char*>(tallies);
}

void Tallies::widen(const char* tallies, char* states, std::int64_t count) const {
  widen_words(reinterpret_cast<std::uint64_t*>(states), reinterpret_cast<const Tally*>(tallies),
              count * context_.words);
}

}  // namespace tessel::reductions
