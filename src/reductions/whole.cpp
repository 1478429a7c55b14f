#include "reductions/whole.h"

#include <algorithm>

namespace tessel::reductions {
namespace {

constexpr std::size_t kCacheLine = 64;

char* as_chars(std::byte* bytes) { return reinterpret_cast<char*>(bytes); }
const char* as_chars(const std::byte* bytes) { return reinterpret_cast<const char*>(bytes); }

/// Whether `step` fails, whatever fault the context already holds. It keeps the first.
bool fails(const kernel::Context& context, auto step) {
  kernel::Fault fault{};
  kernel::Context own = context;
  own.fault = &fault;
  step(&own);
  if (fault.check != 0 && context.fault->check == 0) *context.fault = fault;
  return fault.check != 0;
}

}  // namespace

Whole::Whole(collectives::Team& team, Operation operation)
    : team_(&team),
      operation_(operation),
      first_tile_(team.own_tiles().begin),
      stride_(std::max<std::size_t>(
                  1, (operation.state_bytes() + has_flag() + kCacheLine - 1) / kCacheLine) *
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
  if (has_flag()) {
    const std::size_t flag = field.part_bytes++;
    for (int i = 0; i < team_->own_tiles().size(); ++i) states[i * stride_ + flag] = std::byte{0};
    field.combine = [combine, context = operation_.context, flag](
                        std::byte* left, const std::byte* right, std::size_t) {
      const bool failed = fails(*context, [&](const kernel::Context* own) {
        combine(own, as_chars(left), as_chars(right), 1);
      });
      left[flag] |= right[flag] | std::byte{failed};
    };
  }
  ticket_ = team_->enqueue(std::move(field));
}

bool Whole::finish() {
  if (ticket_) team_->await(*std::exchange(ticket_, std::nullopt));
  const bool failed = fails(*operation_.context, [&](const kernel::Context* own) {
    operation_.reducer->finalize(own, states_.data(), own->frame + operation_.plan->result.value,
                                 1);
  });
  if (replicated_) return failed;
  return has_flag() ? failed || states_.data()[operation_.state_bytes()]
                    : operation_.plan->can_fail;
}

}  // namespace tessel::reductions
