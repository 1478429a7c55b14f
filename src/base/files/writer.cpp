#include "base/files/writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "base/files/file_server.h"
#include "base/files/formats/npy.h"
#include "base/files/formats/raw.h"
#include "base/files/formats/segy_writer.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/old_contents.h"
#include "base/files/publishing/temporary.h"
#include "base/files/reader.h"
#include "base/files/signatures.h"
#include "base/files/sparse_draft.h"
#include "base/files/tables/writer.h"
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
  if (format == Format::segy) return SegyWriter::expect_writable(array, location.dataset);
  if (!location.dataset.empty() && format != Format::hdf5)
    throw Malformed("only an HDF5 file can be given a dataset's name");
  expect_integers_if_stored(location, array.element);
  if (format == Format::table) expect_fit_for_table(array);
  if (lists_entries(format)) SparseDraft::expect_writable(array);
}

TemporaryOptions temporary_options(const Location& location, const DraftOptions& options) {
  return {location.path, options.permissions_of, options.durability};
}

/// Returns where the elements start.
std::int64_t start_file(const Temporary& draft, const Location& location, const Declared& array,
                        const DraftOptions& options, std::string& placement) {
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
  if (format == Format::hdf5)
    return start_hdf5(draft.path(), location, array, options.pieces, &placement, options.earlier);
  if (format == Format::raw || format == Format::table) {
    draft.file().resize(bytes);
    return 0;
  }
  if (format == Format::segy) {
    SegyWriter(array, location.dataset).start(draft.file());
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
    : location_(std::move(location)), array_(std::move(array)), options_(std::move(options)) {
  if (options_.instead.empty()) options_.instead = location_.path;
  naming(location_, [&] {
    expect_writable(location_, array_);
    if (options_.old) expect_no_other_arrays(location_, *options_.old);
    array_.element = expect_whole_update(location_, array_, options_.intakes);
    TemporaryOptions how = temporary_options(location_, options_);
    if (options_.dense) how.bytes = double(volume(array_.shape)) * double(size_of(array_.element));
    file_ = std::make_unique<Temporary>(options_.instead, how);
    address_.data_offset = start_file(*file_, location_, array_, options_, placement_);
  });
  if (options_.placement && !placement_.empty()) *options_.placement = placement_;
  address_.kernel = kernel_id();
  address_.entries = options_.entries;
  file_->path().copy(address_.path, sizeof address_.path - 1);
  if (options_.dense) fallocate(file_->file().get(), 0, 0, file_->file().size());  // Only a hint.
  file_->hand_over();
}

Draft::~Draft() = default;

void Draft::publish_segy() {
  const std::optional<InputFile> old = options_.old ? open_old(*options_.old) : std::nullopt;
  const bool is_others = old && SegyWriter::has_others_headers(*old);
  const std::string plain = old && !is_others ? SegyWriter::plain_form_of(*old) : "";
  SegyWriter segy(array_, location_.dataset);
  const std::string form = segy.inherit(options_.earlier.empty() ? plain : options_.earlier);
  if (options_.placement) *options_.placement = form;
  // Plain headers cannot say that the program cuts each trace into rows.
  const bool is_cut_as_read =
      !plain.empty() && !array_.factors.empty() && array_.factors.back() > 1 &&
      std::ranges::count(options_.intakes, array_.shape, &Intake::whole) > 0;
  if (!is_others && !is_cut_as_read) {
    {
      const FileDescriptor draft = open_draft(file_->path(), O_RDWR);
      segy.restate(draft);
      expect_writes_accepted(draft);
    }
    return file_->publish();
  }
  Temporary finished(options_.instead, temporary_options(location_, options_));
  naming(location_, [&] {
    segy.copy_under_headers(open_draft(file_->path(), O_RDONLY), *old, finished.file(),
                            options_.intakes);
  });
  finished.publish();
}

void Draft::publish() {
  const Format format = format_of(location_);
  if (format == Format::segy) return again_if_stale([&] { publish_segy(); });
  if (format == Format::hdf5 && options_.is_read_back && options_.old)
    again_if_stale([&] {
      if (open_old(*options_.old)) mark_as_if_merged(file_->path(), placement_, *options_.old);
    });
  if (!lists_entries(format) && format != Format::table) return file_->publish();
  const FileDescriptor entries = open_draft(file_->path(), O_RDONLY);
  Temporary finished(options_.instead, temporary_options(location_, options_));
  const std::optional<Location> old = options_.intakes.empty() ? std::nullopt : options_.old;
  const auto copy_matrix = [&](ByteSource* updated) {
    SparseDraft(array_, address_.entries).copy_to_matrix_market(entries, finished.file(), updated);
  };
  if (format == Format::table)
    copy_to_table(array_, form_to_keep(location_, array_, old, options_.intakes), entries,
                  finished.file());
  else if (format == Format::npz)
    SparseDraft(array_, address_.entries).copy_to_npz(path_to(entries), finished.path());
  else if (old && open_old(*old) && format_of_input(*old) == format)
    read_text(*old, [&](ByteSource& text) { copy_matrix(&text); });
  else
    copy_matrix(nullptr);
  finished.publish();
}

Writer::Writer(const Location& location, Declared array, const DraftAddress& draft, Share share)
    : Writer(location, std::move(array), draft, Sink()) {
  share_ = share;
  file_ = FileDescriptor(open_draft(draft.path, O_WRONLY).release(), location.path);
}

Writer::Writer(const Location& location, Declared array, const DraftAddress& draft, Sink sink)
    : location_(location),
      format_(format_of(location)),
      array_(std::move(array)),
      sink_(std::move(sink)),
      data_offset_(draft.data_offset),
      entries_(draft.entries),
      is_beside_maker_(draft.kernel == kernel_id()),
      element_(element_of(array_.element)) {
  if (format_ != Format::raw) return;
  if (const Number number = RawLayout(location.dataset).number; number.big_endian)
    reversed_ = number;
}

void Writer::start_hashing() {
  if (format_ == Format::npy || format_ == Format::raw)
    hash_.emplace(file_.size(), data_offset_, share_.index == 0);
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
    if (hash_) hash_->add(data_offset_ + position * item_bytes, {packed, length * item_bytes});
    if (format_ == Format::segy)
      naming(location_, [&] { SegyWriter(array_).write_run(file_, position, length, packed); });
    else if (sink_)
      sink_(data_offset_ + position * item_bytes, {packed, length * item_bytes});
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
  if (format_ == Format::segy)
    SegyWriter(array_, location_.dataset).write_trace_headers(file_, share_);
  if (!is_beside_maker_) file_.sync();
  // A network file system sends what it has cached, and reports errors, when a file is closed.
  if (::close(file_.release()) < 0) throw_errno("cannot write " + location_.path);
}

}  // namespace tessel::files
