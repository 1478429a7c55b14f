// `decode_matlab` of matlab.h.
#include <fmt/core.h>
#include <matio.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "base/files/formats/matlab.h"
#include "base/files/sandbox.h"
#include "base/rounding.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

/// matio goes on after most damage, and only logs it.
std::string& first_complaint() {
  static std::string text;
  return text;
}
void note_complaint(int level, char* text) {
  if (level <= (MATIO_LOG_LEVEL_CRITICAL) && first_complaint().empty()) first_complaint() = text;
}

[[noreturn]] void refuse_damage() {
  throw Malformed("expected a whole MATLAB file, but found it truncated or damaged" +
                  (first_complaint().empty() ? "" : ": " + first_complaint()));
}

void expect_whole_stream(const FileDescriptor& file, std::int64_t at, std::int64_t end) {
  z_stream stream{};
  inflateInit(&stream);
  std::vector<Bytef> in, out(256 << 10);
  int state = Z_OK;
  while (state == Z_OK) {
    if (stream.avail_in == 0) {
      in.resize(std::min<std::int64_t>(end - at, 256 << 10));
      file.read_at(std::exchange(at, at + std::ssize(in)), std::as_writable_bytes(std::span(in)));
      stream.next_in = in.data();
      stream.avail_in = in.size();
    }
    stream.next_out = out.data();
    stream.avail_out = out.size();
    state = inflate(&stream, Z_NO_FLUSH);
  }
  inflateEnd(&stream);
  if (state != Z_STREAM_END) refuse_damage();
  Sandbox::note_progress();
}

/// matio makes zeros of what a file lacks, reads as many numbers as a variable's shape says however
/// many it has, and stops short of a compressed variable's checksum. So this goes through the
/// file's elements first. Each is a type, a length and so many bytes, which in a variable are
/// elements too.
class Elements {
 public:
  explicit Elements(const FileDescriptor& file) : file_(file) {
    file.read_at(126, std::as_writable_bytes(std::span(&order_, 1)));
  }

  void expect_whole(std::size_t variable, Need need) const {
    Part part{.end = 128};
    for (std::size_t i = 0; i <= variable; ++i) part = part_at(part.end, file_.size());
    if (part.type == MAT_T_MATRIX) expect_sound(part);
    if (part.type == MAT_T_COMPRESSED && need == Need::values)
      expect_whole_stream(file_, part.begin, part.end);
  }

 private:
  struct Part {
    std::uint32_t type = 0;
    std::int64_t begin = 0, end = 0, next = 0;
  };

  std::uint32_t word_at(std::int64_t at) const {
    std::uint32_t word = 0;
    file_.read_at(at, std::as_writable_bytes(std::span(&word, 1)));
    return order_ == 'M' ? __builtin_bswap32(word) : word;
  }

  /// Up to four bytes may share eight with their type and length.
  Part part_at(std::int64_t at, std::int64_t limit) const {
    if (at + 8 > limit) refuse_damage();
    const std::uint32_t first = word_at(at), few = first >> 16;
    if (few > 4) refuse_damage();
    if (few > 0) return {first & 0xffff, at + 4, at + 4 + few, at + 8};
    const std::int64_t bytes = word_at(at + 4);
    if (at + 8 + bytes > limit) refuse_damage();
    return {first, at + 8, at + 8 + bytes, at + 8 + std::int64_t(round_up(bytes, 8))};
  }

  void expect_sound(const Part& variable) const {
    TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_SizeOf);
    if (variable.begin == variable.end) return;
    const auto after = [&](const Part& part) { return part_at(part.next, variable.end); };
    const Part flags = part_at(variable.begin, variable.end), extents = after(flags);
    const std::uint32_t kind = word_at(flags.begin) & 0xff;
    const bool is_dense = kind >= MAT_C_DOUBLE && kind <= MAT_C_UINT64;
    if (!is_dense && kind != MAT_C_SPARSE && kind != MAT_C_STRUCT) return;
    Shape shape;
    for (std::int64_t at = extents.begin; at + 4 <= extents.end; at += 4)
      shape.push_back(word_at(at));
    int lists = 0;
    for (Part part = after(extents); part.next < variable.end; ++lists) {
      part = after(part);
      if (kind == MAT_C_STRUCT) {
        if (part.type == MAT_T_MATRIX) expect_sound(part);
        continue;
      }
      const auto bytes =
          std::int64_t(part.type <= MAT_T_UINT64 ? Mat_SizeOf(matio_types(part.type)) : 0);
      if (bytes == 0 || (is_dense && volume(Shape{volume(shape), bytes}) != part.end - part.begin))
        refuse_damage();
    }
    const int parts = (word_at(flags.begin) & MAT_F_COMPLEX) != 0 ? 2 : 1;
    if (kind != MAT_C_STRUCT && lists != (is_dense ? 0 : 2) + parts && volume(shape) > 0)
      refuse_damage();
  }

  const FileDescriptor& file_;
  char order_ = 0;
};

Number number_of(const matvar_t& variable) {
  constexpr std::pair<matio_types, Number> kNumbers[] = {
      {MAT_T_DOUBLE, {Kind::real, 8}},    {MAT_T_SINGLE, {Kind::real, 4}},
      {MAT_T_INT8, {Kind::integer, 1}},   {MAT_T_INT16, {Kind::integer, 2}},
      {MAT_T_INT32, {Kind::integer, 4}},  {MAT_T_INT64, {Kind::integer, 8}},
      {MAT_T_UINT8, {Kind::natural, 1}},  {MAT_T_UINT16, {Kind::natural, 2}},
      {MAT_T_UINT32, {Kind::natural, 4}}, {MAT_T_UINT64, {Kind::natural, 8}}};
  for (const auto& [type, number] : kNumbers)
    if (type == variable.data_type)
      return variable.isLogical && number.bytes == 1 ? Number{Kind::boolean, 1} : number;
  refuse_damage();
}

Decoded vector_of(Number number, const void* data, std::int64_t count) {
  if (count > 0 && !data) refuse_damage();
  const auto* bytes = static_cast<const char*>(data);
  return {{count}, Element::of(number), true, {bytes, bytes + count * number.bytes}};
}

/// The parts of complex numbers lie apart, and may be stored as integers.
Decoded values_of(const matvar_t& variable, const void* data, std::int64_t count) {
  const Number number = number_of(variable);
  if (!variable.isComplex || count == 0) return vector_of(number, data, count);
  const auto& parts = *static_cast<const mat_complex_split_t*>(data);
  std::vector<double> pairs;
  for (std::int64_t i = 0; i < count; ++i)
    for (const void* part : {parts.Re, parts.Im})
      pairs.push_back(
          double(load_real(number, static_cast<const std::byte*>(part) + i * number.bytes)));
  return vector_of({Kind::complex, 16}, pairs.data(), count);
}

bool is_numeric(const matvar_t& variable) {
  return variable.class_type >= MAT_C_DOUBLE && variable.class_type <= MAT_C_UINT64;
}

std::vector<Decoded> arrays_of(const matvar_t& variable, const std::string& name) {
  const Shape shape(variable.dims, variable.dims + variable.rank);
  std::vector<Decoded> arrays;
  if (variable.class_type == MAT_C_SPARSE) {
    if (!variable.data || shape.size() != 2) refuse_damage();
    const auto& matrix = *static_cast<const mat_sparse_t*>(variable.data);
    if (matrix.njc != shape[1] + 1) refuse_damage();
    arrays.push_back(values_of(variable, matrix.data, matrix.ndata));
    arrays.push_back(vector_of({Kind::natural, 4}, matrix.ir, matrix.nir));
    arrays.push_back(vector_of({Kind::natural, 4}, matrix.jc, matrix.njc));
    arrays.push_back({{shape[0], 0}, Element::of({})});
    return arrays;
  }
  if (!is_numeric(variable)) refuse_matlab_class(name, variable.class_type == MAT_C_STRUCT);
  if (variable.nbytes / number_of(variable).bytes < std::size_t(volume(shape))) refuse_damage();
  arrays.push_back(values_of(variable, variable.data, volume(shape)));
  arrays[0].shape = shape;
  return arrays;
}

/// As `arrays_of`, from the header alone: an array without its values, or a matrix without entries.
/// Empty if it is neither, or is larger than a sound file of that size could inflate to.
std::vector<Decoded> outline_of(const matvar_t& header, std::int64_t file_bytes) {
  constexpr std::int64_t kBestRatio = 1032;
  if (!header.dims) return {};
  const Shape shape(header.dims, header.dims + header.rank);
  if (header.class_type == MAT_C_SPARSE && shape.size() == 2 && shape[1] <= file_bytes) {
    const Decoded none{{0}, Element::of({})};
    return {none,
            none,
            {{shape[1] + 1}, Element::of({Kind::natural, 1}), true, std::string(shape[1] + 1, 0)},
            {{shape[0], 0}, Element::of({})}};
  }
  if (!is_numeric(header) || volume(shape) > kBestRatio * file_bytes) return {};
  return {{shape, Element::of({})}};
}

}  // namespace

std::vector<Decoded> decode_matlab(const FileDescriptor& file, const Location& location,
                                   Need need) {
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_LogInitFunc);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_Open);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_GetVersion);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_VarReadNextInfo);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_VarReadNext);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_Rewind);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_VarGetStructFieldByName);
  TESSEL_LOAD(TESSEL_MATIO_SONAME, Mat_VarFree);
  Mat_LogInitFunc("tessel", note_complaint);
  std::string order(2, 0);  // Version 4 has no such mark.
  if (file.size() >= 128) file.read_at(126, std::as_writable_bytes(std::span(order)));
  if (order != "IM" && order != "MI") expect_whole_matlab_4(file);
  mat_t* const opened = Mat_Open(path_to(file).c_str(), MAT_ACC_RDONLY);
  if (!opened) refuse_damage();
  std::vector<std::string> names;
  std::vector<const matvar_t*> headers;
  while (const matvar_t* next = Mat_VarReadNextInfo(opened)) {
    names.emplace_back(next->name ? next->name : "");
    headers.push_back(next);
  }
  if (!first_complaint().empty()) refuse_damage();

  std::istringstream steps(location.dataset);
  Location outermost = location;
  std::getline(steps, outermost.dataset, '.');
  // A variable that was appended again takes the place of the first, as in MATLAB's `load`.
  std::vector<std::string> distinct;
  std::set<std::string> seen;
  std::ranges::copy_if(names, std::back_inserter(distinct),
                       [&](const std::string& each) { return seen.insert(each).second; });
  // matio then also looks for the values in the wrong place, and gives zeros. MATLAB itself leaves
  // only a last variable without a name, which holds what its objects need.
  const auto is_garbled = [](const std::string& each) {
    return static_cast<unsigned char>(each[0]) < ' ';
  };
  if (!names.empty() && is_garbled(names[0]) &&
      (outermost.meant_dataset().empty() || !seen.contains(outermost.meant_dataset())))
    throw Malformed(
        "matio cannot read its variable's name. Load it in MATLAB or SciPy, and save it again");
  std::string name = choose_dataset(outermost, distinct);
  const std::size_t place = names.rend() - std::find(names.rbegin(), names.rend(), name) - 1;
  const bool is_version_5 = Mat_GetVersion(opened) == MAT_FT_MAT5;
  if (is_version_5) Elements(file).expect_whole(place, need);
  // In version 4 a sparse matrix's header has the shape of its list of entries.
  if (need == Need::shape && is_version_5 && steps.eof())
    if (auto outline = outline_of(*headers.at(place), file.size()); !outline.empty())
      return outline;
  if (!is_version_5 && steps.eof())
    if (auto matrix = decode_matlab_4_matrix(file, place); !matrix.empty()) return matrix;
  Mat_Rewind(opened);
  for (std::size_t i = 0; i < place; ++i) Mat_VarFree(Mat_VarReadNextInfo(opened));
  const std::unique_ptr<matvar_t, void (*)(matvar_t*)> whole(Mat_VarReadNext(opened), Mat_VarFree);
  if (!whole || !first_complaint().empty()) refuse_damage();

  matvar_t* variable = whole.get();
  for (std::string field; std::getline(steps, field, '.'); name += "." + field) {
    const bool is_one_struct = variable->class_type == MAT_C_STRUCT &&
                               volume(Shape(variable->dims, variable->dims + variable->rank)) == 1;
    variable = is_one_struct ? Mat_VarGetStructFieldByName(variable, field.c_str(), 0) : nullptr;
    if (!variable)
      throw Malformed(fmt::format("expected `{}` to be one struct with a field `{}`", name, field));
  }
  return arrays_of(*variable, name);
}

}  // namespace tessel::files
