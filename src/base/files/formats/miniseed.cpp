#include "base/files/formats/miniseed.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <libmseed.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <set>
#include <sstream>

#include "base/scanner.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;
using Microseconds = std::int64_t;  // Since 1970.
constexpr double kSecond = HPTMODULUS;
constexpr double kRateTolerance = 1e-4;  // As in libmseed.

/// 2020-01-15, or by the day of the year 2020-015, perhaps with T12:30:00.5; or seconds since 1970.
std::optional<Microseconds> time_in(const std::string& text) {
  double seconds = 0;
  if (Scanner all{text}; all.take_number(seconds) && all.at_end() && std::abs(seconds) < 1e11)
    return std::llround(seconds * kSecond);
  Scanner in{text};
  std::int64_t year = 0, month = 1, day = 0, hour = 0, minute = 0;
  seconds = 0;
  if (!in.take_number(year) || !in.take("-") || !in.take_number(day)) return std::nullopt;
  const bool has_month = in.take("-");
  if (has_month) month = day;
  if (has_month && !in.take_number(day)) return std::nullopt;
  if (in.take("T") && !(in.take_number(hour) && in.take(":") && in.take_number(minute) &&
                        (!in.take(":") || in.take_number(seconds))))
    return std::nullopt;
  in.take("Z");
  if (!in.at_end() || std::min({year, month - 1, day - 1, hour, minute}) < 0 || year > 9999 ||
      month > 12 || day > 366 || hour > 23 || minute > 59 || !(seconds >= 0 && seconds < 61))
    return std::nullopt;
  const auto first = std::chrono::year(int(year)) / int(month) / 1;
  const auto date = std::chrono::sys_days(first) + std::chrono::days(day - 1);
  const std::chrono::year_month_day reached(date);
  if (reached.year() != first.year() || (has_month && reached.month() != first.month()))
    return std::nullopt;
  return ((date.time_since_epoch().count() * 24 + hour) * 60 + minute) * 60 * HPTMODULUS +
         std::llround(seconds * kSecond);
}

struct Options {
  explicit Options(const std::string& text) {
    std::istringstream words(text);
    for (std::string word; std::getline(words, word, ',');)
      if (!take(word))
        throw Malformed(fmt::format(
            "expected a channel such as BHZ, fill=0, from=2020-01-15T00:00:00, seconds=3600 or "
            "headers after the colon, but found `{}`",
            word));
  }

  bool take(const std::string& word) {
    Scanner in{word};
    if (in.take("fill=")) return in.take_number(fill.emplace()) && in.at_end();
    if (in.take("seconds="))
      return in.take_number(seconds.emplace()) && in.at_end() && *seconds >= 0;
    if (in.take("from=")) return (from = time_in(std::string(in.rest))).has_value();
    if (word == "headers") return wants_headers = true;
    return word.find('=') == std::string::npos && std::exchange(channel, word).empty();
  }

  /// The pattern's parts stand for the name's last ones, and no star reaches over a dot.
  bool wants(std::string name) const {
    std::string pattern = channel.empty() ? "*" : channel;
    while (std::ranges::count(pattern, '.') < std::ranges::count(name, '.'))
      pattern.insert(0, "*.");
    for (std::string* text : {&pattern, &name}) {
      std::erase(*text, ' ');
      std::ranges::replace(*text, '/', '_');
      std::ranges::replace(*text, '.', '/');
    }
    return fnmatch(pattern.c_str(), name.c_str(), FNM_PATHNAME) == 0;
  }

  std::string channel;
  std::optional<double> fill, seconds;
  std::optional<Microseconds> from;
  bool wants_headers = false;
};

struct Record {
  Microseconds start = 0;
  double rate = 0;
  std::int64_t count = 0;
  std::vector<double> samples;  // Which hold those of any encoding. Empty unless they are needed.
  std::int64_t position = 0;
  bool has_drifted = false;  // It touches the one before, but its time puts it elsewhere.
};
using Channels = std::map<std::string, std::vector<Record>>;  // By NET.STA.LOC.CHA.

/// libmseed goes on after samples that fail their check, and only logs it.
std::string& complaints() {
  static std::string text;
  return text;
}

template <class Sample>
std::vector<double> samples_as(const MSRecord& record) {
  const auto* first = static_cast<const Sample*>(record.datasamples);
  return {first, first + record.numsamples};
}

bool is_padding(std::string_view block) {
  return block.find_first_not_of(std::string_view(" \0", 2), 6) == std::string_view::npos &&
         block.size() == MINRECLEN;
}

/// A full SEED volume also has records of text, about itself, its stations and its times.
bool is_control_record(std::string_view record) {
  return record.size() >= MINRECLEN && record.find_first_not_of("0123456789") == 6 &&
         std::string_view("VAST").find(record[6]) != std::string_view::npos &&
         (record[7] == ' ' || record[7] == '*');
}

/// The length of a full SEED volume's records, or 0 if it is none. The first record has blockettes,
/// each with its type and length in 3 and 4 digits. That of type 5, 8 or 10 gives a power of two.
std::size_t volume_record_bytes(std::string_view head) {
  if (!is_control_record(head) || head[6] != 'V') return 0;
  const auto number = [&](std::size_t at, std::size_t digits) {
    std::int64_t value = 0;
    return Scanner{head.substr(at, digits)}.take_number(value) ? value : 0;
  };
  for (std::size_t at = 8; at + 13 <= head.size() && number(at + 3, 4) > 0;
       at += number(at + 3, 4)) {
    const std::int64_t type = number(at, 3), power = number(at + 11, 2);
    if ((type == 5 || type == 8 || type == 10) && power >= 7 && power <= 20) return 1 << power;
  }
  return 0;
}

/// libmseed would take the samples that a record lacks from whatever follows it.
bool has_room_for_its_samples(const MSRecord& record) {
  constexpr std::array<std::pair<int, int>, 11> kBytes{{{DE_ASCII, 1},
                                                        {DE_INT16, 2},
                                                        {DE_INT32, 4},
                                                        {DE_FLOAT32, 4},
                                                        {DE_FLOAT64, 8},
                                                        {DE_GEOSCOPE24, 3},
                                                        {DE_GEOSCOPE163, 2},
                                                        {DE_GEOSCOPE164, 2},
                                                        {DE_CDSN, 2},
                                                        {DE_SRO, 2},
                                                        {DE_DWWSSN, 2}}};
  return record.samplecnt == 0 || std::ranges::none_of(kBytes, [&](const auto& encoding) {
           return encoding.first == record.encoding &&
                  record.fsdh->data_offset + record.samplecnt * encoding.second > record.reclen;
         });
}

Channels read_channels(const FileDescriptor& file, const Options& options, Need need) {
  TESSEL_LOAD(TESSEL_MSEED_SONAME, ms_loginit);
  TESSEL_LOAD(TESSEL_MSEED_SONAME, ms_detect);
  TESSEL_LOAD(TESSEL_MSEED_SONAME, msr_parse);
  const auto note = [](char* text) { complaints() += text; };
  ms_loginit(note, "", note, "");
  std::string bytes(file.size(), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(bytes)));
  if (bytes.starts_with("MS\3"))
    throw Malformed("it is miniSEED 3, which is newer than this libmseed. Convert it to version 2");

  Channels channels;
  std::string other;
  std::set<std::string> logs;  // Channels of text, or without a rate.
  MSRecord* record = nullptr;
  const std::size_t control_bytes = volume_record_bytes(bytes);
  for (std::size_t at = 0, length = 0; at < bytes.size(); at += length) {
    length = MINRECLEN;
    if (is_padding(std::string_view(bytes).substr(at, length))) continue;
    length = control_bytes;
    if (at + length <= bytes.size() &&
        is_control_record(std::string_view(bytes).substr(at, length)))
      continue;
    complaints().clear();
    const int rest = int(std::min<std::size_t>(bytes.size() - at, MAXRECLEN));
    // A record that does not state its length ends at the next, or with the file.
    const bool is_like_the_last =
        record && !record->Blkt1000 ? record->reclen == rest : std::has_single_bit(unsigned(rest));
    const int known = is_like_the_last && ms_detect(&bytes[at], rest) == 0 ? rest : 0;
    const auto parse = [&](bool with_samples) {
      return msr_parse(&bytes[at], rest, &record, known, flag(with_samples), 0) == 0;
    };
    if (rest < 64 || !parse(false) || !has_room_for_its_samples(*record) ||
        (need == Need::values && (!parse(true) || record->numsamples != record->samplecnt)) ||
        complaints().find("integrity") != std::string::npos)
      throw Malformed(fmt::format(
          "it is truncated or damaged: expected a sound miniSEED record at byte {}", at));
    length = record->reclen;
    if (record->samplecnt == 0) continue;
    const std::string name = fmt::format("{}.{}.{}.{}", record->network, record->station,
                                         record->location, record->channel);
    if (record->encoding == DE_ASCII || !(record->samprate > 0)) {
      logs.insert(name);
      continue;
    }
    if (!options.wants(name)) {
      other = name;
      continue;
    }
    channels[name].push_back({record->starttime, record->samprate, record->samplecnt,
                              record->sampletype == 'i'   ? samples_as<std::int32_t>(*record)
                              : record->sampletype == 'f' ? samples_as<float>(*record)
                                                          : samples_as<double>(*record)});
  }
  for (const std::string& name : logs)
    if (channels.contains(name) && !options.fill)
      throw Malformed(
          fmt::format("{} has a record of text, or without a sampling rate, which may be damaged. "
                      "To pass over it, say what to put in gaps, as in FILE:fill=nan",
                      name));
  if (channels.empty() && other.empty()) throw Malformed("expected samples, but found none");
  if (channels.empty())
    throw Malformed(
        fmt::format("expected a channel {}, but found only others, such as {}. A * stands for no "
                    "dot, so a station is NET.STA.*.*",
                    options.channel, other));
  return channels;
}

/// The times of the result's samples.
struct Grid {
  Microseconds start = INT64_MAX;
  double rate = 0;
  std::int64_t count = 0;
};

std::int64_t rounded(double samples) { return std::llround(std::clamp(samples, -1e15, 1e15)); }

bool are_alike(double rate, double other) { return std::abs(1 - rate / other) < kRateTolerance; }

std::chrono::sys_days day_of(Microseconds time) {
  return std::chrono::sys_days(
      std::chrono::floor<std::chrono::days>(std::chrono::microseconds(time)));
}

std::string date_of(Microseconds time) {
  const std::chrono::year_month_day date(day_of(time));
  return fmt::format("{}-{:02}-{:02}", int(date.year()), unsigned(date.month()),
                     unsigned(date.day()));
}

/// A stretch may lie in a gap, or after a station has failed. But one that is on none of the
/// recording's days has a mistaken date, and `fill` would hide that.
void expect_near_the_records(const Channels& channels, Microseconds from, double seconds) {
  Microseconds first = INT64_MAX, last = INT64_MIN;
  for (const auto& [name, records] : channels) {
    for (const Record& record : records) {
      first = std::min(first, record.start);
      last =
          std::max(last, record.start + rounded(double(record.count - 1) / record.rate * kSecond));
    }
  }
  if (day_of(from) > day_of(last) || day_of(from + rounded(seconds * kSecond)) < day_of(first))
    throw Malformed(fmt::format(
        "its samples are from {0} to {1}, but from= means a time on {2}. Write a date with "
        "hyphens, as in from={0}; a plain number is seconds since 1970",
        date_of(first), date_of(last), date_of(from)));
}

/// Leaves only the records of the stretch that is asked for, and gives its start and its rate.
Grid choose_stretch(Channels& channels, const Options& options) {
  constexpr double kYearInSeconds = 366 * 86400;
  if (options.from)
    expect_near_the_records(channels, *options.from, options.seconds.value_or(kYearInSeconds));
  Grid grid;
  for (auto& [name, records] : channels) {
    std::ranges::stable_sort(records, {}, &Record::start);
    grid.start = options.from.value_or(std::min(grid.start, records[0].start));
  }
  // How many samples lie between the record and the stretch.
  const auto distance = [&](const Record& record) {
    const double first = double(record.start - grid.start) / kSecond * record.rate;
    return std::max({0.0, 1 - first - double(record.count),
                     1 + first - options.seconds.value_or(INFINITY) * record.rate});
  };
  const std::string& leader = channels.begin()->first;
  for (auto& [name, records] : channels) {
    const Record& nearest = *std::ranges::min_element(records, {}, distance);
    if (name == leader) grid.rate = nearest.rate;
    for (const Record& record : records) {
      if (are_alike(record.rate, grid.rate) || (distance(record) >= 0.5 && &record != &nearest))
        continue;
      throw Malformed(fmt::format(
          "expected one sampling rate, but found {} Hz in {} and {} Hz in {}. Choose {}", grid.rate,
          leader, record.rate, name,
          name == leader ? "a stretch with from= and seconds=" : "a channel, as in FILE:" + name));
    }
    std::erase_if(records, [&](const Record& record) {
      return distance(record) > 1 || !are_alike(record.rate, grid.rate);
    });
  }
  return grid;
}

/// As in libmseed, a record that starts within half a sample of the last one's end follows it. But
/// where a sample's place stands for its time, those differences may add up to only half a sample.
Grid place_records(Channels& channels, const Options& options) {
  Grid grid = choose_stretch(channels, options);
  const bool is_timed = options.from || options.seconds || options.fill || channels.size() > 1;
  const Record* placed = nullptr;  // The last, in any channel, that was placed by its own time.
  for (auto& [name, records] : channels) {
    double first_error = 0;  // Of the last record that was placed by its own time.
    for (const Record* last = nullptr; Record & record : records) {
      if (is_timed && double(record.count) * std::abs(1 - grid.rate / record.rate) > 0.5)
        throw Malformed(fmt::format(
            "expected one sampling rate, but found {} Hz, and {} Hz in {}. Choose a channel or a "
            "stretch that has one",
            grid.rate, record.rate, name));
      const auto since = [&](Microseconds time) {
        return double(record.start - time) / kSecond * grid.rate;
      };
      const bool touches = last && since(last->start) <= double(last->count) + 0.5;
      if (touches)
        record.position = last->position + std::min(rounded(since(last->start)), last->count);
      const double error = double(record.position) - since(grid.start);
      record.has_drifted =
          touches && is_timed && std::abs(error) > 0.5 && std::abs(error - first_error) > 0.5;
      if (!touches || record.has_drifted) {
        // Halfway between two places, simultaneous samples must all go the same way.
        constexpr double kHalfway = 0.51;
        if (placed != nullptr) record.position = placed->position + rounded(since(placed->start));
        if (placed == nullptr || std::abs(double(record.position) - since(grid.start)) > kHalfway)
          record.position = rounded(since(grid.start));
        placed = &record;
        first_error = double(record.position) - since(grid.start);
      }
      grid.count = std::max(grid.count, record.position + record.count);
      last = &record;
    }
  }
  if (options.seconds) grid.count = rounded(*options.seconds * grid.rate);
  return grid;
}

void expect_no_gap(const std::string& name, const std::vector<Record>& records, const Grid& grid) {
  std::int64_t known = 0;
  for (const Record& record : records) {
    if (record.has_drifted && std::min(known, record.position) < grid.count)
      throw Malformed(fmt::format(
          "by sample {0}, the times of {1} have drifted from {2} Hz. Read it alone and whole, as "
          "FILE:{1}; or keep each sample at its time, and say what to put where one is then "
          "missing or doubled, as in FILE:fill=nan",
          known, name, grid.rate));
    if (record.position > known) break;
    known = std::max(known, record.position + record.count);
  }
  if (known < grid.count)
    throw Malformed(fmt::format(
        "{} has a gap at sample {}. Say what to put there, as in FILE:fill=0 or FILE:fill=nan",
        name, known));
}

void fill_row(const std::string& name, const std::vector<Record>& records, const Options& options,
              std::span<double> row) {
  std::vector<char> is_known(row.size());
  for (const Record& record : records) {
    const std::int64_t end =
        std::min(std::ssize(row), record.position + std::ssize(record.samples));
    for (std::int64_t at = std::max<std::int64_t>(0, record.position); at < end; ++at) {
      const double sample = record.samples[at - record.position];
      const bool differs =
          std::exchange(is_known[at], true) &&
          std::bit_cast<std::int64_t>(row[at]) != std::bit_cast<std::int64_t>(sample);
      if (differs && !options.fill)
        throw Malformed(
            fmt::format("records of {} overlap and disagree at sample {}. Say what to put there, "
                        "as in FILE:fill=0",
                        name, at));
      row[at] = differs ? *options.fill : sample;
    }
  }
  for (std::size_t at = 0; options.fill && at < row.size(); ++at)
    if (!is_known[at]) row[at] = *options.fill;
}

Decoded headers_of(const Grid& grid, std::size_t channels) {
  const std::pair<const char*, double> fields[] = {{"start", double(grid.start) / kSecond},
                                                   {"rate", grid.rate},
                                                   {"delta", 1 / grid.rate},
                                                   {"npts", double(grid.count)},
                                                   {"channels", double(channels)}};
  Decoded headers{{1}};
  for (const auto& [name, value] : fields) {
    headers.element.add(name, Element::of({}), headers.bytes.size());
    headers.bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  headers.element.bytes = headers.bytes.size();
  return headers;
}

}  // namespace

bool starts_as_miniseed(std::string_view head) {
  // A day of the year has a first byte of 0 or 1, in one order or the other, as no text has.
  return head.starts_with("MS\3") || volume_record_bytes(head) > 0 ||
         (head.size() >= MINRECLEN && MS_ISVALIDHEADER(head.data()) &&
          std::min<unsigned char>(head[22], head[23]) <= 1);
}

std::vector<Decoded> decode_miniseed(const FileDescriptor& file, const Location& location,
                                     Need need) {
  constexpr std::int64_t kMostSamples = 1 << 28;
  const Options options(location.dataset);
  Channels channels = read_channels(file, options, need);
  const Grid grid = place_records(channels, options);
  if (options.wants_headers) return {headers_of(grid, channels.size())};

  std::vector<Decoded> result{{{std::ssize(channels), grid.count}, Element::of({Kind::real, 8})}};
  if (volume(result[0].shape) > kMostSamples)
    throw Malformed(fmt::format(
        "with its gaps it has the shape {}, which is too large. Choose a channel, or a stretch "
        "with from= and seconds=",
        to_string(result[0].shape)));
  if (!options.fill)
    for (const auto& [name, records] : channels) expect_no_gap(name, records, grid);
  if (need == Need::shape) return result;
  result[0].bytes.resize(volume(result[0].shape) * sizeof(double));
  auto* row = reinterpret_cast<double*>(result[0].bytes.data());
  for (auto& [name, records] : channels) {
    fill_row(name, std::exchange(records, {}), options, {row, std::size_t(grid.count)});
    row += grid.count;
  }
  return result;
}

}  // namespace tessel::files
