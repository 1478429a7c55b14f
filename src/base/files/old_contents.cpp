#include "base/files/old_contents.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/hdf5.h"
#include "base/files/lender.h"
#include "base/files/reader.h"
#include "base/files/segy_writer.h"
#include "base/files/table_writer.h"
#include "base/files/zip_archive.h"

namespace tessel::files {
namespace {

[[noreturn]] void refuse(const Location& output, const std::string& why) {
  throw UserError(fmt::format("cannot write {}: {}", output.path, why));
}

/// The members that are no part of a SciPy matrix.
std::vector<std::string> named_arrays_in(InputFile file) try {
  static constexpr std::string_view kOfMatrix[] = {"format",  "shape",    "data",    "row",
                                                   "col",     "coords",   "indices", "indptr",
                                                   "offsets", "_is_array"};
  std::vector<std::string> names = ZipArchive(std::move(file)).members();
  for (std::string& name : names)
    if (name.ends_with(".npy")) name.resize(name.size() - 4);
  if (std::ranges::count(names, "format") > 0)
    std::erase_if(names,
                  [](const std::string& name) { return std::ranges::count(kOfMatrix, name) > 0; });
  return names;
} catch (const Malformed&) {
  return {};  // Nobody can read it.
}

bool has_more_fields(const Location& old, const Declared& array) try {
  return describe(old).element.fields.size() > element_of(array.element).fields.size();
} catch (const UserError&) {
  return false;  // There is no such array.
}

bool has_more_cells(const Location& old, const Declared& array) try {
  if (!open_old(old)) return false;
  const Declared numbers{.element = {Type::Kind::f64}, .shape = Shape(2)};
  const std::int64_t rows = measure(old, numbers, 0), width = measure(old, numbers, 1);
  std::int64_t replaced_rows = 0;
  read_text(old, [&](ByteSource& text) { replaced_rows = rows_of_numbers_in(text); });
  const bool is_vector = rows == 1 && array.shape == Shape{width};
  return replaced_rows != rows ||
         (width > std::ssize(element_of(array.element).fields) * array.columns() && !is_vector);
} catch (const UserError&) {
  return true;  // It has more than numbers.
}

}  // namespace

std::optional<InputFile> open_old(const Location& old, std::int64_t least_bytes) {
  if (old.loan && old.loan->size() >= least_bytes) return InputFile(old.loan);
  look_afresh(old.path);
  const std::optional<struct stat> status = status_if_present(old.path);
  if (!status || !S_ISREG(status->st_mode) || status->st_size < least_bytes) return std::nullopt;
  FileDescriptor file = open_input(old.path, O_RDONLY | O_NONBLOCK);
  if (!file && !is_absence(errno)) throw_errno("cannot open " + old.path);
  if (!file) return std::nullopt;
  return file;
}

void expect_no_other_arrays(const Location& output, const Location& old) {
  const Format format = format_of(output);
  std::string head(8, '\0');
  std::vector<std::string> names;
  again_if_stale([&] {
    std::optional<InputFile> file = open_old(old, std::ssize(head));
    if (!file) return;
    file->read_at(0, std::as_writable_bytes(std::span(head)));
    if (format == Format::npz) names = named_arrays_in(std::move(*file));
  });
  if (format == Format::hdf5 && head.starts_with("CDF"))
    refuse(output, "it is NetCDF-3. Write to another file, or convert it with `nccopy -k nc4`");
  if (format != Format::hdf5 && (head == "\x89HDF\r\n\x1a\n" || head.starts_with("MATLAB ")))
    refuse(output,
           "in spite of its name it is an HDF5 or MATLAB file, whose arrays would be lost. Write "
           "to another file");
  if (!names.empty())
    refuse(output,
           fmt::format(
               "it holds the arrays {}, which would be lost, since an .npz output is one sparse "
               "matrix. Write to another file, or keep the arrays in an .h5 file",
               fmt::join(names | std::views::take(20), ", ")));
}

void expect_whole_update(const Location& output, const Declared& array, const Location& old) {
  const Format format = format_of(output);
  Location replaced = old;
  if (format == Format::hdf5) replaced.dataset = dataset_to_write(output, array);
  const bool may_be_records =
      format == Format::npy || (format == Format::hdf5 && element_of(array.element).is_record());
  if (may_be_records ? has_more_fields(replaced, array)
                     : format == Format::table && has_more_cells(old, array))
    refuse(output,
           "the program reads only some of its columns, and the others would be lost. Write to "
           "another file");
}

void expect_one_array_in_npz(const Location& output, const std::string& earlier) {
  if (earlier.empty() || earlier == output.name) return;
  refuse(output,
         fmt::format(
             "an .npz output is one sparse matrix, so `{}` would take the place of `{}`. Give each "
             "a file of its own, or write both to an .h5 file",
             output.name, earlier));
}

void expect_nothing_lost(const std::string& target, const std::string& shown,
                         const FileDescriptor& candidate) {
  if (!has_known_ending(shown)) return;
  expect_no_other_arrays({shown}, {target});
  const auto old = format_of({shown}) == Format::segy ? open_old({target}) : std::nullopt;
  if (old && SegyWriter::has_others_headers(*old) &&
      !SegyWriter::has_others_headers(FileDescriptor::open(path_to(candidate), O_RDONLY)))
    refuse(
        {shown},
        "its headers would be lost, since the job's machines did not see the file. Move it away");
}

}  // namespace tessel::files
