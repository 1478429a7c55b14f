#include "runtime/faults.h"

#include <fmt/core.h>

#include <bit>
#include <cstring>
#include <tuple>

#include "base/errors.h"
#include "collectives/setup.h"
#include "types/values.h"

namespace tessel::runtime {
namespace {

arrays::Point position_of(const Fault& fault) {
  arrays::Point position{};
  std::copy_n(fault.details.position, arrays::kMaxRank, position.begin());
  return position;
}

auto order_of(const Fault& fault) {
  return std::tuple(fault.moment, fault.stage, position_of(fault), fault.details.check,
                    fault.details.value);
}

Diagnostic describe(const plan::Plan& plan, const Fault& fault) {
  const plan::Check& check = plan.checks.at(fault.details.check - 1);
  Diagnostic diagnostic{.code = "run", .message = check.message, .labels = {{check.span, ""}}};
  if (check.has_bounds)
    diagnostic.message += fmt::format(": {} is not in {}..{}", fault.details.value,
                                      fault.details.low, fault.details.high);
  const std::int64_t words[] = {fault.details.value, fault.details.low, fault.details.high};
  for (std::size_t i = check.values.size(); i-- > 0;) {
    const auto& [at, type, format] = check.values[i];
    diagnostic.message.insert(
        at, format_value(type, reinterpret_cast<const std::byte*>(&words[i]), format));
  }
  diagnostic.notes = index_note(fault.region, position_of(fault));
  return diagnostic;
}

}  // namespace

std::vector<std::string> index_note(const arrays::Region& region, const arrays::Point& position) {
  const kernel::Range& first = region.ranges[0];
  if (region.rank == 0 || (region.rank == 1 && first.first == 0 && first.count == 1)) return {};
  return {"at index " + arrays::to_string(region.index_at(position), region.rank)};
}

void Fault::keep_first(const Fault& other) {
  if (order_of(other) < order_of(*this)) *this = other;
}

void Faults::note(const Fault& fault) {
  first_.keep_first(fault);
  any_here_ = bool(first_);
}

void Faults::suspect() {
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

void Faults::read_flag() {
  ticket_.reset();
  suspected_ = false;
  if (any_anywhere_) report();
}

void Faults::settle() {
  poll();
  if (suspected_) check_now();
}

void Faults::check_now() {
  if (collectives::max_of_all(team_, any_here_)) report();
  suspected_ = false;
}

void Faults::raise(const Diagnostic& diagnostic) {
  settle();
  throw UserError(render(plan_.sources, diagnostic));
}

Fault Faults::first_anywhere() {
  return collectives::combine_all(team_, first_, [](Fault left, const Fault& right) {
    left.keep_first(right);
    return left;
  });
}

void Faults::report(const Fault& first) const {
  throw UserError(render(plan_.sources, describe(plan_, first)));
}

}  // namespace tessel::runtime
