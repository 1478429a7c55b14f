#include "base/files/formats/npy_catalogue.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/types/catalogue_types.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

std::string utf8_of(std::span<const std::byte> code_points) {
  std::string text;
  for (std::size_t at = 0; at < code_points.size(); at += 4) {
    const auto point = from_bytes<std::uint32_t>(&code_points[at]);
    const int more = int(point >= 0x80) + int(point >= 0x800) + int(point >= 0x10000);
    text += char(more == 0 ? point : 0xff80U >> more | point >> 6 * more);
    for (int i = more; i-- > 0;) text += char(0x80 | (point >> 6 * i & 0x3f));
  }
  return text;
}

class Catalogue : public BufferedSource {
 public:
  Catalogue(std::unique_ptr<StridedSource> list, std::vector<OtherField> fields)
      : list_(std::move(list)), fields_(std::move(fields)) {
    if (list_->shape.size() > 1 && list_->strides.back() != std::int64_t(list_->element.bytes))
      throw Malformed("names and times must be stored in C's order");
    shape = list_->shape;
    element = list_->element;
    rows_left_out = list_->rows_left_out;
    for (const OtherField& field : fields_) {
      const Element made = element_of(field.code[1] == 'M' ? utc_type() : short_string_type());
      std::erase(element.others, field.name);
      const std::size_t first = element.fields.size();
      element.add(field.name, made, element.bytes);
      for (std::size_t i = 0; field.name.empty() && i < made.fields.size(); ++i)
        element.fields[first + i].name = made.fields[i].name;
      element.bytes += made.bytes;
    }
  }

 private:
  std::span<const std::byte> elements_of(const Box& box) override {
    values_.clear();
    add_rows(box, 0, list_->offset);
    return values_;
  }

  void add_rows(const Box& box, std::size_t d, std::int64_t offset) {
    const bool is_whole = shape.empty();
    if (!is_whole) offset += box.begin[d] * list_->strides[d];
    if (d + 1 < shape.size()) {
      for (std::int64_t i = 0; i < box.count[d]; ++i)
        add_rows(box, d + 1, offset + i * list_->strides[d]);
      return;
    }
    const std::size_t bytes = list_->element.bytes;
    stored_.resize(bytes * (is_whole ? 1 : box.count[d]));
    list_->contents->read_at(offset, stored_);
    for (std::size_t at = 0; at < stored_.size(); at += bytes) {
      const auto one = std::span(stored_).subspan(at, bytes);
      values_.insert(values_.end(), one.begin(), one.end());
      for (const OtherField& field : fields_) {
        const auto cell = one.subspan(field.offset, field.bytes);
        const Bytes made = field.code[1] == 'M' ? time_in(field, cell) : name_in(field, cell);
        values_.insert(values_.end(), made.begin(), made.end());
      }
    }
  }

  static Bytes name_in(const OtherField& field, std::span<const std::byte> cell) {
    std::string text = field.code[1] == 'U'
                           ? utf8_of(cell)
                           : std::string(reinterpret_cast<const char*>(cell.data()), cell.size());
    text.resize(std::min(text.find('\0'), text.size()));
    if (std::optional<Bytes> name = to_short_string(text)) return std::move(*name);
    throw Malformed(fmt::format("expected names of at most {} bytes, but found \"{:.80}\"",
                                kShortStringBytes, text));
  }

  static Bytes time_in(const OtherField& field, std::span<const std::byte> cell) {
    static const std::map<std::string_view, std::int64_t> kMicroseconds = {
        {"[us]", 1},         {"[ms]", 1000},         {"[s]", 1'000'000},
        {"[m]", 60'000'000}, {"[h]", 3'600'000'000}, {"[D]", 86'400'000'000}};
    const std::string_view unit = std::string_view(field.code).substr(3);
    auto time = from_bytes<std::int64_t>(cell.data());
    if (time == kNoTime) return to_bytes(time);
    if (unit == "[ns]")
      return to_bytes(time / 1000 + int(time % 1000 >= 500) - int(time % 1000 < -500));
    if (!kMicroseconds.contains(unit) ||
        __builtin_mul_overflow(time, kMicroseconds.at(unit), &time))
      throw Malformed("expected times that `datetime64[us]` holds. Convert them with `astype`");
    return to_bytes(time);
  }

  std::unique_ptr<StridedSource> list_;
  std::vector<OtherField> fields_;
  Bytes stored_, values_;
};

}  // namespace

std::unique_ptr<DenseSource> with_names_and_times(std::unique_ptr<StridedSource> list,
                                                  std::vector<OtherField> fields) {
  return std::make_unique<Catalogue>(std::move(list), std::move(fields));
}

}  // namespace tessel::files
