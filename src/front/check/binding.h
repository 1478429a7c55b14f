// Matching the arguments of a use to the parameters of a function or a reduction.
#pragma once

#include <functional>
#include <span>

#include "front/check/arrays.h"
#include "front/check/used_names.h"

namespace tessel::check {

struct Signature {
  const syntax::Name& name;
  const std::vector<syntax::Name>& generics;
  std::vector<syntax::Parameter const*> parameters;
  Names around;
  Captures captures;
  const syntax::Function* function = nullptr;  // Null for a reduction.
};
Signature signature_of(const FunctionName& function);
/// Its parameters, and then its inputs.
Signature signature_of(ReductionName reduction);

/// One for each parameter; empty if it takes its default.
using Arguments = std::vector<std::optional<ArrayExpr>>;

/// These parameters of the signature, for `check_arguments`. The name of a record becomes a group
/// or a tuple.
std::vector<syntax::Parameter> for_caller(Context& context, const Signature& signature,
                                          std::span<const syntax::Parameter> written);

/// Or the name of a record.
bool is_tuple(const Context& context, const syntax::TypeExpr& type);

/// One argument, or a default. An array's is checked `over` its region, if that is known.
ArrayExpr check_argument(Context& context, const syntax::Parameter& parameter,
                         const Syntax& written, const std::optional<Region>& over = std::nullopt);

/// Checks a call's arguments, by position or by name. `noun` is what messages call them.
Arguments check_arguments(Context& context, const syntax::Name& callee,
                          std::span<const syntax::Parameter> parameters,
                          std::span<const Syntax> written, Span call,
                          std::string_view noun = "argument");

struct CallBinding {
  /// Where a generic region is to be found: in these dimensions of this array parameter.
  struct RegionSource {
    syntax::Name name;
    std::size_t parameter;
    int first;
    std::vector<int> factors;
  };
  std::vector<Entity> arguments;  // Converted, and with array expressions computed.
  Scope generics;
  std::vector<RegionSource> regions;
  Names names;      // The signature's names, standing for the caller's things.
  std::string key;  // Equal for uses that can share an instance, apart from pinned values.
  /// The hidden arguments (captures.h), and which of them each use by a function stands for.
  std::vector<Capture> captured;
  std::vector<std::size_t> capture_slots;
};

/// Works out the generics and makes each argument fit, emitting checks of regions where needed.
/// Arguments that are missing and have no default are made up, with integers equal to `trial`; that
/// serves to check a declaration that is never used.
CallBinding bind_arguments(Context& context, const Signature& signature, Arguments arguments,
                           Span use, std::int64_t trial = 0);

/// The part of `bind_arguments` that goes through the parameters, for arguments that are not known
/// beforehand. `supply` gives each parameter's, with the names in scope that its type and default
/// see. It may ask what a call makes of the default, unless the parameter has one of `stand_ins`.
using BindDefault = std::function<Entity()>;
using Supply = std::function<Entity(std::size_t parameter, const BindDefault&)>;
std::vector<Entity> bind_in_order(Context& context, const Signature& signature, Arguments stand_ins,
                                  Scope generics, const Supply& supply);
bool type_uses_parameters(Context& context, const Signature& signature, std::size_t parameter);

/// Whether a part of a signature that has these names uses the parameter.
bool is_among(const Context& context, const UsedNames& names, const syntax::Parameter& parameter);

/// Equal for arguments that can share an instance.
std::string key_of(Context& context, const Entity& entity);

/// The values among the arguments, in order, as an instance receives them.
std::vector<Expr> values_of(const CallBinding& binding);

/// The names of the dimensions of a function's generic regions and region parameters, as they are
/// in `scope`: the caller's in `binding.names`, and the function's own inside an instance.
std::vector<DimensionName> passed_names(const CallBinding& binding,
                                        const syntax::Function& function, const Scope& scope);

/// Whether a generic region keeps the caller's names, as that of a parameter without a type does.
bool keeps_names(const CallBinding& binding, const syntax::Function& function, NameId region);

/// `binding.names`, but with the names of dimensions that the function's signature gives them. So
/// its body means the same when it is written out in its caller.
Names names_as_declared(Context& context, const syntax::Function& function,
                        const CallBinding& binding);

/// An instance under `key` whose pinned parameters agree with `values`.
Instantiation* find_instance(Context& context, std::multimap<InstanceKey, Instantiation>& instances,
                             const InstanceKey& key, const std::vector<Expr>& values);

/// Writes in the values of those parameters that are pinned.
void substitute_pinned(const Context& context, tree::Block& block,
                       const std::vector<VariableId>& parameters);

/// Whether it is the library's function and takes another. It may hand that its arrays, so its
/// names for their dimensions remember the user's (DimensionFacts::passed_as).
bool lends_names(const Names& around, const CallBinding& binding);
/// What the user calls the dimensions of a generic region.
std::vector<DimensionName> users_names(const Context& context, const CallBinding& binding,
                                       const CallBinding::RegionSource& source);

}  // namespace tessel::check
