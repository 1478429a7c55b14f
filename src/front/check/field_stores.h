// An assignment to a group is a store for each field. All of them read before any writes.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// An assignment to one target, checked for one field but not yet emitted.
struct FieldStore {
  Expr target, value;
  std::optional<Domain> domain;  // If it has one of its own, and not that of a block around it.
  bool is_to_number = false;     // Its prefix stands for a field that is no array.
};

/// Checks the `statement` of one field. Its target is not a tuple.
FieldStore check_field_store(Context& context, const syntax::Assign& statement);
void emit_field_stores(Context& context, const syntax::Assign& statement,
                       std::vector<FieldStore> stores, Span span);
[[noreturn]] void refuse_target_without_fields(const syntax::Assign& statement);

}  // namespace tessel::check
