#include "reductions/whole.h"

#include <algorithm>

namespace tessel::reductions {
namespace {

constexpr std::size_t kCacheLine = 64;

char* as_chars(std::byte* bytes) { return reinterpret_cast<char*>(bytes); }
const char* as_chars(const std::byte* bytes) { return reinterpret_cast<const char*>(bytes); }

}  // namespace

Whole::Whole(collectives::Team& team, Operation operation)
    : team_(&team),
      operation_(operation),
      first_tile_(team.own_tiles().begin),
      stride_(std::max<std::size_t>(1, (operation.state_bytes() + kCacheLine - 1) / kCacheLine) *
              kCacheLine) {}

void Whole::begin(bool replicated) {
  if (ticket_) team_->await(*std::exchange(ticket_, std::nullopt));  // A result that nobody wanted.
  replicated_ = replicated;
  const int tiles = team_->own_tiles().size();
  states_.reserve(tiles * stride_);
  for (int i = 0; i < tiles; ++i) operation_.identity(states_.data() + i * stride_);
}

void Whole::add(const kernel::Context& context, int tile, const Elements& elements) {
  thread_local Sieve sieve;
  const Elements kept = sieve.keep(*operation_.plan, elements);
  if (kept.count > 0)
    operation_.reducer->accumulate(&context, state(tile), kept.inputs, kept.count);
}

void Whole::append(const kernel::Context& context, int tile, const char* next) {
  operation_.reducer->combine(&context, state(tile), next, 1);
}

void Whole::end() {
  if (replicated_) return;
  auto* states = reinterpret_cast<std::byte*>(states_.data());
  collectives::Field field{1, operation_.state_bytes(), states, stride_, states};
  auto combine = operation_.reducer->combine;
  if (const std::size_t part_bytes = operation_.plan->part_bytes) {
    field.parts = operation_.state_bytes() / part_bytes;
    field.part_bytes = part_bytes;
    combine = operation_.reducer->combine_parts;
  }
  field.combine = [combine, context = operation_.context](std::byte* left, const std::byte* right,
                                                          std::size_t count) {
    combine(context, as_chars(left), as_chars(right), count);
  };
  ticket_ = team_->enqueue(std::move(field));
}

void Whole::finish() {
  if (ticket_) team_->await(*std::exchange(ticket_, std::nullopt));
  operation_.finalize(states_.data(), operation_.context->frame + operation_.plan->result.value);
}

}  // namespace tessel::reductions
