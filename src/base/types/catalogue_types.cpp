#include "base/types/catalogue_types.h"

#include <fmt/format.h>

#include <chrono>
#include <cstring>

namespace tessel {
namespace {

namespace chrono = std::chrono;

constexpr std::string_view kShortStringName = "short string", kUtcName = "UTC time";

/// Takes the parts of a time from the front of a text. After one failure all is void.
class TimeReader {
 public:
  explicit TimeReader(std::string_view text) : rest_(text) {}

  std::optional<std::int64_t> read(DateOrder order) {
    chrono::microseconds time = date(order).time_since_epoch();
    if (take_one_of("T ") != 0) {
      while (take_one_of(" ") != 0) continue;
      time += time_of_day();
      time -= zone();
    }
    return is_sound_ && rest_.empty() ? std::optional(time.count()) : std::nullopt;
  }

 private:
  char take_one_of(std::string_view marks) {
    if (rest_.empty() || marks.find(rest_[0]) == std::string_view::npos) return 0;
    const char mark = rest_[0];
    rest_.remove_prefix(1);
    return mark;
  }

  [[nodiscard]] std::size_t count_digits() const {
    return std::min(rest_.find_first_not_of("0123456789"), rest_.size());
  }

  int number(std::size_t fewest, std::size_t most, int greatest) {
    const std::size_t count = std::min(count_digits(), most);
    int value = 0;
    for (const char digit : rest_.substr(0, count)) value = 10 * value + (digit - '0');
    rest_.remove_prefix(count);
    is_sound_ &= count >= fewest && value <= greatest;
    return value;
  }

  chrono::sys_days date(DateOrder order) {
    const bool is_year_first = count_digits() == 4;
    const int first = is_year_first ? number(4, 4, 9999) : number(1, 2, 31);
    const char mark = take_one_of("-/.");
    const int second = number(1, 2, 31);
    is_sound_ &= mark != 0 && take_one_of({&mark, 1}) != 0 &&
                 (is_year_first || order != DateOrder::year_first);
    const int third = is_year_first ? number(1, 2, 31) : number(4, 4, 9999);
    const auto [year, month, day] = is_year_first ? std::tuple(first, second, third)
                                    : order == DateOrder::day_first
                                        ? std::tuple(third, second, first)
                                        : std::tuple(third, first, second);
    const chrono::year_month_day whole = chrono::year(year) / month / day;
    is_sound_ &= whole.ok();
    return is_sound_ ? chrono::sys_days(whole) : chrono::sys_days();
  }

  chrono::microseconds time_of_day() {
    chrono::microseconds time = chrono::hours(number(1, 2, 23));
    is_sound_ &= take_one_of(":") != 0;
    time += chrono::minutes(number(2, 2, 59));
    if (take_one_of(":") == 0) return time;
    time += chrono::seconds(number(2, 2, 60));
    if (take_one_of(".,") == 0) return time;
    std::string digits(rest_.substr(0, count_digits()));
    rest_.remove_prefix(digits.size());
    is_sound_ &= !digits.empty();
    digits.resize(7, '0');
    return time + chrono::microseconds((std::stoi(digits) + 5) / 10);
  }

  /// How far the time is ahead of UTC.
  chrono::minutes zone() {
    if (rest_ == "Z" || rest_ == " UTC") rest_ = {};
    const char sign = take_one_of("+-");
    if (sign == 0) return {};
    chrono::minutes ahead = chrono::hours(number(2, 2, 14));
    if (take_one_of(":") != 0 || !rest_.empty()) ahead += chrono::minutes(number(2, 2, 59));
    return sign == '+' ? ahead : -ahead;
  }

  std::string_view rest_;
  bool is_sound_ = true;
};

}  // namespace

Type short_string_type() {
  return {.fields = {Type::small(Type::integer(), kShortStringBytes / 8), Type::integer()},
          .name = std::string(kShortStringName),
          .field_names = {"bytes", std::string(kLineField)}};
}

bool is_short_string(const Type& type) { return type.name == kShortStringName; }

std::optional<Bytes> to_short_string(std::string_view text, std::int64_t line) {
  if (text.size() > kShortStringBytes) return std::nullopt;
  Bytes value(kShortStringBytes + sizeof line);
  text.copy(reinterpret_cast<char*>(value.data()), text.size());
  std::memcpy(&value[kShortStringBytes], &line, sizeof line);
  return value;
}

std::string_view text_of_short_string(const std::byte* value) {
  const char* const text = reinterpret_cast<const char*>(value);
  return {text, strnlen(text, kShortStringBytes)};
}

Type utc_type() {
  return {
      .fields = {Type::integer()}, .name = std::string(kUtcName), .field_names = {"microseconds"}};
}

bool is_utc(const Type& type) { return type.name == kUtcName; }

std::optional<std::int64_t> parse_utc(std::string_view text, DateOrder order) {
  return text == "NaT" ? kNoTime : TimeReader(text).read(order);
}

std::string format_utc(std::int64_t microseconds) {
  constexpr std::int64_t kFarthest = std::int64_t(30'000) * 365 * 86'400'000'000;
  if (microseconds == kNoTime) return "NaT";
  if (std::abs(microseconds) > kFarthest) return microseconds < 0 ? "-inf" : "inf";
  const chrono::sys_time<chrono::microseconds> time{chrono::microseconds(microseconds)};
  const auto midnight = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date(midnight);
  const chrono::hh_mm_ss clock(time - midnight);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z", int(date.year()),
                     unsigned(date.month()), unsigned(date.day()), clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count(), clock.subseconds().count());
}

}  // namespace tessel
