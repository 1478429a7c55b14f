// The reading half of hdf5.h: asks a sandboxed process for boxes of a dataset.
#include <algorithm>

#include "base/encoding.h"
#include "base/files/formats/matlab.h"
#include "base/files/formats/netcdf_packing.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/requests.h"
#include "base/files/held_file.h"
#include "base/files/lender.h"
#include "base/files/strided.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

class Hdf5Source : public BufferedSource {
 public:
  Hdf5Source(const Location& location, bool unpack, bool as_written = false)
      : library_(std::bind_front(read_borrowed, location.loan)), unpacks_(unpack) {
    OpenDataset request{location, unpack, as_written};
    if (location.loan) request.borrowed_bytes = location.loan->size();
    auto header = library_.ask_for<DatasetHeader>(request);
    packing_ = std::move(header.packing);
    dataset = std::move(header.name);
    linked_file = std::move(header.linked_file);
    shape = std::move(header.shape);
    element = std::move(header.element);
    for (const Element::Field& field : element.fields)
      if (field.offset > element.bytes ||
          std::size_t(field.number.bytes) > element.bytes - field.offset)
        throw Malformed("expected a sound type, but found a field that lies outside its record");
    // Otherwise the values that are read differ from those that are hashed.
    if (packing_.empty() && !element.is_record() && location.grown.empty()) held_ = location.held;
  }

  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override try {
    BufferedSource::read_box(view, box, converter, out, out_strides);
  } catch (const Inexact& inexact) {
    if (!unpacks_ || packing_.empty()) throw;
    refuse_unpacked(inexact);
  }

  /// As if it had no attributes.
  std::uint64_t hash_unmarked(Share share, bool is_netcdf, const std::optional<Type>& as = {}) {
    const auto none = [](const char*) { return std::optional<NetcdfAttribute>(); };
    const Element hashed = as ? element_of(*as) : element;
    if (shape.empty()) shape = {1};  // As a scalar is staged.
    packing_ = is_netcdf && !packing_.empty()
                   ? packing_from(hashed.fields[0].number, false, none).describe()
                   : "";
    return hash_values(share, as);
  }

  /// Hashes only the elements' numbers, since the library gives text as pointers.
  std::uint64_t hash_values(Share share, const std::optional<Type>& as,
                            const ChunkHashes& known = {}) {
    const Element hashed = as ? element_of(*as) : element;
    const std::optional<Converter> widen =
        as ? std::optional(Converter(element, *as)) : std::nullopt;
    const std::int64_t count = volume(shape);
    const std::int64_t step = values_a_chunk(hashed);
    encoding::Writer header;
    header(shape, hashed, packing_);
    std::uint64_t sum = share.index == 0 ? hash_text(header.bytes) : 0;
    const std::int64_t chunks = (count + step - 1) / step;
    for (std::int64_t i = share.begin(chunks); i < share.end(chunks); ++i) {
      if (const auto found = known.find(i); found != known.end()) {
        sum += found->second;
        continue;
      }
      Hasher hasher(i);
      for (const Box& box : boxes_of_run(shape, i * step, std::min(step, count - i * step))) {
        const std::string_view stored = bytes_of(box);
        std::string wide(widen ? volume(box.count) * hashed.bytes : 0, '\0');
        if (widen)
          widen->convert(std::as_bytes(std::span(stored)).data(),
                         std::as_writable_bytes(std::span(wide)).data(), volume(box.count));
        if (!element.is_record()) hasher.add(widen ? wide : stored);
        for (std::size_t at = 0; element.is_record() && at < stored.size(); at += element.bytes)
          for (const Element::Field& field : element.fields)
            hasher.add(stored.substr(at + field.offset, field.number.bytes));
      }
      sum += hasher.value();
    }
    return sum;
  }

 private:
  std::span<const std::byte> elements_of(const Box& box) override {
    const auto elements = std::as_bytes(std::span(bytes_of(box)));
    if (ReadHash* hash = held_ ? held_->hash_of(HeldFile::Hashed::values) : nullptr)
      add_if_one_run(*hash, box, elements);
    return elements;
  }

  static std::int64_t values_a_chunk(const Element& hashed) {
    return std::max<std::int64_t>(1, kHashedValueBytes / std::max<std::size_t>(hashed.bytes, 1));
  }

  void add_if_one_run(ReadHash& hash, const Box& box, std::span<const std::byte> elements) const {
    std::int64_t first = 0, last = 0;
    for (std::size_t d = 0; d < shape.size(); ++d) {
      first = first * shape[d] + box.begin[d];
      last = last * shape[d] + box.begin[d] + box.count[d] - 1;
    }
    if (last - first + 1 != volume(box.count)) return;
    const std::int64_t count = volume(shape), step = values_a_chunk(element);
    const auto bytes = std::int64_t(element.bytes);
    hash.add({count * bytes, step * bytes, (count + step - 1) / step}, first * bytes, elements);
  }

  std::string_view bytes_of(const Box& box) {
    const std::string_view stored = library_.ask(box);
    if (stored.size() != volume(box.count) * element.bytes)
      throw Malformed("expected a sound type, but found one whose sizes disagree");
    return stored;
  }

  Hdf5Process library_;
  std::shared_ptr<HeldFile> held_;
  bool unpacks_;
  std::string packing_;
};

/// A complex number is stored as a record with the fields `r` and `i`. Only the declaration tells
/// the two apart.
Element with_records_of_r_and_i(const Element& stored, const Type& wanted) {
  Shape small_extents;
  const Element declared = element_of(unfold(wanted, small_extents));
  Element element{.bytes = stored.bytes, .others = stored.others};
  for (const Element::Field& field : stored.fields) {
    const std::string stem = field.name.empty() ? "" : field.name + ".";
    const auto is_a_part = [&](const Element::Field& own) {
      return own.name == stem + "r" || own.name == stem + "i";
    };
    if (field.number.kind != Number::Kind::complex ||
        std::ranges::none_of(declared.fields, is_a_part)) {
      element.fields.push_back(field);
      continue;
    }
    const Number part{Number::Kind::real, field.number.bytes / 2};
    element.fields.push_back({part, field.offset, stem + "r"});
    element.fields.push_back({part, field.offset + part.bytes, stem + "i"});
  }
  return element;
}

}  // namespace

std::unique_ptr<DenseSource> open_hdf5(const Location& location, const Type& wanted) {
  auto source = std::make_unique<Hdf5Source>(location, /*unpack=*/!location.wants_stored());
  source->element = with_records_of_r_and_i(source->element, wanted);
  return source;
}

MatlabVariable matlab_variable_at(const Location& location) {
  FindMatlabVariable request{{location}};
  if (location.loan) request.where.borrowed_bytes = location.loan->size();
  return Hdf5Process(std::bind_front(read_borrowed, location.loan))
      .ask_for<MatlabVariable>(request);
}

DatasetPlace place_of_dataset(const Location& location) {
  return Hdf5Process().ask_for<DatasetPlace>(ListLinks{location});
}

std::vector<std::string> pieces_named_in(const std::vector<std::string>& files) {
  return Hdf5Process().ask_for<std::vector<std::string>>(ListPieces{files});
}

std::uint64_t hash_of_sources(const Location& location) {
  return Hdf5Process().ask_for<std::uint64_t>(HashSources{location});
}

std::vector<std::string> aliases_among(const Location& location,
                                       std::vector<std::string> names) try {
  if (names.empty()) return {};
  return Hdf5Process().ask_for<std::vector<std::string>>(ListAliases{location, names});
} catch (const Malformed&) {
  return {};
}

std::uint64_t hash_hdf5_values(const Location& location, Share share, const ChunkHashes& known) {
  return Hdf5Source(location, /*unpack=*/false).hash_values(share, std::nullopt, known);
}

std::uint64_t hash_as_staged(const Location& location, bool is_netcdf, Share share,
                             std::uint64_t expected) {
  Hdf5Source source(location, /*unpack=*/false, /*as_written=*/true);
  const std::uint64_t hash = source.hash_unmarked(share, is_netcdf);
  if (expected == 0 || hash == expected || source.element.is_record()) return hash;
  const Number::Kind kind = source.element.fields[0].number.kind;
  if (kind != Number::Kind::integer && kind != Number::Kind::natural) return hash;
  try {
    for (const Type::Kind staged : {Type::Kind::i64, Type::Kind::i32})
      if (source.hash_unmarked(share, is_netcdf, Type{staged}) == expected) return expected;
  } catch (const Inexact&) {
    // So they were not of that type.
  }
  return hash;
}

}  // namespace tessel::files
