// `input`, `output`, `read` and `write`, and the sizes (`?`) that come from files.
#include "base/hash.h"
#include "front/check/arrays.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

tree::Text check_path(Context& context, const Syntax& written) {
  tree::Text path = check_text(context, written);
  if (path.empty() || (written.kind != Syntax::Kind::string &&
                       (!path[0].value || path[0].value->type.kind != Type::Kind::string)))
    throw Mistake("type-mismatch", written.span, "a path must be text that is not empty")
        .help("as in `\"snapshot{step}.npy\"`");
  return path;
}

/// `path`, or `path at start`.
tree::File check_source(Context& context, const Syntax& written, const std::string& subject) {
  if (written.kind != Syntax::Kind::binary || written.op != Operator::at)
    return {"", check_path(context, written), subject};
  tree::File file{"", check_path(context, written.operands[0]), subject};
  for (Expr& position :
       to_integers(context, check_value(context, written.operands[1]), "the start of a part")) {
    require_uniform(context, position, "the start of a part");
    file.start.push_back({"", std::move(position)});
  }
  return file;
}

void emit_read(Context& context, ArrayId array, const tree::File& file, Span span) {
  const int rank = context.program.arrays[array].rank;
  if (!file.start.empty() && std::ssize(file.start) != rank)
    throw Mistake("rank-mismatch", span, "the array has {}, but the start of its part has {}",
                  counted(rank, "dimension"), file.start.size())
        .help("give a position for each, as in `at (100, 0)`");
  emit(context, tree::Read{array, file}, span);
}

/// A variable gives a dataset its name, and an expression its text, so that no two share one.
std::string subject_of(const Context& context, const syntax::Transfer& transfer) {
  constexpr std::size_t kLongest = 200;  // NetCDF allows 256 bytes.
  const Span span = transfer.array.span;
  const std::string_view text = context.program.sources[span.file].text;
  std::string subject;
  for (const char letter : text.substr(span.begin, span.end - span.begin)) {
    const bool is_space = letter == '/' || std::isspace(static_cast<unsigned char>(letter));
    if (is_space && !subject.ends_with(' ')) subject += ' ';
    if (letter == '/') subject += "over ";  // A slash would make a group.
    if (!is_space) subject += letter;
  }
  if (transfer.array.kind == Syntax::Kind::name)
    subject = transfer.array.text;
  else if (subject.size() > kLongest)
    subject = fmt::format("{:.{}} {:016x}", subject, kLongest, hash_text(subject));
  return subject;
}

/// A small array is written as an array of its shape, and a scalar as an array of one element.
ArrayId array_to_write(Context& context, const Syntax& written) {
  ArrayExpr whole = check_whole(context, written);
  if (const Expr* scalar = std::get_if<Expr>(&whole.entity); scalar && !whole.domain.region) {
    std::vector<Region> ranges;
    for (const Type* type = &scalar->type; type->kind == Type::Kind::small; type = &type->fields[0])
      ranges.push_back(Region::whole(range(integer(0), integer(type->length))));
    if (ranges.empty()) ranges.push_back(Region::whole(range(integer(0), integer(1))));
    close_domain(context, whole.domain, multiply_regions(std::move(ranges), written.span),
                 written.span);
    Expr element = hold(context, *scalar);
    for (VariableId index : whole.domain.indices)
      if (element.type.kind == Type::Kind::small)
        element = element_of(std::move(element), read_variable(context, index));
    whole.entity = std::move(element);
  }
  return to_array(context, std::move(whole));
}

/// Whether the file is sure to say how long one dimension is, even if it has one for each factor.
bool is_decisive(const Context& context, const tree::Measure& measure) {
  const std::vector<int>& factors = context.program.arrays[measure.array].factors;
  int first = 0;
  for (int rank : factors)
    if (std::exchange(first, first + rank) == measure.dimension && rank == 1) return true;
  return factors.size() == 1;
}

void offer_sizes(Context& context, const Region& region, ArrayId array, const tree::File& file) {
  for (int d = 0; d < region.rank(); ++d) {
    const Expr origin = origin_of_range(context, axis(region.box, d));
    if (!file.start.empty() && integer_literal(*file.start[d].value) != 0) continue;
    if (origin.op != Op::range || origin.operands[1].op != Op::variable ||
        integer_literal(origin.operands[0]) != 0)
      continue;
    const tree::Measure measure{
        VariableId(origin.operands[1].id), {file.name, file.path, file.subject}, array, d};
    const auto known = context.unknown_sizes.find(measure.variable);
    if (known == context.unknown_sizes.end()) continue;
    context.size_uses.push_back(measure);
    // The file is measured where the `?` is, so it must be sure to be read, and its path known.
    auto is_later = [&](const Expr& expr) {
      return expr.op == Op::variable && expr.id >= measure.variable.value;
    };
    bool usable = context.scopes_of_sizes.at(measure.variable) == innermost_braces(context);
    for (const tree::TextPiece& piece : file.path)
      usable &=
          !piece.value || (is_stable(context, *piece.value) && !find_expr(*piece.value, is_later));
    if (usable && (!known->second ||
                   (!is_decisive(context, *known->second) && is_decisive(context, measure))))
      known->second = measure;
  }
}

std::string describe_size(const Context& context, const tree::Measure& measure) {
  const tree::Array& array = context.program.arrays[measure.array];
  if (array.rank == 1) return fmt::format("the length of `{}`", array.name);
  if (array.rank > 2 && array.factors.size() != 2)
    return fmt::format("that of dimension {} of `{}`", measure.dimension, array.name);
  return fmt::format("the number of {0} of `{1}`; is `{1}` transposed?",
                     measure.dimension == 0 ? "rows" : "columns", array.name);
}

/// When two files disagree about a size, either may be the wrong one, so messages name both.
void note_size_origins(Context& context) {
  for (const tree::Measure& use : context.size_uses) {
    const auto& giver = context.unknown_sizes.at(use.variable);
    if (!giver || giver->array == use.array) continue;
    tree::Array& array = context.program.arrays[use.array];
    array.size_origins.resize(array.rank);
    array.size_origins[use.dimension] = describe_size(context, *giver);
  }
}

}  // namespace

void check_input(Context& context, const syntax::Declare& input, Span span) {
  const syntax::TypeExpr& type = *input.type;
  const syntax::Name name = name_of(input.pattern);
  if (type.kind != syntax::TypeExpr::Kind::array)
    throw Mistake("bad-file-type", type.span, "an input must be a distributed array")
        .help("write `[0..n] f64`; for one value, use `param`");
  tree::File file =
      input.value ? check_source(context, *input.value, name.text) : tree::File{name.text};
  for (tree::TextPiece& piece : file.path)
    if (piece.value) piece.value = hold(context, std::move(*piece.value));
  const Region region = check_extent(context, *type.extent);
  const ArrayId array = declare_array(context, name, type, region);
  emit_read(context, array, file, span);
  offer_sizes(context, region, array, file);
  declare(context, name, ArrayView{array});
}

void check_output(Context& context, const syntax::Output& output, Span span) {
  Temporarily domains(context.domains, {});
  emit(context, tree::Write{array_to_write(context, output.value), {output.name.text}}, span);
}

void check_transfer(Context& context, const syntax::Transfer& transfer, Span span) {
  Temporarily domains(context.domains, {});
  if (transfer.write)
    return emit(
        context,
        tree::Write{array_to_write(context, transfer.array),
                    {"", check_path(context, transfer.path), subject_of(context, transfer)}},
        span);
  const ArrayView view = check_array_place(context, transfer.array);
  if (view.shape)
    throw Mistake("bad-file-type", transfer.array.span,
                  "a file cannot be read into a reshaped array")
        .help("read it in its own shape, and reshape that");
  emit_read(context, view.id, check_source(context, transfer.path, subject_of(context, transfer)),
            span);
}

void resolve_unknown_sizes(Context& context) {
  if (context.failures == 0) note_size_origins(context);
  const auto resolve = [&](tree::Stmt& statement) {
    auto* measure = std::get_if<tree::Measure>(&statement.node);
    if (!measure) return;
    if (const auto& known = context.unknown_sizes.at(measure->variable))
      *measure = *known;
    else
      report(
          context,
          Mistake("unknown-size", statement.span, "no input gives this size")
              .note(
                  "the input's path, if it has one, may use only constants declared before the `?`")
              .help("declare an `input` over this region, in the same braces"),
          statement.span);
  };
  tree::for_each_body(context.program,
                      [&](tree::Block& body) { for_each_statement(body, resolve); });
}

}  // namespace tessel::check
