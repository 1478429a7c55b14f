#include "base/files/writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "base/files/hdf5.h"
#include "base/files/npy.h"
#include "base/files/raw.h"
#include "base/files/segy.h"
#include "base/files/sparse_draft.h"
#include "base/files/temporary.h"
#include "base/hash.h"

namespace tessel::files {
namespace {

template <class Action>
void naming(const Location& location, Action action) {
  try {
    action();
  } catch (const Malformed& problem) {
    throw UserError(fmt::format("cannot write {}: {}", to_string(location), problem.what()));
  }
}

std::uint64_t kernel_id() {
  static const std::uint64_t id = hash_text(read_file("/proc/sys/kernel/random/boot_id"));
  return id;
}

void expect_writable(const Location& location, const Declared& array) {
  const Format format = format_of(location);
  if (format == Format::raw) return expect_writable(RawLayout(location.dataset), array);
  if (!location.dataset.empty() && format != Format::hdf5)
    throw Malformed("only an HDF5 file can be given a dataset's name");
  if (format == Format::segy) SegyWriter::expect_writable(array);
  if (lists_entries(format)) SparseDraft::expect_writable(array);
}

/// Returns where the elements start, or nothing if they need a file of their own.
std::optional<std::int64_t> start_file(const Temporary& draft, const Location& location,
                                       const Declared& array, const DraftOptions& options,
                                       const std::vector<std::uint64_t>& lost_outlines) {
  const Format format = format_of(location);
  if (lists_entries(format)) {
    SparseDraft(array, options.entries).start(draft.file());
    return 0;
  }
  const auto item_bytes = std::int64_t(packed_bytes(element_of(array.element)));
  const std::int64_t bytes = volume(Shape{volume(array.shape), item_bytes});
  if (bytes >> 60)
    throw Malformed(fmt::format("the shape {} is too large for a dense file. Write .npz or .mtx",
                                to_string(array.shape)));
  if (format == Format::hdf5) {
    return start_hdf5(draft.path(), location, array, options.pieces, lost_outlines);
  }
  if (format == Format::raw) {
    draft.file().resize(bytes);
    return 0;
  }
  if (format == Format::segy) {
    SegyWriter(array).start(path_to(draft.file()));
    return 0;
  }
  const std::string header = npy_header(array.element, array.shape);
  draft.file().write(header);
  draft.file().resize(header.size() + bytes);
  return header.size();
}

}  // namespace

void expect_format_to_hold(const Location& location, const Type& element, int rank) {
  naming(location,
         [&] { expect_writable(location, {.element = element, .shape = Shape(rank, 1)}); });
}

Draft::Draft(Location location, Declared array, DraftOptions options)
    : location_(std::move(location)),
      array_(std::move(array)),
      path_(options.instead.empty() ? location_.path : options.instead),
      before_publishing_(options.before_publishing),
      keeps_target_(options.keeps_target) {
  naming(location_, [&] {
    expect_writable(location_, array_);
    const bool is_hdf5 = format_of(location_) == Format::hdf5;
    // The HDF5 library opens only files that have names.
    file_ =
        std::make_unique<Temporary>(path_, options.one_machine && !is_hdf5, options.permissions_of);
    if (options.removes_earlier && is_hdf5) file_->lock();
    if (options.removes_earlier && !is_hdf5) file_->take_turn();
    if (is_hdf5) {
      const job::Base base =
          options.earlier_contents ? options.earlier_contents() : job::Base{path_};
      file_->copy(base.path);
      lost_outlines_ = base.lost_outlines;
    }
    address_.kernel = kernel_id();
    address_.entries = options.entries;
    const std::optional<std::int64_t> offset =
        start_file(*file_, location_, array_, options, lost_outlines_);
    address_.data_offset = offset.value_or(0);
    if (offset) return;
    values_ = std::make_unique<Temporary>(path_, /*anonymous=*/false, file_->path());
    values_->file().resize(volume(array_.shape) * packed_bytes(element_of(array_.element)));
  });
  const Temporary& filled = values_ ? *values_ : *file_;
  filled.path().copy(address_.path, sizeof address_.path - 1);
  if (options.dense) fallocate(filled.file().get(), 0, 0, filled.file().size());  // Only a hint.
  if (!options.one_machine) filled.forget_cached_pages();
}

Draft::~Draft() = default;

void Draft::publish() {
  (values_ ? values_ : file_)->forget_cached_pages();
  if (values_)
    naming(location_,
           [&] { finish_hdf5(file_->path(), location_, array_, values_->path(), lost_outlines_); });
  const auto publish = [&](Temporary& whole) {
    const std::string second_name = before_publishing_ ? before_publishing_(whole.path()) : "";
    keeps_target_ ? whole.keep_as(second_name) : whole.publish(second_name);
  };
  const Format format = format_of(location_);
  if (!lists_entries(format)) return publish(*file_);
  const SparseDraft list(array_, address_.entries);
  // It cannot be `finished` that keeps others waiting, since libzip puts another file in its place.
  std::optional<Temporary> turn;
  if (file_->is_anonymous()) turn.emplace(path_, /*anonymous=*/false).take_turn();
  Temporary finished(path_, /*anonymous=*/false);
  if (format == Format::npz)
    list.copy_to_npz(path_to(file_->file()), finished.path());
  else
    list.copy_to_matrix_market(file_->file(), finished.file());
  FileDescriptor::open(file_->path(), O_RDONLY);  // Fails if a later draft has removed this one.
  publish(finished);
}

Writer::Writer(const Location& location, Declared array, const DraftAddress& draft, Share share)
    : location_(location),
      format_(format_of(location)),
      array_(std::move(array)),
      share_(share),
      file_(open_draft(draft.path, O_WRONLY).release(), location.path),
      data_offset_(draft.data_offset),
      entries_(draft.entries),
      is_beside_maker_(draft.kernel == kernel_id()),
      element_(element_of(array_.element)) {
  if (format_ != Format::raw) return;
  if (const Number number = RawLayout(location.dataset).number; number.big_endian)
    reversed_ = number;
}

void Writer::write_run(std::int64_t first, std::int64_t count, const std::byte* elements) {
  TESSEL_CHECK(!lists_entries(format_), "a run was written to a list of entries");
  const std::size_t item_bytes = packed_bytes(element_);
  // Each piece is still in cache, from the search for NaNs, when the kernel copies it.
  const std::int64_t step = std::max<std::int64_t>(1, (1 << 20) / element_.bytes);
  for (std::int64_t done = 0; done < count; done += step) {
    const std::int64_t length = std::min(step, count - done), position = first + done;
    const std::byte* packed = pack(element_, elements + done * element_.bytes, length, buffer_);
    if (reversed_) {
      reversed_buffer_.assign(packed, packed + length * item_bytes);
      reverse_bytes(*reversed_, reversed_buffer_);
      packed = reversed_buffer_.data();
    }
    if (format_ == Format::segy)
      naming(location_, [&] { SegyWriter(array_).write_run(file_, position, length, packed); });
    else
      file_.write_at(data_offset_ + position * item_bytes, {packed, length * item_bytes});
  }
}

void Writer::write_entries(std::int64_t first, const Entries& entries) {
  if (lists_entries(format_)) {
    const std::byte* values = pack(element_, entries.values, entries.size(), buffer_);
    return SparseDraft(array_, entries_)
        .write(file_, first, {entries.rows, entries.columns, values});
  }
  const std::int64_t columns = array_.columns();
  const auto position = [&](std::size_t i) {
    return entries.rows[i] * columns + entries.columns[i];
  };
  for (std::size_t begin = 0, end = 1; begin < entries.size(); begin = end++) {
    while (end < entries.size() && position(end) == position(end - 1) + 1) ++end;
    write_run(position(begin), end - begin, entries.values + begin * element_.bytes);
  }
}

void Writer::finish() {
  if (format_ == Format::segy) SegyWriter(array_).write_trace_headers(file_, share_);
  if (!is_beside_maker_) file_.sync();
  // A network file system sends what it has cached, and reports errors, when a file is closed.
  if (::close(file_.release()) < 0) throw_errno("cannot write " + location_.path);
}

void write_array(const Location& location, const Declared& array, const std::byte* elements) {
  const std::int64_t count = volume(array.shape);
  const bool is_list = lists_entries(format_of(location));
  DraftOptions options{.one_machine = true};
  if (is_list)
    visit_nonzeros(array, 0, count, elements,
                   [&](const Entries& entries) { options.entries += entries.size(); });
  Draft draft(location, array, options);
  Writer writer(location, array, draft.address());
  if (is_list) {
    std::int64_t written = 0;
    visit_nonzeros(array, 0, count, elements, [&](const Entries& entries) {
      writer.write_entries(written, entries);
      written += entries.size();
    });
  } else {
    writer.write_run(0, count, elements);
  }
  writer.finish();
  draft.publish();
}

}  // namespace tessel::files
