#include "base/files/formats/segy_headers.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/scanner.h"

namespace tessel::files {
namespace {

constexpr int kHeaderBytes = 240;

/// Each is an integer that reaches to the next. Bytes count from 1, as in the standard.
struct TraceField {
  int byte;
  const char *in_seismic_unix, *in_segyio;
};

// clang-format off
constexpr TraceField kFields[] = {
    {1, "tracl", "TRACE_SEQUENCE_LINE"}, {5, "tracr", "TRACE_SEQUENCE_FILE"},
    {9, "fldr", "FieldRecord"}, {13, "tracf", "TraceNumber"}, {17, "ep", "EnergySourcePoint"},
    {21, "cdp", "CDP"}, {25, "cdpt", "CDP_TRACE"}, {29, "trid", "TraceIdentificationCode"},
    {31, "nvs", "NSummedTraces"}, {33, "nhs", "NStackedTraces"}, {35, "duse", "DataUse"},
    {37, "offset", "offset"}, {41, "gelev", "ReceiverGroupElevation"},
    {45, "selev", "SourceSurfaceElevation"}, {49, "sdepth", "SourceDepth"},
    {53, "gdel", "ReceiverDatumElevation"}, {57, "sdel", "SourceDatumElevation"},
    {61, "swdep", "SourceWaterDepth"}, {65, "gwdep", "GroupWaterDepth"},
    {69, "scalel", "ElevationScalar"}, {71, "scalco", "SourceGroupScalar"}, {73, "sx", "SourceX"},
    {77, "sy", "SourceY"}, {81, "gx", "GroupX"}, {85, "gy", "GroupY"},
    {89, "counit", "CoordinateUnits"}, {91, "wevel", "WeatheringVelocity"},
    {93, "swevel", "SubWeatheringVelocity"}, {95, "sut", "SourceUpholeTime"},
    {97, "gut", "GroupUpholeTime"}, {99, "sstat", "SourceStaticCorrection"},
    {101, "gstat", "GroupStaticCorrection"}, {103, "tstat", "TotalStaticApplied"},
    {105, "laga", "LagTimeA"}, {107, "lagb", "LagTimeB"}, {109, "delrt", "DelayRecordingTime"},
    {111, "muts", "MuteTimeStart"}, {113, "mute", "MuteTimeEND"},
    {115, "ns", "TRACE_SAMPLE_COUNT"}, {117, "dt", "TRACE_SAMPLE_INTERVAL"},
    {119, "gain", "GainType"}, {121, "igc", "InstrumentGainConstant"},
    {123, "igi", "InstrumentInitialGain"}, {125, "corr", "Correlated"},
    {127, "sfs", "SweepFrequencyStart"}, {129, "sfe", "SweepFrequencyEnd"},
    {131, "slen", "SweepLength"}, {133, "styp", "SweepType"},
    {135, "stas", "SweepTraceTaperLengthStart"}, {137, "stae", "SweepTraceTaperLengthEnd"},
    {139, "tatyp", "TaperType"}, {141, "afilf", "AliasFilterFrequency"},
    {143, "afils", "AliasFilterSlope"}, {145, "nofilf", "NotchFilterFrequency"},
    {147, "nofils", "NotchFilterSlope"}, {149, "lcf", "LowCutFrequency"},
    {151, "hcf", "HighCutFrequency"}, {153, "lcs", "LowCutSlope"}, {155, "hcs", "HighCutSlope"},
    {157, "year", "YearDataRecorded"}, {159, "day", "DayOfYear"}, {161, "hour", "HourOfDay"},
    {163, "minute", "MinuteOfHour"}, {165, "sec", "SecondOfMinute"},
    {167, "timbas", "TimeBaseCode"}, {169, "trwf", "TraceWeightingFactor"},
    {171, "grnors", "GeophoneGroupNumberRoll1"},
    {173, "grnofr", "GeophoneGroupNumberFirstTraceOrigField"},
    {175, "grnlof", "GeophoneGroupNumberLastTraceOrigField"}, {177, "gaps", "GapSize"},
    {179, "otrav", "OverTravel"}, {181, "cdpx", "CDP_X"}, {185, "cdpy", "CDP_Y"},
    {189, "iline", "INLINE_3D"}, {193, "xline", "CROSSLINE_3D"}, {197, "sp", "ShotPoint"},
    {201, "scalsp", "ShotPointScalar"}, {203, "trunit", "TraceValueMeasurementUnit"},
    {205, "tdcm", "TransductionConstantMantissa"}, {209, "tdcp", "TransductionConstantPower"},
    {211, "tdunit", "TransductionUnit"}, {213, "triden", "TraceIdentifier"},
    {215, "sctrh", "ScalarTraceHeader"}, {217, "stype", "SourceType"},
    {219, "sedm", "SourceEnergyDirectionMantissa"}, {223, "sede", "SourceEnergyDirectionExponent"},
    {225, "smm", "SourceMeasurementMantissa"}, {229, "sme", "SourceMeasurementExponent"},
    {231, "smunit", "SourceMeasurementUnit"}, {233, "uint1", "UnassignedInt1"},
    {237, "uint2", "UnassignedInt2"},
};
// clang-format on

/// By its first byte or its name. One that the standard does not have takes four bytes.
HeaderPlace place_at(std::string_view word) {
  std::int64_t byte = 0;
  if (Scanner in{word}; !in.take_number(byte) || !in.at_end()) byte = 0;
  for (const TraceField* field = kFields; field + 1 != std::end(kFields); ++field)
    if (field->byte == byte || field->in_seismic_unix == word || field->in_segyio == word)
      return {field->byte, byte > 180 ? 4 : field[1].byte - field->byte};  // Once free for any use.
  if (byte < 1 || byte + 3 > kHeaderBytes)
    throw Malformed(fmt::format(
        "expected a byte from 1 to 237, or a trace header's name, but found `{}`", word));
  return {int(byte)};
}

}  // namespace

SegyChoices::SegyChoices(const std::string& text) {
  std::istringstream words(text);
  for (std::string word; std::getline(words, word, ',');) {
    if (word.starts_with("dt=")) continue;  // It is for writing, and the same path reads back.
    if (word.starts_with("iline=") || word.starts_with("xline="))
      lines[word[0] == 'x'] = place_at(word.substr(6));
    else if (word.find('=') != word.npos || !std::exchange(trace_field, word).empty())
      throw Malformed(fmt::format(
          "expected iline=BYTE, xline=BYTE or one trace header's name, but found `{}`", word));
  }
}

Element trace_header(const std::string& name, bool big_endian) {
  Element all{.bytes = kHeaderBytes};
  for (const TraceField* field = kFields; field != std::end(kFields); ++field) {
    const int end = field + 1 == std::end(kFields) ? kHeaderBytes + 1 : field[1].byte;
    const std::string_view short_name = field->in_seismic_unix;
    const bool is_unsigned = short_name == "ns" || short_name == "dt";
    const Number number{is_unsigned ? Number::Kind::natural : Number::Kind::integer,
                        end - field->byte, big_endian};
    for (const char* spelling : {field->in_seismic_unix, field->in_segyio}) {
      if (spelling == name) return {{{number, std::size_t(field->byte - 1)}}, kHeaderBytes};
      all.add(spelling, Element::of(number), field->byte - 1);
    }
  }
  if (name == "headers") return all;
  throw Malformed(
      fmt::format("expected `headers`, or a trace header's name in Seismic Unix or segyio, such as "
                  "sx or SourceX, but found `{}`",
                  name));
}

}  // namespace tessel::files
