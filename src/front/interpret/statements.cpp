// Executes statements.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "base/files/old_contents.h"
#include "base/files/paths.h"
#include "base/files/reader.h"
#include "base/files/writer.h"
#include "base/kernel/ranges.h"
#include "base/sort_keys.h"
#include "base/types/scalars.h"
#include "base/types/values.h"
#include "front/interpret/interpreter.h"
#include "front/interpret/scalars.h"
#include "front/tree/outside.h"
#include "front/tree/walk.h"

namespace tessel::interpret {

using Flow = Interpreter::Flow;

Flow Interpreter::execute(const tree::Block& block) {
  for (const tree::Stmt& stmt : block)
    if (const Flow flow = execute(stmt); flow != Flow::next) return flow;
  return Flow::next;
}

Flow Interpreter::execute(const tree::Stmt& stmt) {
  frame().reduced.clear();
  return std::visit([&](const auto& node) { return run(node, stmt.span); }, stmt.node);
}

Flow Interpreter::run(const tree::Declare& stmt, Span) {
  declare(stmt.variable, parameters_.contains(stmt.variable) ? parameters_[stmt.variable]
                         : stmt.value                        ? evaluate(*stmt.value)
                                      : Bytes(size_of(program_.variables[stmt.variable].type)));
  return Flow::next;
}

Flow Interpreter::run(const tree::Assign& stmt, Span) {
  const Bytes value = evaluate(stmt.value);
  std::ranges::copy(value, locate(stmt.target));
  return Flow::next;
}

Flow Interpreter::run(const tree::DeclareArray& stmt, Span span) {
  const tree::Array& declared = program_.arrays[stmt.array];
  Array made{.region = to_region(evaluate(stmt.region)),
             .element_bytes = size_of(declared.element),
             .storage = declared.storage,
             .border = stmt.border,
             .border_value = stmt.border_value ? evaluate(*stmt.border_value)
                                               : Bytes(size_of(declared.element))};
  const double bytes = double(files::volume(shape_of(made.region))) * made.element_bytes;
  if (bytes > double(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE) / 2)
    fail(span,
         fmt::format("`{}` does not fit in memory: it needs {:.3g} GB", declared.name, bytes / 1e9),
         "the interpreter stores every element, so use a smaller input, or leave out --interpret");
  made.elements.resize(std::size_t(bytes));
  frame().arrays[stmt.array] = std::make_shared<Array>(std::move(made));
  return Flow::next;
}

/// Where a real, or a part of a complex number, was a zero and is one still, gives it its old sign.
static void keep_zeros(const Type& type, const std::byte* old, Bytes& value) {
  if (type.is_integer()) return;
  const std::size_t part = value.size() / (type.is_complex() ? 2 : 1);
  const auto is_zero = [&](const std::byte* real) {
    return std::count(real, real + part - 1, std::byte{}) + 1 == std::ptrdiff_t(part) &&
           (real[part - 1] << 1) == std::byte{};
  };
  for (std::size_t at = 0; at < value.size(); at += part)
    if (is_zero(old + at) && is_zero(&value[at])) std::copy_n(old + at, part, &value[at]);
}

Flow Interpreter::run(const tree::Parallel& stmt, Span span) {
  Array& target = *array(stmt.array);
  std::vector<std::int64_t> positions;
  Bytes values;
  reduce_ahead(stmt);
  for_each_index(stmt.domain, [&](const Index&) {
    Bytes value = evaluate(stmt.value);
    const Index index = integers(stmt.subscripts);
    const auto position = position_in(target.region, index);
    if (!position) fail_outside(span, stmt.array, index, /*reads=*/false);
    if (stmt.adds_by_key) keep_zeros(stmt.value.type, target.at(*position), value);
    positions.push_back(*position);
    values.insert(values.end(), value.begin(), value.end());
  });
  for (std::size_t i = 0; i < positions.size(); ++i)
    std::copy_n(&values[i * target.element_bytes], target.element_bytes, target.at(positions[i]));
  drop_signs_of_zeros(stmt.array, positions);
  return Flow::next;
}

Flow Interpreter::run(const tree::If& stmt, Span) {
  return execute(holds(stmt.condition) ? stmt.then : stmt.otherwise);
}

Flow Interpreter::run(const tree::Loop& stmt, Span) {
  if (stmt.members) {
    run_members(stmt);
    return Flow::next;
  }
  const auto& counter = stmt.counter;
  const kernel::Range range = counter ? to_region(evaluate(counter->range))[0] : kernel::Range{};
  for (std::int64_t trip = 0; !counter || trip < range.count; ++trip) {
    if (counter) {
      const std::int64_t position = counter->downward ? range.count - 1 - trip : trip;
      declare(counter->variable, to_bytes(kernel::range_index(range, position)));
    }
    execute(stmt.prelude);
    frame().reduced.clear();
    if (stmt.condition && !holds(*stmt.condition)) break;
    outcome_.iterations += stmt.iterate;
    const Flow flow = execute(stmt.body);
    if (flow == Flow::returned) return flow;
    if (flow == Flow::broke) break;
  }
  return Flow::next;
}

Flow Interpreter::run(const tree::Call& stmt, Span span) {
  const tree::Function& function = program_.functions[stmt.function];
  const std::vector<Bytes> values = evaluate_all(stmt.values);
  std::vector<std::shared_ptr<Array>> arrays;
  for (tree::ArrayId id : stmt.arrays) arrays.push_back(array(id));

  Frame& caller = frame();
  const Activation activation(*this, span);
  for (std::size_t i = 0; i < values.size(); ++i) declare(function.parameters[i], values[i]);
  for (std::size_t i = 0; i < arrays.size(); ++i)
    frame().arrays[function.array_parameters[i]] = arrays[i];
  execute(function.body);
  if (stmt.result) caller.variables[*stmt.result] = frame().result;
  if (stmt.result_array) caller.arrays[*stmt.result_array] = frame().result_array;
  return Flow::next;
}

Flow Interpreter::run(const tree::Return& stmt, Span) {
  if (stmt.value) frame().result = evaluate(*stmt.value);
  if (stmt.array) frame().result_array = array(*stmt.array);
  return Flow::returned;
}

std::string Interpreter::show(const tree::Text& text) {
  std::string shown;
  for (const tree::TextPiece& piece : text) {
    shown += piece.literal;
    if (piece.value)
      shown += format_value(piece.value->type, evaluate(*piece.value).data(), piece.format);
  }
  return shown;
}

Flow Interpreter::run(const tree::Print& stmt, Span) {
  print_(show(stmt.text));
  return Flow::next;
}

Flow Interpreter::run(const tree::Fail& stmt, Span span) { fail(span, show(stmt.text)); }

files::WriteTable::Meant Interpreter::file_to_read(const tree::File& file) {
  const std::string path = show(file.path);
  const auto from = [&](const std::string& directory) {
    return file.name.empty()
               ? files::for_array(files::locate(path, directory), file.subject)
               : files::find_input(file.name, settings_.input_directory, settings_.bindings);
  };
  auto meant = table_.meant_by(from(settings_.output_directory), from(settings_.input_directory));
  table_.expect_found(meant);
  refuse_other_members_file(meant.location);
  meant.location.grown = table_.grown_shape(meant.location);
  return meant;
}

files::Declared Interpreter::describe(tree::ArrayId id, files::Shape shape) const {
  const tree::Array& declared = program_.arrays[id];
  return {declared.name, declared.element, std::move(shape), declared.factors,
          declared.size_origins};
}

Flow Interpreter::run(const tree::Measure& stmt, Span) {
  const auto declared = describe(stmt.array, files::Shape(program_.arrays[stmt.array].rank));
  declare(stmt.variable, to_bytes(files::measure(held_.place_of(file_to_read(stmt.file)), declared,
                                                 stmt.dimension)));
  return Flow::next;
}

Flow Interpreter::run(const tree::Assemble& stmt, Span) {
  Array& target = *array(stmt.array);
  const tree::Extern& function = program_.externs[stmt.row.id];
  const Region rows = to_region(evaluate(stmt.domain.region));
  Adder add(*function.entry);
  std::int64_t room = 0;
  for_each_index(stmt.domain, [&](const Index& index) {
    std::vector<Bytes> arguments = arguments_of(stmt.row);
    const auto length = from_bytes<std::int64_t>(arguments.back().data());
    arguments.pop_back();
    std::int64_t count = 0;
    const auto row = call_for_row(function, externs_[stmt.row.id], arguments, room, count);
    const auto refuse = [&](const std::string& why, std::int64_t value, std::int64_t end) {
      fail(function.span, fmt::format("{}: {} is not in 0..{}", why, value, end));
    };
    if (!row) refuse(tree::bad_count_message(function), count, kernel::kMostRowEntries);
    for (std::int64_t i = 0; i < count; ++i) {
      const std::int64_t position = row->positions()[i], bytes = target.element_bytes;
      if (position < 0 || position >= length)
        refuse(tree::bad_position_message(function), position, length);
      add(target.at(*position_in(rows, index) * length + position),
          reinterpret_cast<const std::byte*>(row->values()) + i * bytes);
    }
  });
  return Flow::next;
}

Flow Interpreter::run(const tree::Transform& stmt, Span) {
  Array &source = *array(stmt.source), &target = *array(stmt.array);
  if (source.elements.empty()) return Flow::next;
  if (const Sorted* sorted = std::get_if<Sorted>(&stmt.kind)) {
    std::vector<SortItem> items;
    with_scalar(program_.arrays[stmt.source].element, [&]<class Number>(Number) {
      if constexpr (std::is_arithmetic_v<Number>)
        for (std::int64_t p = 0; p < source.region[0].count; ++p)
          items.push_back(sort_item(*sorted, from_bytes<Number>(source.at(p)),
                                    kernel::range_index(source.region[0], p)));
    });
    std::ranges::stable_sort(items, {}, &SortItem::key);
    for (std::int64_t p = 0; p < std::ssize(items); ++p)
      std::memcpy(target.at(p), &items[p].load, target.element_bytes);
    return Flow::next;
  }
  const files::Shape shape = shape_of(source.region);
  const std::int64_t from = shape[stmt.dimension], to = target.region[stmt.dimension].count;
  const std::int64_t step = files::packed_strides(shape)[stmt.dimension];
  const auto transform = fourier::Transform::make(
      std::get<fourier::Kind>(stmt.kind), program_.arrays[stmt.source].element, std::max(from, to));
  for (std::int64_t i = 0; i < files::volume(shape) / from; ++i) {
    const fourier::Line line{reinterpret_cast<char*>(source.at(i / step * from * step + i % step)),
                             reinterpret_cast<char*>(target.at(i / step * to * step + i % step))};
    transform->run({{&line, 1},
                    std::int64_t(step * source.element_bytes),
                    std::int64_t(step * target.element_bytes)});
  }
  return Flow::next;
}

Flow Interpreter::run(const tree::Read& stmt, Span) {
  Array& target = *array(stmt.array);
  const files::Shape shape = shape_of(target.region);
  const files::WriteTable::Meant meant = file_to_read(stmt.file);
  files::Location location = held_.place_of(meant);
  tree::for_each_node<tree::Read>(program_, [&](const tree::Read& read, Span) {
    location.note_input(read.file.name.empty() ? read.file.subject : read.file.name);
  });
  for (const tree::TextPiece& position : stmt.file.start)
    location.start.push_back(from_bytes<std::int64_t>(evaluate(*position.value).data()));
  files::Reader reader(location, describe(stmt.array, shape));
  reader.tell_of_skipped_lines();
  reader.read_run(0, files::volume(shape), target.elements.data());
  files::Intake intake = reader.intake();
  intake.is_own = meant.write != 0;
  table_.add(meant.location.path, intake);
  std::vector<std::int64_t> all(target.storage == Storage::sparse ? files::volume(shape) : 0);
  std::iota(all.begin(), all.end(), 0);
  drop_signs_of_zeros(stmt.array, all);
  return Flow::next;
}

void Interpreter::drop_signs_of_zeros(tree::ArrayId id,
                                      const std::vector<std::int64_t>& positions) {
  Array& stored = *array(id);
  const Type& type = program_.arrays[id].element;
  if (stored.storage != Storage::sparse || !type.is_number()) return;
  const files::ZeroTest is_zero(type);
  for (const std::int64_t position : positions)
    if (is_zero(stored.at(position))) std::fill_n(stored.at(position), size_of(type), std::byte{});
}

Flow Interpreter::run(const tree::Write& stmt, Span) {
  const Array& source = *array(stmt.array);
  const files::Location location =
      stmt.file.name.empty()
          ? files::for_array(files::locate(show(stmt.file.path), settings_.output_directory),
                             stmt.file.subject)
          : files::place_output(stmt.file.name, settings_.output_directory, settings_.bindings);
  footprint_.expect_unsought(location.path);
  const std::string entry = files::entry_of(location.path);
  if (files::format_of(location) == files::Format::npz)
    files::expect_one_array_in_npz(location, std::exchange(matrices_[entry], location.name));
  const files::Declared declared = describe(stmt.array, shape_of(source.region));
  const bool waits = table_.is_input(location.path);
  const files::DraftOptions options{.intakes = table_.intakes_for(location), .is_read_back = waits};
  if (waits)
    held_.write(location, declared, source.elements.data(), options);
  else
    files::write_array(location, declared, source.elements.data(), options);
  outcome_.outputs.push_back(location.path);
  files::Shape stored = declared.shape;
  unfold(declared.element, stored);
  const bool is_pending = waits && files::format_of(location) == files::Format::hdf5;
  note_write(location, is_pending ? stored : files::Shape());
  return Flow::next;
}

}  // namespace tessel::interpret
