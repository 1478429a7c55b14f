#include "compiler/lower/sibling_statements.h"

#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/program_facts.h"
#include "compiler/lower/unrolling.h"

namespace tessel::lower {
namespace {

class Gatherer {
 public:
  Gatherer(tree::Program& program, const std::set<tree::ArrayId>& may_be_sparse)
      : program_(program), facts_(program), known_(program), may_be_sparse_(may_be_sparse) {}

  void gather_in(tree::Block& block) {
    for (std::size_t i = 0; i < block.size(); ++i) {
      if (auto* loop = std::get_if<tree::Loop>(&block[i].node)) gather_in(loop->body);
      if (auto* branch = std::get_if<tree::If>(&block[i].node))
        for (tree::Block* inner : {&branch->then, &branch->otherwise}) gather_in(*inner);
      const std::vector<Sibling> siblings = find_siblings(std::span(block).subspan(i));
      if (siblings.empty() || siblings.front().domain == siblings.back().domain) continue;
      const tree::Block first = take_out(siblings, block[i].span);
      block.insert(block.begin() + std::ptrdiff_t(i), first.begin(), first.end());
      i += first.size();
    }
  }

 private:
  struct Sibling {
    Expr* fold;
    const tree::Domain* domain;  // Of its statement.
  };

  /// The first is of the first statement. None reads what a statement before its own stores.
  std::vector<Sibling> find_siblings(std::span<tree::Stmt> statements) const {
    constexpr std::size_t kMostSiblings = 4;
    std::vector<Sibling> found;
    std::set<std::uint32_t> changed;
    const auto is_changed = [&](const Expr& part) {
      return (part.op == Op::element || part.op == Op::region_of) && changed.contains(part.id);
    };
    const auto search = [&](const auto& self, Expr& expr, const tree::Domain& domain) -> void {
      for (Expr& operand : sure_operands(expr)) self(self, operand, domain);
      const Sibling next{&expr, &domain};
      if (found.size() < kMostSiblings && can_move(next) && !contains(expr, is_changed) &&
          (found.empty() || share_lines(found[0], next)))
        found.push_back(next);
    };
    for (tree::Stmt& stmt : statements) {
      auto* const store = std::get_if<tree::Parallel>(&stmt.node);
      const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node);
      if (store && store->domain.mask.empty() && !names_array(store->domain.region))
        search(search, store->value, store->domain);
      if (found.empty() || (!store && !declare)) break;
      changed.insert((store ? store->array : declare->array).value);
    }
    return found;
  }

  /// It must do no harm by running early, and have no better way to go: a short fold is written
  /// out, and a matrix from a file times a vector is a product.
  bool can_move(const Sibling& sibling) const {
    const Expr& fold = *sibling.fold;
    if (fold.op != Op::reduce) return false;
    const tree::Reduce& use = fold.reduce[0];
    const tree::Reduction& steps = program_.reductions[use.reduction];
    std::set<tree::ArrayId> arrays;
    const bool is_plain = !contains(fold, [&](const Expr& part) {
      if (part.op == Op::element) return may_be_sparse_.contains(*arrays.emplace(part.id).first);
      return part.op == Op::call || part.op == Op::extern_call ||
             (part.op == Op::reduce && &part != &fold);
    });
    const auto is_input = [&](tree::ArrayId array) { return facts_.is_read_from_file(array); };
    const auto is_used = [&](const VariableId& index) { return uses(fold, {&index, 1}); };
    const auto range = known_.range(use.domain.region, 0);
    return use.form == tree::Reduce::Form::fold && use.domain.mask.empty() && is_plain &&
           program_.sources[steps.span.file].library && can_share_a_loop(program_, steps) &&
           (!range || range->count > kMostUnrolled) &&
           std::ranges::all_of(sibling.domain->indices, is_used) &&
           (arrays.size() == 1 || std::ranges::none_of(arrays, is_input));
  }

  static Expr in_indices_of(const Sibling& first, const Sibling& other) {
    Expr fold = *other.fold;
    const std::vector<VariableId>& own = other.domain->indices;
    rewrite(fold, [&](Expr& part) {
      const auto index = std::ranges::find(own, VariableId(part.id));
      if (part.op == Op::variable && index != own.end())
        part.id = first.domain->indices[index - own.begin()].value;
    });
    return fold;
  }

  /// Whether they have one region, and read some element in common that follows all of it.
  static bool share_lines(const Sibling& first, const Sibling& other) {
    const tree::Domain& lines = first.fold->reduce[0].domain;
    if (!same(first.domain->region, other.domain->region) ||
        !same(lines.region, other.fold->reduce[0].domain.region))
      return false;
    const Expr renamed = with_indices(in_indices_of(first, other), lines.indices);
    return contains(*first.fold, [&](const Expr& read) {
      return read.op == Op::element &&
             read.operands.size() >= lines.indices.size() + first.domain->indices.size() &&
             contains(renamed, [&](const Expr& part) { return same(part, read); });
    });
  }

  /// Gives the statements that compute them all, and leaves reads of the results.
  tree::Block take_out(const std::vector<Sibling>& siblings, Span span) {
    tree::Domain domain = *siblings[0].domain;
    for (VariableId& index : domain.indices)
      index = program_.variables.add({"", Type::integer(), span});
    Expr all{Op::make_tuple, Type::tuple({}), span};
    for (const Sibling& sibling : siblings)
      all.type.fields.push_back(
          all.operands.emplace_back(in_indices_of({nullptr, &domain}, sibling)).type);
    const int rank = int(domain.indices.size());
    const tree::ArrayId results =
        program_.arrays.add({"", all.type, rank, {rank}, Storage::dense, span});
    for (std::uint32_t k = 0; const Sibling& sibling : siblings)
      *sibling.fold =
          field({Op::element, all.type, span, indices_of(*sibling.domain), results.value}, k++);
    return {{tree::DeclareArray{results, domain.region}, span},
            {tree::Parallel{domain, results, indices_of(domain), all}, span}};
  }

  tree::Program& program_;
  const ProgramFacts facts_;
  const KnownValues known_;
  const std::set<tree::ArrayId>& may_be_sparse_;
};

}  // namespace

bool can_share_a_loop(const tree::Program& source, const tree::Reduction& steps) {
  bool returns = false;
  for (const tree::Block* step : {&steps.identity, &steps.accumulate, &steps.combine})
    for_each_statement(*step, [&](const tree::Stmt& stmt) {
      returns |= std::holds_alternative<tree::Return>(stmt.node);
    });
  return steps.commutative && steps.parameters.empty() && !returns && has_flat_state(source, steps);
}

void gather_siblings(tree::Program& program, const std::set<tree::ArrayId>& may_be_sparse) {
  Gatherer gatherer(program, may_be_sparse);
  gatherer.gather_in(program.main);
  for (tree::Function& function : program.functions) gatherer.gather_in(function.body);
}

}  // namespace tessel::lower
