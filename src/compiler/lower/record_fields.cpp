#include "compiler/lower/record_fields.h"

#include <algorithm>
#include <utility>

#include "compiler/lower/unrolling.h"

namespace tessel::lower {
namespace {

using tree::ArrayId;
using tree::Block;
using tree::Expr;
using tree::Op;
using tree::Stmt;

bool is_flat_record(const Type& type) {
  constexpr std::size_t kFewestFields = 4, kMostFields = 16;
  return type.kind == Type::Kind::tuple && type.fields.size() >= kFewestFields &&
         type.fields.size() <= kMostFields && std::ranges::all_of(type.fields, &Type::is_number);
}

bool is_element_of(const Expr& expr, ArrayId array) {
  return expr.op == Op::element && expr.id == array.value;
}

bool has_reduction(const Expr& expr) {
  return ir::contains(expr, [](const Expr& part) { return part.op == Op::reduce; });
}

bool is_computed_from_arrays(const Expr& expr) {
  return ir::names_array(expr) || has_reduction(expr);
}

/// Which arrays would gain, and which must stay whole.
class Survey {
 public:
  explicit Survey(const tree::Program& program) {
    for (const tree::Function& function : program.functions) {
      whole_.insert(function.tables.begin(), function.tables.end());
      whole_.insert(function.array_parameters.begin(), function.array_parameters.end());
    }
    for_each_body(program, [&](const Block& body) { visit(body, nullptr); });
  }

  bool would_split(ArrayId array) const {
    return gains_.contains(array) && declared_.contains(array) && !whole_.contains(array);
  }

 private:
  void visit(const Block& block, const tree::Loop* innermost) {
    for (const Stmt& stmt : block) {
      for_each_expression(stmt, [&](const Expr& expr) {
        // A look-up finds all the fields in one cache line only as long as they are one array.
        ir::walk(expr, [&](const Expr& part) {
          if (part.op == Op::element &&
              (is_table(part) || std::ranges::any_of(part.operands, is_computed_from_arrays)))
            whole_.emplace(part.id);
        });
      });
      std::visit([&](const auto& node) { visit_node(node, innermost); }, stmt.node);
    }
  }

  template <class Node>
  void visit_node(const Node& node, const tree::Loop* /*innermost*/) {
    if constexpr (std::is_same_v<Node, tree::Call>)
      whole_.insert(node.arrays.begin(), node.arrays.end());
    if constexpr (std::is_same_v<Node, tree::Return>) {
      if (node.array) whole_.insert(*node.array);
    } else if constexpr (requires { node.array; }) {
      whole_.insert(node.array);
    }
  }

  void visit_node(const tree::DeclareArray& declare, const tree::Loop* /*innermost*/) {
    if (declare.border == Border::none && !has_reduction(declare.region))
      declared_.insert(declare.array);
  }

  void visit_node(const tree::If& branch, const tree::Loop* innermost) {
    visit(branch.then, innermost);
    visit(branch.otherwise, innermost);
  }

  void visit_node(const tree::Loop& loop, const tree::Loop* /*innermost*/) {
    if (loop.members)
      for (const auto& [array, use] : loop.members->arrays) whole_.insert(array);
    visit(loop.prelude, &loop);
    visit(loop.body, &loop);
  }

  /// Any other loop may be private, and could not be if it declared an array.
  void visit_node(const tree::Parallel& store, const tree::Loop* innermost) {
    const auto is_own = [&](const Expr& part) { return is_element_of(part, store.array); };
    // These are computed again for each field, after the first has been stored.
    const auto cannot_repeat = [&](const Expr& expr) {
      return ir::contains(expr, is_own) || has_reduction(expr);
    };
    if ((innermost != nullptr && !innermost->iterate) ||
        !std::ranges::equal(store.subscripts, store.domain.indices, ir::is_variable) ||
        std::ranges::any_of(store.domain.mask, cannot_repeat) || cannot_repeat(store.domain.region))
      whole_.insert(store.array);
    if (innermost != nullptr && store.value.op == Op::call &&
        std::ranges::any_of(store.value.operands, is_own))
      gains_.insert(store.array);
  }

  std::set<ArrayId> gains_, declared_, whole_;
};

class Splitter {
 public:
  Splitter(tree::Program& program, SplitArrays& made) : program_(program), made_(made) {}

  void add(ArrayId id) {
    const tree::Array whole = program_.arrays[id];
    for (const Type& field : whole.element.fields) {
      tree::Array part = whole;
      part.element = field;
      part.storage = Storage::dense;
      std::vector<ArrayId>& parts = parts_[id];
      const std::vector<std::string>& names = whole.element.field_names;
      if (!whole.name.empty())
        part.name += "." + (names.empty() ? std::to_string(parts.size()) : names[parts.size()]);
      made_.components[program_.arrays.add(std::move(part))] = {
          id,
          {plan::Component::Place::kField, std::ssize(parts), std::ssize(whole.element.fields)}};
      parts.emplace_back(program_.arrays.size() - 1);
    }
  }

  void rewrite(Block& block) {
    for (Stmt& stmt : std::exchange(block, {})) {
      for_each_expression(
          stmt, [&](Expr& expr) { ir::rewrite(expr, [&](Expr& part) { read_fields(part); }); });
      if (auto* branch = std::get_if<tree::If>(&stmt.node))
        for (Block* inner : {&branch->then, &branch->otherwise}) rewrite(*inner);
      if (auto* loop = std::get_if<tree::Loop>(&stmt.node))
        for (Block* inner : {&loop->prelude, &loop->body}) rewrite(*inner);
      const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node);
      const auto* store = std::get_if<tree::Parallel>(&stmt.node);
      if (declare != nullptr && parts_.contains(declare->array)) {
        for (const ArrayId part : parts_.at(declare->array))
          block.push_back({tree::DeclareArray{part, declare->region}, stmt.span});
      } else if (store != nullptr && parts_.contains(store->array)) {
        store_fields(*store, stmt.span, block);
      } else {
        block.push_back(std::move(stmt));
      }
    }
  }

 private:
  void read_fields(Expr& expr) const {
    const auto is_part = [&](const Expr& field) {
      return field.op == Op::element && made_.components.contains(ArrayId(field.id));
    };
    if (expr.op == Op::field && expr.operands[0].op == Op::make_tuple &&
        std::ranges::all_of(expr.operands[0].operands, is_part)) {
      expr = Expr(expr.operands[0].operands[expr.id]);
      return;
    }
    const auto found = parts_.find(ArrayId(expr.id));
    if (found == parts_.end()) return;
    if (expr.op == Op::region_of) expr.id = found->second.front().value;
    if (expr.op != Op::element) return;
    Expr record{Op::make_tuple, expr.type, expr.span};
    for (const ArrayId part : found->second)
      record.operands.push_back(
          {Op::element, program_.arrays[part].element, expr.span, expr.operands, part.value});
    expr = std::move(record);
  }

  /// The same, with indices of its own. No reduction is copied, since none is in the mask.
  tree::Domain copy_of(tree::Domain domain) {
    for (tree::VariableId& index : domain.indices) {
      const tree::VariableId fresh = program_.variables.add(program_.variables[index]);
      for (Expr& mask : domain.mask)
        ir::rewrite(mask, [&](Expr& part) {
          if (ir::is_variable(part, index)) part.id = fresh.value;
        });
      index = fresh;
    }
    return domain;
  }

  void store_fields(tree::Parallel store, Span span, Block& out) {
    const std::vector<ArrayId>& parts = parts_.at(store.array);
    const Type record = store.value.type;
    const int rank = int(store.domain.indices.size());
    store.array = program_.arrays.add({"", record, rank, {rank}, Storage::dense, span});
    out.push_back({tree::DeclareArray{store.array, store.domain.region}, span});
    out.push_back({store, span});
    for (std::size_t field = 0; field < parts.size(); ++field) {
      const tree::Domain domain = copy_of(store.domain);
      const Expr whole{Op::element, record, span, indices_of(domain), store.array.value};
      out.push_back(
          {tree::Parallel{domain,
                          parts[field],
                          indices_of(domain),
                          {Op::field, record.fields[field], span, {whole}, std::uint32_t(field)}},
           span});
    }
  }

  tree::Program& program_;
  SplitArrays& made_;
  std::map<ArrayId, std::vector<ArrayId>> parts_;
};

}  // namespace

void split_into_fields(tree::Program& program, const std::set<ArrayId>& may_be_sparse,
                       SplitArrays& made) {
  const Survey survey(program);
  std::vector<ArrayId> chosen;
  for (const ArrayId id : program.arrays.ids())
    if (is_flat_record(program.arrays[id].element) && !may_be_sparse.contains(id) &&
        survey.would_split(id))
      chosen.push_back(id);
  if (chosen.empty()) return;
  Splitter splitter(program, made);
  for (const ArrayId id : chosen) splitter.add(id);
  for_each_body(program, [&](Block& body) { splitter.rewrite(body); });
}

}  // namespace tessel::lower
