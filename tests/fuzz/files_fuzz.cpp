// Any bytes, as a file of any format that Tessel parses, give either an array or a UserError.
// The first three bytes pick the format, the declaration and what follows the path's colon.
// files_seeds.py makes a corpus.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/formats/zip_archive.h"
#include "base/files/reader.h"

namespace tessel::files {
namespace {

void read_all_ways(const Location& location, Declared array) {
  for (std::size_t d = 0; d < array.shape.size(); ++d) array.shape[d] = measure(location, array, d);
  Reader reader(location, array);
  const std::int64_t count = volume(array.shape);
  if (!reader.listed_entries() && count > 1 << 20) return;
  for (int part : {1, 0, 2}) {
    checksum_share(location, {part, 3});
    reader.read_entries({part, 3}, [&](const Entries& entries) {
      for (std::size_t i = 0; i < entries.size(); ++i)
        if (std::uint64_t(entries.rows[i]) >= std::uint64_t(array.rows()) ||
            std::uint64_t(entries.columns[i]) >= std::uint64_t(array.columns()))
          __builtin_trap();
    });
  }
  if (count > 1 << 16) return;
  Bytes elements((count - count / 3) * size_of(array.element));
  Reader(location, array).read_run(count / 3, count - count / 3, elements.data());
}

/// A changed archive would seldom get past its checksums, so this makes a sound one of the bytes,
/// cut into members wherever a .npy file starts.
void write_members(const std::string& path, std::string_view bytes) {
  std::vector<ZipMember> members;
  for (const std::string name : {"format", "shape", "data", "indices", "indptr", "row", "col"}) {
    const std::string_view text = bytes.substr(0, bytes.find("\x93NUMPY", 1));
    if (!text.empty()) members.push_back({name + ".npy", std::string(text)});
    bytes.remove_prefix(text.size());
  }
  write_archive(path, members, "");
}

Type record() {
  Type type = Type::tuple({Type::integer(), {Type::Kind::f32}});
  type.field_names = {"a", "b"};
  return type;
}

void fuzz(std::span<const std::uint8_t> bytes) {
  static const char* const kEndings[] = {".npy", ".npz", ".mtx", ".sgy", ".npz",
                                         ".nc",  ".csv", ".su",  ".gz",  ".sac"};
  static const char* const kChoices[] = {"",
                                         "a",
                                         "headers",
                                         "delta",
                                         "sx",
                                         "x,stored",
                                         "iline=9,xline=21",
                                         "name=x*",
                                         "b,row_names=skip,decimal=comma",
                                         "empty_rows=nan,comments=none,totals=none",
                                         "header=numbers,empty_rows=skip"};
  static const Type kTypes[] = {{Type::Kind::c128},
                                {Type::Kind::i32},
                                Type::small(Type::real(), 2),
                                Type::tuple({Type::integer(), {Type::Kind::f32}}),
                                record()};
  const std::string path = std::filesystem::temp_directory_path() /
                           ("files-fuzz-" + std::to_string(getpid()) + kEndings[bytes[0] % 10]);
  const std::string_view contents(reinterpret_cast<const char*>(bytes.data()) + 3,
                                  bytes.size() - 3);
  if (bytes[0] % 10 == 4)
    write_members(path, contents);
  else
    FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC).write(contents);
  try {
    read_all_ways({path, kChoices[bytes[2] % std::size(kChoices)]},
                  {"x", kTypes[bytes[1] / 4 % 5], Shape(bytes[1] % 4)});
  } catch (const UserError&) {
  }
  unlink(path.c_str());
}

}  // namespace
}  // namespace tessel::files

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size >= 3) tessel::files::fuzz({data, size});
  return 0;
}
