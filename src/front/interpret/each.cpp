// `each`: one member after another. Each makes its own totals, which are then applied in turn.
#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/types/values.h"
#include "front/interpret/interpreter.h"
#include "front/tree/members.h"

namespace tessel::interpret {
namespace {

/// Values that members update. While one runs, they hold its total.
struct Total {
  void begin() {
    const Bytes identity = identity_of(combine, *type);
    outer = *values;
    for (std::size_t at = 0; at < values->size(); at += identity.size())
      std::ranges::copy(identity, &(*values)[at]);
  }
  void end() {
    values->swap(outer);
    if (outer.empty()) return;
    apply_totals(combine, *type, values->data(), outer.data(),
                 std::int64_t(outer.size() / size_of(*type)));
  }

  Combine combine;
  const Type* type;
  Bytes* values;
  Bytes outer;
};

}  // namespace

void Interpreter::run_members(const tree::Loop& loop) {
  const kernel::Range range = to_region(evaluate(loop.counter->range))[0];
  if (loop.members->tiles) evaluate(*loop.members->tiles);  // Only for its errors.
  std::vector<Total> totals;
  for (const auto& [id, combine] : loop.members->totals)
    totals.push_back({combine, &program_.variables[id].type, &variable(id)});
  for (const auto& [id, use] : loop.members->arrays)
    if (use.combine != Combine::none)
      totals.push_back({use.combine, &program_.arrays[id].element, &array(id)->elements});

  members_writes_.push_back({.first = writes_});
  for (std::int64_t member = 0; member < range.count; ++member) {
    const std::int64_t index = kernel::range_index(range, member);
    declare(loop.counter->variable, to_bytes(index));
    members_writes_.back().end = writes_;
    for (Total& total : totals) total.begin();
    try {
      execute(loop.body);
    } catch (const UserError& error) {
      throw UserError(
          tree::in_member(error.what(), program_.variables[loop.counter->variable].name, index));
    }
    for (Total& total : totals) total.end();
  }
  members_writes_.pop_back();
}

void Interpreter::note_write(const files::Location& location, files::Shape pending) {
  table_.add(location.path, files::part_written(location), {++writes_, std::move(pending)});
  footprint_.add_write(location.path, writes_);
}

void Interpreter::refuse_other_members_file(const files::Location& location) const {
  for (const auto& [first, end] : members_writes_)
    if (first < end && table_.has_changed(location, first, end))
      throw UserError(tree::reads_other_members_file(to_string(location)));
}

}  // namespace tessel::interpret
