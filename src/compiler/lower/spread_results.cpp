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

/// Replaces the declaration at `place` by that of an array and a statement that fills it.
void declare_as_array(tree::Program& program, tree::Block& block, std::size_t place,
                      const Strand& strand, const std::vector<Expr*>& reads) {
  const Span span = block[place].span;
  const tree::Declare declare = std::get<tree::Declare>(block[place].node);
  const tree::Variable declared = program.variables[declare.variable];
  const int rank = static_cast<int>(strand.shape.size());
  tree::Parallel fill{.value = *declare.value};
  for (std::size_t d = 0; d < strand.shape.size(); ++d) {
    const VariableId index = program.variables.add({"", Type::integer()});
    const Type type = fill.value.type.fields[0];
    fill.domain.indices.push_back(index);
    fill.subscripts.push_back({.op = Op::variable, .type = Type::integer(), .id = index.value});
    fill.value = apply(Op::small_element, type, {fill.value, fill.subscripts.back()});
  }
  fill.domain.region = region_from(strand.shape);
  fill.array = program.arrays.add(
      {declared.name, fill.value.type, rank, {rank}, Storage::dense, declared.span});
  for (Expr* read : reads)
    *read = {Op::element, read->type, read->span, Subscripted(*read).subscripts, fill.array.value};
  block[place].node = tree::DeclareArray{fill.array, fill.domain.region};
  block.insert(block.begin() + place + 1, {std::move(fill), span});
}

void spread_in(tree::Program& program, tree::Block& block) {
  for (std::size_t place = 0; place < block.size(); ++place) {
    if (auto* loop = std::get_if<tree::Loop>(&block[place].node)) spread_in(program, loop->body);
    if (auto* branch = std::get_if<tree::If>(&block[place].node)) {
      spread_in(program, branch->then);
      spread_in(program, branch->otherwise);
    }
    const auto* declare = std::get_if<tree::Declare>(&block[place].node);
    if (!declare || !declare->value || declare->value->op != Op::reduce ||
        std::ranges::count(program.parameters, declare->variable, &tree::Parameter::variable))
      continue;
    const auto strand = spreadable_result(program, declare->value->reduce[0].reduction);
    if (!strand) continue;
    CheapReads reads(declare->variable, strand->shape.size());
    reads.search(std::span(block).subspan(place + 1), false);
    if (std::ssize(reads.found()) == count_names(program, declare->variable))
      declare_as_array(program, block, place, *strand, reads.found());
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
  spread_in(program, program.main);
  for (tree::Function& function : program.functions)
    if (!function.pure) spread_in(program, function.body);
}

}  // namespace tessel::lower
