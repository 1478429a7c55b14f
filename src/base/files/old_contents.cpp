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
#include "base/files/write_table.h"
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

constexpr std::string_view kPart = " at";

[[noreturn]] void refuse_to_lose(const Location& output, std::string_view what) {
  refuse(output, fmt::format("the program writes back only some of its {}, and the others would be "
                             "lost. Write to another file",
                             what));
}

bool has_other_fields(const Element& held, const Element& written) {
  return std::ranges::any_of(held.fields, [&](const Element::Field& field) {
    return std::ranges::count(written.fields, field.name, &Element::Field::name) == 0;
  });
}

void expect_whole_raw_update(const Location& output, const Declared& array, const Location& old,
                             const Readings& readings) {
  const auto is_partial = [](const std::string& reading) {
    if (reading.ends_with(kPart)) return true;
    return reading.find("skip=") != std::string::npos ||
           reading.find("trailing=") != std::string::npos;
  };
  if (readings.empty() || !std::ranges::all_of(readings, is_partial)) return;
  const std::optional<InputFile> file = open_old(old);
  if (file &&
      file->size() > volume(array.shape) * std::int64_t(packed_bytes(element_of(array.element))))
    refuse_to_lose(output, "bytes");
}

std::optional<Description> describe_if_there(const Location& old) try {
  return describe(old);
} catch (const UserError&) {
  return std::nullopt;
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

std::string reading_of(const Location& input, bool is_of_a_part) {
  const bool is_hdf5 = input_format_by_ending(input.path) == Format::hdf5;
  return (is_hdf5 ? full_name(input.meant_dataset()) : input.dataset) +
         std::string(is_of_a_part ? kPart : "");
}

TableForm form_to_keep(const Location& output, const Declared& array, const Location& old,
                       const Readings& readings) {
  if (!open_old(old)) return {array, separator_for(output)};
  std::string_view lost = "columns";
  std::optional<TableForm> shorter;  // Of a table that was read whole, and now has fewer rows.
  for (const std::string& reading : readings.empty() ? Readings{""} : readings) {
    const bool is_part = reading.ends_with(kPart);
    const auto layout =
        layout_of_old(old, reading.substr(0, reading.size() - (is_part ? kPart.size() : 0)), array);
    if (!layout && readings.empty()) return {array, separator_for(output)};
    if (!layout) continue;
    if (layout->chooses_rows() || (is_part && array.rows() < layout->rows)) {
      lost = "rows";
    } else if (const std::optional<TableForm> form = form_of_update(old, *layout, array)) {
      if (array.rows() >= layout->rows) return *form;
      shorter = form;
    }
  }
  if (shorter && lost != "rows") return *shorter;
  refuse_to_lose(output, lost);
}

void expect_whole_update(const Location& output, const Declared& array, const Location& old,
                         const Readings& readings) {
  const Format format = format_of(output);
  if (format == Format::table) form_to_keep(output, array, old, readings);
  if (format == Format::raw) expect_whole_raw_update(output, array, old, readings);
  if (format != Format::npy && format != Format::hdf5) return;
  Location replaced = old;
  if (format == Format::hdf5) replaced.dataset = full_name(dataset_to_write(output, array));
  const Element written = element_of(array.element);
  const bool is_part = readings.contains(replaced.dataset + std::string(kPart)) &&
                       !readings.contains(replaced.dataset);
  if (format == Format::hdf5 && !is_part && !readings.contains(replaced.dataset)) return;
  const std::optional<Description> held = describe_if_there(replaced);
  if (!held) return;
  const auto is_lost = [&](const std::string& name) {
    return std::ranges::count(array.element.field_names, name) == 0;
  };
  const Element& element = held->element;
  // Bytes that belong to no number are text, or may be.
  const bool may_have_text = format == Format::npy && packed_bytes(element) < element.bytes;
  const auto lacks_a_name = [&] {
    return format == Format::npy ? has_other_fields(element, written)
                                 : std::ranges::any_of(fields_of_dataset(replaced), is_lost);
  };
  if (element.is_record() &&
      (may_have_text || element.fields.size() > written.fields.size() ||
       ((format == Format::npy || !array.element.field_names.empty()) && lacks_a_name())))
    refuse_to_lose(output, "columns");
  if (is_part && volume(held->shape) * held->element.fields.size() >
                     volume(array.shape) * written.fields.size())
    refuse_to_lose(output, "elements");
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
