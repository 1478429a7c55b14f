#include "front/tree/sparseness.h"

#include <algorithm>

#include "front/tree/walk.h"

namespace tessel::tree {
namespace {

void collect(const Expr& value, Op wanted, std::vector<const Expr*>& found) {
  if (value.op == wanted) found.push_back(&value);
  if (value.op == Op::element) return;
  for (const Expr& operand : value.operands) collect(operand, wanted, found);
}

std::vector<const Expr*> find(Op wanted, const Expr& value, const Domain& domain) {
  std::vector<const Expr*> found;
  collect(value, wanted, found);
  for (const Expr& mask : domain.mask) collect(mask, wanted, found);
  return found;
}

void note_named(const Expr& expr, std::set<ArrayId>& named) {
  if (expr.op == Op::element) named.emplace(expr.id);
  for (const Expr& operand : expr.operands) note_named(operand, named);
  for (const Reduce& reduce : expr.reduce)
    for (const auto* values : {&reduce.inputs, &reduce.keys, &reduce.domain.mask})
      for (const Expr& value : *values) note_named(value, named);
}

/// What the program's statements do to arrays.
struct Uses {
  explicit Uses(const Program& program) {
    note(program.main, nullptr);
    for (const Stmt& stmt : program.main)
      if (const auto* store = std::get_if<Parallel>(&stmt.node)) top_stores.insert(store);
    for (const Function& function : program.functions) note(function.body, &function);
    for (std::size_t i = 0; i < called_in_loops.size(); ++i)
      note_in_loop(program.functions[called_in_loops[i]].body);
  }

  std::vector<const Parallel*> stores;
  std::vector<const Call*> calls;
  std::vector<std::pair<const Function*, ArrayId>> returned;
  std::set<const Parallel*> top_stores;  // Outside all braces.
  std::set<ArrayId> read, stored_in_loops, named_in_loops;
  std::vector<FunctionId> called_in_loops;

 private:
  void note(const Block& body, const Function* function) {
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* store = std::get_if<Parallel>(&stmt.node)) stores.push_back(store);
      if (const auto* call = std::get_if<Call>(&stmt.node)) calls.push_back(call);
      if (const auto* file = std::get_if<Read>(&stmt.node)) read.insert(file->array);
      if (const auto* loop = std::get_if<Loop>(&stmt.node)) note_in_loop(loop->body);
      if (const auto* result = std::get_if<Return>(&stmt.node); result && result->array)
        returned.emplace_back(function, *result->array);
    });
  }

  void note_in_loop(const Block& body) {
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* store = std::get_if<Parallel>(&stmt.node))
        stored_in_loops.insert(store->array);
      for_each_expression(stmt, [&](const Expr& expr) { note_named(expr, named_in_loops); });
      const auto* call = std::get_if<Call>(&stmt.node);
      if (call && !std::ranges::count(called_in_loops, call->function))
        called_in_loops.push_back(call->function);
    });
  }
};

bool has(const Expr& expr, auto wanted) {
  return wanted(expr) ||
         std::ranges::any_of(expr.operands, [&](const Expr& part) { return has(part, wanted); });
}

bool has_an_index_twice(const Domain& domain, const std::vector<Expr>& subscripts) {
  return std::ranges::any_of(domain.indices, [&](VariableId index) {
    const auto is_index = [&](const Expr& e) {
      return e.op == Op::variable && e.id == index.value;
    };
    return std::ranges::count_if(subscripts, [&](const Expr& e) { return has(e, is_index); }) > 1;
  });
}

/// The checker writes A[row[e], column[e]] += v[e] as A = A + a sum by key.
const Reduce* added_by_key(const Parallel& store) {
  if (store.value.op != Op::add && store.value.op != Op::subtract) return nullptr;
  const Expr &old = store.value.operands[0], &total = store.value.operands[1];
  const Expr& sum = total.op == Op::convert ? total.operands[0] : total;
  const bool adds = old.op == Op::element && old.id == store.array.value && sum.op == Op::reduce &&
                    sum.reduce[0].form == Reduce::Form::keyed;
  return adds ? &sum.reduce[0] : nullptr;
}

/// Whether no store covers much of the array, and some store is not to a box.
bool is_built_sparse(const Uses& uses, ArrayId array) {
  bool scattered = false;
  for (const Parallel* store : uses.stores) {
    if (store->array != array) continue;
    const Reduce* added = added_by_key(*store);
    const Domain& domain = added ? added->domain : store->domain;
    if (has_an_index_twice(domain, added ? added->keys : store->subscripts))
      scattered = true;
    else if (domain.indices.size() >= store->subscripts.size())
      return false;
  }
  return scattered;
}

bool may_give_zeros(const Expr& value) {
  if (value.op == Op::literal) return value.value == Bytes(value.value.size());
  if (value.op == Op::convert)
    return value.operands[0].type.kind == Type::Kind::boolean || may_give_zeros(value.operands[0]);
  if (value.op != Op::select && value.op != Op::multiply) return false;
  return std::any_of(value.operands.end() - 2, value.operands.end(), may_give_zeros);
}

bool is_made_by_formula(const Uses& uses, ArrayId array) {
  const auto stores_it = [&](const Parallel* store) { return store->array == array; };
  const auto is_given_it = [&](const Call* call) {
    return std::ranges::count(call->arrays, array);
  };
  if (std::ranges::count_if(uses.stores, stores_it) != 1) return false;
  const Parallel& store = **std::ranges::find_if(uses.stores, stores_it);
  const auto is_index = [](const Expr& subscript, VariableId index) {
    return subscript.op == Op::variable && subscript.id == index.value;
  };
  const auto is_wider = [&](const Expr* element) {
    return element->operands.size() > store.subscripts.size();
  };
  return uses.top_stores.contains(&store) &&
         std::ranges::equal(store.subscripts, store.domain.indices, is_index) &&
         find(Op::reduce, store.value, store.domain).empty() &&
         std::ranges::none_of(find(Op::element, store.value, store.domain), is_wider) &&
         // A function might have written to it, and a mask would keep that.
         (store.domain.mask.empty() ? may_give_zeros(store.value)
                                    : std::ranges::none_of(uses.calls, is_given_it));
}

}  // namespace

std::vector<const Expr*> elements_named(const Expr& value) { return find(Op::element, value, {}); }

std::vector<std::pair<ArrayId, ArrayId>> parents_of(const Program& program,
                                                    const Parallel& statement) {
  const int rank = program.arrays[statement.array].rank;
  auto is_wider = [&](const Expr* element) { return std::ssize(element->operands) > rank; };
  std::vector<std::pair<ArrayId, ArrayId>> parents;
  // A matrix's diagonal or row is an ordinary vector.
  for (const Expr* element : find(Op::element, statement.value, statement.domain))
    if (rank > 1 || !is_wider(element)) parents.emplace_back(element->id, element->id);
  if (rank == 1) return parents;

  for (const Expr* use : find(Op::reduce, statement.value, statement.domain)) {
    const Reduce& reduce = use->reduce[0];
    if (reduce.inputs.empty()) continue;
    auto elements = find(Op::element, reduce.inputs[0], reduce.domain);
    std::erase_if(elements, is_wider);
    for (std::size_t i = 0; i < elements.size(); ++i)
      for (std::size_t j = 0; j < i; ++j) parents.emplace_back(elements[j]->id, elements[i]->id);
  }
  return parents;
}

std::set<ArrayId> descendants_of(const Program& program, std::set<ArrayId> found) {
  const Uses uses(program);
  std::set<ArrayId> changed = uses.read;
  for (const Parallel* store : uses.stores) changed.insert(store->array);
  auto inherit = [&](ArrayId parent, ArrayId child) {
    if (found.contains(parent) &&
        (program.arrays[child].storage != Storage::dense || is_parameter(program, child)))
      found.insert(child);
  };
  auto follow = [&](const Call& call) {
    const Function& function = program.functions[call.function];
    for (std::size_t i = 0; i < call.arrays.size(); ++i) {
      const ArrayId argument = call.arrays[i], parameter = function.array_parameters[i];
      inherit(argument, parameter);
      if (changed.contains(parameter)) {
        changed.insert(argument);
        inherit(parameter, argument);
      }
    }
    for (const auto& [from, result] : uses.returned) {
      if (from == &function && call.result_array) {
        inherit(result, *call.result_array);
        inherit(*call.result_array, result);
      }
    }
  };
  for (std::size_t known = 0; known < found.size() + changed.size();) {
    known = found.size() + changed.size();
    for (const Parallel* store : uses.stores)
      for (const auto& [one, other] : parents_of(program, *store))
        if (found.contains(other)) inherit(one, store->array);
    for (const Call* call : uses.calls) follow(*call);
  }
  return found;
}

void find_arrays_built_sparse(Program& program) {
  const Uses uses(program);
  for (ArrayId id : program.arrays.ids()) {
    Array& array = program.arrays[id];
    const auto none_is_in = [&](const std::set<ArrayId>& arrays) {
      return std::ranges::none_of(descendants_of(program, {id}),
                                  [&](ArrayId child) { return arrays.contains(child); });
    };
    if (array.storage == Storage::dense || uses.read.contains(id) || is_parameter(program, id))
      continue;
    if (array.storage == Storage::sparse) {
      array.made_by_formula = is_made_by_formula(uses, id);
    } else if (is_built_sparse(uses, id)) {
      array.starts_sparse = none_is_in(uses.stored_in_loops);
    } else if (is_made_by_formula(uses, id)) {
      // A field that a loop uses is a mask or a source term, and serves that loop best if dense.
      array.made_by_formula = none_is_in(uses.stored_in_loops) &&
                              (array.factors.size() > 1 || none_is_in(uses.named_in_loops));
    }
  }
}

bool is_parameter(const Program& program, ArrayId array) {
  return std::ranges::any_of(program.functions, [&](const Function& function) {
    return std::ranges::count(function.array_parameters, array) > 0;
  });
}

}  // namespace tessel::tree
