#include "front/check/context.h"

#include <algorithm>

namespace tessel::check {
namespace {

constexpr std::size_t kMaxDiagnostics = 20;
constexpr std::size_t kMaxWork = 1'000'000;
constexpr std::size_t kWorkPerMistake = 500;  // Looking for a spelling is slow.
constexpr int kMaxDepth = 500;
constexpr std::size_t kLongestQuote = 40;

bool in_library(const Context& context, Span span) {
  return context.program.sources[span.file].library;
}

void blame_the_user(const Context& context, Diagnostic& diagnostic, Span statement) {
  auto& labels = diagnostic.labels;
  if (!in_library(context, labels[0].span)) {
    if (!context.uses.empty() && context.uses.back().generic &&
        !in_library(context, context.uses.back().span))
      labels.push_back({context.uses.back().span, "with the types of this use"});
    return;
  }
  for (auto use = context.uses.rbegin();
       in_library(context, statement) && use != context.uses.rend(); ++use)
    statement = use->span;
  labels.resize(1);
  labels[0].text = "in the library";
  labels.insert(labels.begin(), {statement, ""});
  if (diagnostic.code != "operand-types" || diagnostic.help.empty())
    diagnostic.help = "check the arguments against the manual's chapter on the library";
}

}  // namespace

void report(Context& context, Mistake mistake, Span statement) {
  ++context.failures;
  context.work += kWorkPerMistake;
  Diagnostic& diagnostic = mistake.diagnostic;
  if (diagnostic.code.empty() || context.diagnostics.size() >= kMaxDiagnostics) return;
  blame_the_user(context, diagnostic, statement);
  auto repeats = [&](const Diagnostic& earlier) {
    return earlier.labels[0].span == diagnostic.labels[0].span ||
           (earlier.code == "too-complex" && diagnostic.code == earlier.code);
  };
  if (std::ranges::none_of(context.diagnostics, repeats))
    context.diagnostics.push_back(std::move(diagnostic));
}

bool is_exhausted(const Context& context) {
  // Going on after "too-complex" would meet the same limit again at every level of the nesting.
  return context.diagnostics.size() >= kMaxDiagnostics ||
         std::ranges::count(context.diagnostics, "too-complex", &Diagnostic::code) > 0;
}

void spend(Context& context, std::size_t work, Span span) {
  if ((context.work += work) > kMaxWork)
    throw Mistake("too-complex", span, "the program is too large to check")
        .help("name repeated parts with `let`");
}

Temporarily<int> deeper(Context& context, Span span, int levels) {
  spend(context, levels, span);
  if (context.depth + levels > kMaxDepth)
    throw Mistake("too-complex", span,
                  "this is nested too deeply, or is defined in terms of itself")
        .help(
            "a record or a reduction cannot use itself, and a recursive call must keep its types "
            "and lengths");
  return {context.depth, context.depth + levels};
}

std::string quote(const Context& context, Span span) {
  const auto text = std::string_view(context.program.sources[span.file].text)
                        .substr(span.begin, span.end - span.begin);
  if (text.size() > kLongestQuote || text.find('\n') != text.npos) return "this";
  return fmt::format("`{}`", text);
}

Savepoint::Savepoint(const Context& context)
    : variables(context.program.variables.size()),
      arrays(context.program.arrays.size()),
      functions(context.program.functions.size()),
      reductions(context.program.reductions.size()),
      externs(context.program.externs.size()) {}

void Savepoint::roll_back(Context& context) const {
  std::erase_if(context.size_uses, [&](const auto& use) { return use.array.value >= arrays; });
  std::erase_if(context.unknown_sizes,
                [&](const auto& size) { return size.first.value >= variables; });
  for (Domain& domain : context.domains)
    std::erase_if(domain.unjudged,
                  [&](const Domain& reduction) { return reduction.indices[0].value >= variables; });
  context.program.variables.items.resize(variables);
  context.variables.items.resize(variables);
  context.program.arrays.items.resize(arrays);
  context.arrays.items.resize(arrays);
  context.program.functions.items.resize(functions);
  context.program.reductions.items.resize(reductions);
  context.program.externs.resize(externs);
  std::erase_if(context.functions, [&](const auto& entry) { return entry.second.id >= functions; });
  std::erase_if(context.reductions,
                [&](const auto& entry) { return entry.second.id >= reductions; });
}

bool would_pass(Context& context, const std::function<void()>& check) {
  const Temporarily diagnostics(context.diagnostics, {});
  const Temporarily failures(context.failures, {});
  keep_if(context, [&] {
    try {
      check();
    } catch (const Mistake&) {
      ++context.failures;
    }
    return false;
  });
  return context.failures == 0;
}

bool keep_if(Context& context, const std::function<bool()>& check) {
  const Savepoint before(context);
  const std::deque<Domain> domains = context.domains;
  const auto in_doubt = context.tuple_in_doubt;
  const FormulaType type = context.names.typing ? *context.names.typing : FormulaType{};
  bool is_kept = false;
  tree::Block statements = collect(context, [&] { is_kept = check(); });
  if (is_kept) {
    append(context, std::move(statements));
    return true;
  }
  std::ranges::copy(domains, context.domains.begin());
  context.tuple_in_doubt = in_doubt;
  if (context.names.typing) *context.names.typing = type;
  before.roll_back(context);
  return false;
}

}  // namespace tessel::check
