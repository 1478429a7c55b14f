#include "base/files/publishing/old_pieces.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <regex>
#include <set>

#include "base/files/audience.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// A stranger's file may be made to attack the library, and the user has not asked to read it. So
/// it is only searched, and no further than a copy of an output in pieces would reach.
void add_names_in_bytes(const std::string& path, const fs::path& pieces,
                        std::set<std::string>& names) {
  constexpr std::int64_t kMostBytes = 16 << 20, kLongestName = 64;
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  std::string bytes(std::min(file.size(), kMostBytes), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(bytes)));
  const std::string folder = ".pieces/" + pieces.filename().string() + "/";
  for (std::size_t at = 0; (at = bytes.find(folder, at)) != bytes.npos;)
    names.insert(bytes.substr(at += folder.size(), kLongestName).c_str());
}

/// The signature may follow a user block, whose size is a power of two.
bool starts_as_hdf5(const std::string& path) {
  constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
  constexpr std::int64_t kLargestBlock = 64 << 10;
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  std::string bytes(kSignature.size(), '\0');
  const std::int64_t last = std::min(kLargestBlock, file.size() - std::ssize(bytes));
  for (std::int64_t at = 0; at <= last; at = at == 0 ? 512 : 2 * at) {
    file.read_at(at, std::as_writable_bytes(std::span(bytes)));
    if (bytes == kSignature) return true;
  }
  return false;
}

/// The pieces that are still named: in the output, perhaps by a dataset that the user renamed to
/// keep it, or in a copy beside it.
std::set<std::string> pieces_in_use(const std::string& target, const fs::path& pieces) {
  const std::string own_name = file_name_of(target);
  std::vector<std::string> files{target};
  std::set<std::string> names;
  for (const fs::path& path : all_paths_in(directory_of(target))) {
    const std::string name = path.filename();
    const bool is_tessels = name.starts_with(".") && name.find(".partial-") != name.npos;
    // An ending such as `.dat` tells no more than an unknown one.
    const Format format = has_known_ending(name) ? format_of({name}) : Format::raw;
    const bool is_named_as_copy = name.find(own_name) != name.npos || format == Format::hdf5;
    if ((!is_named_as_copy && format != Format::raw) || is_tessels || name == own_name) continue;
    const std::optional<struct stat> status = status_if_present(path, LastLink::kept);
    if (!status || !S_ISREG(status->st_mode) ||
        (access(path.c_str(), R_OK) < 0 && is_absence(errno)))
      continue;
    if (!is_named_as_copy && !starts_as_hdf5(path)) continue;
    if (is_strangers(path, *status))
      add_names_in_bytes(path, pieces, names);
    else
      files.push_back(path);
  }
  for (const std::string& source : pieces_named_in(files))
    if (fs::path(source).parent_path().string().ends_with(pieces.string()))
      names.insert(fs::path(source).filename());
  return names;
}

/// Of a piece. That of an index is that of the pieces which it names.
std::int64_t revision_of(const std::string& name) {
  static const std::regex kName(R"(\d+-[0-9a-f]{16}-(\d{1,18})\.h5)");
  std::smatch parts;
  return std::regex_match(name, parts, kName) ? std::stoll(parts[1]) : 0;
}

}  // namespace

fs::path folder_of_pieces(const std::string& target, const std::string& dataset) {
  // A dataset's slashes must not make one folder hold another's.
  std::string name;
  for (const char letter : dataset)
    name += std::isalnum(static_cast<unsigned char>(letter)) || letter == '_'
                ? std::string(1, letter)
                : fmt::format("-{:02x}", std::uint8_t(letter));
  return fs::path(file_name_of(target) + ".pieces") / name;
}

std::string name_of_piece(int tile, std::uint64_t hash, std::int64_t revision) {
  return fmt::format("{}-{:016x}{}.h5", tile, hash, revision ? fmt::format("-{}", revision) : "");
}

void remove_unused_pieces(const std::string& target, const std::string& dataset,
                          std::optional<std::int64_t> latest) {
  // Whatever else is there is the user's.
  static const std::regex kWhole(R"((\d+|index)-[0-9a-f]{16}(-\d+)?\.h5)");
  static const std::regex kDraft(R"(\.(\d+|index)-[0-9a-f]{16}(-\d+)?\.h5\.partial-.*)");
  const fs::path pieces = folder_of_pieces(target, dataset);
  const FileDescriptor directory = open_output(directory_of(target), O_PATH | O_DIRECTORY);
  const std::optional<OwnFolder> folder =
      directory ? OwnFolder::find(real_path(directory) / pieces) : std::nullopt;
  if (!folder) return;

  std::vector<std::string> names = folder->names(), indexes;
  std::set<std::string> in_use = pieces_in_use(target, pieces);
  for (const std::string& name : names)
    if (name.starts_with(kIndexPrefix) && in_use.contains(name))
      indexes.push_back(folder->path(name));
  if (!indexes.empty())
    for (const std::string& name : pieces_named_in(indexes)) in_use.insert(name);

  for (const std::string& name : names) {
    if (in_use.contains(name)) continue;
    bool is_old = std::regex_match(name, kWhole) || (!latest && std::regex_match(name, kDraft));
    if (is_old && latest) {
      const std::vector<std::string> shown = name.starts_with(kIndexPrefix)
                                                 ? pieces_named_in({folder->path(name)})
                                                 : std::vector{name};
      for (const std::string& piece : shown) is_old &= revision_of(piece) <= *latest;
    }
    if (is_old) unlinkat(folder->descriptor().get(), name.c_str(), 0);
  }
}

}  // namespace tessel::files
