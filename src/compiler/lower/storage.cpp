#include "compiler/lower/storage.h"

#include <algorithm>
#include <numeric>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/own_rows.h"
#include "compiler/plan/sparseness.h"
#include "front/tree/walk.h"

namespace tessel::lower {
namespace {

using namespace tree;
using interpret::ForeseenArray;
using Arrays = std::set<ArrayId>;

bool is_index(const Expr& subscript, VariableId index) { return ir::is_variable(subscript, index); }

bool is_target_of(const Parallel& store, const Expr& expr) {
  return expr.op == Op::element && expr.id == store.array.value &&
         ir::same(expr.operands, store.subscripts);
}

/// The arrays' elements and the reductions in a value or a mask, but not those inside either.
std::vector<const Expr*> find(Op wanted, const Expr& value, const Domain& domain) {
  std::vector<const Expr*> found;
  const auto collect = [&](const auto& self, const Expr& expr) -> void {
    if (expr.op == wanted && !is_table(expr)) found.push_back(&expr);
    if (expr.op == Op::element) return;
    for (const Expr& operand : expr.operands) self(self, operand);
  };
  collect(collect, value);
  for (const Expr& mask : domain.mask) collect(collect, mask);
  return found;
}

/// What the program's statements do to arrays.
struct Uses {
  explicit Uses(const Program& program) {
    note(program.main, nullptr);
    for (const Stmt& stmt : program.main)
      if (const auto* store = std::get_if<Parallel>(&stmt.node)) top_stores.insert(store);
    for (const Function& function : program.functions) {
      note(function.body, &function);
      parameters.insert(function.array_parameters.begin(), function.array_parameters.end());
    }
    for (std::size_t i = 0; i < called_in_loops.size(); ++i) {
      const Function& function = program.functions[called_in_loops[i]];
      note_in_loop(function.body, function.parameters);
    }
  }

  std::vector<const Parallel*> stores;
  std::vector<const Call*> calls;
  std::vector<std::pair<const Function*, ArrayId>> returned;
  std::set<const Parallel*> top_stores, loop_stores;  // Outside all braces; in loops.
  Arrays read, named_in_loops, declared_in_loops, parameters;
  Arrays reread;          // One loop both stores and reads them, other than to add to them.
  Arrays read_in_pieces;  // A loop reads another row or window of them on each trip.
  Arrays declared,
      filled;  // As zeros; and by anything but a store. A call's result is not declared.
  std::vector<FunctionId> called_in_loops;

 private:
  void note(const Block& body, const Function* function) {
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* store = std::get_if<Parallel>(&stmt.node)) stores.push_back(store);
      if (const auto* call = std::get_if<Call>(&stmt.node)) calls.push_back(call);
      std::visit([&](const auto& node) { note_values(node); }, stmt.node);
      if (const auto* file = std::get_if<Read>(&stmt.node)) read.insert(file->array);
      if (const auto* loop = std::get_if<Loop>(&stmt.node))
        note_in_loop(loop->body, counter_of(*loop));
      if (const auto* result = std::get_if<Return>(&stmt.node); result && result->array)
        returned.emplace_back(function, *result->array);
    });
  }

  /// A kind of statement that names an array is taken to fill it, unless it is known not to.
  template <class Node>
  void note_values(const Node& node) {
    if constexpr (std::is_same_v<Node, DeclareArray>)
      declared.insert(node.array);
    else if constexpr (std::is_same_v<Node, Call>)
      filled.insert(node.arrays.begin(), node.arrays.end());
    else if constexpr (requires { node.array.value + 0; })
      if (!std::is_same_v<Node, Parallel> && !std::is_same_v<Node, Write>)
        filled.insert(node.array);
  }

  void note_rereading(const Block& body) {
    std::map<ArrayId, int> reads;
    Arrays stored;
    const auto count = [&](const Expr& part) {
      if (part.op == Op::element) ++reads[ArrayId(part.id)];
    };
    for_each_statement(body, [&](const Stmt& stmt) {
      for_each_expression(stmt, [&](const Expr& expr) { ir::walk(expr, count); });
      const auto* store = std::get_if<Parallel>(&stmt.node);
      if (!store) return;
      stored.insert(store->array);
      const Expr& value = store->value;
      reads[store->array] -= (value.op == Op::add || value.op == Op::subtract) &&
                             is_target_of(*store, value.operands[0]);
    });
    for (const ArrayId array : stored)
      if (reads[array] > 0) reread.insert(array);
  }

  static std::vector<VariableId> counter_of(const Loop& loop) {
    return loop.counter ? std::vector{loop.counter->variable} : std::vector<VariableId>();
  }

  /// `moving` differs from trip to trip, as may all that the body declares or assigns.
  void note_pieces(const Block& body, std::vector<VariableId> moving) {
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* declare = std::get_if<Declare>(&stmt.node))
        moving.push_back(declare->variable);
      if (const auto* assign = std::get_if<Assign>(&stmt.node))
        moving.push_back(ir::root_of(assign->target));
    });
    const auto note_reads = [&](const Expr& value, const Domain& domain, const Parallel* store) {
      const auto moves = [&](const Expr& subscript) {
        return ir::uses(subscript, moving) && !ir::names_array(subscript);
      };
      for (const Expr* element : find(Op::element, value, domain))
        if (!(store && is_target_of(*store, *element)) &&
            (moves(domain.region) || std::ranges::any_of(element->operands, moves)))
          read_in_pieces.emplace(element->id);
    };
    const auto note_reduce = [&](const Expr& part) {
      for (const Reduce& reduce : part.reduce)
        for (const Expr& input : reduce.inputs) note_reads(input, reduce.domain, nullptr);
    };
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* store = std::get_if<Parallel>(&stmt.node))
        note_reads(store->value, store->domain, store);
      for_each_expression(stmt, [&](const Expr& expr) { ir::walk(expr, note_reduce); });
    });
  }

  void note_in_loop(const Block& body, std::vector<VariableId> moving) {
    note_rereading(body);
    note_pieces(body, std::move(moving));
    const auto note_named = [&](const Expr& part) {
      if (part.op == Op::element) named_in_loops.emplace(part.id);
    };
    for_each_statement(body, [&](const Stmt& stmt) {
      if (const auto* store = std::get_if<Parallel>(&stmt.node)) loop_stores.insert(store);
      if (const auto* declare = std::get_if<DeclareArray>(&stmt.node))
        declared_in_loops.insert(declare->array);
      for_each_expression(stmt, [&](const Expr& expr) { ir::walk(expr, note_named); });
      const auto* call = std::get_if<Call>(&stmt.node);
      if (call && !std::ranges::count(called_in_loops, call->function))
        called_in_loops.push_back(call->function);
    });
  }
};

/// The checker writes A[row[e], column[e]] += v[e] as A = A + a sum by key.
const Reduce* added_by_key(const Parallel& store) {
  if (store.value.op != Op::add && store.value.op != Op::subtract) return nullptr;
  const Expr &old = store.value.operands[0], &total = store.value.operands[1];
  const Expr& sum = total.op == Op::convert ? total.operands[0] : total;
  const bool adds = old.op == Op::element && old.id == store.array.value && sum.op == Op::reduce &&
                    sum.reduce[0].form == Reduce::Form::keyed;
  return adds ? &sum.reduce[0] : nullptr;
}

/// What one store writes of its array: scattered entries, a box of lower rank, or perhaps all.
enum class Cover { entries, slice, much };

Cover cover_of(const Parallel& store) {
  const Reduce* added = added_by_key(store);
  const std::vector<VariableId>& indices = (added ? added->domain : store.domain).indices;
  const std::vector<Expr>& subscripts = added ? added->keys : store.subscripts;
  const auto is_used_twice = [&](const VariableId& index) {
    return std::ranges::count_if(subscripts, [&](const Expr& e) {
             return ir::uses(e, {&index, 1});
           }) > 1;
  };
  const auto is_computed = [&](const Expr& e) {
    return !ir::affine_in(e, indices) && ir::uses(e, indices);
  };
  if (std::ranges::any_of(indices, is_used_twice)) return Cover::entries;
  if (indices.size() >= subscripts.size()) return Cover::much;
  return std::ranges::any_of(subscripts, is_computed) ? Cover::entries : Cover::slice;
}

/// Whether it is like `a = 0.9 * a`, which fills in no zeros.
bool rescales(const Parallel& store) {
  const auto is_scaled = [&](const auto& self, const Expr& value) -> bool {
    if (value.op == Op::multiply && self(self, value.operands[1])) return true;
    if (value.op != Op::multiply && value.op != Op::divide) return is_target_of(store, value);
    return self(self, value.operands[0]);
  };
  return is_scaled(is_scaled, store.value);
}

bool is_zero(const Expr& value) {
  if (value.op == Op::convert) return is_zero(value.operands[0]);
  return value.op == Op::literal && value.value == Bytes(value.value.size());
}

double product_of(std::span<const double> extents) {
  return std::reduce(extents.begin(), extents.end(), 1.0, std::multiplies());
}

/// At most how many nonzeros the statement makes each time, if that is known.
std::optional<double> entries_made(const Program& program, const ForeseenArray::Store& store) {
  if (is_zero(store.statement->value) || rescales(*store.statement)) return 0;
  return store.by_key && ir::is_sum(program.reductions[store.by_key->reduction])
             ? store.keyed_elements
             : store.indices;
}

class Chooser {
 public:
  explicit Chooser(const Program& program) : program_(program), uses_(program) {}

  StorageChoices choose(const FileFormats& formats, const SizeChoices& sizes) const {
    StorageChoices choices;
    for (ArrayId id : program_.arrays.ids()) {
      const Array& array = program_.arrays[id];
      const bool is_parameter = uses_.parameters.contains(id), is_matrix = array.factors.size() > 1;
      if (array.storage == Storage::dense && !is_parameter) continue;
      if (array.storage == Storage::sparse) choices.starts_sparse.insert(id);
      if (uses_.read.contains(id)) {
        if (!formats.read_whole.contains(id.value)) choices.may_come_sparse.insert(id);
        if ((is_matrix || array.rank == 2) && !formats.read_whole.contains(id.value) &&
            !(formats.unknown.contains(id.value) && array.storage == Storage::automatic &&
              feeds_a_stencil(id)))
          choices.may_be_sparse.insert(id);
      } else if (is_parameter) {
        continue;
      } else if (array.storage == Storage::automatic && is_built_by_entries(id)) {
        if (becomes_a_field(id) ||
            (!within_own_rows(id).empty() && !sizes.start_sparse.contains(id.value)))
          continue;
        choices.starts_sparse.insert(id);
        if (may_fill_up(id)) choices.watches[id] = plan::Watch::for_filling_up;
      } else if (is_made_by_formula(id)) {
        // A field that a loop reads is a mask or a source term, and serves that loop best if dense.
        const auto is_named = [&](ArrayId child) { return uses_.named_in_loops.contains(child); };
        if (array.storage == Storage::sparse ||
            (!becomes_a_field(id) &&
             (is_matrix || std::ranges::none_of(descendants_of({id}), is_named))))
          choices.made_by_formula.insert(id);
      }
    }
    for (const std::uint32_t id : sizes.start_sparse) {
      if (choices.starts_sparse.emplace(id).second)
        choices.watches[ArrayId(id)] = plan::Watch::for_being_thin;
    }
    for (const Arrays* sources : {&choices.starts_sparse, &choices.made_by_formula})
      choices.may_be_sparse.insert(sources->begin(), sources->end());
    choices.may_be_sparse = descendants_of(std::move(choices.may_be_sparse));
    return choices;
  }

  SizeChoices choose(const FileFormats& formats, const std::vector<ForeseenArray>& arrays,
                     int tiles) const {
    const StorageChoices by_form = choose(formats, SizeChoices());
    SizeChoices choices;
    Arrays sparse = by_form.may_be_sparse;
    std::vector<const ForeseenArray*> vast;
    for (const ForeseenArray& foreseen : arrays) {
      const ArrayId id = foreseen.array;
      const Array& array = program_.arrays[id];
      if (has_vast_side(foreseen, tiles)) choices.have_vast_side.insert(id.value);
      if (array.storage != Storage::automatic || foreseen.is_filled_otherwise ||
          by_form.starts_sparse.contains(id) || by_form.made_by_formula.contains(id))
        continue;
      if (has_long_rows(foreseen) || is_thinly_built(foreseen)) {
        choices.start_sparse.insert(id.value);
        sparse.insert(id);
      } else if (!foreseen.extents.empty() &&
                 product_of(foreseen.extents) * double(size_of(array.element)) >=
                     plan::least_vast_bytes() * tiles) {
        vast.push_back(&foreseen);
      }
    }
    // Those that are filled drop out, and then those that are computed from them.
    for (std::size_t known = 0; std::exchange(known, vast.size()) != vast.size();) {
      Arrays all = sparse;
      for (const ForeseenArray* foreseen : vast) all.insert(foreseen->array);
      all = descendants_of(std::move(all));
      std::erase_if(vast, [&](const ForeseenArray* foreseen) { return is_filled(*foreseen, all); });
    }
    for (const ForeseenArray* foreseen : vast) choices.start_sparse.insert(foreseen->array.value);
    return choices;
  }

 private:
  /// A product sweeps all of its vectors, and numbers a tile's elements in 32 bits.
  bool has_vast_side(const ForeseenArray& foreseen, int tiles) const {
    const double kLongestSide = threshold<double>(1 << 30, 1 << 10);
    const std::span extents(foreseen.extents);
    const Array& array = program_.arrays[foreseen.array];
    if (extents.empty() || (array.factors.size() == 1 && array.rank != 2)) return false;
    const int split = array.rank == 2 ? 1 : array.factors[0];
    return std::max(product_of(extents.first(split)), product_of(extents.subspan(split))) >
           kLongestSide * tiles;
  }

  /// If loops update each index's own rows of it, as with a running histogram, the dimensions of a
  /// row. Such an array soon fills up, unless its rows are long.
  std::vector<int> within_own_rows(ArrayId array) const {
    std::vector<int> dimensions;
    for (const Parallel* store : stores_to(array)) {
      if (cover_of(*store) != Cover::entries) continue;
      dimensions = dimensions_within_own_rows(*store);
      if (dimensions.empty() || !uses_.loop_stores.contains(store)) return {};
    }
    return dimensions;
  }

  bool has_long_rows(const ForeseenArray& foreseen) const {
    const ArrayId id = foreseen.array;
    const std::vector<int> dimensions = within_own_rows(id);
    if (dimensions.empty() || uses_.read.contains(id) || !is_built_by_entries(id) ||
        becomes_a_field(id))
      return false;
    if (foreseen.extents.empty()) return true;
    double length = 1;
    for (const int d : dimensions) length *= foreseen.extents[d];
    return length > threshold(1024.0, 16.0);
  }

  /// Whether it is large, gets few stores, and would slow no loop down by being sparse. A matrix
  /// whose size depends on data counts if it is built in small pieces.
  bool is_thinly_built(const ForeseenArray& foreseen) const {
    constexpr double kSmallPiece = 4096;
    const ArrayId id = foreseen.array;
    const bool is_matrix = program_.arrays[id].factors.size() > 1 || program_.arrays[id].rank == 2;
    const double size = product_of(foreseen.extents);
    const bool is_known = !foreseen.extents.empty();
    if (is_known ? size < double(plan::least_large()) : !is_matrix) return false;
    double entries = 0;
    for (const ForeseenArray::Store& store : foreseen.stores) {
      const std::optional<double> made = entries_made(program_, store);
      if (!is_known && cover_of(*store.statement) == Cover::entries) continue;
      if (!made || (!is_known && *made > kSmallPiece)) return false;
      entries += store.times * *made;
    }
    const auto is_named = [&](ArrayId child) { return uses_.named_in_loops.contains(child); };
    // To read a piece of a sparse array takes searches, a list and a round.
    const auto is_sliced = [&](ArrayId child) { return uses_.read_in_pieces.contains(child); };
    if (is_known && std::ranges::any_of(descendants_of({id}), is_sliced)) return false;
    return entries > 0 && (!is_known || entries <= size / double(plan::few_share())) &&
           !uses_.reread.contains(id) && !feeds_a_field(id) &&
           (is_matrix || std::ranges::none_of(descendants_of({id}), is_named));
  }

  /// Whether its stores of what is sure to be dense are more than few.
  bool is_filled(const ForeseenArray& foreseen, const Arrays& sparse) const {
    const auto is_sparse = [&](const Expr& part) {
      return part.op == Op::element && sparse.contains(ArrayId(part.id));
    };
    double entries = 0;
    for (const ForeseenArray::Store& store : foreseen.stores) {
      const Parallel& statement = *store.statement;
      if (statement.domain.mask.empty() && !may_give_zeros(statement.value) &&
          !ir::contains(statement.value, is_sparse))
        entries += store.times * entries_made(program_, store).value_or(0);
    }
    return entries > product_of(foreseen.extents) / double(plan::few_share());
  }

  /// The stores to the array, including those in the functions that it is passed to.
  std::vector<const Parallel*> stores_to(ArrayId array) const {
    Arrays names{array};
    for (std::size_t known = 0; std::exchange(known, names.size()) < names.size();)
      for (const Call* call : uses_.calls)
        for (std::size_t i = 0; i < call->arrays.size(); ++i)
          if (names.contains(call->arrays[i]))
            names.insert(program_.functions[call->function].array_parameters[i]);
    std::vector<const Parallel*> stores = uses_.stores;
    std::erase_if(stores, [&](const Parallel* store) { return !names.contains(store->array); });
    return stores;
  }

  /// Whether a loop stores one diagonal after another, each from those before, as dynamic
  /// programming does. The table ends up full.
  bool fills_in_a_table(const Parallel& store) const {
    const auto is_neighbour = [&](const Expr* element) {
      return element->id == store.array.value && !is_target_of(store, *element);
    };
    const auto is_from_data = [&](const Expr& part) {
      return part.op == Op::element && !uses_.declared_in_loops.contains(ArrayId(part.id));
    };
    return uses_.loop_stores.contains(&store) && cover_of(store) == Cover::entries &&
           !added_by_key(store) &&
           std::ranges::none_of(store.subscripts,
                                [&](const Expr& e) { return ir::contains(e, is_from_data); }) &&
           std::ranges::any_of(find(Op::element, store.value, store.domain), is_neighbour);
  }

  /// Whether no store covers much of the array, and some store is not to a box.
  bool is_built_by_entries(ArrayId array) const {
    bool scattered = false;
    for (const Parallel* store : stores_to(array)) {
      if (rescales(*store) || (is_zero(store->value) && uses_.top_stores.contains(store))) continue;
      const Cover cover = cover_of(*store);
      if (cover == Cover::much || fills_in_a_table(*store)) return false;
      scattered |= cover == Cover::entries;
    }
    return scattered;
  }

  /// Whether a loop adds to it by key, or reads it as it stores to it. If it filled up, each trip
  /// would then pay for a sort.
  bool may_fill_up(ArrayId array) const {
    return std::ranges::any_of(stores_to(array), [&](const Parallel* store) {
      return uses_.loop_stores.contains(store) && cover_of(*store) != Cover::much &&
             (added_by_key(*store) || uses_.reread.contains(store->array));
    });
  }

  /// Whether it is a coefficient of a field that a loop spreads by a stencil. That field is dense
  /// and at least as large, so nothing would be gained by skipping the coefficient's zeros.
  bool feeds_a_stencil(ArrayId array) const {
    const Arrays family = descendants_of({array});
    Arrays changing;
    for (const Parallel* store : uses_.loop_stores) changing.insert(store->array);
    changing = descendants_of(std::move(changing));
    return std::ranges::any_of(uses_.loop_stores, [&](const Parallel* store) {
      const auto is_shifted = [&](const Expr& subscript) {
        const auto affine = ir::affine_in(subscript, store->domain.indices);
        return affine && !affine->dimensions().empty() && !affine->offset.is(0);
      };
      const auto is_neighbour = [&](const Expr& part) {
        return part.op == Op::element && changing.contains(ArrayId(part.id)) &&
               std::ranges::any_of(part.operands, is_shifted);
      };
      return family.contains(store->array) && cover_of(*store) == Cover::much &&
             program_.arrays[store->array].storage != Storage::sparse &&
             program_.arrays[store->array].rank >= program_.arrays[array].rank &&
             ir::contains(store->value, is_neighbour);
    });
  }

  /// Whether a loop fills it in, or something computed from it: as a wave does from a few sources.
  /// A loop that adds entries to a matrix is only building it.
  bool becomes_a_field(ArrayId array) const {
    const Arrays family = descendants_of({array});
    const std::vector<const Parallel*> own = stores_to(array);
    return feeds_a_field(array) || std::ranges::any_of(own, [&](const Parallel* store) {
             const bool builds = store->array == array || cover_of(*store) == Cover::entries;
             return uses_.loop_stores.contains(store) &&
                    !(builds && program_.arrays[array].factors.size() > 1) &&
                    !stays_thin(store->value, *store, family);
           });
  }

  bool feeds_a_field(ArrayId array) const {
    const Arrays family = descendants_of({array});
    const std::vector<const Parallel*> own = stores_to(array);
    const auto is_thin = [&](const Parallel* one) { return stays_thin(one->value, *one, family); };
    return std::ranges::any_of(uses_.loop_stores, [&](const Parallel* store) {
      return !std::ranges::count(own, store) && family.contains(store->array) &&
             !std::ranges::all_of(stores_to(store->array), is_thin);
    });
  }

  /// Whether each term of a value in a loop has a factor from `sparse`, and spreads no further on
  /// later trips: as in `b = 0.9 * b + a@(1, 0)`, if no loop changes `a`.
  bool stays_thin(const Expr& value, const Parallel& store, const Arrays& sparse) const {
    const auto of = [&](int i) { return stays_thin(value.operands[i], store, sparse); };
    if (value.op == Op::add || value.op == Op::subtract) return of(0) && of(1);
    if (value.op == Op::multiply) return of(0) || of(1);
    if (value.op == Op::divide) return of(0);
    const auto changes_it = [&](const Parallel* other) { return other->array.value == value.id; };
    return value.op == Op::element && sparse.contains(ArrayId(value.id)) &&
           (ir::same(value.operands, store.subscripts) ||
            std::ranges::none_of(uses_.loop_stores, changes_it));
  }

  bool is_made_by_formula(ArrayId array) const {
    const auto stores_it = [&](const Parallel* store) { return store->array == array; };
    if (std::ranges::count_if(uses_.stores, stores_it) != 1) return false;
    const Parallel& store = **std::ranges::find_if(uses_.stores, stores_it);
    const auto is_wider = [&](const Expr* element) {
      return element->operands.size() > store.subscripts.size();
    };
    return uses_.top_stores.contains(&store) &&
           std::ranges::equal(store.subscripts, store.domain.indices, is_index) &&
           find(Op::reduce, store.value, store.domain).empty() &&
           std::ranges::none_of(find(Op::element, store.value, store.domain), is_wider) &&
           // A mask keeps what was there, so that must be zeros.
           (store.domain.mask.empty()
                ? may_give_zeros(store.value)
                : uses_.declared.contains(array) && !uses_.filled.contains(array));
  }

  /// Whether the store names a sparse array, or multiplies two. A matrix's row is a plain vector.
  bool is_computed_from(const Parallel& store, const Arrays& sparse) const {
    const auto is_sparse = [&](const Expr* element) {
      return sparse.contains(ArrayId(element->id));
    };
    const bool is_vector = program_.arrays[store.array].rank == 1;
    for (const Expr* element : find(Op::element, store.value, store.domain))
      if (is_sparse(element) && (!is_vector || element->operands.size() == 1)) return true;
    for (const Expr* use : find(Op::reduce, store.value, store.domain)) {
      const Reduce& reduce = use->reduce[0];
      if (is_vector || reduce.inputs.empty()) continue;
      // A sparse operand that uses all the target's indices and more, as in the norms of columns,
      // gives nearly every result a term. So it is no sign of a sparse result.
      const auto is_one_side = [&](const Expr* element) {
        return is_sparse(element) &&
               (element->operands.size() <= store.subscripts.size() ||
                std::ranges::any_of(store.domain.indices, [&](const VariableId& index) {
                  return !ir::uses(*element, {&index, 1});
                }));
      };
      const auto is_window = [&](const Expr* element) {
        return is_sparse(element) && element->operands.size() == store.subscripts.size() &&
               std::ranges::all_of(element->operands, [&](const Expr& subscript) {
                 return ir::uses(subscript, store.domain.indices);
               });
      };
      const auto elements = find(Op::element, reduce.inputs[0], reduce.domain);
      if (std::ranges::count_if(elements, is_one_side) > 1 ||
          std::ranges::any_of(elements, is_window))
        return true;
    }
    return false;
  }

  /// The arrays that may be sparse if these are, and these themselves.
  Arrays descendants_of(Arrays found) const {
    Arrays changed = uses_.read;
    for (const Parallel* store : uses_.stores) changed.insert(store->array);
    const auto add = [&](ArrayId child) {
      if (program_.arrays[child].storage != Storage::dense || uses_.parameters.contains(child))
        found.insert(child);
    };
    const auto follow = [&](const Call& call) {
      const Function& function = program_.functions[call.function];
      for (std::size_t i = 0; i < call.arrays.size(); ++i) {
        const ArrayId argument = call.arrays[i], parameter = function.array_parameters[i];
        if (found.contains(argument)) add(parameter);
        if (!changed.contains(parameter)) continue;
        changed.insert(argument);
        if (found.contains(parameter)) add(argument);
      }
      for (const auto& [from, result] : uses_.returned) {
        if (from != &function || !call.result_array) continue;
        if (found.contains(result)) add(*call.result_array);
        if (found.contains(*call.result_array)) add(result);
      }
    };
    for (std::size_t known = 0; known < found.size() + changed.size();) {
      known = found.size() + changed.size();
      for (const Parallel* store : uses_.stores)
        if (is_computed_from(*store, found)) add(store->array);
      for (const Call* call : uses_.calls) follow(*call);
    }
    return found;
  }

  const Program& program_;
  const Uses uses_;
};

}  // namespace

bool may_give_zeros(const Expr& value) {
  if (value.op == Op::literal) return is_zero(value);
  if (value.op == Op::convert)
    return value.operands[0].type.kind == Type::Kind::boolean || may_give_zeros(value.operands[0]);
  if (value.op == Op::add || value.op == Op::subtract || value.op == Op::negate)
    return std::ranges::all_of(value.operands, may_give_zeros);
  if (value.builtin == Builtin::without_zero_sign) return may_give_zeros(value.operands[0]);
  if (value.op != Op::select && value.op != Op::multiply) return false;
  return std::any_of(value.operands.end() - 2, value.operands.end(), may_give_zeros);
}

SizeChoices choose_by_size(const Program& program, const FileFormats& formats,
                           const std::vector<ForeseenArray>& arrays, int tiles) {
  const auto is_plain = [](const ForeseenArray& array) {
    const auto is_to_own_rows = [](const ForeseenArray::Store& store) {
      return !dimensions_within_own_rows(*store.statement).empty();
    };
    return !array.extents.empty() && product_of(array.extents) < double(plan::least_large()) &&
           std::ranges::none_of(array.stores, is_to_own_rows);
  };
  if (std::ranges::all_of(arrays, is_plain)) return {};
  return Chooser(program).choose(formats, arrays, tiles);
}

StorageChoices choose_storage(const Program& program, const FileFormats& formats,
                              const SizeChoices& sizes) {
  return Chooser(program).choose(formats, sizes);
}

}  // namespace tessel::lower
