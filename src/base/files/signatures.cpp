#include "base/files/signatures.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/audience.h"
#include "base/files/elements.h"
#include "base/files/formats/gzip.h"
#include "base/files/formats/matlab.h"
#include "base/files/formats/miniseed.h"
#include "base/files/formats/raw.h"
#include "base/files/formats/sac.h"
#include "base/files/held_file.h"
#include "base/own_folder.h"
#include "base/text.h"

namespace tessel::files {
namespace {

constexpr std::string_view kHdf5 = "\x89HDF\r\n\x1a\n";
constexpr std::pair<std::string_view, Format> kSignatures[] = {
    {"\x93NUMPY", Format::npy},  {"PK\3\4", Format::npz},
    {kHdf5, Format::hdf5},       {"%%MatrixMarket", Format::matrix_market},
    {"CDF\1", Format::netcdf_3}, {"CDF\2", Format::netcdf_3},
    {"CDF\5", Format::netcdf_3}};

std::string bytes_at(const InputFile& file, std::int64_t offset, std::int64_t most) {
  std::string bytes(std::min(most, file.size() - offset), '\0');
  file.read_at(offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

bool is_text(std::string_view head) {
  return std::ranges::none_of(head, [](unsigned char c) { return c < ' ' && !std::isspace(c); });
}

/// Raw numbers may begin with any four bytes, and whoever skips a header knows that it is there.
bool is_meant_as_raw(const Location& location, std::string_view signature) try {
  if (!has_known_ending(location.path) || format_of(location) != Format::raw) return false;
  return RawLayout(location.dataset).skipped > 0 || signature.size() <= 4;
} catch (const Malformed&) {
  return false;  // What follows the colon is no layout.
}

std::optional<InputFile> open_if_regular(const Location& location) {
  if (location.loan) return InputFile(location.loan);
  if (location.held) return location.held->open();
  struct stat status;
  if (stat(location.path.c_str(), &status) < 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  FileDescriptor file = open_input(location.path, O_RDONLY | O_NONBLOCK);
  if (!file) return std::nullopt;
  return file;
}

std::optional<Format> format_by_contents(const Location& location) try {
  const std::optional<InputFile> opened = open_if_regular(location);
  if (!opened) return std::nullopt;
  const InputFile& file = *opened;
  const std::optional<Format> named = input_format_by_ending(location.path);
  const bool is_compressed = is_gzip(file) && !is_meant_as_raw(location, "gz") &&
                             !(named == Format::seismic_unix && gzip_head(file, 1).empty());
  constexpr int kHeadBytes = 512;
  const std::string head =
      is_compressed ? gzip_head(file, kHeadBytes) : bytes_at(file, 0, kHeadBytes);
  std::optional<Format> found;
  for (const auto& [signature, format] : kSignatures)
    if (without_byte_order_mark(head).starts_with(signature))
      found = is_meant_as_raw(location, signature) ? Format::raw : format;
  const bool may_be_table = !named || (named == Format::raw && !is_meant_as_raw(location, ""));
  if (is_compressed) {
    if (!found && (named == Format::table || is_text(head))) found = Format::table;
    if (found == Format::table || found == Format::matrix_market || found == Format::npy ||
        found == Format::netcdf_3)
      return found;
    throw UserError(
        location.path +
        ": only tables, Matrix Market, .npy and NetCDF-3 are read through gzip. Run gunzip on it");
  }
  if (found) return found;
  if (named == Format::matlab && !head.empty() && is_text(head))
    return Format::table;  // `save -ascii`
  if (named == Format::raw && !may_be_table) return named;
  if (named == Format::hdf5 && head.starts_with("MATLAB 7.3")) return named;  // It is both.
  if (starts_as_matlab(head)) return Format::matlab;
  if (is_sac(head, file.size())) return Format::sac;
  // A format without a mark may begin like a record by chance, but not with its six digits.
  const bool is_unmarked =
      named == Format::segy || named == Format::seismic_unix || named == Format::matlab;
  if (starts_as_miniseed(head) && (!is_unmarked || head.find_first_not_of("0123456789") == 6))
    return Format::miniseed;
  if (!may_be_table) return named;
  // HDF5 may follow a user block. Its size is a power of two.
  for (std::int64_t block = 512; block < file.size(); block *= 2)
    if (bytes_at(file, block, kHdf5.size()) == kHdf5) return Format::hdf5;
  return !head.empty() && is_text(head) ? Format::table : named;
} catch (const Untrusted&) {
  return std::nullopt;
}

}  // namespace

Format format_of_input(const Location& location) {
  if (location.memory < 0)
    if (const std::optional<Format> format = format_by_contents(location)) return *format;
  if (const std::optional<Format> format = input_format_by_ending(location.path)) return *format;
  return format_of(location);
}

}  // namespace tessel::files
