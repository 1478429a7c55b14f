// A plan as bytes, for the cache and for sending to workers.
#include "base/encoding.h"

#include <cereal/types/array.hpp>

#include "base/errors.h"
#include "compiler/plan/plan.h"

// Binding every member by name fails to compile when one is added and not counted here.
#define TESSEL_MEMBERS(Struct, ...)                 \
  template <class Archive>                          \
  void serialize(Archive& archive, Struct& value) { \
    auto& [__VA_ARGS__] = value;                    \
    archive(__VA_ARGS__);                           \
  }

namespace tessel {

template <class Archive, class Tag>
void serialize(Archive& archive, Id<Tag>& id) {
  archive(id.value);
}
template <class Archive, class Key, class Value>
void serialize(Archive& archive, IdVector<Key, Value>& table) {
  archive(table.items);
}
TESSEL_MEMBERS(SourceFile, name, text, library)
TESSEL_MEMBERS(Span, file, begin, end)
TESSEL_MEMBERS(Type, kind, length, fields, name, field_names)

namespace plan {

TESSEL_MEMBERS(Integer, constant, slot)
TESSEL_MEMBERS(Subscript, offset, factors)
TESSEL_MEMBERS(Access, array, subscripts)
TESSEL_MEMBERS(Operand, access, reads, writes, before, after, guarded, span, anywhere, stage,
               packed, name, is_snapshot, picked_by, renews)
TESSEL_MEMBERS(Compute, kernel)
TESSEL_MEMBERS(Accumulate, reduction, inputs)
TESSEL_MEMBERS(Group, reduction, inputs, target, key)
TESSEL_MEMBERS(Lines, reduction, target, kept, reduced, element_bytes, fold, scan, check,
               joint_bytes)
TESSEL_MEMBERS(Feed, product, column, operands, doubt)
TESSEL_MEMBERS(Support, kind, parts, number)
TESSEL_MEMBERS(Append, array, values, positions, adds, replaces, if_few, support)
TESSEL_MEMBERS(Emit, product, column, wanted, is_cleared)
TESSEL_MEMBERS(Skew, ahead, on_ghosts, seam_below, seam_above, at_edges)
TESSEL_MEMBERS(Joint, stages, kernel)
TESSEL_MEMBERS(Stage, skew, actions, in_lanes, when, stores, joint)
TESSEL_MEMBERS(Listed, dimension, indices)
TESSEL_MEMBERS(Rows::Dimension, follows, least_shift, most_shift, bounds, picked_by, is_walked)
TESSEL_MEMBERS(LegOf<Slot>, first, end, downward)
TESSEL_MEMBERS(RecurrenceOf<Slot>::Loop, firsts, ends, downward)
TESSEL_MEMBERS(RecurrenceOf<Slot>::Access, operand, writes, affine)
TESSEL_MEMBERS(RecurrenceOf<Slot>, loops, accesses, ends_in_parallel, forms, piece)
TESSEL_MEMBERS(Rows, array, writes, dimensions, lasts)
TESSEL_MEMBERS(PrivateLoop, region, rank, kernel, operands, results, trips, outer_trips, done,
               can_fail, legs, recurrence, holds_recurrence)
TESSEL_MEMBERS(Search::Table, operand, look_ups)
TESSEL_MEMBERS(Search, tables, kernels, masked_stages, has_harmful_steps)
TESSEL_MEMBERS(Band, dimension, steps_left, shrunk)
TESSEL_MEMBERS(Sweep, region, rank, anchor, sharing, operands, columns, stages, can_fail, listed,
               ordered, search, replayed, fleeting, band, may_be_put_off)
TESSEL_MEMBERS(Array, name, element, rank, factors, storage, is_operator, below, above, corners,
               span, is_queried, size_origins, keeps_zero_signs, is_temporary, far_shifts, watch,
               stays_transposed)
TESSEL_MEMBERS(Strand, offset, parts, part)
TESSEL_MEMBERS(Reduction, name, commutative, state_bytes, result_bytes, input_bytes, lanes_bytes,
               strands, at_owners, exact, only_counts, result_is_state, can_fail, result, span)
TESSEL_MEMBERS(Product::Fusion, back, operands, kernel)
TESSEL_MEMBERS(Product::Weights, array, along, across)
TESSEL_MEMBERS(Product, matrix, transposed, reduction, lanes, vector_bytes, along, across,
               across_in_place, scales, sums_doubles, fusion, weights, inspected, factors, repeats,
               meets_zeros, first_trip, span)
TESSEL_MEMBERS(Check::Value, at, type, format)
TESSEL_MEMBERS(Check, message, has_bounds, span, values)
TESSEL_MEMBERS(TextPiece, literal, slot, type, format)
TESSEL_MEMBERS(File, name, path, subject, start)
TESSEL_MEMBERS(Scalars, kernel)
TESSEL_MEMBERS(Jump, target, unless, leaves_iterations)
TESSEL_MEMBERS(Call, entry, slots_begin, slots_end, own_arrays, parameters, arguments, result)
TESSEL_MEMBERS(Return, array)
TESSEL_MEMBERS(Iteration, marks, live, is_last, changing, may_split, clock, leaves_loop)
TESSEL_MEMBERS(Declare, array, region, border, border_value, overwritten)
TESSEL_MEMBERS(Release, array)
TESSEL_MEMBERS(Alias, from, to)
TESSEL_MEMBERS(Swap, first, second)
TESSEL_MEMBERS(Settle, region, rank, prefer_order, layer_rank, free_rank, prefer_one_tile,
               is_coarse_level, whole_dimension)
TESSEL_MEMBERS(Prepare, matrix, may_lay_out_again)
TESSEL_MEMBERS(StartHalo, array, before_round)
TESSEL_MEMBERS(Round, reductions)
TESSEL_MEMBERS(Deliver, reductions)
TESSEL_MEMBERS(Fourier, kind, dimension, source, target)
TESSEL_MEMBERS(Sort, sorted, source, target)
TESSEL_MEMBERS(Renumber::Along, array, dimension, is_of_nodes)
TESSEL_MEMBERS(Renumber, kind, elements, nodes, arrays, in_new_order)
TESSEL_MEMBERS(Scatter, values, positions, target, adds, has_zero_terms)
TESSEL_MEMBERS(Pattern, kind, leaf, parts, hazards)
TESSEL_MEMBERS(TestPattern, region, rank, pattern, result)
TESSEL_MEMBERS(TestRoom, array, stores, result)
TESSEL_MEMBERS(ListPattern, region, rank, pattern, entries, indices, values, repeats)
TESSEL_MEMBERS(Traversal::Table, dimensions, access)
TESSEL_MEMBERS(Traversal, region, rank, bound, pattern, kernel, tables, reduction, result, repeats)
TESSEL_MEMBERS(MultiplyMatrices, left, right, result, wanted)
TESSEL_MEMBERS(Assemble, rows, target)
TESSEL_MEMBERS(Clear, array, only_if_unwritten)
TESSEL_MEMBERS(Multiply, product)
TESSEL_MEMBERS(Print, text)
TESSEL_MEMBERS(Fail, text)
TESSEL_MEMBERS(Ask, result, type, verb, text, span)
TESSEL_MEMBERS(Measure, result, file, array, dimension)
TESSEL_MEMBERS(Read, array, file)
TESSEL_MEMBERS(Write, array, file)
TESSEL_MEMBERS(OuterArray, array, use)
TESSEL_MEMBERS(Members, body, range, done, values, repeats, tiles)
TESSEL_MEMBERS(Boundary::Value, slot, type, combine)
TESSEL_MEMBERS(Boundary, index_name, index, values, arrays)
TESSEL_MEMBERS(Effort, region, rank, index_ns, arrays)
TESSEL_MEMBERS(Step, action, spans, settles_traps, effort)
TESSEL_MEMBERS(Parameter, name, type, required, slot, is_set, span, tunable)
TESSEL_MEMBERS(Extern, library, symbol, span)
TESSEL_MEMBERS(Plan, sources, frame_bytes, composites, kernel_count, subnormals, parameters,
               externs, checks, arrays, reductions, products, steps, bodies, boundary)

std::string encode(const Plan& plan) { return encoding::encode(plan); }

Plan decode(std::string_view bytes) {
  auto plan = encoding::decode<Plan>(bytes);
  TESSEL_CHECK(plan, "a plan was made by another build of Tessel");
  return std::move(*plan);
}

}  // namespace plan
}  // namespace tessel
