#include "base/files/formats/segy.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <segyio/segy.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "base/errors.h"
#include "base/files/formats/segy_headers.h"
#include "base/files/lender.h"
#include "base/files/strided.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Traces = SegyTraces;
using Segy = std::unique_ptr<segy_file, decltype(&segy_close)>;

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

Shape geometry(segy_file* segy, int traces, long start, int trace_bytes) {
  int sorting = 0, offsets = 0, inlines = 0, crosslines = 0;
  errno = 0;
  if (segy_sorting(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, SEGY_TR_OFFSET, &sorting, start,
                   trace_bytes) ||
      segy_offsets(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, traces, &offsets, start, trace_bytes) ||
      segy_lines_count(segy, SEGY_TR_INLINE, SEGY_TR_CROSSLINE, sorting, offsets, &inlines,
                       &crosslines, start, trace_bytes)) {
    if (is_trouble(errno)) throw_errno("cannot read the headers of a SEG-Y file");
    return {};
  }
  // A single line is sorted both ways, so it keeps the usual order.
  if (sorting == SEGY_CROSSLINE_SORTING && inlines > 1 && crosslines > 1)
    std::swap(inlines, crosslines);
  const Shape cube{inlines, crosslines, offsets};
  return volume(cube) == traces ? cube : Shape{};
}

/// An integer field of a header, by the standard's number for its first byte.
std::uint64_t field_in(std::span<const std::byte> header, int byte, int bytes, bool big_endian) {
  std::uint64_t value = 0;
  for (int i = 0; i < bytes; ++i)
    value = value << 8 | std::uint8_t(header[byte - 1 + (big_endian ? i : bytes - 1 - i)]);
  return value;
}

/// Nothing states the byte order. It is the one in which the traces fill the file, or if both do,
/// the one in which the first and last headers' counters are smaller.
Traces seismic_unix_traces(const InputFile& file) {
  Bytes header(SEGY_TRACE_HEADER_SIZE);
  if (file.size() >= std::ssize(header)) file.read_at(0, header);
  std::multimap<std::uint64_t, Traces> readings;
  for (const bool big_endian : {false, true}) {
    Traces traces;
    traces.is_seismic_unix = true;
    traces.sample = {Kind::real, 4, big_endian};
    traces.samples = field_in(header, SEGY_TR_SAMPLE_COUNT, 2, big_endian);
    traces.end = file.size();
    traces.count = traces.end / traces.stride();
    if (traces.samples == 0 || traces.end % traces.stride() != 0) continue;
    Bytes last(header.size());
    file.read_at(traces.end - traces.stride(), last);
    if (std::int64_t(field_in(last, SEGY_TR_SAMPLE_COUNT, 2, big_endian)) != traces.samples)
      continue;
    std::uint64_t counters = 0;
    for (const Bytes& each : {header, last})
      for (int byte = SEGY_TR_SEQ_LINE; byte < SEGY_TR_TRACE_ID; byte += 4)
        counters += std::abs(std::int64_t(std::int32_t(field_in(each, byte, 4, big_endian))));
    readings.emplace(counters, traces);
  }
  if (readings.empty())
    throw Malformed(
        "it is truncated or its traces differ in length: expected whole traces of Seismic Unix, "
        "each as long as the first one's `ns` says");
  if (readings.count(readings.begin()->first) > 1)
    throw Malformed(
        "its headers fit either byte order. Number its traces, as `sushw key=tracl a=1 b=1` does");
  return readings.begin()->second;
}

using Lines = std::array<std::int32_t, 2>;  // Inline and crossline.

Lines lines_in(std::span<const std::byte> header, const LinePlaces& places, bool big_endian) {
  Lines lines;
  for (int k = 0; k < 2; ++k)
    lines[k] = std::int32_t(
        load_real({Kind::integer, places[k].width, big_endian}, &header[places[k].byte - 1]));
  return lines;
}

/// As `cube_of_segy`, for bytes at which segyio may know no field. It goes by the first line.
Shape cube_by(const LinePlaces& places, const InputFile& file, const Traces& traces) {
  Bytes header(SEGY_TRACE_HEADER_SIZE);
  const auto lines_of = [&](std::int64_t trace) {
    file.read_at(traces.start + trace * traces.stride(), header);
    return lines_in(header, places, traces.sample.big_endian);
  };
  const Lines first = lines_of(0);
  std::int64_t offsets = 1;
  while (offsets < traces.count && lines_of(offsets) == first) ++offsets;
  if (offsets == traces.count) return offsets == 1 ? Shape{1, 1, 1} : Shape{};
  const int slow = lines_of(offsets)[0] == first[0] ? 0 : 1;
  std::int64_t line = offsets;
  while (line < traces.count && lines_of(line)[slow] == first[slow]) line += offsets;
  if (slow == 1 && line == traces.count) return {line / offsets, 1, offsets};  // As in `geometry`.
  return traces.count % line == 0 ? Shape{traces.count / line, line / offsets, offsets} : Shape{};
}

/// The shape rests on a few headers, so each trace's own is tested when the trace is read.
class SegySource : public StridedSource {
 public:
  SegySource(const Traces& traces, const Shape& cube, const LinePlaces& places, InputFile file)
      : traces_(traces), cube_(cube), places_(places), is_tested_(traces.count) {
    contents = contents_of(std::move(file));
    if (!cube.empty()) read_line_numbers();
  }

  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override {
    test_traces(view.covering(box), 0, 0);
    StridedSource::read_box(view, box, converter, out, out_strides);
  }

  std::size_t trace_rank = 0;  // How many of the dimensions count traces.

 private:
  struct Header {
    std::int64_t samples;
    Lines lines;
  };

  Header header_at(std::int64_t at) const {
    std::array<std::byte, SEGY_TRACE_HEADER_SIZE> bytes;
    contents->read_at(at, bytes);
    const bool big_endian = traces_.sample.big_endian;
    return {std::int64_t(field_in(bytes, SEGY_TR_SAMPLE_COUNT, 2, big_endian)),
            lines_in(bytes, places_, big_endian)};
  }
  Header header_of(std::int64_t trace) const {
    return header_at(traces_.start + trace * traces_.stride());
  }

  /// The first trace of each line, and the first line, give the numbers that all must have.
  void read_line_numbers() {
    const std::int64_t steps[] = {cube_[1] * cube_[2], cube_[2]};
    for (int d = 0; d < 2; ++d) {
      for (std::int64_t i = 0; i < cube_[d]; ++i)
        edges_[d].push_back(header_of(i * steps[d]).lines);
      std::set<std::int32_t> inlines, crosslines;
      for (const Lines& lines : edges_[d]) inlines.insert(lines[0]), crosslines.insert(lines[1]);
      const auto [fewer, more] = std::minmax({inlines.size(), crosslines.size()});
      if (more < edges_[d].size() || (fewer != 1 && fewer != more))
        throw Malformed(
            "expected the traces of a cube, but found lines that differ in their numbers. Declare "
            "it as traces by samples");
    }
  }

  void test_traces(const Box& box, std::size_t d, std::int64_t trace) {
    if (d == trace_rank) return test(trace);
    if (d + 1 == trace_rank)
      contents->will_read({traces_.start + (trace * shape[d] + box.begin[d]) * traces_.stride(),
                           traces_.header_bytes(), traces_.stride(), box.count[d]});
    for (std::int64_t i = box.begin[d]; i < box.begin[d] + box.count[d]; ++i)
      test_traces(box, d + 1, trace * shape[d] + i);
  }

  void test(std::int64_t trace) {
    if (is_tested_[trace]) return;
    const Header header = header_of(trace);
    if (header.samples != traces_.samples && traces_.is_seismic_unix)
      throw Malformed(fmt::format("expected traces of {} samples, but found one of {}",
                                  traces_.samples, header.samples));
    if (header.samples != traces_.samples && !std::exchange(has_walked_, true)) expect_one_layout();
    if (traces_.extra_headers > 0) test_extension(trace);
    if (!cube_.empty()) {
      const std::int64_t place = trace / cube_[2];
      const Lines &line = edges_[0][place / cube_[1]], &along = edges_[1][place % cube_[1]];
      // A number that tells the lines apart is its line's, and any other is as in the first line.
      const auto expected = [&](int k) {
        return (edges_[0].front()[k] != edges_[0].back()[k] ? line : along)[k];
      };
      if (header.lines != Lines{expected(0), expected(1)})
        throw Malformed(fmt::format(
            "expected the traces of a cube, but found inline {} and crossline {} in trace {}. "
            "Declare it as traces by samples",
            header.lines[0], header.lines[1], trace));
    }
    is_tested_[trace] = true;
  }

  /// The file states only the most headers that a trace has. Extension 1, if that is what follows
  /// the standard header, has the trace's own counts.
  void test_extension(std::int64_t trace) const {
    std::array<std::byte, SEGY_TRACE_HEADER_SIZE> bytes;
    contents->read_at(traces_.start + trace * traces_.stride() + SEGY_TRACE_HEADER_SIZE, bytes);
    const std::string_view name(reinterpret_cast<const char*>(&bytes[232]), 8);
    if (name != "SEG00001" && name != "\xe2\xc5\xc7\xf0\xf0\xf0\xf0\xf1") return;
    const auto differs = [&](int byte, int width, std::uint64_t expected) {
      const std::uint64_t own = field_in(bytes, byte, width, traces_.sample.big_endian);
      return own != 0 && own != expected;
    };
    if (differs(157, 2, traces_.extra_headers) || differs(137, 4, traces_.samples))
      throw Malformed(fmt::format(
          "expected {} extra headers and {} samples in every trace, but trace {} differs",
          traces_.extra_headers, traces_.samples, trace));
  }

  /// A trace's own count of samples is often missing or stale, and segyio ignores it. But if those
  /// counts lead from trace to trace up to the very end, they are no accident.
  void expect_one_layout() const {
    std::optional<std::int64_t> other;
    std::int64_t at = traces_.start;
    while (at + SEGY_TRACE_HEADER_SIZE <= traces_.end) {
      const std::int64_t samples = header_at(at).samples;
      if (samples == 0) return;
      if (samples != traces_.samples) other = samples;
      at += traces_.header_bytes() + samples * traces_.sample.bytes;
    }
    if (other && at == traces_.end)
      throw Malformed(fmt::format("expected traces of {} samples, but found one of {}",
                                  traces_.samples, *other));
  }

  Traces traces_;
  Shape cube_;  // As `geometry` gives it.
  LinePlaces places_;
  std::vector<Lines> edges_[2];
  std::vector<bool> is_tested_;
  bool has_walked_ = false;
};

/// How the traces answer to an array's dimensions.
struct Arrangement {
  Arrangement(const InputFile& file, const Traces& traces, const Declared& array,
              const LinePlaces& places, bool has_samples) {
    const std::size_t rank = array.shape.size() + (has_samples ? 0 : 1);
    if (rank > 2 && traces.count > 0 && !traces.is_seismic_unix)
      cube = places != kStandardPlaces ? cube_by(places, file, traces)
             : file.loan()             ? file.loan()->cube_of_segy()
                                       : cube_of_segy(file);
    // As in `[Shots, Grid]`, each of two regions may have one dimension of the file.
    if (array.factors.size() == 2 && has_samples && array.rows() == traces.count &&
        array.columns() == traces.samples && array.shape.back() != traces.samples)
      cube.clear();
    shape = cube;
    if (rank == 3 && !cube.empty() && cube[2] == 1) shape.pop_back();
    if (cube.empty() && (rank != 1 || traces.count != 1)) shape = {traces.count};
  }

  Shape cube;   // As `geometry` gives it.
  Shape shape;  // Without the samples.
};

std::unique_ptr<DenseSource> open_traces(InputFile file, const Traces& traces,
                                         const Declared& array, const std::string& choices) {
  const auto [trace_field, places] = SegyChoices(choices);
  const auto [cube, shape] = Arrangement(file, traces, array, places, trace_field.empty());
  auto source = std::make_unique<SegySource>(traces, cube, places, std::move(file));
  source->shape = shape;
  source->trace_rank = source->shape.size();
  source->strides = packed_strides(source->shape, traces.stride());
  if (!trace_field.empty()) {
    source->element = trace_header(trace_field, traces.sample.big_endian);
    if (traces.is_seismic_unix) {
      constexpr std::size_t kSharedBytes = 180;  // Seismic Unix has its own uses for the rest.
      std::erase_if(source->element.fields,
                    [](const Element::Field& field) { return field.offset >= kSharedBytes; });
      if (source->element.fields.empty())
        throw Malformed(fmt::format("Seismic Unix has no trace header `{}`", trace_field));
    }
    source->offset = traces.start;
    return source;
  }
  source->shape.push_back(traces.samples);
  source->strides.push_back(traces.sample.bytes);
  source->element = Element::of(traces.sample);
  source->offset = traces.start + traces.header_bytes();
  return source;
}

}  // namespace

SegyTraces::SegyTraces(const InputFile& file) : end(file.size()) {
  if (end < kHeaderBytes)
    throw Malformed(
        fmt::format("it is truncated: expected {} bytes of SEG-Y headers, but found only {}",
                    kHeaderBytes, end));
  Bytes header(kHeaderBytes);
  file.read_at(0, header);
  const bool big_endian = header[SEGY_BIN_FORMAT] != std::byte{};  // Every code is below 256.
  const auto field = [&](int byte, int bytes) { return field_in(header, byte, bytes, big_endian); };
  // Before revision 2 these bytes were free, and may hold anything. Some swap its two bytes.
  const bool is_revised = std::max(field(3501, 1), field(3502, 1)) == 2;
  const auto revised = [&](int byte, int bytes) { return is_revised ? field(byte, bytes) : 0; };
  constexpr int kLongTraces = 3269, kMoreTraceHeaders = 3507, kTraceCount = 3513,
                kFirstTrace = 3521, kTrailers = 3529;

  sample = sample_type(std::int16_t(field(SEGY_BIN_FORMAT, 2)), big_endian);
  // Revision 2.1 has given the last two of this field's four bytes to the type of the survey.
  extra_headers = revised(kMoreTraceHeaders, field(3502, 1) == 1 ? 2 : 4);
  start = kHeaderBytes + SEGY_TEXT_HEADER_SIZE * std::int16_t(field(SEGY_BIN_EXT_HEADERS, 2));
  if (revised(kFirstTrace, 8) != 0) start = revised(kFirstTrace, 8);
  if (start < kHeaderBytes || start > end)
    throw Malformed("expected a number of extended text headers that the file has room for");
  samples = revised(kLongTraces, 4) != 0 ? revised(kLongTraces, 4) : field(SEGY_BIN_SAMPLES, 2);
  if (samples == 0 && end - start >= SEGY_TRACE_HEADER_SIZE) {
    Bytes first(SEGY_TRACE_HEADER_SIZE);
    file.read_at(start, first);
    samples = field_in(first, SEGY_TR_SAMPLE_COUNT, 2, big_endian);
    if (samples == 0)
      throw Malformed("expected a number of samples in its headers, but found none");
  }

  const std::uint64_t stated = revised(kTraceCount, 8);
  const std::int64_t trailers = std::int32_t(revised(kTrailers, 4));
  if (trailers < 0 && stated == 0)
    throw Malformed("expected a number of traces or of trailers, but found neither");
  if (trailers >= 0) end -= SEGY_TEXT_HEADER_SIZE * trailers;
  count = std::max<std::int64_t>(0, end - start) / stride();
  if (trailers < 0 && stated <= std::uint64_t(count)) end = start + (count = stated) * stride();
  if (start + count * stride() != end || count > INT32_MAX || stride() > INT32_MAX)
    throw Malformed(fmt::format(
        "it is truncated or its traces differ in length: expected whole traces of {} samples ({} "
        "bytes each) after byte {}, but found {} bytes in all",
        samples, stride(), start, file.size()));
  if (stated != 0 && stated != std::uint64_t(count))
    throw Malformed(
        fmt::format("expected the {} traces that its header states, but found {}", stated, count));
}

Shape cube_of_segy(const InputFile& file) {
  const Traces traces(file);
  const Segy segy = open_with_segyio(path_to(file.descriptor(file.size())), "rb");
  if (!traces.sample.big_endian)
    segy_set_format(segy.get(), int(SEGY_LSB) | SEGY_IEEE_FLOAT_4_BYTE);
  return geometry(segy.get(), int(traces.count), traces.start,
                  int(traces.stride() - SEGY_TRACE_HEADER_SIZE));
}

std::unique_ptr<DenseSource> open_segy(InputFile file, const Declared& array,
                                       const std::string& choices) {
  const Traces traces(file);
  return open_traces(std::move(file), traces, array, choices);
}

Shape shape_of_segy(const InputFile& file, const Declared& array, const LinePlaces& places) {
  const Traces traces(file);
  Shape shape = Arrangement(file, traces, array, places, /*has_samples=*/true).shape;
  shape.push_back(traces.samples);
  return shape;
}

std::unique_ptr<DenseSource> open_seismic_unix(InputFile file, const Declared& array,
                                               const std::string& trace_field) {
  const Traces traces = seismic_unix_traces(file);
  return open_traces(std::move(file), traces, array, trace_field);
}

}  // namespace tessel::files
