// A product's kernels instantiate the loops of kernel/spmv.h with three functions. In those `a` is
// the entry's value, `x` the vector's element, and `at` the index of the state `s`.
#include "compiler/emit/products.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "compiler/emit/reducers.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/feeds.h"

namespace tessel::emit {
namespace {

/// Runs the statement for each lane `l`. A loop of more than one vector would keep its states in
/// memory, so each 8 lanes have their own.
std::string for_each_lane(int lanes, const std::string& statement) {
  std::string loops;
  for (int first = 0; first < lanes; first += kernel::kLanes)
    loops += fmt::format("TESSEL_IN_VECTOR(lane, {}) {{ const int l = {} + lane; {}; }} ",
                         std::min<int>(kernel::kLanes, lanes - first), first, statement);
  return loops;
}

class ProductWriter {
 public:
  explicit ProductWriter(Writer& writer) : writer_(writer), program_(writer.program) {}

  /// `parts` is as `parts_in_place` gives it.
  plan::Product write(const Product& product, std::size_t parts, std::optional<ArrayId> weights) {
    plan::Product out = product.info;
    const tree::Reduction& reduction = declaration(product);
    const Type& state = writer_.type_of(reduction.state);
    out.vector_bytes = out.lanes * size_of(writer_.type_of(product.element));
    out.sums_doubles =
        is_sum(reduction) && state.fields.size() == 1 &&
        (state.fields[0].kind == Type::Kind::f64 || state.fields[0].kind == Type::Kind::c128);
    const std::string steps = set_up(product) + steps_of(product, "steps");
    out.along = kernel(steps + "tk::multiply_panels<tk::Direction::along>(steps, *block);\n");
    out.across = kernel(steps + "tk::multiply_panels<tk::Direction::across>(steps, *block);\n");
    if (parts > 0)
      out.across_in_place =
          kernel(steps + fmt::format("tk::multiply_in_place<{}>(steps, *block);\n", parts));
    if (weights) {
      const std::string plain = set_up(product) + steps_of(product, "steps", Term::of_weighted);
      out.weights = {
          *weights, kernel(plain + "tk::multiply_panels<tk::Direction::along>(steps, *block);\n"),
          kernel(plain + "tk::multiply_panels<tk::Direction::across>(steps, *block);\n")};
    }
    if (out.fusion) out.fusion->kernel = kernel(fused(product));
    if (out.inspected) add_checks(out);
    return out;
  }

 private:
  enum class Term { as_written, of_weighted };  // See plan::Product::Weights.

  /// The loops take long to compile, so products that compute alike share them.
  plan::KernelId kernel(const std::string& body) {
    const auto [known, is_new] = kernels_.try_emplace(body);
    if (is_new) known->second = writer_.add_kernel(KernelKind::product, body);
    return known->second;
  }

  const tree::Reduction& declaration(const Product& product) const {
    return program_.source.reductions[program_.reductions[product.info.reduction].declaration];
  }

  std::string set_up(const Product& product, const Product* back = nullptr) {
    Effects effects = writer_.effects.of(product, back != nullptr);
    if (back) effects.merge(writer_.effects.of(*back, false));
    return "tk::Checked k{context};\n" + writer_.load(effects.variables.read);
  }

  std::string in_lanes(const Product& product, const Type& type) {
    return fmt::format("tk::Small<{}, {}>", writer_.type(type), product.info.lanes);
  }

  bool multiplies_doubles(const Product& product) const {
    if (product.info.lanes != 1 || product.mask || !is_sum(declaration(product))) return false;
    const Expr& term = product.inputs[0];
    const auto has_factor = [&](VariableId local) {
      return std::ranges::any_of(term.operands, [&](const Expr& factor) {
        return factor.op == Op::variable && VariableId(factor.id) == local &&
               factor.type.kind == Type::Kind::f64;
      });
    };
    return term.op == Op::multiply && has_factor(product.entry) && has_factor(product.element) &&
           total_type(program_.source, declaration(product)).kind == Type::Kind::f64;
  }

  std::string steps_of(const Product& product, const char* name, Term term = Term::as_written) {
    const auto value = [&](Expr expr) {
      const std::map<VariableId, std::string> locals{
          {product.entry, "a"}, {product.element, "x.at[l]"}, {product.scale, "scales[at].at[l]"}};
      rewrite(expr, [&](Expr& part) {
        if (part.op == Op::variable && locals.contains(VariableId(part.id))) part.op = Op::element;
      });
      return writer_.expression(expr,
                                [&](const Expr& local) { return locals.at(VariableId(local.id)); });
    };
    const auto step = [&](const char* which, const std::string& more = "") {
      return call_step(writer_, product.info.reduction, which, "s.at[l]" + more);
    };
    const int lanes = product.info.lanes;
    const std::string mask = product.mask ? value(*product.mask) : "true";
    std::string inputs;
    for (const Expr& input : product.inputs) inputs += ", " + value(input);
    const bool is_weighted = term == Term::of_weighted;
    if (is_weighted) inputs = ", tk::multiply(a, x.at[l])";
    return fmt::format(
        "const auto {7} = [&] {{\nusing Value = {0};\nusing Vector = {1};\nusing State = {2};\n"
        "const auto* const scales = (const {3}*)block->operands[0];\n"
        "return tk::product_steps<Value, Vector, State, tk::Terms::{8}>(\n"
        "[&](State& s) {{ {4}}},\n"
        "[&](State& s, const State& right) {{ {5}}},\n"
        "[&, scales](State& s, Value a, const Vector& x, size_t at) {{ {6}}});\n"
        "}}();\n",
        writer_.type(writer_.type_of(product.entry)),
        in_lanes(product, is_weighted ? Type::real() : writer_.type_of(product.element)),
        in_lanes(product, writer_.type_of(declaration(product).state)),
        in_lanes(product, writer_.type_of(product.scale)), for_each_lane(lanes, step("identity")),
        for_each_lane(lanes, step("combine", ", right.at[l]")),
        for_each_lane(lanes, "if (" + mask + ") " + step("accumulate", inputs)), name,
        is_weighted || multiplies_doubles(product) ? "products_of_doubles" : "any");
  }

  /// `between` goes from a row's state to the element that the transpose is fed.
  std::string fused(const Product& product) {
    const Product& back = program_.products[product.info.fusion->back];
    const std::vector<ArrayId>& operands = product.info.fusion->operands;
    // An operand is read too seldom for the hardware to see its stream.
    std::string prefetches;
    const std::string fed = writer_.expression(*product.fed_back, [&](const Expr& element) {
      if (array_of(element) == product.result) return std::string("y");
      const std::string operand =
          fmt::format("((const {}*)block->operands[{}])", writer_.type(element.type),
                      1 + (std::ranges::find(operands, array_of(element)) - operands.begin()));
      prefetches += fmt::format("__builtin_prefetch({} + at + 64);\n", operand);
      return operand + "[at]";
    });
    return set_up(product, &back) + steps_of(product, "steps") + steps_of(back, "back") +
           fmt::format(
               "const auto between = [&](size_t at) {{\n{}auto s = (({}*)block->states)[at];\n"
               "const auto y = {};\nreturn {}{{{{{}}}}};\n}};\n"
               "tk::multiply_there_and_back(steps, between, back, *block);\n",
               prefetches, writer_.type(writer_.type_of(declaration(product).state)),
               call_step(writer_, product.info.reduction, "finalize", "s"),
               in_lanes(back, product.fed_back->type), fed);
  }

  void add_checks(plan::Product& product) {
    product.first_trip = plan::Slot((writer_.plan.frame_bytes + 7) / 8 * 8);
    writer_.plan.frame_bytes = product.first_trip.value + sizeof(std::int64_t);
    const std::string matrix = quoted(program_.arrays[product.matrix].info);
    product.meets_zeros = writer_.add_check(
        {"this product has met a NaN or an infinity, which would spread through the zeros of " +
             matrix +
             ", and those are not stored. Declare it `sparse` if its zeros should give zero, or "
             "`dense` to store them",
         false, product.span});
  }

  Writer& writer_;
  const Program& program_;
  std::map<std::string, plan::KernelId> kernels_;
};

/// For each product whose vector may lie in a pair of arrays, or in one with gaps: in how many.
std::map<ProductId, std::size_t> parts_in_place(const Program& program) {
  std::map<ProductId, std::size_t> counts;
  for_each_statement(program, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep) return;
    for (const std::span<const Task> stage : stages_of(*sweep))
      for (const Task& task : stage) {
        const auto* feed = std::get_if<Feed>(&task.work);
        if (!feed || !loops::is_fed_in_place(program, sweep->region, stage, *feed)) continue;
        const std::vector<Expr> parts = loops::parts_of(*feed);
        if (parts.size() > 1 ||
            (sweep->region.rank() > 1 && program.arrays[array_of(parts[0])].info.has_near_shifts()))
          counts[feed->product] = parts.size();
      }
  });
  return counts;
}

}  // namespace

void write_products(Writer& writer) {
  ProductWriter products(writer);
  std::map<ProductId, std::size_t> parts = parts_in_place(writer.program);
  for (const ProductId id : writer.program.products.ids())
    writer.plan.products.add(products.write(writer.program.products[id], parts[id],
                                            loops::weights_of(writer.program, id)));
}

}  // namespace tessel::emit
