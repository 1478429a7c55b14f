// Files and their imports.
#pragma once

#include "base/embedded.h"
#include "front/check/context.h"

namespace tessel {

/// The files of stdlib/.
std::span<const EmbeddedFile> library_files();

}  // namespace tessel

namespace tessel::check {

/// Parses a program and all that it imports. Each file comes after those that it imports.
/// One that is among the `kept` is taken from there.
std::vector<Module*> parse_modules(Context& context, SourceFile main,
                                   std::span<const SourceFile> kept);

/// Emits a file's statements. Its functions, reductions and records are visible throughout it.
void check_module(Context& context, Module& module);

/// For the checker's own code to call. That part of the library is loaded when first needed.
FunctionName library_function(Context& context, const std::string& part, std::string_view name);

/// Looks for mistakes in the declarations that the program never used.
void check_unused(Context& context, Module& module);

}  // namespace tessel::check
