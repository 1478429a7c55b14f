#include "runtime/traps.h"

#include <fmt/core.h>

#include <bit>
#include <cstring>
#include <tuple>

#include "base/errors.h"
#include "base/types/values.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime {
namespace {

constexpr const char* kAtIndex = "at index ";

dense::Point position_of(const Trap& trap) {
  dense::Point position{};
  std::copy_n(trap.details.position, dense::kMaxRank, position.begin());
  return position;
}

auto order_of(const Trap& trap) {
  return std::tuple(trap.moment, trap.stage, position_of(trap), trap.details.check,
                    trap.details.value);
}

Diagnostic describe(const plan::Plan& plan, const Trap& trap) {
  const plan::Check& check = plan.checks.at(trap.details.check - 1);
  Diagnostic diagnostic{.code = "run", .message = check.message, .labels = {{check.span, ""}}};
  if (check.has_bounds)
    diagnostic.message += fmt::format(": {} is not in {}..{}", trap.details.value, trap.details.low,
                                      trap.details.high);
  const std::int64_t words[] = {trap.details.value, trap.details.low, trap.details.high};
  for (std::size_t i = check.values.size(); i-- > 0;) {
    const auto& [at, type, format] = check.values[i];
    diagnostic.message.insert(
        at, format_value(type, reinterpret_cast<const std::byte*>(&words[i]), format));
  }
  diagnostic.notes = index_note(trap.region, position_of(trap));
  return diagnostic;
}

}  // namespace

std::vector<std::string> index_note(const dense::Region& region, const dense::Point& position) {
  const kernel::Range& first = region.ranges[0];
  if (region.rank == 0 || (region.rank == 1 && first.first == 0 && first.count == 1)) return {};
  return {kAtIndex + dense::to_string(region.index_at(position), region.rank)};
}

void Trap::keep_first(const Trap& other) {
  if (order_of(other) < order_of(*this)) *this = other;
}

void Traps::note(const Trap& trap) {
  first_.keep_first(trap);
  any_here_ = bool(first_);
}

void Traps::suspect() {
  poll();
  suspected_ = true;
  if (ticket_ && team_.is_queued(*ticket_)) return;  // The flag has not yet been read.
  ticket_ = team_.enqueue({.part_bytes = sizeof any_here_,
                           .states = reinterpret_cast<const std::byte*>(&any_here_),
                           .result = reinterpret_cast<std::byte*>(&any_anywhere_),
                           .combine = [](std::byte* left, const std::byte* right, std::size_t) {
                             for (std::size_t i = 0; i < sizeof any_here_; ++i) left[i] |= right[i];
                           }});
}

void Traps::read_flag() {
  ticket_.reset();
  suspected_ = false;
  if (any_anywhere_) report();
}

void Traps::settle() {
  poll();
  if (!suspected_) return;
  team_.count_round();
  check_now();
}

void Traps::settle_for_save() {
  poll();
  if (suspected_) check_now();
}

void Traps::check_now() {
  if (collectives::max_of_all(team_, any_here_)) report();
  suspected_ = false;
}

std::string Traps::rendered(Diagnostic diagnostic) const {
  if (hides_indices_())
    std::erase_if(diagnostic.notes, [](const auto& note) { return note.starts_with(kAtIndex); });
  return render(plan_.sources, diagnostic);
}

void Traps::raise(const Diagnostic& diagnostic) {
  settle();
  throw UserError(rendered(diagnostic));
}

Trap Traps::first_anywhere() {
  return collectives::combine_all(team_, first_, [](Trap left, const Trap& right) {
    left.keep_first(right);
    return left;
  });
}

void Traps::report(const Trap& first) const { throw Trapped(rendered(describe(plan_, first))); }

}  // namespace tessel::runtime
