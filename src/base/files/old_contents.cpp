#include "base/files/old_contents.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/formats/segy_writer.h"
#include "base/files/formats/zip_archive.h"
#include "base/files/lender.h"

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

[[noreturn]] void refuse_to_lose(const Location& output, std::string_view what) {
  refuse(output, fmt::format("the program writes back only some of its {}, and the others would be "
                             "lost. Write to another file",
                             what));
}

/// HDF5 stores a complex number as the fields `r` and `i`, so either stands for the other.
bool has_fields(const Type& type, const std::vector<std::string>& names) {
  Shape inner;
  std::set<std::string> own;
  for (const Element::Field& field : element_of(unfold(type, inner)).fields) {
    const std::string stem = field.name.empty() ? "" : field.name + ".";
    own.insert(field.name);
    if (field.number.kind == Number::Kind::complex) own.insert({stem + "r", stem + "i"});
  }
  return std::ranges::all_of(names, [&](const std::string& name) {
    return own.contains(name) || (own.contains(name + ".r") && own.contains(name + ".i"));
  });
}

bool has_room_for(const Declared& array, const Intake& intake) {
  if (array.shape.size() == intake.whole.size())
    return std::ranges::equal(array.shape, intake.whole, std::greater_equal());
  const auto numbers = [](const Shape& shape, const Type& type) {
    return volume(Shape{volume(shape), std::ssize(element_of(type).fields)});
  };
  return numbers(array.shape, array.element) >= numbers(intake.whole, intake.element);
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

Type expect_whole_update(const Location& output, const Declared& array, const Intakes& intakes) {
  const bool was_read_whole = std::ranges::count(intakes, Intake::Part::all, &Intake::part) > 0;
  Type element = array.element;
  for (const Intake& intake : intakes)
    if (intake.is_by_place) element = named_like(element, intake.element);
  for (const Intake& intake : intakes) {
    if (!intake.is_own && intake.format != format_of(output) && intake.format != Format::npy)
      refuse(output,
             "the program has read it in another format than its name says, and all else that it "
             "holds would be lost. Write to another file");
    if (!intake.is_own && !has_fields(element, intake.fields)) refuse_to_lose(output, "columns");
    if (intake.part == Intake::Part::all) continue;
    if (!has_room_for(array, intake) || (intake.part == Intake::Part::chosen && !was_read_whole))
      refuse_to_lose(output, intake.format == Format::table ? "rows"
                             : intake.format == Format::raw ? "bytes"
                                                            : "elements");
  }
  return element;
}

TableForm form_to_keep(const Location& output, const Declared& array,
                       const std::optional<Location>& old, const Intakes& intakes) try {
  if (std::ranges::count(intakes, Format::table, &Intake::format) == 0 || !old || !open_old(*old))
    return {array, separator_for(output)};
  std::optional<TableLayout> layout = layout_of_old(*old, intakes);
  if (layout && array.element.field_names.empty() && !layout->header.empty() &&
      !was_read_in_order(*old, intakes))
    refuse(output,
           "the program read its columns by name, and this array has no names, so columns would be "
           "lost or exchanged. Write a record with all of them, or write to another file");
  // A resident job's writes are published at once, so the table may be this array's already.
  if (!layout) layout = layout_of_old(*old, {{.element = array.element}});
  const std::optional<TableForm> form =
      layout ? form_of_update(*old, *layout, array) : std::nullopt;
  if (!form) refuse_to_lose(output, "columns");
  return *form;
} catch (const Malformed& problem) {
  refuse(output, problem.what());
}

void expect_one_array_in_npz(const Location& output, const std::string& earlier) {
  if (earlier.empty() || earlier == output.name) return;
  refuse(output,
         fmt::format(
             "an .npz output is one sparse matrix, so `{}` would take the place of `{}`. Give each "
             "a file of its own, or write both to an .h5 file. If they are one array, give it one "
             "name in both places",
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
