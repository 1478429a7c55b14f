#include "base/files/formats/matlab.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/files/entry_batch.h"
#include "base/files/hdf5/hdf5.h"

namespace tessel::files {
namespace {

using Sources = std::vector<std::unique_ptr<DenseSource>>;
using Kind = Number::Kind;

constexpr std::size_t kHeaderBytes = 128;

/// 1 for version 5 of the format, 2 for 7.3, and otherwise 0.
int version_in(std::string_view head) {
  using namespace std::string_view_literals;
  if (head.size() < kHeaderBytes) return 0;
  const std::string_view mark = head.substr(kHeaderBytes - 4, 4);
  if (mark == "\0\1IM"sv || mark == "\1\0MI"sv) return 1;
  return mark == "\0\2IM"sv || mark == "\2\0MI"sv ? 2 : 0;
}

void read_stretch(DenseSource& vector, std::int64_t first, std::int64_t count, const Type& type,
                  void* out) {
  if (count == 0) return;
  vector.read_box({vector.shape, {1}}, {{first}, {count}}, Converter(vector.element, type),
                  static_cast<std::byte*>(out), {std::int64_t(size_of(type))});
}

Shape integers_in(DenseSource& vector) {
  if (vector.shape.size() != 1 || vector.shape[0] > INT32_MAX)
    throw Malformed("expected a list of integers, but found the shape " + to_string(vector.shape));
  Shape all(vector.shape[0]);
  read_stretch(vector, 0, std::ssize(all), Type::integer(), all.data());
  return all;
}

/// HDF5 holds a column-major array with its dimensions in reverse.
class Reversed : public DenseSource {
 public:
  explicit Reversed(std::unique_ptr<DenseSource> stored) : stored_(std::move(stored)) {
    shape.assign(stored_->shape.rbegin(), stored_->shape.rend());
    element = stored_->element;
  }

  void read_box(const View& view, const Box& box, const Converter& converter, std::byte* out,
                const Shape& out_strides) override {
    View turned{{}, {view.splits.rbegin(), view.splits.rend()}};
    Box part;
    Shape strides;
    for (std::size_t end = view.shape.size(); const int count : turned.splits) {
      for (std::size_t d = end - count; d < end; ++d) {
        turned.shape.push_back(view.shape[d]);
        part.begin.push_back(box.begin[d]);
        part.count.push_back(box.count[d]);
        strides.push_back(out_strides[d]);
      }
      end -= count;
    }
    stored_->read_box(turned, part, converter, out, strides);
  }

 private:
  std::unique_ptr<DenseSource> stored_;
};

/// Compressed sparse columns.
class Matrix : public SparseSource {
 public:
  /// `values` and `rows` may be null if there are no entries.
  Matrix(std::unique_ptr<DenseSource> values, std::unique_ptr<DenseSource> rows, Shape starts,
         std::int64_t height)
      : values_(std::move(values)), rows_(std::move(rows)), starts_(std::move(starts)) {
    const auto is_short = [&](const auto& list) {
      return list ? list->shape.size() != 1 || list->shape[0] < starts_.back() : starts_.back() > 0;
    };
    if (height < 0 || starts_.empty() || starts_[0] != 0 || !std::ranges::is_sorted(starts_) ||
        is_short(values_) || is_short(rows_))
      throw Malformed("expected a sound sparse matrix, but found that its parts disagree");
    shape = {height, std::ssize(starts_) - 1};
    element = values_ ? values_->element : Element::of({});
    entries = starts_.back();
  }

  void read_entries(Share share, const Type& type, const EntryVisitor& visit) override {
    const std::int64_t begin = share.begin(entries), end = share.end(entries);
    std::int64_t column = std::ranges::upper_bound(starts_, begin) - starts_.begin() - 1;
    EntryBatch batch(type, end - begin);
    for (std::int64_t first = begin; first < end; first += EntryBatch::kMost) {
      const std::int64_t count = std::min(EntryBatch::kMost, end - first);
      read_stretch(*rows_, first, count, Type::integer(), batch.rows.data());
      read_stretch(*values_, first, count, type, batch.values.data());
      for (std::int64_t i = 0; i < count; ++i) {
        while (starts_[column + 1] <= first + i) ++column;
        batch.columns[i] = column;
        if (batch.rows[i] < 0 || batch.rows[i] >= shape[0])
          throw Malformed(
              fmt::format("expected {} rows, but found an entry outside them", shape[0]));
      }
      batch.size = count;
      batch.flush(visit);
    }
  }

 private:
  std::unique_ptr<DenseSource> values_, rows_;
  Shape starts_;
};

std::unique_ptr<Source> open_as_hdf5(const Location& location) {
  const MatlabVariable variable = matlab_variable_at(location);
  const auto open = [&](const std::string& member) {
    Location part = location;
    part.dataset = variable.dataset + member;
    return open_hdf5(part, Type::integer());
  };
  const auto open_values = [&](const std::string& member) {
    std::unique_ptr<DenseSource> values = open(member);
    const auto& [parts, bytes, others] = values->element;
    if (parts.size() == 2 && parts[0].name == "real" && parts[1].name == "imag" &&
        parts[0].number == Number{Kind::real, int(bytes / 2)} && parts[1].number == parts[0].number)
      values->element = Element::of({Kind::complex, int(bytes)});
    if (variable.is_logical && bytes == 1) values->element = Element::of({Kind::boolean, 1});
    return values;
  };
  if (const auto height = variable.sparse_rows) {
    Shape starts = integers_in(*open("/jc"));
    const bool has_entries = !starts.empty() && starts.back() > 0;
    return std::make_unique<Matrix>(has_entries ? open_values("/data") : nullptr,
                                    has_entries ? open("/ir") : nullptr, std::move(starts),
                                    *height);
  }
  auto array = std::make_unique<Reversed>(open_values(""));
  if (variable.is_empty) {
    array->shape = integers_in(*open(""));
    if (array->shape.empty() || std::ranges::min(array->shape) != 0)
      throw Malformed("expected an empty array, but found the shape " + to_string(array->shape));
  }
  return array;
}

}  // namespace

bool starts_as_matlab(std::string_view head) {
  return head.starts_with("MATLAB") && version_in(head) > 0;
}

std::unique_ptr<Source> open_matlab(const InputFile& file, const Location& location, Need need) {
  std::string head(std::min<std::size_t>(file.size(), kHeaderBytes), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(head)));
  if (version_in(head) == 2) return open_as_hdf5(location);
  Sources parts = decode(Format::matlab, file, location, need);
  if (parts.size() != 4) return std::move(parts[0]);
  return std::make_unique<Matrix>(std::move(parts[0]), std::move(parts[1]), integers_in(*parts[2]),
                                  parts[3]->shape.at(0));
}

void refuse_matlab_class(const std::string& variable, bool is_struct) {
  throw Malformed(
      fmt::format("expected numbers in `{}`, but found {}", variable,
                  is_struct ? fmt::format("a struct. Choose a field, as in FILE:{}.FIELD", variable)
                            : "text, cells or an object"));
}

}  // namespace tessel::files
