#include "data/reductions/whole.h"

#include <algorithm>

namespace tessel::reductions {
namespace {

constexpr std::size_t kCacheLine = 64;

char* as_chars(std::byte* bytes) { return reinterpret_cast<char*>(bytes); }
const char* as_chars(const std::byte* bytes) { return reinterpret_cast<const char*>(bytes); }

/// Whether `step` fails, whatever trap the context already holds. It keeps the first.
bool fails(const kernel::Context& context, auto step) {
  kernel::Trap trap{};
  kernel::Context own = context;
  own.trap = &trap;
  step(&own);
  if (trap.check != 0 && context.trap->check == 0) *context.trap = trap;
  return trap.check != 0;
}

}  // namespace

WholeReduction::WholeReduction(collectives::Team& team, Operation operation,
                               std::vector<Operation> parts)
    : team_(&team),
      operation_(operation),
      parts_(std::move(parts)),
      first_tile_(team.own_tiles().begin),
      stride_(std::max<std::size_t>(
                  1, (operation.state_bytes() + has_flag() + kCacheLine - 1) / kCacheLine) *
              kCacheLine) {}

void WholeReduction::begin(bool replicated) {
  if (ticket_) team_->await(*std::exchange(ticket_, std::nullopt));  // A result that nobody wanted.
  replicated_ = replicated;
  has_begun_ = true;
  const int tiles = team_->own_tiles().size();
  states_.reserve(tiles * stride_);
  for (int i = 0; i < tiles; ++i) operation_.identity(states_.data() + i * stride_);
}

void WholeReduction::add(const kernel::Context& context, TileId tile, const Elements& elements) {
  operation_.reducer->accumulate(&context, state(tile), elements.inputs, elements.count);
}

void WholeReduction::append(const kernel::Context& context, TileId tile, const char* next) {
  operation_.reducer->combine(&context, state(tile), next, 1);
}

collectives::Field WholeReduction::field_of(const Operation& part, std::size_t offset,
                                            std::size_t count) {
  auto* states = reinterpret_cast<std::byte*>(states_.data()) + offset;
  return {count,
          part.state_bytes(),
          states,
          stride_,
          states,
          [&part](std::byte* left, const std::byte* right, std::size_t parts) {
            part.combine(as_chars(left), as_chars(right), parts);
          }};
}

void WholeReduction::end() {
  if (replicated_) return;
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    const plan::Strand& strand = operation_.plan->strands[i];
    ticket_ = team_->enqueue(field_of(parts_[i], strand.offset, strand.parts));
  }
  if (!parts_.empty()) return;

  collectives::Field field = field_of(operation_, 0, 1);
  if (has_flag()) {
    const std::size_t flag = field.part_bytes++;
    for (int i = 0; i < team_->own_tiles().size(); ++i) states_.data()[i * stride_ + flag] = 0;
    field.combine = [this, flag](std::byte* left, const std::byte* right, std::size_t) {
      const bool failed = fails(*operation_.context, [&](const kernel::Context* own) {
        operation_.reducer->combine(own, as_chars(left), as_chars(right), 1);
      });
      left[flag] |= right[flag] | std::byte{failed};
    };
  }
  ticket_ = team_->enqueue(std::move(field));
}

bool WholeReduction::finish() {
  if (!std::exchange(has_begun_, false)) return false;
  if (ticket_) team_->await(*std::exchange(ticket_, std::nullopt));
  const bool failed = fails(*operation_.context, [&](const kernel::Context* own) {
    operation_.reducer->finalize(own, states_.data(), own->frame + operation_.plan->result.value,
                                 1);
  });
  if (replicated_ || failed) return failed;
  if (has_flag()) return states_.data()[operation_.state_bytes()];
  return std::ranges::any_of(parts_, [](const Operation& part) { return part.plan->can_fail; });
}

}  // namespace tessel::reductions
