// `decode_matlab` of matlab.h.
#include <fmt/core.h>
#include <matio.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "base/files/matlab.h"
#include "base/files/sandbox.h"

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

/// matio makes zeros of what a file lacks, and stops short of a compressed variable's checksum.
/// After its header, a file of version 5 has a type, a length and so many bytes for each variable.
void expect_whole(const FileDescriptor& file, std::size_t variable) {
  char order = 0;
  file.read_at(126, std::as_writable_bytes(std::span(&order, 1)));
  std::int64_t at = 128;
  for (std::size_t i = 0; i <= variable; ++i) {
    std::array<std::uint32_t, 2> tag{};
    if (at + std::int64_t(sizeof tag) > file.size()) refuse_damage();
    file.read_at(at, std::as_writable_bytes(std::span(tag)));
    for (std::uint32_t& word : tag) word = order == 'M' ? __builtin_bswap32(word) : word;
    at += std::int64_t(sizeof tag) + tag[1];
    if (at > file.size()) refuse_damage();
    if (i == variable && tag[0] == MAT_T_COMPRESSED) expect_whole_stream(file, at - tag[1], at);
  }
}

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
  std::string name = choose_dataset(outermost, distinct);
  // matio then also looks for the values in the wrong place, and gives zeros.
  if (name.empty())
    throw Malformed(
        "matio cannot read its variable's name. Load it in MATLAB or SciPy, and save it again");
  const std::size_t place = names.rend() - std::find(names.rbegin(), names.rend(), name) - 1;
  const bool is_version_5 = Mat_GetVersion(opened) == MAT_FT_MAT5;
  // In version 4 a sparse matrix's header has the shape of its list of entries.
  if (need == Need::shape && is_version_5 && steps.eof())
    if (auto outline = outline_of(*headers.at(place), file.size()); !outline.empty())
      return outline;
  if (is_version_5) expect_whole(file, place);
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
