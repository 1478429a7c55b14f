#include "base/files/formats/segy_writer.h"

#include <fmt/core.h>
#include <segyio/segy.h>

#include <algorithm>
#include <cmath>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/formats/raw.h"
#include "base/files/formats/segy.h"
#include "base/files/matching.h"
#include "base/scanner.h"

namespace tessel::files {
namespace {

using Segy = std::unique_ptr<segy_file, decltype(&segy_close)>;

constexpr std::int64_t kHeaderBytes = SegyTraces::kHeaderBytes, kLineBytes = 80;
constexpr std::string_view kTitle = "WRITTEN BY TESSEL. SHAPE ";
constexpr std::string_view kLegend = "INLINE AT BYTE 189, CROSSLINE AT 193.";
/// Follows the legend in the outputs of 0.2.0, whose interval was made up.
constexpr std::string_view kNominal = " NOMINAL SAMPLE INTERVAL";
constexpr int kNominalInterval = 4000;

float rounded(double sample) {
  if (std::isinf(float(sample)) && !std::isinf(sample))
    throw Malformed(fmt::format("SEG-Y holds float32, for which {} is too large", sample));
  return float(sample);
}

int interval_in(const std::string& option) {
  int interval = 0;
  if (Scanner in{option};
      !option.empty() && !(in.take("dt=") && in.take_number(interval) && in.at_end() &&
                           interval > 0 && interval <= UINT16_MAX))
    throw Malformed(
        fmt::format("expected the sample interval, from dt=1 to dt={} microseconds, but found `{}`",
                    UINT16_MAX, option));
  return interval;
}

std::string bytes_at(const auto& file, std::int64_t offset, std::int64_t count) {
  std::string bytes(count, '\0');
  file.read_at(offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

/// What a file says of itself, if Tessel has made its text header.
struct Title {
  explicit Title(const InputFile& file) : text(SEGY_TEXT_HEADER_SIZE + 1, '\0') {
    const FileDescriptor head = file.descriptor(kHeaderBytes);
    const Segy segy(segy_open(path_to(head).c_str(), "rb"), segy_close);
    if (!segy || segy_read_textheader(segy.get(), text.data()))
      throw_errno("cannot read " + file.name());
    text.pop_back();
    const std::string binary = bytes_at(file, SEGY_TEXT_HEADER_SIZE, SEGY_BINARY_HEADER_SIZE);
    segy_get_bfield(binary.data(), SEGY_BIN_INTERVAL, &interval);
    interval = std::uint16_t(interval);
    if (const std::size_t at = text.find(kNominal); at != std::string::npos) {
      text.replace(at, kNominal.size(), kNominal.size(), ' ');
      is_nominal = interval == kNominalInterval;
    }
    const std::size_t at = text.find(kTitle);
    Scanner in{std::string_view(text).substr(
        at == std::string::npos ? text.size() : at + kTitle.size(), kLineBytes)};
    for (std::int64_t extent = 0;
         in.take(shape.empty() ? "(" : ",") && in.take_number(extent) && extent > 0;)
      shape.push_back(extent);
  }

  std::string text;
  Shape shape;
  std::int32_t interval = 0;
  bool is_nominal = false;
};

struct PlainForm {
  Shape shape;
  int interval = 0;
  TESSEL_FIELDS(shape, interval)
};

/// `byte` counts from 1.
void set_short(char* header, int byte, int value, bool big_endian) {
  header[byte - big_endian] = char(value >> 8);
  header[byte - !big_endian] = char(value);
}

void expect_to_fit(const Declared& array, const InputFile& old, const Intakes& intakes) {
  std::vector<LinePlaces> places{kStandardPlaces};
  for (const Intake& intake : intakes)
    if (intake.format == Format::segy) places.push_back(SegyChoices(intake.options).lines);
  Source held;
  held.element = element_of(array.element);
  for (const LinePlaces& lines : places) {
    held.shape = shape_of_segy(old, array, lines);
    try {
      return void(match_source(held, array));
    } catch (const Malformed&) {
      continue;
    }
  }
  throw Malformed(fmt::format(
      "its headers describe the shape {}, and would be lost or wrong with this array's {}. Write "
      "to another file, or remove that one",
      to_string(held.shape), to_string(array.shape)));
}

}  // namespace

void SegyWriter::expect_writable(const Declared& array, const std::string& option) {
  interval_in(option);
  const Shape& shape = array.shape;
  if ((!array.element.is_float() && !array.element.is_integer()) || shape.empty() ||
      shape.size() > 4)
    throw Malformed(
        fmt::format("SEG-Y holds real numbers in up to 4 dimensions, but this array is {} in {}",
                    to_string(array.element), shape.size()));
  if (shape.back() > INT16_MAX || volume(shape) == 0 || volume(shape) / shape.back() > INT32_MAX)
    throw Malformed(fmt::format(
        "SEG-Y holds one or more traces of 1 to {} samples, but this array has the shape {}",
        INT16_MAX, to_string(shape)));
}

SegyWriter::SegyWriter(const Declared& array, const std::string& option)
    : array_(array),
      format_(array.element.is_float() ? SEGY_IEEE_FLOAT_4_BYTE : SEGY_SIGNED_INTEGER_4_BYTE),
      interval_(interval_in(option)),
      samples_(array.shape.back()),
      traces_(volume(array.shape) / samples_),
      geometry_(array.shape) {}

std::int64_t SegyWriter::trace_offset(std::int64_t trace) const {
  return kHeaderBytes + trace * (SEGY_TRACE_HEADER_SIZE + 4 * samples_);
}

std::string SegyWriter::text_header() const {
  std::string text =
      fmt::format("C 1 {:76}C 2 {:76}", std::string(kTitle) + to_string(geometry_), kLegend);
  for (int line = 3; line <= 40; ++line) text += fmt::format("C{:2} {:76}", line, "");
  return text;
}

std::string SegyWriter::binary_header() const {
  std::string header(SEGY_BINARY_HEADER_SIZE, '\0');
  segy_set_bfield(header.data(), SEGY_BIN_INTERVAL, interval_);
  segy_set_bfield(header.data(), SEGY_BIN_SAMPLES, int(samples_));
  segy_set_bfield(header.data(), SEGY_BIN_FORMAT, format_);
  segy_set_bfield(header.data(), SEGY_BIN_SEGY_REVISION, 0x100);
  segy_set_bfield(header.data(), SEGY_BIN_TRACE_FLAG, 1);
  return header;
}

std::string SegyWriter::trace_header(std::int64_t trace) const {
  Shape cube(geometry_.begin(), geometry_.end() - 1);
  if (cube.size() < 2) cube = {1, traces_};
  cube.resize(3, 1);
  std::string header(SEGY_TRACE_HEADER_SIZE, '\0');
  const auto set = [&](int field, std::int64_t value) {
    segy_set_field(header.data(), field, std::int32_t(value));
  };
  set(SEGY_TR_SEQ_LINE, trace + 1);
  set(SEGY_TR_SEQ_FILE, trace + 1);
  set(SEGY_TR_INLINE, trace / cube[2] / cube[1] + 1);
  set(SEGY_TR_CROSSLINE, trace / cube[2] % cube[1] + 1);
  set(SEGY_TR_OFFSET, trace % cube[2] + 1);
  set(SEGY_TR_SAMPLE_COUNT, samples_);
  set(SEGY_TR_SAMPLE_INTER, interval_);
  return header;
}

void SegyWriter::start(const FileDescriptor& file) const {
  const Segy segy(segy_open(path_to(file).c_str(), "r+b"), segy_close);
  if (!segy || segy_write_textheader(segy.get(), 0, text_header().c_str()) ||
      segy_write_binheader(segy.get(), binary_header().data()) || segy_flush(segy.get(), false))
    throw_errno("cannot write " + file.name());
  file.resize(trace_offset(traces_));
}

void SegyWriter::write_trace_headers(const FileDescriptor& file, Share share) const {
  for (std::int64_t trace = share.begin(traces_); trace < share.end(traces_); ++trace) {
    const std::string header = trace_header(trace);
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
      std::transform(reinterpret_cast<const double*>(elements),
                     reinterpret_cast<const double*>(elements) + samples.size(), samples.begin(),
                     rounded);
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

bool SegyWriter::has_others_headers(const InputFile& file) {
  if (file.size() < kHeaderBytes + SEGY_TRACE_HEADER_SIZE) return false;
  const Title title(file);
  if (title.shape.empty()) return true;
  const Declared array{.shape = title.shape};
  const std::string binary = bytes_at(file, SEGY_TEXT_HEADER_SIZE, SEGY_BINARY_HEADER_SIZE);
  SegyWriter plain(array);
  plain.format_ = segy_format(binary.data());
  plain.interval_ = title.interval;
  if (title.text != plain.text_header() || binary != plain.binary_header() ||
      file.size() > plain.trace_offset(plain.traces_))
    return true;
  for (std::int64_t trace = 0; plain.trace_offset(trace + 1) <= file.size(); ++trace)
    if (bytes_at(file, plain.trace_offset(trace), SEGY_TRACE_HEADER_SIZE) !=
        plain.trace_header(trace))
      return true;
  return false;
}

std::string SegyWriter::plain_form_of(const InputFile& file) {
  if (file.size() < kHeaderBytes + SEGY_TRACE_HEADER_SIZE) return "";
  const Title title(file);
  return title.is_nominal ? "" : encoding::encode(PlainForm{title.shape, title.interval});
}

std::string SegyWriter::inherit(const std::string& form) {
  const PlainForm old = encoding::decode<PlainForm>(form).value_or(PlainForm());
  const bool has_its_traces = geometry_.size() == 2 && old.shape.size() > 2 &&
                              old.shape.back() == samples_ &&
                              volume(old.shape) == volume(geometry_);
  if (has_its_traces || old.shape == geometry_) {
    has_inherited_ = has_its_traces || (interval_ == 0 && old.interval != 0);
    geometry_ = old.shape;
    if (interval_ == 0) interval_ = old.interval;
  }
  return encoding::encode(PlainForm{geometry_, interval_});
}

void SegyWriter::restate(const FileDescriptor& draft) const {
  if (!has_inherited_) return;
  start(draft);
  write_trace_headers(draft, {});
}

void SegyWriter::copy_under_headers(const FileDescriptor& draft, const InputFile& old,
                                    const FileDescriptor& out, const Intakes& intakes) const {
  const SegyTraces held(old);
  expect_to_fit(array_, old, intakes);
  const bool big_endian = held.sample.big_endian;
  std::string bytes = bytes_at(old, 0, held.start);
  set_short(bytes.data(), SEGY_BIN_FORMAT, format_, big_endian);
  if (interval_ != 0) set_short(bytes.data(), SEGY_BIN_INTERVAL, interval_, big_endian);
  for (std::int64_t trace = 0; trace < held.count; ++trace) {
    std::string header = bytes_at(old, held.start + trace * held.stride(), held.header_bytes());
    if (interval_ != 0) set_short(header.data(), SEGY_TR_SAMPLE_INTER, interval_, big_endian);
    std::string samples;  // The array may cut a trace into rows.
    for (std::int64_t at = trace * held.samples, end = at + held.samples; at < end;) {
      const std::int64_t count = std::min(end - at, samples_ - at % samples_);
      samples += bytes_at(
          draft, trace_offset(at / samples_) + SEGY_TRACE_HEADER_SIZE + 4 * (at % samples_),
          4 * count);
      at += count;
    }
    if (!big_endian) reverse_bytes({.bytes = 4}, std::as_writable_bytes(std::span(samples)));
    bytes += header + samples;
    if (bytes.size() >> 20) out.write(std::exchange(bytes, {}));
  }
  out.write(bytes + bytes_at(old, held.end, old.size() - held.end));
}

}  // namespace tessel::files
