#include "compiler/lower/statements.h"

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/guards.h"
#include "compiler/lower/components.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/lower.h"
#include "compiler/lower/own_rows.h"
#include "compiler/lower/record_fields.h"
#include "compiler/lower/row_bounds.h"
#include "compiler/lower/scalings.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/strands.h"
#include "compiler/lower/versions.h"

namespace tessel::lower {

ir::Program lower(tree::Program program, const FileFormats& formats, const SizeChoices& sizes) {
  unify_sums(program);
  spread_large_results(program);
  const std::set<tree::ArrayId> may_be_sparse =
      choose_storage(program, formats, sizes).may_be_sparse;
  SplitArrays split = split_into_components(program, may_be_sparse);
  split_into_fields(program, may_be_sparse, split);
  const std::size_t first_of_meshes = program.arrays.size();
  const MeshSteps mesh_steps = renumber_meshes(program, may_be_sparse);
  // A table's copy, which holds the new numbers, has its name only for the sake of messages.
  for (std::size_t id = first_of_meshes; id < program.arrays.size(); ++id) split.copies.emplace(id);
  return StatementLowering(program, formats, sizes, std::move(split)).run(mesh_steps);
}

StatementLowering::StatementLowering(const tree::Program& source, const FileFormats& formats,
                                     const SizeChoices& sizes, SplitArrays split)
    : source_(source),
      sizes_(sizes),
      split_(std::move(split)),
      facts_(source),
      storage_(choose_storage(source, formats, sizes)),
      zero_signs_(find_visible_zero_signs(source, formats)),
      builder_(source) {
  builder_.shows_zero_sign = zero_signs_.variables;
}

Program StatementLowering::run(const MeshSteps& mesh_steps) && {
  Block body = builder_.collect([&] {
    std::size_t next = 0;
    for (const auto& [place, steps] : mesh_steps) {
      lower_from(std::span(source_.main).first(place), std::exchange(next, place));
      for (const MeshStep& step : steps) lower_mesh_step(step);
    }
    lower_from(source_.main, next);
    builder_.emit(Return{});
  });
  finish(std::move(body));
  mark_guards(builder_.program);
  return std::move(builder_.program);
}

void StatementLowering::finish(Block body) {
  builder_.program.procedures[kMain].body = std::move(body);
  for (ProcedureId id : builder_.program.procedures.ids()) {
    builder_.procedure = id;
    store_row_bounds(builder_, builder_.program.procedures[id].body);
    lower_computed_reads(builder_, builder_.program.procedures[id].body);
    join_versions(builder_, builder_.program.procedures[id].body);
  }
  // Until now `is_operator` has said only that an array could be one.
  Program& program = builder_.program;
  for (Array& array : program.arrays) array.info.is_operator = false;
  for (const Product& product : program.products)
    program.arrays[product.info.matrix].info.is_operator = true;
  for (const ArrayId id : builder_.may_be_sparse) program.arrays[id].may_be_sparse = true;
}

Expr StatementLowering::rename(Expr expr) {
  rewrite(expr, [&](Expr& part) {
    if (part.op == Op::element) part.id = array_named(tree::ArrayId(part.id), part.span).value;
    if (part.op == Op::multiply && !part.type.is_integer())
      part = marked_product(builder_, std::move(part.operands[0]), std::move(part.operands[1]));
    if (part.op == Op::region_of) {
      part = builder_.read(builder_.program.arrays[array(tree::ArrayId(part.id))].region.variable);
    } else if (part.op == Op::variable) {
      const auto found = current_->variables.find(VariableId(part.id));
      const Span span = part.span;
      if (found != current_->variables.end()) {
        part = found->second;
        part.span = span;
      }
    }
    fold_constants(part);
  });
  return expr;
}

tree::Domain StatementLowering::rename(tree::Domain domain) {
  domain.region = rename(domain.region);
  for (Expr& mask : domain.mask) mask = rename(mask);
  return domain;
}

/// Variables declared inside scalar code are C++ locals, so copies of it can share their names.
void StatementLowering::rename(tree::Stmt& scalar_code) {
  for_each_statement(scalar_code, [&](tree::Stmt& stmt) {
    for_each_expression(stmt, [&](Expr& expr) { expr = rename(expr); });
  });
}

tree::Text StatementLowering::text(tree::Text pieces) {
  for (tree::TextPiece& piece : pieces)
    if (piece.value) piece.value = builder_.read(builder_.hold(value(*piece.value)));
  return pieces;
}

plan::Array StatementLowering::info_of(const tree::Array& declared) {
  return {.name = declared.name.empty() ? "a temporary array" : declared.name,
          .element = declared.element,
          .rank = declared.rank,
          .factors = declared.factors,
          .span = declared.span,
          .is_temporary = declared.name.empty()};
}

/// A Measure names an array before its declaration, so this makes the entry if there is none.
ArrayId StatementLowering::array(tree::ArrayId source) {
  for (const Activation* activation : {current_, &main_})
    if (const auto found = activation->arrays.find(source); found != activation->arrays.end())
      return found->second;
  const tree::Array& declared = source_.arrays[source];
  plan::Array info = info_of(declared);
  info.storage = declared.storage;
  info.size_origins = declared.size_origins;
  // [0..rows, 0..columns] is as good a way to declare a matrix as [Rows, Columns].
  if (declared.rank == 2 &&
      (storage_.starts_sparse.contains(source) || facts_.is_read_from_file(source)))
    info.factors = {1, 1};
  // Preparing an operator costs tens of products, which only a sparse one repays if it is made
  // again. Even then a loop that changes it does not use it so. A matrix that the program fills
  // with a formula for every element is read faster where it lies.
  const bool lasts = builder_.loop_depth == 0 && !facts_.changes_in_loop(source);
  const bool suits = storage_.may_be_sparse.contains(source)
                         ? declared.element.is_number() || declared.element == Type::boolean()
                         : declared.element.is_float() && lasts && facts_.is_read_from_file(source);
  info.is_operator =
      info.factors.size() > 1 && suits && !sizes_.have_vast_side.contains(source.value);
  return current_->arrays[source] = new_array(source, {std::move(info)});
}

ArrayId StatementLowering::array_named(tree::ArrayId source, Span place) {
  const std::string& name = source_.arrays[source].name;
  if (name.empty()) return array(source);
  // A place stands for several arrays if it is in a function that was written out at its calls.
  std::string& known = builder_.program.names_as_written.try_emplace(place, name).first->second;
  if (known != name) known.clear();
  return array(source);
}

ArrayId StatementLowering::new_array(tree::ArrayId source, Array array) {
  array.made_by_formula = storage_.made_by_formula.contains(source);
  array.is_block_variable = source_.arrays[source].is_block_variable;
  array.starts_sparse = storage_.starts_sparse.contains(source);
  if (storage_.watches.contains(source)) array.info.watch = storage_.watches.at(source);
  array.info.keeps_zero_signs = zero_signs_.arrays.contains(source);
  const ArrayId id = builder_.new_array(std::move(array));
  sources_[id] = source;
  if (storage_.may_be_sparse.contains(source)) builder_.may_be_sparse.insert(id);
  if (facts_.is_read_from_file(source)) builder_.inputs.insert(id);
  if (storage_.may_come_sparse.contains(source)) builder_.may_come_sparse.insert(id);
  if (changing_.contains(source)) builder_.changing.insert(id);
  return id;
}

std::set<ArrayId> StatementLowering::arrays_from(const std::set<tree::ArrayId>& sources) const {
  std::set<ArrayId> arrays;
  for (const auto& [id, source] : sources_)
    if (sources.contains(source)) arrays.insert(id);
  return arrays;
}

void StatementLowering::bind(VariableId source, std::optional<Expr> value) {
  const bool constant = !facts_.is_assigned(source);
  // Pure functions and reductions name main's variables directly, so those must exist.
  VariableId variable = source;
  if (current_ != &main_)
    variable = builder_.new_local(source_.variables[source].name, source_.variables[source].type);
  const bool is_copy = constant && value && builder_.is_constant(*value) &&
                       (value->op == Op::variable || is_whole_constant(*value));
  if (!is_copy || current_ == &main_) builder_.declare(variable, value, constant);
  if (is_copy && current_ == &main_ && is_whole_constant(*value))
    propagate_constant(builder_.program.source, variable, *value);
  current_->variables.insert_or_assign(source, is_copy ? *value : builder_.read(variable));
  if (!is_copy || current_ == &main_)
    note_variable(source, variable);
  else if (value->op == Op::variable)
    note_variable(source, VariableId(value->id));
}

void StatementLowering::lower(const tree::Block& block) {
  in_own_scope([&] { lower_from(block, 0); });
}

void StatementLowering::lower_from(std::span<const tree::Stmt> block, std::size_t next) {
  while (next < block.size()) {
    const std::size_t taken = lower_private_loops(block, next);
    if (taken == 0) lower(block[next]);
    next += std::max<std::size_t>(taken, 1);
  }
}

void StatementLowering::lower(const tree::Stmt& stmt) {
  // What the library does is charged to the user's line that called it.
  const Span outer = builder_.span;
  if (current_ == &main_ || !source_.sources[stmt.span.file].library) builder_.span = stmt.span;
  if (!std::holds_alternative<tree::Declare>(stmt.node) && is_scalar_code(stmt) &&
      !holds_long_loop(stmt)) {
    Scalar scalar{stmt};
    rename(scalar.code);
    builder_.emit(std::move(scalar));
    builder_.span = outer;
    return;
  }
  auto block = [&](const tree::Block& inner) { return builder_.collect([&] { lower(inner); }); };
  match(
      stmt.node,
      [&](const tree::Assign& s) {
        Expr assigned = value(s.value);
        builder_.emit(Scalar{{tree::Assign{value(s.target), std::move(assigned)}, stmt.span}});
      },
      [&](const tree::If& s) {
        const Expr condition = value(s.condition);
        // A generic function checks its arrays' regions, and a branch would stand in passes' way.
        if (condition.op == Op::logical_not && builder_.equates_equals(condition.operands[0]))
          return lower(s.otherwise);
        builder_.emit(If{builder_.hold(condition), block(s.then), block(s.otherwise)});
      },
      [&](const tree::Loop& s) { in_own_scope([&] { lower_loop(stmt, s); }); },
      [&](const tree::Break&) {
        end_last_trip(current_->loops.back());
        exit_unless(boolean(false), current_->loops.back().after);
      },
      [&](const tree::Continue&) { exit_unless(boolean(false), current_->loops.back().next_trip); },
      [&](const tree::Print& s) { builder_.emit(Print{text(s.text)}); },
      [&](const tree::Fail& s) { builder_.emit(Fail{text(s.text)}); },
      [&](const tree::Measure& s) {
        bind(s.variable, std::nullopt);
        const VariableId result(current_->variables.at(s.variable).id);
        builder_.emit(Measure{result, file(s.file), array(s.array), s.dimension});
      },
      [&](const tree::Ask& s) {
        bind(s.variable, std::nullopt);
        const VariableId result(current_->variables.at(s.variable).id);
        builder_.emit(Ask{result, s.verb, text(s.text), stmt.span});
      },
      [&](const tree::Assemble& s) {
        lower_assembly(builder_, rename(s.domain), array(s.array), rename(s.row));
      },
      [&](const tree::Transform& s) {
        const ArrayId source = array(s.source), target = array(s.array);
        match(
            s.kind,
            [&](Sorted sorted) {
              builder_.emit(Sort{sorted, source, target});
            },
            [&](fourier::Kind kind) {
              builder_.emit(Fourier{kind, s.dimension, source, target});
            });
      },
      [&](const tree::Read& s) {
        builder_.emit(Read{array(s.array), file(s.file)});
      },
      [&](const tree::Write& s) {
        const Write write{array(s.array), file(s.file)};
        move_if_renumbered(write.array, Renumber::Kind::move_back);
        builder_.emit(write);
        move_if_renumbered(write.array, Renumber::Kind::move);
      },
      [&](const tree::Return& s) {
        if (&stmt != current_->only_return) return lower(s);
        if (s.value) current_->result = value(*s.value);
        if (s.array) current_->result_array = array(*s.array);
      },
      [&](const auto& s) { lower(s); });
  builder_.span = outer;
}

void StatementLowering::lower_mesh_step(const MeshStep& source) {
  const auto renamed = [&](const auto& list) {
    std::vector<Renumber::Along> arrays;
    for (const auto& [id, dimension, is_of_nodes] : list)
      arrays.push_back({array(id), dimension, is_of_nodes});
    return arrays;
  };
  const auto& [kind, elements, nodes, arrays, in_new_order] = source.step;
  const Renumber step{Renumber::Kind(kind), array(elements), array(nodes), renamed(arrays),
                      renamed(in_new_order)};
  if (step.kind == Renumber::Kind::begin || step.kind == Renumber::Kind::end) renumbering_ = step;
  const Span outer = std::exchange(builder_.span, source.span);
  if (source.condition)
    builder_.emit(If{builder_.hold(value(*source.condition)), {{step, source.span}}, {}});
  else
    builder_.emit(step);
  builder_.span = outer;
}

void StatementLowering::move_if_renumbered(ArrayId id, Renumber::Kind kind) {
  Renumber step{kind, renumbering_.elements, renumbering_.nodes, renumbering_.in_new_order};
  std::erase_if(step.arrays, [&](const Renumber::Along& along) { return along.array != id; });
  if (!step.arrays.empty()) builder_.emit(std::move(step));
}

void StatementLowering::lower(const tree::Declare& declare) {
  std::optional<Expr> initial;
  if (declare.value) initial = value(*declare.value);
  const auto parameter =
      std::ranges::find(source_.parameters, declare.variable, &tree::Parameter::variable);
  if (parameter != source_.parameters.end()) {
    const tree::Variable& declared = source_.variables[declare.variable];
    auto& known = builder_.program.parameters;
    auto entry = std::ranges::find(known, declare.variable,
                                   [](const Parameter& p) { return p.declared.variable; });
    if (entry == known.end())
      entry = known.insert(entry, {*parameter, builder_.new_variable(declared.name, declared.type),
                                   builder_.new_variable("", Type::boolean())});
    const VariableId given = entry->given, is_set = entry->is_set;
    initial =
        select(builder_.read(is_set), builder_.read(given), initial.value_or(zero(declared.type)));
  }
  bind(declare.variable, std::move(initial));
}

void StatementLowering::lower(const tree::DeclareArray& declare) {
  const ArrayId id = array(declare.array);
  const Region region = builder_.region(value(declare.region));
  VariableId border_value;
  if (declare.border_value) border_value = builder_.hold(value(*declare.border_value));
  Array& declared = builder_.program.arrays[id];
  declared.region = region;
  declared.border = integer(int(declare.border));
  declared.border_value = border_value;
  builder_.emit(Declare{id});
  if (declared.starts_sparse) builder_.emit(Clear{id});
  note_array(declare.array);
}

void StatementLowering::lower(const tree::Parallel& parallel) {
  const tree::Domain domain = rename(parallel.domain);
  Expr target =
      element(builder_.program, array_named(parallel.array, builder_.span), {}, builder_.span);
  for (const Expr& subscript : parallel.subscripts) target.operands.push_back(rename(subscript));
  const Expr new_value = rename(parallel.value);
  const auto as_sweeps = [&] {
    if (parallel.adds_by_key) return lower_adding_by_key(builder_, domain, target, new_value);
    Expr stored = as_stored(builder_, array_of(target), new_value);
    if (lower_scaling_by_key(builder_, domain, target, stored)) return;
    lower_parallel(builder_, domain, target, std::move(stored));
  };
  const std::optional<PrivateLoop> in_place = as_store_to_own_rows(
      builder_,
      {domain, tree::ArrayId(target.id), target.operands, new_value, parallel.adds_by_key});
  if (!in_place) return as_sweeps();
  builder_.emit(*in_place);
  builder_.emit(If{in_place->done, {}, builder_.collect(as_sweeps), If::Asks::if_rows_are_at_hand});
}

void StatementLowering::exit_unless(Expr condition, Label label) {
  exited_.insert(label);
  if (constant_of(condition) == 0) return builder_.emit(Exit{label});
  builder_.emit(If{builder_.hold(std::move(condition)), {}, {{Exit{label}, builder_.span}}});
}

/// A scope hides its statements from their neighbours' passes, so it is made only if it is exited.
void StatementLowering::scope(Label label, const std::function<void()>& build) {
  Block body = builder_.collect(build);
  if (exited_.contains(label)) return builder_.emit(Scope{label, std::move(body)});
  builder_.append(std::move(body));
}

/// Where the user has written `iterate`, that says what an iteration is. Any other loop of theirs
/// with parallel work must come to count, or it would never be saved.
std::optional<Iteration::Marks> StatementLowering::marks_of(const tree::Stmt& stmt,
                                                            const tree::Loop& loop) const {
  using enum Iteration::Marks;
  if (loop.iterate) return counted_trip;
  if (source_.sources[stmt.span.file].library || counted_loop_ == CountedLoop::iterate ||
      !facts_.has_parallel_work(stmt))
    return std::nullopt;
  if (counted_loop_ == CountedLoop::plain) return inner_trip;
  return facts_.holds_iterate(stmt) ? outer_trip : counted_trip;
}

void StatementLowering::lower_loop(const tree::Stmt& stmt, const tree::Loop& loop) {
  if (loop.members) return lower_each(loop);
  if (is_scalar_code(stmt)) return lower_scalar_loop(stmt, loop);
  if (!marks_of(stmt, loop) && count_written_out(loop)) return write_out(loop);
  lower_trips(stmt, loop, loop.counter ? range_of(stmt, loop) : Expr());
}

void StatementLowering::lower_trips(const tree::Stmt& stmt, const tree::Loop& loop,
                                    const Expr& range) {
  const LoopLabels labels{builder_.new_label(), builder_.new_label(), marks_of(stmt, loop)};
  const bool counted = labels.marks == Iteration::Marks::counted_trip;
  Expr trips;
  if (loop.counter) {
    trips = builder_.read(builder_.new_local("", Type::integer()));
    builder_.declare(VariableId(trips.id), integer(0), false);
  }

  std::optional<Iteration> offer;
  std::optional<std::size_t> head_size;
  auto trip = [&] {
    std::optional<VariableId> is_last;
    if (loop.counter) {
      const Expr count = builtin(Builtin::range_count, Type::integer(), {range});
      exit_unless(apply(Op::less, Type::boolean(), {trips, count}), labels.after);
      const Expr next = add(trips, integer(1));
      const Expr position =
          loop.counter->downward ? apply(Op::subtract, Type::integer(), {count, next}) : trips;
      bind(loop.counter->variable,
           builtin(Builtin::range_index, Type::integer(), {range, position}));
      builder_.assign(VariableId(trips.id), next);
      if (loop.iterate && builder_.is_constant(range))
        is_last = builder_.hold(apply(Op::equal, Type::boolean(), {trips, count}));
    }
    lower(loop.prelude);
    if (loop.condition) exit_unless(value(*loop.condition), labels.after);
    if (counted || labels.marks == Iteration::Marks::outer_trip) head_size = builder_.emitted();
    if (labels.marks == Iteration::Marks::outer_trip)
      emit_iteration(Iteration::Marks::outer_trip_start);
    scope(labels.next_trip, [&] { lower(loop.body); });
    if (labels.marks)
      emit_iteration(*labels.marks, is_last);
    else
      offer = offer_of_a_save();
  };

  const CountedLoop outer_counted = counted_loop_;
  if (counted) counted_loop_ = loop.iterate ? CountedLoop::iterate : CountedLoop::plain;
  const auto outer_changing = std::exchange(changing_, facts_.arrays_stored_by(stmt));
  builder_.changing = arrays_from(changing_);
  current_->loops.push_back(labels);
  ++builder_.loop_depth;
  scope(labels.after, [&] {
    Block body = builder_.collect(trip);
    builder_.emit(Repeat{std::move(body), counted,
                         loop.counter ? std::optional(range) : std::nullopt,
                         !source_.sources[stmt.span.file].library, offer,
                         facts_.runs_users_code(stmt), /*is_rotated=*/false, head_size});
  });
  current_->loops.pop_back();
  --builder_.loop_depth;
  counted_loop_ = outer_counted;
  builder_.changing = arrays_from(changing_ = outer_changing);
}

}  // namespace tessel::lower
