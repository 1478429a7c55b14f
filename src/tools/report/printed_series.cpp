#include "tools/report/printed_series.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <string>
#include <vector>

namespace tessel::report {
namespace {

constexpr std::size_t kMostRows = 2000, kMostTables = 1000, kMostSeries = 12;

struct Table {
  std::vector<std::vector<double>> rows;  // Each ends with its place among the table's lines.
  std::int64_t seen = 0, step = 1;

  void add(std::vector<double> row) {
    if (seen++ % step != 0) return;
    row.push_back(seen);
    rows.push_back(std::move(row));
    if (rows.size() < kMostRows) return;
    for (std::size_t i = 1; 2 * i < rows.size(); ++i) rows[i] = std::move(rows[2 * i]);
    rows.resize(kMostRows / 2);
    step *= 2;
  }

  std::vector<double> column(std::size_t index) const {
    std::vector<double> values;
    for (const auto& row : rows) values.push_back(row[index]);
    return values;
  }
};

bool is_word(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) || letter == '_';
}

/// Returns the text before each of the line's numbers, and then the text after the last.
std::vector<std::string> split(const std::string& line, std::vector<double>& numbers) {
  std::vector<std::string> texts(1);
  for (const char *at = line.data(), *end = at + line.size(); at < end;) {
    double number = 0;
    const auto [next, error] = std::from_chars(at, end, number);
    const bool stands_alone = error == std::errc() && (at == line.data() || !is_word(at[-1])) &&
                              (std::isfinite(number) || next == end || !is_word(*next));
    if (stands_alone) {
      numbers.push_back(number);
      texts.emplace_back();
    } else if (*at != ' ' || !(texts.back().empty() || texts.back().ends_with(' '))) {
      texts.back() += *at;
    }
    at = stands_alone ? next : at + 1;
  }
  for (std::string& text : texts) text.erase(text.find_last_not_of(' ') + 1);
  return texts;
}

std::string label(const std::vector<std::string>& texts, std::size_t number) {
  for (std::string text : {texts[number], texts[number + 1]}) {
    text.erase(text.find_last_not_of(" :=,;(") + 1);
    text.erase(0, text.find_last_of(":,;") + 1);
    text.erase(0, text.find_first_not_of(" )"));
    if (!text.empty()) return text;
  }
  return "number " + std::to_string(number + 1);
}

bool is_rising_count(const std::vector<double>& values) {
  return std::ranges::all_of(values, [](double value) { return value == std::floor(value); }) &&
         std::ranges::adjacent_find(values, std::greater_equal{}) == values.end();
}

void add_series(nlohmann::json& series, const std::vector<std::string>& texts, const Table& table) {
  const std::size_t numbers = texts.size() - 1;
  std::size_t x = 0;
  while (!is_rising_count(table.column(x))) ++x;  // The lines' places are one.
  for (std::size_t y = 0; y < numbers && series.size() < kMostSeries; ++y) {
    const std::vector<double> values = table.column(y);
    if (is_rising_count(values) || std::ranges::count(values, values[0]) == std::ssize(values))
      continue;
    series.push_back({{"name", label(texts, y)},
                      {"x_name", x < numbers ? label(texts, x) : "line"},
                      {"x", table.column(x)},
                      {"y", values}});
  }
}

}  // namespace

nlohmann::json printed_series(std::istream& log) {
  std::map<std::vector<std::string>, Table> tables;
  for (std::string line; std::getline(log, line);) {
    std::vector<double> numbers;
    const auto texts = split(line, numbers);
    if (numbers.empty() || numbers.size() > 64) continue;
    if (tables.size() < kMostTables || tables.contains(texts))
      tables[texts].add(std::move(numbers));
  }
  auto series = nlohmann::json::array();
  for (const auto& [texts, table] : tables)
    if (table.rows.size() >= 3) add_series(series, texts, table);
  return series;
}

}  // namespace tessel::report
