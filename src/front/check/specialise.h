// A declaration that leaves some of its parameters open is rewritten, for each kind of arguments,
// into one that a user could have written. All else then treats it like any other function.
//
//   fn(x, k)  given an array and a number, is  fn<R, T, U>(x: [R] T, k: U)
//   fn f(m: Model)  is  fn f(m.vp: [Grid] f64, m.delays: [Stations] f64)
//   fn f<R, T>(x: [R] T)  given a pair of arrays, is  fn f<R.0, R.1, T>(x.0: [R.0] T, x.1: [R.1] T)
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Declares in `scope` each name that was split, as the group of its parts, if all are there.
void join_split_names(Context& context, const syntax::Function& function, Scope& scope);
/// Null if the name was not split.
const SplitName* find_split(std::span<const SplitName> names, NameId name);
syntax::Name name_of_field(Context& context, const SplitName& whole, std::size_t field);

/// Gives `function` itself if it needs no rewriting. Makes `arguments` those of the result.
FunctionName specialise(Context& context, FunctionName function, Arguments& arguments);

}  // namespace tessel::check
