// Copies an array from file to file in parts, as several processes would, for the tests beside it.
// Its one argument is JSON: {"from", "to", "element", "shape", "factors", "by", "parts"}, where
// "by" is "boxes", "runs" or "entries". A null in the shape is measured.
#include <fmt/core.h>

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files/reader.h"
#include "base/files/write_array.h"

namespace tessel::files {
namespace {

using Json = nlohmann::ordered_json;

/// A scalar's name, [item, length] for a small array, or an object for a record.
Type parse_type(const Json& json) {
  if (json.is_array()) return Type::small(parse_type(json[0]), json[1]);
  Type type;
  if (json.is_string()) {
    for (type.kind = Type::Kind::boolean; to_string(type) != json;)
      type.kind = Type::Kind(int(type.kind) + 1);
    return type;
  }
  for (const auto& [name, field] : json.items()) {
    type.fields.push_back(parse_type(field));
    if (name[0] != '#') type.field_names.push_back(name);  // "#0", "#1"... make a tuple.
  }
  return type;
}

/// Cuts every dimension into `parts`, and reads the boxes last to first.
void read_boxes(Reader& reader, int parts, std::byte* out) {
  const Shape& shape = reader.array().shape;
  const Shape strides = packed_strides(shape);
  for (std::int64_t number = volume(Shape(shape.size(), parts)); number-- > 0;) {
    Box box;
    std::int64_t rest = number, offset = 0;
    for (std::size_t d = 0; d < shape.size(); ++d, rest /= parts) {
      const Share share{rest % parts, parts};
      box.begin.push_back(share.begin(shape[d]));
      box.count.push_back(share.end(shape[d]) - box.begin[d]);
      offset += box.begin[d] * strides[d];
    }
    reader.read_box(box, out + offset * size_of(reader.array().element), strides);
  }
}

void copy_entries(const Location& from, const Location& to, const Declared& array, int parts) {
  DraftOptions options;
  for (int part = 0; part < parts; ++part) {
    std::int64_t count = 0;
    Reader(from, array).read_entries({part, parts}, [&](auto& batch) { count += batch.size(); });
    fmt::print("{}\n", count);
    options.entries += count;
  }
  write_and_publish(to, array, options, [&](const DraftAddress& draft) {
    std::int64_t first = 0;
    for (int part = 0; part < parts; ++part) {
      Writer writer(to, array, draft, {part, parts});
      Reader(from, array).read_entries({part, parts}, [&](const Entries& entries) {
        writer.write_entries(first, entries);
        first += entries.size();
      });
      writer.finish();
    }
  });
}

void copy(const Json& request) {
  const Location from = locate(request["from"]), to = locate(request["to"]);
  const int parts = request["parts"];
  Declared array{"x", parse_type(request["element"]), Shape(request["shape"].size()),
                 request["factors"]};
  for (std::size_t d = 0; d < array.shape.size(); ++d) {
    const Json& extent = request["shape"][d];
    array.shape[d] = extent.is_null() ? measure(from, array, d) : extent.get<std::int64_t>();
  }
  std::uint32_t damage = 0;
  for (int part = 0; part < parts; ++part) damage ^= checksum_share(from, {part, parts});
  expect_intact(from, damage);
  if (request["by"] == "entries") return copy_entries(from, to, array, parts);

  Reader reader(from, array);
  const std::int64_t count = volume(array.shape), bytes = size_of(array.element);
  Bytes elements(count * bytes, std::byte{0x55});
  if (request["by"] == "boxes") read_boxes(reader, parts, elements.data());
  for (Share run{0, parts}; request["by"] == "runs" && run.index < parts; ++run.index)
    reader.read_run(run.begin(count), run.end(count) - run.begin(count),
                    elements.data() + run.begin(count) * bytes);
  write_array(to, array, elements.data());
}

}  // namespace
}  // namespace tessel::files

int main(int, char** arguments) {
  try {
    tessel::files::copy(nlohmann::ordered_json::parse(arguments[1]));
  } catch (const tessel::UserError& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
