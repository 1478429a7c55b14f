#include "base/files/hdf5/gate.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <map>
#include <sstream>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/elements.h"
#include "base/files/lender.h"
#include "base/files/sandbox.h"
#include "base/library_slots.h"

namespace tessel::files::hdf5_gate {
namespace {

namespace fs = std::filesystem;
using Authors = std::set<OtherUser>;  // Of a file, and of all that led to it.

struct Admitted {
  Authors authors;
  bool for_writing = false;
};
struct State {
  std::map<std::pair<dev_t, ino_t>, Admitted> admitted;
  std::map<std::string, Authors> opened;  // By the library's spelling of the path.
  std::set<fs::path> found;
  std::vector<std::string> searched;
  std::exception_ptr refusal;
  FileDescriptor
      stand_in;  // For a borrowed file: it has that one's name and size, and no contents.
};
State& state() {
  static State only;
  return only;
}

bool is_borrowed(const std::string& path) {
  return state().stand_in && state().stand_in.name() == path;
}

bool is_stand_in(int file) {
  struct stat own {};
  struct stat other {};
  return state().stand_in && fstat(file, &own) == 0 && fstat(state().stand_in.get(), &other) == 0 &&
         own.st_dev == other.st_dev && own.st_ino == other.st_ino;
}

fs::path normal(const fs::path& path) { return fs::absolute(path).lexically_normal(); }

[[noreturn]] void cannot_open(const std::string& path) {
  if (errno == EMFILE)  // The library keeps every source open.
    throw Malformed(
        "it is a virtual dataset of more files than may be open at once. Raise `ulimit -n`, or use "
        "more processes");
  if (errno == EACCES) throw Malformed("permission to open " + path + " was denied");
  throw_errno("cannot open " + path);
}

/// A file that has been found but not opened, since that alone can block or act on a device.
struct Target {
  FileDescriptor file;
  struct stat status;

  static std::optional<Target> find(const std::string& path, bool for_writing = false) {
    Target target{for_writing ? open_output(path, O_PATH) : open_input(path, O_PATH)};
    for (const int absent : {ENOENT, ENOTDIR, EACCES, ELOOP, ENAMETOOLONG})
      if (!target.file && errno == absent) return std::nullopt;
    if (!target.file || fstat(target.file.get(), &target.status) < 0) cannot_open(path);
    if (!S_ISREG(target.status.st_mode))
      throw Malformed(fmt::format(
          "expected {} to be a regular file, but found a directory, pipe or device", path));
    return target;
  }

  std::pair<dev_t, ino_t> identity() const { return {status.st_dev, status.st_ino}; }

  Admitted& admit() const {
    state().found.insert(normal(file.name()));
    Admitted& entry = state().admitted[identity()];
    for (OtherUser& author : other_authors_of(file)) entry.authors.insert(std::move(author));
    return entry;
  }
};

/// Negative if there is no such file.
int open_admitted(const std::string& path, int flags) {
  if (is_borrowed(path)) return dup(state().stand_in.get());
  const std::optional<Target> target = Target::find(path);
  if (!target && !state().found.contains(normal(path))) return -1;
  if (!target) throw WorldError(path + " was removed while it was in use");
  const auto admitted = state().admitted.find(target->identity());
  if (admitted == state().admitted.end() ||
      ((flags & O_ACCMODE) != O_RDONLY && !admitted->second.for_writing))
    throw Malformed(fmt::format("it leads to {}, which is not the file that was expected", path));
  state().opened[path].insert(admitted->second.authors.begin(), admitted->second.authors.end());
  const int number =
      open(path_to(target->file).c_str(), (flags & ~(O_CREAT | O_EXCL)) | O_NONBLOCK);
  if (number < 0) cannot_open(path);
  return number;
}

int open_for_library(const char* path, int flags, ...) {
  try {
    if (const int number = open_admitted(path, flags); number >= 0) return number;
  } catch (const std::exception&) {
    note_refusal();
  }
  errno = ENOENT;
  return -1;
}

/// The library takes a source that it fails to read for one that is missing.
ssize_t read_for_library(int file, void* into, std::size_t bytes, off_t offset) {
  if (is_stand_in(file)) {
    const std::string lent =
        Sandbox::ask_parent(encoding::encode(Runs{offset, std::int64_t(bytes)}));
    return ssize_t(lent.copy(static_cast<char*>(into), bytes));
  }
  const ssize_t done = TEMP_FAILURE_RETRY(pread(file, into, bytes, offset));
  if (done >= 0 || errno == EINVAL) return done;  // That comes of a damaged address.
  try {
    throw_errno("cannot read an HDF5 file");
  } catch (const WorldError&) {
    note_refusal();
  }
  errno = EIO;
  return -1;
}

/// It tells of this failure without its cause, so the file would be blamed.
int examine_for_library(const char* path, struct stat* status) {
  if (is_borrowed(path)) return fstat(state().stand_in.get(), status);
  try {
    if (const auto found = status_if_present(path, LastLink::kept)) return *status = *found, 0;
  } catch (const WorldError&) {
    note_refusal();
  }
  return -1;
}

/// The library's clock stands at zero, so that an output's bytes do not depend on when it was
/// written. No setting keeps it from dating the groups that a user's file has already.
int time_of_day_for_library(timeval* now, void*) {
  *now = {};
  return 0;
}
time_t time_for_library(time_t* now) {
  if (now) *now = 0;
  return 0;
}

/// The value of a variable of the library's, in which a leading ${ORIGIN} is the file's directory.
std::string prefix_from(const char* variable, const fs::path& directory) {
  constexpr std::string_view kOrigin = "${ORIGIN}";
  const char* value = std::getenv(variable);
  std::string prefix = value ? value : "";
  if (prefix.starts_with(kOrigin)) prefix.replace(0, kOrigin.size(), directory / "");
  return prefix;
}

/// Where the library looks, in its order: see its manual on H5Lcreate_external and H5Pset_virtual.
std::vector<fs::path> places_of(Naming naming, const fs::path& name, const fs::path& named_by) {
  const fs::path directory = named_by.parent_path();
  if (naming == Naming::storage) return {prefix_from("HDF5_EXTFILE_PREFIX", directory) / name};
  std::vector<fs::path> places;
  if (name.is_absolute()) places.push_back(name);
  const fs::path relative = name.is_absolute() ? name.filename() : name;
  const char* variable = naming == Naming::link ? "HDF5_EXT_PREFIX" : "HDF5_VDS_PREFIX";
  std::istringstream prefixes(std::getenv(variable) ? std::getenv(variable) : "");
  for (std::string prefix; std::getline(prefixes, prefix, ':');)
    places.push_back(prefix / relative);
  if (const fs::path prefix = prefix_from(variable, fs::absolute(named_by).parent_path());
      naming == Naming::source && !prefix.empty())
    places.push_back(prefix / relative);
  places.insert(places.end(), {directory / relative, relative});
  std::error_code error;
  if (fs::is_symlink(named_by, error))
    places.push_back(fs::canonical(named_by, error).parent_path() / relative);
  return places;
}

/// Makes a loaded library call `replacement` where it would call one of `names`. Returns whether it
/// has any such call.
bool redirect(void* library, const std::set<std::string_view>& names, void* replacement) {
  bool has_any = false;
  for (const LibrarySlot& slot : slots_of(map_of(library))) {
    if (!names.contains(slot.name)) continue;
    if (!slot.redirect(replacement)) return false;
    has_any = true;
  }
  return has_any;
}

}  // namespace

void install(void* library) {
  redirect(library, {"pread", "pread64"}, reinterpret_cast<void*>(read_for_library));
  redirect(library, {"lstat", "lstat64"}, reinterpret_cast<void*>(examine_for_library));
  redirect(library, {"gettimeofday"}, reinterpret_cast<void*>(time_of_day_for_library));
  redirect(library, {"time"}, reinterpret_cast<void*>(time_for_library));
  if (!redirect(library, {"open", "open64", "__open_2", "__open64_2"},
                reinterpret_cast<void*>(open_for_library)))
    throw Malformed("this build of the HDF5 library cannot be kept from opening other files");
}

void borrow(const std::string& path, std::int64_t bytes) {
  state().stand_in = FileDescriptor(memfd_create("input", MFD_CLOEXEC), path);
  if (!state().stand_in) cannot_open(path);
  state().stand_in.resize(bytes);
}

void admit(const std::string& path, bool for_writing) {
  if (is_borrowed(path)) return;
  const std::optional<Target> target = Target::find(path, for_writing);
  if (!target && for_writing) throw WorldError(path + " was removed while it was in use");
  if (!target) throw Malformed("expected a file, but found none");
  target->admit().for_writing |= for_writing;
}

std::optional<Found> follow(Naming naming, const std::string& name, const std::string& named_by) {
  if (state().stand_in) return std::nullopt;
  const Authors authors = state().opened.at(named_by);
  const std::vector<fs::path> places = places_of(naming, name, named_by);
  state().searched.insert(state().searched.end(), places.begin(), places.end());
  for (const fs::path& path : places) {
    const std::optional<Target> target = Target::find(path);
    if (!target) continue;
    for (const OtherUser& author : authors)
      if (!can_read(author, target->file))
        throw Malformed(fmt::format(
            "it leads to {}, which a user who may have written {} has no right to read. If you "
            "trust that file, use a copy of it that only you can write",
            path.string(), named_by));
    target->admit().authors.insert(authors.begin(), authors.end());
    return Found{path, target->status.st_size};
  }
  return std::nullopt;
}

std::vector<std::string>& places_searched() { return state().searched; }

void note_refusal() {
  if (!state().refusal) state().refusal = std::current_exception();
}

void throw_if_refused() {
  if (state().refusal) std::rethrow_exception(std::exchange(state().refusal, nullptr));
}

}  // namespace tessel::files::hdf5_gate
