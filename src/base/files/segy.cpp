#include "base/files/segy.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <segyio/segy.h>

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/files/segy_headers.h"
#include "base/files/strided.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Segy = std::unique_ptr<segy_file, decltype(&segy_close)>;

constexpr std::int64_t kHeaderBytes = SEGY_TEXT_HEADER_SIZE + SEGY_BINARY_HEADER_SIZE;
constexpr int kSampleInterval = 4000;  // Microseconds. An array has none, but viewers need one.

Segy open_with_segyio(const std::string& path, const char* mode) {
  Segy segy(segy_open(path.c_str(), mode), segy_close);
  if (!segy) throw_errno("cannot open " + path);
  return segy;
}

Number sample_type(int format, bool big_endian) {
  static const std::map<int, Number> kFormats = {
      {1, {Kind::ibm_real, 4}}, {2, {Kind::integer, 4}},  {3, {Kind::integer, 2}},
      {5, {Kind::real, 4}},     {6, {Kind::real, 8}},     {8, {Kind::integer, 1}},
      {9, {Kind::integer, 8}},  {10, {Kind::natural, 4}}, {11, {Kind::natural, 2}},
      {12, {Kind::natural, 8}}, {16, {Kind::natural, 1}}};
  if (!kFormats.contains(format))
    throw Malformed(fmt::format("expected a SEG-Y sample format, but found the code {}", format));
  return {kFormats.at(format).kind, kFormats.at(format).bytes, big_endian};
}

/// (lines, traces in a line, offsets), or nothing if the traces are not a regular cube.
Shape geometry(segy_file* segy, int traces, long start, int trace_bytes) {
  int sorting = 0, offsets = 0, inlines = 0, crosslines = 0;
  if (segy_sorting(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, SEGY_TR_OFFSET, &sorting, start,
                   trace_bytes) ||
      segy_offsets(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, traces, &offsets, start, trace_bytes) ||
      segy_lines_count(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, sorting, offsets, &inlines,
                       &crosslines, start, trace_bytes))
    return {};
  // A single line is sorted both ways, so it keeps the usual order.
  if (sorting == SEGY_CROSSLINE_SORTING && inlines > 1 && crosslines > 1)
    std::swap(inlines, crosslines);
  const Shape cube{inlines, crosslines, offsets};
  return volume(cube) == traces ? cube : Shape{};
}

}  // namespace

std::unique_ptr<DenseSource> open_segy(FileDescriptor file, std::size_t rank,
                                       const std::string& trace_field) {
  rank += !trace_field.empty();  // As if it had samples.
  const Segy segy = open_with_segyio(file.name(), "rb");
  char header[SEGY_BINARY_HEADER_SIZE];
  if (file.size() < kHeaderBytes || segy_binheader(segy.get(), header))
    throw Malformed(
        fmt::format("it is truncated: expected {} bytes of SEG-Y headers, but found only {}",
                    kHeaderBytes, file.size()));
  const bool big_endian = (segy_format(header) & 0xff) != 0;  // Every code is below 256.
  if (!big_endian) {
    segy_set_format(segy.get(), int(SEGY_LSB) | SEGY_IEEE_FLOAT_4_BYTE);
    segy_binheader(segy.get(), header);
  }
  const Number sample = sample_type(segy_format(header), big_endian);
  const int samples = segy_samples(header) & 0xffff, trace_bytes = samples * sample.bytes;
  const std::int64_t start = segy_trace0(header), stride = SEGY_TRACE_HEADER_SIZE + trace_bytes;
  const std::int64_t body = file.size() - start, traces = body / stride;
  if (start < kHeaderBytes || body < 0 || body % stride || traces > INT32_MAX)
    throw Malformed(fmt::format(
        "it is truncated or its traces differ in length: expected whole traces of {} samples ({} "
        "bytes each) after byte {}, but found {} bytes in all",
        samples, stride, start, file.size()));

  auto array = std::make_unique<StridedSource>();
  if (rank > 2 && traces > 0) array->shape = geometry(segy.get(), int(traces), start, trace_bytes);
  if (rank == 3 && !array->shape.empty() && array->shape[2] == 1) array->shape.pop_back();
  if (array->shape.empty() && (rank != 1 || traces != 1)) array->shape = {traces};
  array->strides = packed_strides(array->shape, stride);
  array->contents = contents_of(std::move(file));
  if (!trace_field.empty()) {
    array->element = trace_header(trace_field, big_endian);
    array->offset = start;
    return array;
  }
  array->shape.push_back(samples);
  array->strides.push_back(sample.bytes);
  array->element = Element::of(sample);
  array->offset = start + SEGY_TRACE_HEADER_SIZE;
  return array;
}

SegyWriter::SegyWriter(const Declared& array) : array_(array) {
  const Shape& shape = array.shape;
  const bool has_type = array.element.is_float() || array.element.is_integer();
  if (!has_type || shape.empty() || shape.size() > 4 || shape.back() > INT16_MAX ||
      volume(shape) == 0 || volume(shape) / shape.back() > INT32_MAX)
    throw Malformed(fmt::format(
        "SEG-Y holds real numbers in up to 4 dimensions, in one or more traces of 1 to {} samples, "
        "but this array is {} with the shape {}",
        INT16_MAX, to_string(array.element), to_string(shape)));
  format_ = array.element.is_float() ? SEGY_IEEE_FLOAT_4_BYTE : SEGY_SIGNED_INTEGER_4_BYTE;
  samples_ = shape.back();
  traces_ = volume(shape) / samples_;
}

std::int64_t SegyWriter::trace_offset(std::int64_t trace) const {
  return kHeaderBytes + trace * (SEGY_TRACE_HEADER_SIZE + 4 * samples_);
}

void SegyWriter::start(const std::string& path) const {
  const Segy segy = open_with_segyio(path, "r+b");
  std::string text;
  for (int line = 1; line <= 40; ++line)
    text +=
        fmt::format("C{:2} {:76}", line,
                    line == 1   ? "WRITTEN BY TESSEL. SHAPE " + to_string(array_.shape)
                    : line == 2 ? "INLINE AT BYTE 189, CROSSLINE AT 193. NOMINAL SAMPLE INTERVAL"
                                : "");
  char header[SEGY_BINARY_HEADER_SIZE] = {};
  segy_set_bfield(header, SEGY_BIN_INTERVAL, kSampleInterval);
  segy_set_bfield(header, SEGY_BIN_SAMPLES, int(samples_));
  segy_set_bfield(header, SEGY_BIN_FORMAT, format_);
  segy_set_bfield(header, SEGY_BIN_SEGY_REVISION, 0x100);
  segy_set_bfield(header, SEGY_BIN_TRACE_FLAG, 1);
  if (segy_write_textheader(segy.get(), 0, text.c_str()) ||
      segy_write_binheader(segy.get(), header) || segy_flush(segy.get(), false))
    throw_errno("cannot write " + path);
  FileDescriptor::open(path, O_WRONLY).resize(trace_offset(traces_));
}

void SegyWriter::write_trace_headers(const FileDescriptor& file, Share share) const {
  Shape cube(array_.shape.begin(), array_.shape.end() - 1);
  if (cube.size() < 2) cube = {1, traces_};
  cube.resize(3, 1);
  for (std::int64_t trace = share.begin(traces_); trace < share.end(traces_); ++trace) {
    char header[SEGY_TRACE_HEADER_SIZE] = {};
    const auto set = [&](int field, std::int64_t value) {
      segy_set_field(header, field, std::int32_t(value));
    };
    set(SEGY_TR_SEQ_LINE, trace + 1);
    set(SEGY_TR_SEQ_FILE, trace + 1);
    set(SEGY_TR_INLINE, trace / cube[2] / cube[1] + 1);
    set(SEGY_TR_CROSSLINE, trace / cube[2] % cube[1] + 1);
    set(SEGY_TR_OFFSET, trace % cube[2] + 1);
    set(SEGY_TR_SAMPLE_COUNT, samples_);
    set(SEGY_TR_SAMPLE_INTER, kSampleInterval);
    file.write_at(trace_offset(trace), std::as_bytes(std::span(header)));
  }
}

void SegyWriter::write_run(const FileDescriptor& file, std::int64_t first, std::int64_t count,
                           const std::byte* elements) const {
  const Type stored{array_.element.is_float() ? Type::Kind::f32 : Type::Kind::i32};
  const Converter exactly(element_of(array_.element), stored);
  std::vector<float> samples;
  while (count > 0) {
    samples.resize(std::min(count, samples_ - first % samples_));
    const auto bytes = std::as_writable_bytes(std::span(samples));
    if (array_.element.kind == Type::Kind::f64)
      std::copy_n(reinterpret_cast<const double*>(elements), samples.size(), samples.begin());
    else
      exactly.convert(elements, bytes.data(), samples.size());
    segy_from_native(format_, samples.size(), samples.data());
    file.write_at(trace_offset(first / samples_) + SEGY_TRACE_HEADER_SIZE + first % samples_ * 4,
                  bytes);
    first += samples.size();
    count -= samples.size();
    elements += samples.size() * exactly.from_bytes();
  }
}

}  // namespace tessel::files
