// `let counts = tally[R](x)` gives every process all the counts. If they are many, and are only
// read an element at a time, it becomes `[j in 0..n] counts = tally[R](x)[j]` for a distributed
// array. Lowering then sends each element only to its owner.

#include <algorithm>

#include "compiler/ir/expressions.h"
#include "compiler/lower/strands.h"

namespace tessel::lower {
namespace {

using namespace ir;

int count_names(const tree::Program& program, VariableId variable) {
  int count = 0;
  for_each_body(program, [&](const tree::Block& body) {
    walk(body, [&](const Expr& part) { count += is_variable(part, variable); });
  });
  return count;
}

/// Finds the reads of a small array that a distributed one would serve about as well. A lookup by
/// another array's values would become a gather, and one in a scalar loop a round for each trip.
/// The members of an `each` need all of it.
class CheapReads {
 public:
  CheapReads(VariableId variable, std::size_t rank) : variable_(variable), rank_(rank) {}

  void search(std::span<tree::Stmt> block, bool in_loop) {
    for (tree::Stmt& stmt : block) {
      auto* loop = std::get_if<tree::Loop>(&stmt.node);
      const auto* assign = std::get_if<tree::Assign>(&stmt.node);
      const bool is_sweep = std::holds_alternative<tree::Parallel>(stmt.node);
      for_each_expression(stmt, [&](Expr& expr) {
        if (!assign || &expr != &assign->target) search(expr, is_sweep || !(in_loop || loop));
      });
      if (loop && !loop->members) {
        search(loop->prelude, true);
        search(loop->body, true);
      }
      if (auto* branch = std::get_if<tree::If>(&stmt.node)) {
        search(branch->then, in_loop);
        search(branch->otherwise, in_loop);
      }
    }
  }

  const std::vector<Expr*>& found() const { return found_; }

 private:
  void search(Expr& expr, bool may_communicate) {
    const Subscripted read(expr);
    if (!is_variable(*read.base, variable_) || read.subscripts.size() != rank_)
      return for_each_child(
          expr, [&](Expr& child) { search(child, may_communicate || expr.op == Op::reduce); });
    if (may_communicate && std::ranges::none_of(read.subscripts, names_array))
      found_.push_back(&expr);
  }

  VariableId variable_;
  std::size_t rank_;
  std::vector<Expr*> found_;
};

/// What a block returns, if that is all that it does.
const Expr* only_result_of(std::span<const tree::Stmt> block) {
  const auto* result = block.size() == 1 ? std::get_if<tree::Return>(&block[0].node) : nullptr;
  return result && result->value ? &*result->value : nullptr;
}

/// Writes the statements that compute a large result into a distributed array.
class Spreader {
 public:
  /// `added` gets the functions to append to the program, once none of its blocks is in use.
  Spreader(tree::Program& program, std::vector<tree::Function>& added, VariableId variable,
           Span span)
      : program_(program), added_(added), declared_(program.variables[variable]), span_(span) {}

  /// A field of a reduction's state, or of two such states combined.
  struct Recipe {
    Strand strand;
    Expr reduce;                // Unless there are sides.
    std::vector<Recipe> sides;  // None, or the left and the right.
  };

  /// A reduction of a record's fields is `finalize(combine(first state, second state))`.
  std::optional<Recipe> recipe_for(const Expr& value) {
    if (value.op == Op::reduce) {
      const auto strand = spreadable_result(program_, value.reduce[0].reduction);
      return strand ? std::optional(Recipe{*strand, value}) : std::nullopt;
    }
    if (!takes_states(value, 1)) return std::nullopt;
    const tree::Function& finalize = program_.functions[tree::FunctionId(value.id)];
    const Expr* result = only_result_of(finalize.body);
    if (!result || result->op != Op::field ||
        !is_variable(result->operands[0], finalize.parameters.back()))
      return std::nullopt;
    return recipe_for_field(value.operands.back(), result->id);
  }

  tree::ArrayId write(const Recipe& recipe) {
    const std::vector<std::int64_t>& shape = recipe.strand.shape;
    tree::Parallel fill{.value = recipe.reduce};
    fill.domain.region = region_from(shape);
    for (std::size_t d = 0; d < shape.size(); ++d) {
      const VariableId index = program_.variables.add({"", Type::integer()});
      fill.domain.indices.push_back(index);
      fill.subscripts.push_back(read(index));
      if (!recipe.sides.empty()) continue;
      const Type type = fill.value.type.fields[0];
      fill.value = apply(Op::small_element, type, {fill.value, fill.subscripts.back()});
    }
    if (!recipe.sides.empty()) fill.value = combine_sides(recipe, fill.subscripts);
    const int rank = static_cast<int>(shape.size());
    const tree::ArrayId array = fill.array = program_.arrays.add(
        {declared_.name, fill.value.type, rank, {rank}, Storage::dense, declared_.span});
    code_.push_back({tree::DeclareArray{array, fill.domain.region}, span_});
    code_.push_back({std::move(fill), span_});
    return array;
  }

  const tree::Block& code() const { return code_; }

 private:
  Expr read(VariableId id) const {
    return {.op = Op::variable, .type = program_.variables[id].type, .id = id.value};
  }
  static Expr field_of(const Expr& tuple, std::uint32_t number) {
    return {Op::field, tuple.type.fields[number], tuple.span, {tuple}, number};
  }

  /// Whether it is a pure call whose arguments, but for the last `count`, need not be evaluated.
  bool takes_states(const Expr& call, std::ptrdiff_t count) const {
    if (call.op != Op::call || std::ssize(call.operands) < count ||
        !program_.functions[tree::FunctionId(call.id)].tables.empty())
      return false;
    const Expr* last = &call.operands.back();
    while (last->op == Op::call && !last->operands.empty()) last = &last->operands.back();
    return last->op == Op::reduce &&
           std::ranges::equal(std::span(call.operands).first(call.operands.size() - count),
                              last->reduce[0].parameters,
                              [](const Expr& one, const Expr& other) { return same(one, other); });
  }

  std::optional<Recipe> recipe_for_field(Expr state, std::uint32_t number) {
    if (state.op == Op::reduce) {
      tree::Reduction reduction = program_.reductions[state.reduce[0].reduction];
      const Expr* result = only_result_of(reduction.finalize);
      if (!result || !is_variable(*result, reduction.state)) return std::nullopt;
      const Expr field = field_of(*result, number);
      state.type = reduction.result = field.type;
      reduction.finalize = {{tree::Return{field}, span_}};
      state.reduce[0].reduction = program_.reductions.add(std::move(reduction));
      return recipe_for(state);
    }
    if (!takes_states(state, 2)) return std::nullopt;
    const auto left = recipe_for_field(state.operands.end()[-2], number);
    const auto right = recipe_for_field(state.operands.back(), number);
    if (!left || !right) return std::nullopt;
    const auto strand = strand_of_combine(program_.functions[tree::FunctionId(state.id)], number);
    if (!strand || strand->shape != left->strand.shape || strand->shape != right->strand.shape)
      return std::nullopt;
    return Recipe{*strand, {}, {*left, *right}};
  }

  /// How a function that updates and returns a state treats one field, if that needs no parameter.
  std::optional<Strand> strand_of_combine(tree::Function function, std::uint32_t number) {
    const std::vector<VariableId> others(function.parameters.begin(),
                                         function.parameters.end() - 2);
    tree::Reduction whole{.name = function.name,
                          .span = function.span,
                          .state = function.parameters.end()[-2],
                          .right = function.parameters.back(),
                          .result = function.result,
                          .combine = std::move(function.body)};
    const Expr* result =
        whole.combine.empty() ? nullptr : only_result_of(std::span(whole.combine).last(1));
    if (!result || !is_variable(*result, whole.state) ||
        program_.variables[whole.right].type != whole.result)
      return std::nullopt;
    whole.combine.pop_back();
    const auto strands = strands_of(program_, program_.reductions.add(std::move(whole)));
    if (strands.empty() || any_expr(program_.reductions[strands[number].part].combine,
                                    [&](const Expr& part) { return uses(part, others); }))
      return std::nullopt;
    return strands[number];
  }

  Expr combine_sides(const Recipe& recipe, const std::vector<Expr>& subscripts) {
    const tree::Reduction part = program_.reductions[recipe.strand.part];
    const Expr state = read(part.state);
    tree::Function combine{part.name, span_,      true,        {part.state, part.right},
                           {},        state.type, part.combine};
    combine.body.push_back({tree::Return{state}, span_});
    Expr call{
        Op::call, state.type, span_, {}, std::uint32_t(program_.functions.size() + added_.size())};
    added_.push_back(std::move(combine));
    for (const Recipe& side : recipe.sides) {
      const tree::ArrayId array = write(side);
      program_.arrays[array].name = "a part of " + declared_.name;
      const Expr element{Op::element, state.type.fields[0], span_, subscripts, array.value};
      call.operands.push_back(apply(Op::make_tuple, state.type, {element}));
    }
    return field_of(call, 0);
  }

  tree::Program& program_;
  std::vector<tree::Function>& added_;
  tree::Variable declared_;
  Span span_;
  tree::Block code_;
};

/// The checker holds a reduction of a record in a variable without a name. If that only initialises
/// the next variable, the two declarations become one.
void skip_temporary(const tree::Program& program, tree::Block& block, std::size_t place) {
  if (place + 1 == block.size()) return;
  auto* const held = std::get_if<tree::Declare>(&block[place].node);
  auto* const named = std::get_if<tree::Declare>(&block[place + 1].node);
  if (!held || !named || !held->value || !named->value || held->value->op != Op::call ||
      is_small(held->value->type) || !program.variables[held->variable].name.empty() ||
      !is_variable(*named->value, held->variable) || count_names(program, held->variable) != 1 ||
      std::ranges::count(program.parameters, named->variable, &tree::Parameter::variable))
    return;
  named->value = std::move(held->value);
  block.erase(block.begin() + place);
}

void spread_in(tree::Program& program, std::vector<tree::Function>& added, tree::Block& block) {
  for (std::size_t place = 0; place < block.size(); ++place) {
    skip_temporary(program, block, place);
    if (auto* loop = std::get_if<tree::Loop>(&block[place].node))
      spread_in(program, added, loop->body);
    if (auto* branch = std::get_if<tree::If>(&block[place].node)) {
      spread_in(program, added, branch->then);
      spread_in(program, added, branch->otherwise);
    }
    const auto* declare = std::get_if<tree::Declare>(&block[place].node);
    if (!declare || !declare->value ||
        std::ranges::count(program.parameters, declare->variable, &tree::Parameter::variable))
      continue;
    Spreader spreader(program, added, declare->variable, block[place].span);
    const auto recipe = spreader.recipe_for(*declare->value);
    if (!recipe) continue;
    CheapReads reads(declare->variable, recipe->strand.shape.size());
    reads.search(std::span(block).subspan(place + 1), false);
    if (std::ssize(reads.found()) != count_names(program, declare->variable)) continue;
    const tree::ArrayId array = spreader.write(*recipe);
    for (Expr* read : reads.found())
      *read = {Op::element, read->type, read->span, Subscripted(*read).subscripts, array.value};
    const auto next = block.erase(block.begin() + place);
    block.insert(next, spreader.code().begin(), spreader.code().end());
  }
}

}  // namespace

Expr region_from(const std::vector<std::int64_t>& shape) {
  std::vector<Expr> ranges;
  for (const std::int64_t length : shape)
    ranges.push_back(apply(Op::range, Type::region(1), {integer(0), integer(length)}));
  return ranges.size() == 1 ? ranges[0] : apply(Op::product, Type::region(shape.size()), ranges);
}

void spread_large_results(tree::Program& program) {
  std::vector<tree::Function> added;
  spread_in(program, added, program.main);
  for (tree::Function& function : program.functions)
    if (!function.pure) spread_in(program, added, function.body);
  for (tree::Function& function : added) program.functions.add(std::move(function));
}

}  // namespace tessel::lower
