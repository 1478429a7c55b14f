#include "compiler/lower/components.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/thresholds.h"
#include "compiler/lower/unrolling.h"

namespace tessel::lower {
namespace {

using ir::constant_of;
using ir::integer;
using tree::ArrayId;
using tree::Block;
using tree::Expr;
using tree::Op;
using tree::Stmt;
using tree::VariableId;

/// A region is large if it has this many indices, or a number that is not yet known.
const double kLarge = threshold<double>(256, 2);
/// Each statement that is added costs time to compile.
constexpr std::size_t kMostNewStatements = 400;

struct Split {
  int dimension = 0;
  kernel::Range range{};
  tree::DeclareArray declaration;  // Its region is a variable, once that has been declared.
  std::vector<ArrayId> components;
  bool is_zeros = true, has_been_whole = false, is_used_in_loop = false;
};

/// Such as `m[.., 2, 0]`. The array may itself be a component.
std::string name_of_component(const tree::Array& whole, int dimension, std::int64_t index) {
  std::string name = whole.name;
  if (name.empty()) return name;
  if (!name.ends_with(']')) {
    for (int d = 0; d < whole.rank; ++d) name += d == 0 ? "[.." : ", ..";
    name += "]";
  }
  std::size_t at = name.size();
  for (int d = whole.rank; d > dimension && at != std::string::npos; --d)
    at = name.rfind("..", at - 1);
  return at == std::string::npos ? name : name.replace(at, 2, std::to_string(index));
}

/// The arrays that a statement takes whole.
std::vector<ArrayId*> whole_arrays_of(Stmt& stmt) {
  std::vector<ArrayId*> found;
  match(
      stmt.node, [](tree::Parallel&) {}, [](tree::DeclareArray&) {}, [](tree::Measure&) {},
      [&](tree::Transform& s) {
        found = {&s.source, &s.array};
      },
      [&](tree::Call& s) {
        for (ArrayId& array : s.arrays) found.push_back(&array);
      },
      [&](tree::Return& s) {
        if (s.array) found = {&*s.array};
      },
      [&](auto& s) {
        if constexpr (requires { s.array; }) found = {&s.array};
      });
  return found;
}

std::set<ArrayId> arrays_named(Stmt& stmt) {
  std::set<ArrayId> named;
  for (const ArrayId* array : whole_arrays_of(stmt)) named.insert(*array);
  if (const auto* store = std::get_if<tree::Parallel>(&stmt.node)) named.insert(store->array);
  for_each_expression(stmt, [&](const Expr& expr) {
    ir::walk(expr, [&](const Expr& part) {
      if (part.op == Op::element) named.emplace(part.id);
    });
  });
  return named;
}

/// One try at splitting some of the arrays that main or a function declares.
class Attempt {
 public:
  Attempt(tree::Program& program, const KnownValues& known, const std::set<ArrayId>& may_be_sparse,
          std::map<ArrayId, Split> splits)
      : program_(program),
        known_(known),
        may_be_sparse_(may_be_sparse),
        splits_(std::move(splits)) {}

  /// Gives the arrays that should stay whole after all. If there are any, `body` is of no use.
  std::set<ArrayId> run(Block& body) {
    rewrite(body, false);
    ir::rewrite(body, [&](Expr& part) {
      if (part.op == Op::region_of && splits_.contains(ArrayId(part.id)))
        part = splits_.at(ArrayId(part.id)).declaration.region;
    });
    for (const auto& [array, split] : splits_)
      if (!split.is_used_in_loop || !gains_ || new_statements_ > kMostNewStatements)
        refused_.insert(array);
    return refused_;
  }

  SplitArrays made;

 private:
  void rewrite(Block& block, bool in_loop) {
    for (Stmt& stmt : std::exchange(block, {})) {
      const std::size_t before = block.size();
      rewrite(std::move(stmt), in_loop, block);
      new_statements_ += std::max(block.size(), before + 1) - before - 1;
    }
  }

  void rewrite(Stmt stmt, bool in_loop, Block& out) {
    const bool is_loop = std::holds_alternative<tree::Loop>(stmt.node);
    // An `each` lists the arrays that its members share.
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node); loop && loop->members)
      for (const auto& [array, use] : loop->members->arrays)
        if (splits_.contains(array)) refused_.insert(array);
    const bool may_join = !in_loop && !is_loop && !std::holds_alternative<tree::If>(stmt.node) &&
                          !std::holds_alternative<tree::DeclareArray>(stmt.node);
    std::set<ArrayId> named = arrays_named(stmt);
    const bool is_dense =
        std::ranges::none_of(named, [&](ArrayId id) { return may_be_sparse_.contains(id); });
    std::erase_if(named, [&](ArrayId id) { return !splits_.contains(id); });
    if (in_loop) for_each_expression(stmt, [&](const Expr& expr) { gains_ |= would_gain(expr); });
    Block written;
    if (named.empty()) {
      written = {std::move(stmt)};
    } else if (!is_dense || !write_out(stmt, written)) {
      if (!may_join) refused_.insert(named.begin(), named.end());
      written = may_join ? on_whole_copies(std::move(stmt), named) : Block{std::move(stmt)};
    }
    for (const ArrayId id : named) {
      splits_.at(id).is_zeros = false;
      splits_.at(id).is_used_in_loop |= in_loop;
    }
    for (Stmt& part : written) {
      if (auto* branch = std::get_if<tree::If>(&part.node))
        for (Block* inner : {&branch->then, &branch->otherwise}) rewrite(*inner, in_loop);
      if (auto* loop = std::get_if<tree::Loop>(&part.node))
        for (Block* inner : {&loop->prelude, &loop->body}) rewrite(*inner, true);
      const auto* declared = std::get_if<tree::DeclareArray>(&part.node);
      if (declared && written.size() == 1 && splits_.contains(declared->array))
        declare_components(*declared, part.span, out);
      else
        out.push_back(std::move(part));
    }
  }

  Expr hold(const Expr& value, Span span, Block& out) {
    const VariableId held = program_.variables.add({"", value.type, span});
    out.push_back({tree::Declare{held, value}, span});
    return {.op = Op::variable, .type = value.type, .span = span, .id = held.value};
  }

  void declare_components(tree::DeclareArray declare, Span span, Block& out) {
    Split& split = splits_.at(declare.array);
    const tree::Array whole = program_.arrays[declare.array];
    declare.region = hold(declare.region, span, out);
    if (declare.border_value) declare.border_value = hold(*declare.border_value, span, out);
    split.declaration = declare;
    declare.region = with_dimension(declare.region, split.dimension, std::nullopt);
    for (std::int64_t k = 0; k < split.range.count; ++k) {
      declare.array =
          program_.arrays.add({name_of_component(whole, split.dimension, split.range.first + k),
                               whole.element,
                               whole.rank - 1,
                               {whole.rank - 1},
                               Storage::dense,
                               whole.span});
      split.components.push_back(declare.array);
      made.components[declare.array] = {split.declaration.array,
                                        {split.dimension, k, split.range.count}};
      out.push_back({declare, span});
    }
  }

  /// Joins the arrays before the statement, and splits them again after it if it may change them.
  Block on_whole_copies(Stmt stmt, const std::set<ArrayId>& arrays) {
    Block before, after;
    auto* const store = std::get_if<tree::Parallel>(&stmt.node);
    for (const ArrayId id : arrays) {
      Split& split = splits_.at(id);
      tree::DeclareArray whole = split.declaration;
      // The first copy keeps the array's own number, by which a Measure has named it.
      if (std::exchange(split.has_been_whole, true))
        whole.array = program_.arrays.add(tree::Array(program_.arrays[id]));
      program_.arrays[whole.array].storage = Storage::dense;
      made.copies.insert(whole.array);
      before.push_back({whole, stmt.span});
      std::vector<ArrayId*> names = whole_arrays_of(stmt);
      if (store) names.push_back(&store->array);
      std::erase_if(names, [&](const ArrayId* name) { return *name != id; });
      for (ArrayId* name : names) *name = whole.array;
      for_each_expression(stmt, [&](Expr& expr) {
        ir::rewrite(expr, [&](Expr& part) {
          if (part.op == Op::element && part.id == id.value) part.id = whole.array.value;
        });
      });
      if (!split.is_zeros) copy(split, whole.array, Way::to_whole, stmt.span, before);
      if (!names.empty() && !std::holds_alternative<tree::Write>(stmt.node) &&
          !std::holds_alternative<tree::Return>(stmt.node))
        copy(split, whole.array, Way::to_components, stmt.span, after);
    }
    before.push_back(std::move(stmt));
    before.insert(before.end(), after.begin(), after.end());
    return before;
  }

  enum class Way { to_whole, to_components };

  void copy(const Split& split, ArrayId whole, Way way, Span span, Block& out) {
    for (std::int64_t at = split.range.first; const ArrayId component : split.components) {
      tree::Domain domain{
          .region = with_dimension(split.declaration.region, split.dimension, std::nullopt)};
      for (int d = 0; d < domain.region.type.length; ++d)
        domain.indices.push_back(program_.variables.add({"", Type::integer(), span}));
      Expr from{Op::element, program_.arrays[whole].element, span, indices_of(domain),
                component.value},
          to = from;
      to.id = whole.value;
      to.operands.insert(to.operands.begin() + split.dimension, integer(at++));
      if (way == Way::to_components) std::swap(from, to);
      out.push_back({tree::Parallel{domain, ArrayId(to.id), to.operands, from}, span});
    }
  }

  const Split* split_of(const Expr& part) const {
    const auto found = splits_.find(ArrayId(part.id));
    return part.op == Op::element && found != splits_.end() ? &found->second : nullptr;
  }

  /// Rows are short, or components meet. Otherwise they are like the shots of a survey, which are
  /// better dealt out to tiles.
  bool would_gain(const Expr& code) const {
    return ir::contains(code, [&](const Expr& part) {
      if (part.op == Op::reduce)
        return part.reduce[0].domain.indices.size() == 1 &&
               choosing_dimension(part.reduce[0].domain, part);
      if (!split_of(part)) return false;
      const Expr& chooser = part.operands[split_of(part)->dimension];
      const VariableId index(chooser.id);
      const auto follows = [&](const Expr& subscript) { return ir::uses(subscript, {&index, 1}); };
      return &chooser == &part.operands.back() || chooser.op != Op::variable ||
             std::ranges::count_if(part.operands, follows) > 1;
    });
  }

  /// Whether it has a check that may fail at some indices and not at others. The error would name
  /// an index that lacks a dimension.
  bool may_fail_at_an_index(const Expr& code, int depth = 0) const {
    constexpr int kDeepest = 4;
    return ir::contains(code, [&](const Expr& part) {
      if (part.op == Op::nonzero)
        return std::ranges::none_of(program_.parameters, [&](const tree::Parameter& given) {
          return ir::is_variable(part.operands[0], given.variable);
        });
      if (part.op != Op::call) return part.op == Op::within;
      bool found = depth == kDeepest;
      for_each_statement(program_.functions[tree::FunctionId(part.id)].body, [&](const Stmt& stmt) {
        found |= std::holds_alternative<tree::Fail>(stmt.node);
        for_each_expression(stmt, [&](const Expr& expr) {
          found = found || ir::names_array(expr) || may_fail_at_an_index(expr, depth + 1);
        });
      });
      return found;
    });
  }

  /// The last dimension of the domain whose index chooses a component somewhere in `code`.
  std::optional<int> choosing_dimension(const tree::Domain& domain, const Expr& code) const {
    for (int d = int(domain.indices.size()); d-- > 0;) {
      const auto chooses = [&](const Expr& part) {
        return split_of(part) &&
               ir::uses(part.operands[split_of(part)->dimension], {&domain.indices[d], 1});
      };
      if (ir::contains(code, chooses)) return d;
    }
    return std::nullopt;
  }

  bool has_one_index(const tree::Domain& domain) const {
    const auto range = known_.range(domain.region, 0);
    return domain.indices.size() == 1 && range && range->count == 1;
  }

  /// Whether each copy would read a large array that stays whole: a slice of it, which may lie on
  /// other tiles, or all of it again for a reduction.
  bool would_read_more(const Expr& code, VariableId index) const {
    const auto is_large = [&](const Expr& part) {
      if (part.op != Op::element || split_of(part) || part.operands.size() < 2) return false;
      double size = 1;
      for (int d = 0; d < std::ssize(part.operands); ++d) {
        const auto range = known_.range({.op = Op::region_of, .id = part.id}, d);
        size *= range ? double(range->count) : kLarge;
      }
      return size >= kLarge;
    };
    return ir::contains(code, [&](const Expr& part) {
      if (part.op == Op::reduce && part.reduce[0].form != tree::Reduce::Form::fold) return true;
      if (part.op != Op::reduce || &part == &code || has_one_index(part.reduce[0].domain))
        return is_large(part) && ir::uses(part, {&index, 1});
      return !ir::uses(part, {&index, 1}) || ir::contains(part, is_large);
    });
  }

  /// Inner ones first. Returns false if one cannot be.
  bool unroll_folds(Expr& expr) {
    bool is_done = true;
    ir::rewrite(expr, [&](Expr& part) {
      while (is_done && part.op == Op::reduce) {
        const tree::Domain& domain = part.reduce[0].domain;
        const auto d = choosing_dimension(domain, part);
        if (!d) return;
        constexpr std::size_t kMostNodes = 2000;
        std::optional<Expr> unrolled;
        if (node_count(part) <= kMostNodes && !would_read_more(part, domain.indices[*d]))
          unrolled = unroll_fold(program_, known_, part, *d);
        is_done = unrolled && !may_fail_at_an_index(*unrolled);
        if (unrolled) part = std::move(*unrolled);
      }
    });
    return is_done;
  }

  /// Returns false if some component is not known. So it does for a look-up, which finds all
  /// components in one cache line only as long as they are one array.
  bool name_components(Expr& expr) const {
    bool is_done = true;
    ir::rewrite(expr, [&](Expr& part) {
      const Split* split = split_of(part);
      if (!split) return;
      Expr& chooser = part.operands[split->dimension];
      known_.simplify(chooser);
      const auto at = constant_of(chooser);
      const std::uint64_t k = std::uint64_t(at.value_or(0)) - split->range.first;
      is_done &= at && k < split->components.size() && !is_table(part) &&
                 std::ranges::none_of(part.operands, ir::names_array);
      if (!is_done) return;
      part.id = split->components[k].value;
      part.operands.erase(part.operands.begin() + split->dimension);
    });
    return is_done;
  }

  /// Returns false if it cannot.
  bool write_out(Stmt stmt, Block& out) {
    bool is_done = std::ranges::none_of(whole_arrays_of(stmt),
                                        [&](const ArrayId* id) { return splits_.contains(*id); });
    for_each_expression(stmt, [&](Expr& expr) { is_done = is_done && unroll_folds(expr); });
    if (auto* store = std::get_if<tree::Parallel>(&stmt.node); store && is_done) {
      Expr target{Op::element, store->value.type, stmt.span, store->subscripts, store->array.value};
      Expr all{.op = Op::make_tuple, .operands = store->domain.mask};  // Only to be searched.
      all.operands.insert(all.operands.end(), {target, store->value});
      if (const auto d = choosing_dimension(store->domain, all))
        return unroll_store(*store, *d, all, stmt.span, out);
      is_done = name_components(target);
      store->array = ArrayId(target.id);
      store->subscripts = target.operands;
    }
    for_each_expression(stmt, [&](Expr& expr) { is_done = is_done && name_components(expr); });
    out.push_back(std::move(stmt));
    return is_done;
  }

  /// The index must be one of the target's subscripts, so that no two copies store to one element.
  /// If one reads what another stores, all values are set aside before any is stored.
  bool unroll_store(const tree::Parallel& store, int d, const Expr& all, Span span, Block& out) {
    const VariableId index = store.domain.indices[d];
    const auto is_index = [&](const Expr& subscript) { return ir::is_variable(subscript, index); };
    const auto place = std::ranges::find_if(store.subscripts, is_index) - store.subscripts.begin();
    const auto range = known_.range(store.domain.region, d);
    if (!range || range->count > kMostUnrolled || place == std::ssize(store.subscripts) ||
        ir::names_array(store.domain.region) || would_read_more(all, index))
      return false;
    const bool clashes = ir::contains(all, [&](const Expr& part) {
      return part.op == Op::element && part.id == store.array.value &&
             !is_index(part.operands[place]);
    });
    if (clashes &&
        (!store.domain.mask.empty() || std::ranges::any_of(store.subscripts, ir::names_array)))
      return false;

    Block copies, stores;
    for (std::int64_t k = 0; k < range->count; ++k) {
      tree::Parallel one = copy_at(store, d, range->first + k);
      if (!one.domain.mask.empty() && constant_of(one.domain.mask[0]) == 0) continue;
      if (clashes) {
        const int rank = int(one.domain.indices.size());
        tree::Parallel aside = copy_at(store, d, range->first + k);
        aside.array = program_.arrays.add({"", one.value.type, rank, {rank}, Storage::dense, span});
        aside.subscripts = indices_of(aside.domain);
        one.value = {Op::element, one.value.type, span, indices_of(one.domain), aside.array.value};
        copies.push_back({tree::DeclareArray{aside.array, aside.domain.region}, span});
        copies.push_back({std::move(aside), span});
      }
      stores.push_back({std::move(one), span});
    }
    copies.insert(copies.end(), stores.begin(), stores.end());
    bool may_fail = false;
    for (const Stmt& copy : copies)
      for_each_expression(copy, [&](const Expr& expr) { may_fail |= may_fail_at_an_index(expr); });
    return !may_fail &&
           std::ranges::all_of(copies, [&](const Stmt& copy) { return write_out(copy, out); });
  }

  tree::Parallel copy_at(tree::Parallel store, int d, std::int64_t value) {
    tree::Domain& domain = store.domain;
    CopyAt copy(program_, known_, domain.indices[d], value);
    domain.indices.erase(domain.indices.begin() + d);
    std::optional<Expr> one_index;
    if (domain.indices.empty())
      one_index = ir::apply(Op::range, Type::region(1), {integer(0), integer(1)});
    copy.rename(domain.indices);
    if (one_index) domain.indices = {program_.variables.add({"", Type::integer()})};
    domain.region = with_dimension(domain.region, d, one_index);
    for (std::vector<Expr>* list : {&domain.mask, &store.subscripts})
      for (Expr& expr : *list) expr = copy(expr);
    store.value = copy(store.value);
    return store;
  }

  tree::Program& program_;
  const KnownValues& known_;
  const std::set<ArrayId>& may_be_sparse_;
  std::map<ArrayId, Split> splits_;
  std::set<ArrayId> refused_;
  std::size_t new_statements_ = 0;
  bool gains_ = false;
};

/// Along the last short dimension, if the long ones make a large region.
std::optional<Split> propose(const KnownValues& known, const tree::DeclareArray& declare) {
  std::optional<Split> split;
  double components = 1, rest = 1;
  for (int d = 0; d < declare.region.type.length; ++d) {
    const auto range = known.range(declare.region, d);
    const bool is_short = range && range->count > 1 && range->count <= kMostUnrolled;
    if (is_short) split = {d, *range, declare};
    (is_short ? components : rest) *= range ? double(range->count) : kLarge;
  }
  return components <= kMostUnrolled && rest >= kLarge ? split : std::nullopt;
}

/// Main is number 0, and the functions follow.
Block& body_of(tree::Program& program, std::size_t number) {
  return number == 0 ? program.main : program.functions[tree::FunctionId(number - 1)].body;
}

/// Returns whether it split any.
bool split_in(tree::Program& program, std::size_t number, const std::set<ArrayId>& may_be_sparse,
              SplitArrays& made) {
  std::vector<const tree::DeclareArray*> declared;
  for_each_statement(body_of(program, number), [&](const Stmt& stmt) {
    const auto* declare = std::get_if<tree::DeclareArray>(&stmt.node);
    if (declare && declare->region.type.length > 1 && !may_be_sparse.contains(declare->array))
      declared.push_back(declare);
  });
  if (declared.empty()) return false;
  const KnownValues known(program);
  std::map<ArrayId, Split> splits;
  for (const tree::DeclareArray* declare : declared)
    if (const auto split = propose(known, *declare)) splits.emplace(declare->array, *split);
  // Functions may name main's arrays.
  for (std::size_t other = 1; number == 0 && !splits.empty() && other <= program.functions.size();
       ++other) {
    for_each_statement(body_of(program, other), [&](Stmt& stmt) {
      for (const ArrayId id : arrays_named(stmt)) splits.erase(id);
    });
    ir::walk(body_of(program, other), [&](const Expr& part) {
      if (part.op == Op::region_of) splits.erase(ArrayId(part.id));
    });
  }
  while (!splits.empty()) {
    tree::Program changed = program;
    Attempt attempt(changed, known, may_be_sparse, splits);
    const std::set<ArrayId> refused = attempt.run(body_of(changed, number));
    if (refused.empty()) {
      made.components.merge(attempt.made.components);
      made.copies.merge(attempt.made.copies);
      program = std::move(changed);
      return true;
    }
    for (const ArrayId id : refused) splits.erase(id);
  }
  return false;
}

}  // namespace

SplitArrays split_into_components(tree::Program& program, const std::set<ArrayId>& may_be_sparse) {
  SplitArrays made;
  for (std::size_t number = 0; number <= program.functions.size(); ++number)
    if (split_in(program, number, may_be_sparse, made))
      split_in(program, number, may_be_sparse, made);  // Again, for matrices.
  return made;
}

}  // namespace tessel::lower
