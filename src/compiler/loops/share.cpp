// Common subexpression elimination, by value numbering. The C++ compiler would find the same ones,
// but lowering repeats a subscript in each of its checks, so nested look-ups grow exponentially as
// text: four levels made a kernel of 376 KB, which took minutes to compile.
#include <algorithm>
#include <map>
#include <set>

#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

constexpr std::size_t kLeastNodes = 12;

class Sharer {
 public:
  explicit Sharer(Pipeline& pipeline) : pipeline_(pipeline) {}

  Code run(Code code) {
    std::vector<int> roots;
    for (const Instruction& instruction : code)
      for (const Expr* value : values_of(instruction)) roots.push_back(number(*value));
    for (int root : roots) count_use(root);

    for (auto root = roots.begin(); Instruction & instruction : code) {
      const std::map<int, Expr> unmasked = locals_;
      for (Expr* value : values_of(instruction)) {
        const int own = *root++;
        share(*value, own, values_[own].sure, instruction.mask);
      }
      if (instruction.mask) locals_ = unmasked;
      code_.push_back(std::move(instruction));
    }
    return std::move(code_);
  }

 private:
  struct Value {
    std::vector<int> operands;
    std::size_t nodes = 1, uses = 0;
    std::set<int> sure;  // The large values that evaluating this one always evaluates.
  };
  using Key = std::tuple<ir::Op, Type::Kind, std::int64_t, std::uint32_t, ir::Builtin, std::string,
                         Bytes, std::vector<int>>;

  int number(const Expr& expr) {
    Value value;
    for (const Expr& operand : expr.operands) value.operands.push_back(number(operand));
    const auto [known, is_new] =
        numbers_.emplace(Key{expr.op, expr.type.kind, expr.type.length, expr.id, expr.builtin,
                             expr.message, expr.value, value.operands},
                         values_.size());
    if (!is_new) return known->second;
    for (std::size_t i = 0; i < value.operands.size(); ++i) {
      const Value& operand = values_[value.operands[i]];
      value.nodes += operand.nodes;
      for (int inner : operand.sure)
        if (i == 0 || !ir::is_lazy(expr) ||
            (i == 2 && values_[value.operands[1]].sure.contains(inner)))
          value.sure.insert(inner);
    }
    // `int(x)` has a branch inside, which hides its repeats from the C++ compiler. So may a call.
    if ((value.nodes >= kLeastNodes || ir::is_truncation(expr) || expr.op == ir::Op::call) &&
        ir::is_small(expr.type))
      value.sure.insert(known->second);
    values_.push_back(std::move(value));
    return known->second;
  }

  void count_use(int value) {
    if (values_[value].uses++ == 0)
      for (int operand : values_[value].operands) count_use(operand);
  }

  void share(Expr& expr, int value, const std::set<int>& sure, const std::optional<Expr>& mask) {
    if (!locals_.contains(value)) {
      for (std::size_t i = 0; i < expr.operands.size(); ++i)
        share(expr.operands[i], values_[value].operands[i], sure, mask);
      if (values_[value].uses < 2 || !sure.contains(value)) return;
      code_.push_back({Let{expr}, locals_[value] = pipeline_.new_local(expr.type), mask});
    }
    expr = locals_.at(value);
  }

  Pipeline& pipeline_;
  std::map<Key, int> numbers_;
  std::vector<Value> values_;
  std::map<int, Expr> locals_;
  Code code_;
};

}  // namespace

void share_subexpressions(Pipeline& pipeline, Nest& nest) {
  nest.per_index = Sharer(pipeline).run(std::move(nest.per_index));
}

}  // namespace tessel::loops
