#include "base/files/reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/formats/gzip.h"
#include "base/files/formats/matlab.h"
#include "base/files/formats/matrix_market.h"
#include "base/files/formats/members.h"
#include "base/files/formats/netcdf_3.h"
#include "base/files/formats/npy.h"
#include "base/files/formats/npz.h"
#include "base/files/formats/raw.h"
#include "base/files/formats/sac.h"
#include "base/files/formats/segy.h"
#include "base/files/formats/zip_archive.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/held_file.h"
#include "base/files/matching.h"
#include "base/files/signatures.h"
#include "base/files/strided.h"
#include "base/files/tables/table.h"
#include "base/own_folder.h"
#include "base/types/scalars.h"
#include "base/types/subnormals.h"

namespace tessel::files {
namespace {

/// Runs `action`, and makes a whole message of whatever it finds wrong with the file.
template <class Action>
auto naming(const Location& location, const Declared& array, Action action) {
  try {
    return action();
  } catch (const Malformed& problem) {
    std::string what = problem.what();  // It may quote damaged bytes.
    std::ranges::replace_if(
        what, [](unsigned char letter) { return letter < ' '; }, '?');
    const std::string& name = location.name.empty() ? array.name : location.name;
    throw UserError(fmt::format("cannot read {}{}: {}", name.empty() ? "" : "`" + name + "` from ",
                                to_string(location), what));
  }
}

FileDescriptor open_regular(const std::string& path) try {
  // Without O_NONBLOCK, opening a pipe would wait for ever.
  FileDescriptor file = open_input(path, O_RDONLY | O_NONBLOCK);
  if (!file && (errno == ENOENT || errno == ENOTDIR))
    throw Malformed("expected a file, but found none");
  if (!file && errno == EACCES) throw Malformed("permission to read it was denied");
  struct stat status;
  if (!file || fstat(file.get(), &status) < 0) throw_errno("cannot open " + path);
  if (!S_ISREG(status.st_mode))
    throw Malformed("expected a regular file, but found a directory, pipe or device");
  return file;
} catch (const Untrusted& refusal) {
  throw Malformed(refusal.what());
}

InputFile open_file(const Location& location) {
  if (location.loan) return InputFile(location.loan);
  if (std::optional<InputFile> held = location.held ? location.held->open() : std::nullopt)
    return std::move(*held);
  return open_regular(location.path);
}

std::unique_ptr<ByteSource> plain_contents(InputFile file) {
  return is_gzip(file) ? gzip_contents(file) : contents_of(std::move(file));
}

[[noreturn]] void throw_wrapped(const Type& type) {
  throw Malformed(fmt::format(
      "expected values that {} holds, but found entries at one place that add up to more",
      to_string(type)));
}

std::unique_ptr<Source> open_format(Format format, const Location& location, const Declared& array,
                                    Need need) {
  if (!location.dataset.empty() && (format == Format::npy || format == Format::matrix_market))
    throw Malformed("a file of this format holds only one array, which has no name");
  expect_integers_if_stored(location, array.element);
  // The runtime may have chosen the file's only dataset already.
  expect_no_other_inputs_name(location, location.named_dataset());
  InputFile file = format == Format::memory ? FileDescriptor() : open_file(location);
  switch (format) {
    case Format::memory:
      return open_argument(location.memory, location.name);
    case Format::npy:
      return open_npy(plain_contents(std::move(file)), array.element);
    case Format::npz:
      return open_npz(std::move(file), location);
    case Format::matrix_market:
      return open_matrix_market(plain_contents(std::move(file)));
    case Format::hdf5:
      return open_hdf5(location, array.element);
    case Format::netcdf_3:
      return open_netcdf_3(plain_contents(std::move(file)), location);
    case Format::table:
      return open_table(plain_contents(std::move(file)), location.dataset, array);
    case Format::seismic_unix:
      return open_seismic_unix(std::move(file), array, location.dataset);
    case Format::segy:
      return open_segy(std::move(file), array, location.dataset);
    case Format::miniseed:
      return std::move(decode(format, file, location, need)[0]);
    case Format::sac:
      return open_sac(std::move(file), location.dataset);
    case Format::matlab:
      return open_matlab(file, location, need);
    case Format::raw:
      return open_raw(std::move(file), RawLayout(location.dataset), array);
  }
  TESSEL_UNREACHABLE("unknown format");
}

/// The first is stored as it is, since adding it to 0 would lose the sign of -0.
void add_entry(Adder& add, std::byte* element, const std::byte* value, std::size_t bytes) {
  const bool is_first =
      std::all_of(element, element + bytes, [](std::byte one) { return one == std::byte{}; });
  add(element, value);
  if (is_first) std::copy_n(value, bytes, element);
}

/// A list of entries, for an array whose every element is a row of them.
class Rows : public BufferedSource {
 public:
  Rows(std::unique_ptr<Source> list, Type number)
      : list_(std::move(list)), number_(std::move(number)) {
    format = list_->format;
    shape = list_->shape;
    element = element_of(number_);
  }

 private:
  std::span<const std::byte> elements_of(const Box& box) override {
    values_.assign(volume(box.count) * element.bytes, std::byte{});
    Adder add(number_);
    const EntryVisitor visit = [&](const Entries& entries) {
      for (std::size_t i = 0; i < entries.size(); ++i) {
        const std::int64_t row = entries.rows[i] - box.begin[0];
        const std::int64_t column = entries.columns[i] - box.begin[1];
        if (row >= 0 && row < box.count[0] && column >= 0 && column < box.count[1])
          add_entry(add, &values_[(row * box.count[1] + column) * element.bytes],
                    entries.values + i * element.bytes, element.bytes);
      }
    };
    static_cast<SparseSource&>(*list_).read_rows(box.begin[0], box.begin[0] + box.count[0], number_,
                                                 visit);
    if (add.has_wrapped()) throw_wrapped(number_);
    return values_;
  }

  std::unique_ptr<Source> list_;
  Type number_;
  Bytes values_;
};

std::unique_ptr<Source> open_source(const Location& location, const Declared& array,
                                    Need need = Need::values) {
  const Format format = format_of_input(location);
  std::unique_ptr<Source> source = open_format(format, location, array, need);
  source->format = format;
  if (array.element.fields.empty() || source->element.is_record() ||
      !dynamic_cast<SparseSource*>(source.get()))
    return source;
  Type number = array.element;
  while (!number.fields.empty()) number = Type(number.fields[0]);
  return std::make_unique<Rows>(std::move(source), number);
}

/// Calls `visit(first, count)` for each run of adjacent elements of a box. Strides are in bytes.
void for_each_run(std::span<const std::int64_t> count, const std::int64_t* strides,
                  std::size_t bytes, std::byte* out, auto visit) {
  if (count.empty() || (count.size() == 1 && std::size_t(strides[0]) == bytes))
    return visit(out, volume(count));
  for (std::int64_t i = 0; i < count[0]; ++i)
    for_each_run(count.subspan(1), strides + 1, bytes, out + i * strides[0], visit);
}

/// Shows `visit` the entries without their subnormals, if this thread flushes those.
EntryVisitor flushing(const Type& type, const EntryVisitor& visit) {
  if (SubnormalMode::current() == Subnormals::kept) return visit;
  return [&type, &visit](const Entries& entries) {
    Bytes values(entries.values, entries.values + entries.size() * size_of(type));
    flush_subnormals(type, values.data(), entries.size());
    visit({entries.rows, entries.columns, values.data()});
  };
}

/// Where an entry lies in a box's memory, if it is in the box.
std::optional<std::int64_t> offset_in(const Declared& array, const Box& box, const Shape& strides,
                                      std::int64_t row, std::int64_t column) {
  std::int64_t offset = 0;
  for (int d = int(array.shape.size()); d-- > 0;) {
    std::int64_t& flat = d < array.row_rank() ? row : column;
    const std::int64_t position = flat % array.shape[d] - box.begin[d];
    if (position < 0 || position >= box.count[d]) return std::nullopt;
    offset += position * strides[d];
    flat /= array.shape[d];
  }
  return offset;
}

/// The array of which `part` is to be read, from `start` on.
Declared whole_around(const Source& source, const Declared& part, const Shape& start) {
  Declared whole = part;
  for (int d = 0; d < std::ssize(start); ++d) whole.shape[d] = measure_source(source, part, d);
  for (int d = 0; d < std::ssize(start); ++d)
    if (start[d] < 0 || start[d] > whole.shape[d] - part.shape[d])
      throw Malformed(fmt::format("a part of shape {} at {} reaches outside its shape {}",
                                  to_string(part.shape), to_string(start), to_string(whole.shape)));
  return whole;
}

}  // namespace

/// The file, and how it answers to the declaration.
struct Reader::Opened {
  Opened(const Location& where, const Declared& array)
      : location(where),
        source(open_source(location, array)),
        sparse(dynamic_cast<SparseSource*>(source.get())),
        whole(whole_around(*source, array, location.start)),
        match(match_source(*source, whole)),
        converter(source->element, match.item) {}

  /// A file of one row may stand for a vector, whose entries make one column.
  EntryVisitor upright(const EntryVisitor& visit) const {
    if (!match.transposed) return visit;
    return [&visit](const Entries& row) { visit({row.columns, row.rows, row.values}); };
  }

  /// Shows `visit` the entries that lie in `part`, at their places in that.
  EntryVisitor within(const Declared& part, const EntryVisitor& visit) const {
    if (location.start.empty()) return visit;
    return [&part, &visit, start = location.start](const Entries& entries) {
      const std::size_t bytes = size_of(part.element);
      const std::int64_t height = part.rows(), width = part.columns();
      Shape rows, columns;
      Bytes values;
      for (std::size_t i = 0; i < entries.size(); ++i) {
        const std::int64_t row = entries.rows[i] - start[0];
        const std::int64_t column = entries.columns[i] - (start.size() > 1 ? start[1] : 0);
        if (row < 0 || row >= height || column < 0 || column >= width) continue;
        rows.push_back(row);
        columns.push_back(column);
        values.insert(values.end(), entries.values + i * bytes, entries.values + (i + 1) * bytes);
      }
      if (!rows.empty()) visit({rows, columns, values.data()});
    };
  }

  void read_dense_box(Box box, std::byte* out, Shape strides) {
    const Shape inner(match.view.shape.begin() + box.count.size(), match.view.shape.end());
    if (volume(inner) == 0) return;
    box.begin.resize(match.view.shape.size(), 0);
    box.count.insert(box.count.end(), inner.begin(), inner.end());
    for (const std::int64_t stride : packed_strides(inner, converter.to_bytes()))
      strides.push_back(stride);
    static_cast<DenseSource&>(*source).read_box(match.view, box, converter, out, strides);
  }

  void read_sparse_box(const Declared& array, const Box& box, std::byte* out,
                       const Shape& strides) {
    const std::size_t bytes = size_of(array.element);
    for_each_run(box.count, strides.data(), bytes, out, [&](std::byte* first, std::int64_t count) {
      std::memset(first, 0, count * bytes);
    });
    Adder add(array.element);
    const EntryVisitor visit = [&](const Entries& entries) {
      for (std::size_t i = 0; i < entries.size(); ++i)
        if (const auto at = offset_in(array, box, strides, entries.rows[i], entries.columns[i]))
          add_entry(add, out + *at, entries.values + i * bytes, bytes);
    };
    std::int64_t first = 0, last = 0;
    for (int d = 0; d < array.row_rank(); ++d) {
      first = first * array.shape[d] + box.begin[d];
      last = last * array.shape[d] + box.begin[d] + box.count[d] - 1;
    }
    if (match.transposed)
      sparse->read_entries({}, array.element, upright(visit));
    else
      sparse->read_rows(first, last + 1, array.element, visit);
    if (add.has_wrapped()) refuse_totals(location, array);
  }

  Location location;
  std::unique_ptr<Source> source;
  SparseSource* sparse;
  Declared whole;
  Match match;
  Converter converter;
};

Reader::Reader(const Location& location, Declared array) : array_(std::move(array)) {
  opened_ = naming(location, array_, [&] { return std::make_unique<Opened>(location, array_); });
}
Reader::Reader(Reader&&) noexcept = default;
Reader::~Reader() = default;

void expect_integers_if_stored(const Location& location, const Type& element) {
  const auto is_whole = [](const Element::Field& field) {
    return field.number.kind == Number::Kind::integer || field.number.kind == Number::Kind::boolean;
  };
  if (location.wants_stored() && !std::ranges::all_of(element_of(element).fields, is_whole))
    throw Malformed("`,stored` is for an array of integers. Declare it int, or leave that out");
}

Intake Reader::intake() const {
  return intake_of(*opened_->source, opened_->location, array_, opened_->whole.shape);
}

void Reader::tell_of_skipped_lines() const {
  constexpr std::size_t kMostTold = 20;  // A job may read a million files, each with its own title.
  static std::mutex mutex;
  static std::set<std::string> told;
  const std::string& lines = opened_->source->skipped_lines;
  if (lines.empty()) return;
  const std::scoped_lock lock(mutex);
  if (told.size() == kMostTold || !told.insert(lines).second) return;
  fmt::print(stderr, "tessel: above the numbers of {}, skipped {}{}\n", opened_->location.path,
             lines, told.size() == kMostTold ? ". No more such lines will be named" : "");
}

Intake foresee_intake(const Location& location, const Declared& array) {
  return naming(location, array, [&] {
    return intake_of(*open_source(location, array, Need::shape), location,
                     {.element = array.element}, {});
  });
}

std::optional<std::int64_t> Reader::listed_entries() const {
  return opened_->sparse ? std::optional(opened_->sparse->entries) : std::nullopt;
}

std::optional<Reader::Cuts> Reader::cuts() const {
  const Source& source = *opened_->source;
  const std::int64_t bytes = volume(source.shape) * std::int64_t(source.element.bytes);
  if (opened_->sparse || !opened_->location.start.empty() || bytes == 0) return std::nullopt;
  const std::int64_t item_bytes = bytes / volume(array_.shape);
  const auto items_in = [&](std::int64_t chunk) { return (chunk + item_bytes - 1) / item_bytes; };
  if (source.format == Format::hdf5) return Cuts{0, items_in(kHashedValueBytes)};
  const auto* strided = dynamic_cast<const StridedSource*>(&source);
  if (!strided || source.format == Format::npz || !strided->contents->seeks_cheaply() ||
      strided->strides != packed_strides(source.shape, source.element.bytes))
    return std::nullopt;
  return Cuts{strided->offset / item_bytes, items_in(kHashedChunkBytes)};
}

void Reader::read_box(const Box& box, std::byte* out, const Shape& strides) {
  if (volume(box.count) == 0) return;
  for (std::size_t d = 0; d < array_.shape.size(); ++d)
    TESSEL_CHECK(box.begin[d] >= 0 && box.begin[d] + box.count[d] <= array_.shape[d],
                 "a box to be read reaches outside its array");
  Shape byte_strides = strides.empty() ? packed_strides(box.count) : strides;
  for (std::int64_t& stride : byte_strides) stride *= size_of(array_.element);
  Box in_file = box;
  for (std::size_t d = 0; const std::int64_t start : opened_->location.start)
    in_file.begin[d++] += start;
  naming(opened_->location, array_, [&] {
    if (opened_->sparse)
      opened_->read_sparse_box(opened_->whole, in_file, out, byte_strides);
    else
      opened_->read_dense_box(in_file, out, byte_strides);
  });
  if (SubnormalMode::current() == Subnormals::flushed)
    for_each_run(box.count, byte_strides.data(), size_of(array_.element), out,
                 [&](std::byte* first, std::int64_t count) {
                   flush_subnormals(array_.element, first, count);
                 });
}

void Reader::read_run(std::int64_t first, std::int64_t count, std::byte* out) {
  for (const Box& box : boxes_of_run(array_.shape, first, count)) {
    read_box(box, out);
    out += volume(box.count) * size_of(array_.element);
  }
}

void Reader::read_entries(Share share, const EntryVisitor& visit, NegativeZeros negative) {
  if (opened_->sparse)
    return naming(opened_->location, array_, [&] {
      opened_->sparse->read_entries(
          share, array_.element,
          opened_->upright(opened_->within(
              array_, flushing(array_.element, sifting(array_.element, negative, visit)))));
    });
  // Large, because in a column-major file a short run is scattered all over it.
  const std::int64_t step = std::max<std::int64_t>(1, (4 << 20) / size_of(array_.element));
  const std::int64_t end = share.end(volume(array_.shape));
  Bytes elements;
  for (std::int64_t first = share.begin(volume(array_.shape)); first < end; first += step) {
    const std::int64_t count = std::min(step, end - first);
    elements.resize(count * size_of(array_.element));
    read_run(first, count, elements.data());
    visit_nonzeros(array_, first, count, elements.data(), negative, visit);
  }
}

std::int64_t measure(const Location& location, const Declared& array, int dimension) {
  return naming(location, array, [&] {
    if (format_of_input(location) == Format::raw && array.shape.size() > 1)
      throw Malformed(
          "a raw file has no shape, so it can give a `?` only to an array of one dimension. Make "
          "that size a parameter");
    return measure_source(*open_source(location, array, Need::shape), array, dimension);
  });
}

void refuse_totals(const Location& location, const Declared& array) {
  naming(location, array, [&] { throw_wrapped(array.element); });
}

void read_text(const Location& location, const std::function<void(ByteSource&)>& read) {
  naming(location, {}, [&] { read(*plain_contents(open_file(location))); });
}

Description describe(const Location& location) {
  return naming(location, {}, [&] {
    const auto source = open_source(location, {.shape = Shape(3)});  // SEG-Y as a cube, if it is.
    return Description{source->shape, source->element,
                       dynamic_cast<const SparseSource*>(source.get()) != nullptr};
  });
}

bool holds_entries(const Location& location) {
  return naming(location, {}, [&] {
    const auto source = open_source(location, {.shape = Shape(2)}, Need::shape);
    return dynamic_cast<const SparseSource*>(source.get()) != nullptr;
  });
}

std::uint32_t checksum_share(const Location& location, Share share) {
  if (format_of_input(location) != Format::npz) return 0;
  return naming(location, {},
                [&] { return ZipArchive(open_file(location)).checksum_share(share); });
}

bool has_intact_shape(const Location& location) {
  return format_of_input(location) == Format::npz && naming(location, {}, [&] {
           return has_intact_shape_member(open_file(location), location);
         });
}

void expect_intact(const Location& location, std::uint32_t all_shares) {
  naming(location, {}, [&] {
    if (all_shares) throw Malformed("expected bytes that match its checksums, but found damage");
  });
}

}  // namespace tessel::files
