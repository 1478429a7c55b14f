// Notes which of the program's variables are in scope wherever a job may be saved.
#include <algorithm>

#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

/// The parts of a tuple that has no name are called `.0` and so on.
bool is_named(const std::string& name) { return !name.empty() && !name.starts_with('.'); }

}  // namespace

void StatementLowering::note_variable(VariableId source, VariableId variable) {
  const std::string& name = source_.variables[source].name;
  if (is_named(name)) in_scope_.push_back({current_->prefix + name, variable});
}

void StatementLowering::note_array(tree::ArrayId source) {
  if (split_.copies.contains(source)) return;
  plan::Component component{array(source)};
  while (split_.components.contains(source)) {
    const SplitArrays::Origin& origin = split_.components.at(source);
    component.places.push_back(origin.place);
    source = origin.whole;
    if (origin.place.dimension == plan::Component::Place::kField)
      component.record = source_.arrays[source].element;
  }
  const std::string& name = source_.arrays[source].name;
  if (!is_named(name)) return;
  // An array's components are declared one after another.
  if (std::ranges::all_of(component.places, [](const auto& place) { return place.position == 0; }))
    in_scope_.push_back({current_->prefix + name});
  in_scope_.back().components.push_back(std::move(component));
}

void StatementLowering::in_own_scope(const std::function<void()>& build) {
  const std::size_t outer = in_scope_.size(), outer_followers = followers_.size();
  build();
  in_scope_.resize(outer);
  followers_.resize(outer_followers);
}

ScopeId StatementLowering::current_scope() { return builder_.program.scopes.add(in_scope_); }

Iteration StatementLowering::offer_of_a_save() {
  return {.marks = Iteration::Marks::other_trip, .scope = current_scope()};
}

void StatementLowering::emit_iteration(Iteration::Marks marks, std::optional<VariableId> is_last) {
  builder_.emit(Iteration{.marks = marks, .is_last = is_last, .scope = current_scope()});
  if (marks != Iteration::Marks::outer_trip_start) refresh_followers();
}

void StatementLowering::end_last_trip(const LoopLabels& left) {
  if (!left.marks) return;
  builder_.emit(Iteration{.marks = *left.marks, .leaves_loop = true, .scope = current_scope()});
  refresh_followers();
}

}  // namespace tessel::lower
