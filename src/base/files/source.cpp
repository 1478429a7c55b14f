#include "base/files/source.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>

#include "base/files/lender.h"

namespace tessel::files {
namespace {

class FileBytes : public ByteSource {
 public:
  FileBytes(InputFile file, std::int64_t begin, std::optional<std::int64_t> end)
      : file_(std::move(file)), begin_(begin), size_((end ? *end : file_.size()) - begin) {}
  std::int64_t size() const override { return size_; }
  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    file_.read_at(begin_ + offset, into);
  }
  std::int64_t gap_bytes() const override { return file_.loan() ? 128 : ByteSource::gap_bytes(); }
  void will_read(const Runs& runs) override {
    file_.will_read({begin_ + runs.offset, runs.bytes, runs.stride, runs.count});
  }

 private:
  InputFile file_;
  std::int64_t begin_, size_;
};

}  // namespace

std::unique_ptr<ByteSource> contents_of(InputFile file, std::int64_t begin,
                                        std::optional<std::int64_t> end) {
  return std::make_unique<FileBytes>(std::move(file), begin, end);
}

void expect_no_other_inputs_name(const Location& location, const std::string& dataset) {
  const auto is_its_name = [&](const std::string& name) {
    return strcasecmp(name.c_str(), &dataset[dataset.rfind('/') + 1]) == 0;
  };
  const auto other = std::ranges::find_if(location.other_inputs, is_its_name);
  if (other == location.other_inputs.end()) return;
  if (is_its_name(location.name) && !dataset.ends_with(*other)) return;
  throw Malformed(fmt::format(
      "expected an array called {0}, but found only {1}, which has the name of the input `{2}`. If "
      "that is the one, write {3}:{1}",
      location.name, dataset, *other, location.path));
}

std::string choose_dataset(const Location& location, const std::vector<std::string>& names) {
  std::string wanted = location.meant_dataset();
  wanted.erase(0, wanted.find_first_not_of('/'));
  if (std::ranges::count(names, wanted)) return wanted;
  // `numpy.savez` gives this name to an array that has none.
  const bool any_name_will_do = location.is_own_file || (names.size() == 1 && names[0] == "arr_0");
  if (location.named_dataset().empty() && names.size() == 1 && any_name_will_do) {
    expect_no_other_inputs_name(location, names[0]);
    return names[0];
  }
  if (names.empty()) throw Malformed("expected an array, but found none");
  const auto shown = std::span(names).first(std::min<std::size_t>(names.size(), 20));
  throw Malformed(fmt::format("expected {}, but found {}{}. Choose one, as in {}:{}",
                              wanted.empty() ? "one array" : "an array called " + wanted,
                              fmt::join(shown, ", "), shown.size() < names.size() ? "..." : "",
                              location.path, names[0]));
}

Shape View::strides(const Shape& file_strides) const {
  Shape result(shape.size());
  std::size_t d = shape.size();
  for (std::size_t file_dimension = splits.size(); file_dimension-- > 0;) {
    std::int64_t stride = file_strides[file_dimension];
    for (int i = 0; i < splits[file_dimension]; ++i) {
      result[--d] = stride;
      stride *= shape[d];
    }
  }
  return result;
}

Box View::covering(const Box& box) const {
  const Shape steps = strides(Shape(splits.size(), 1));
  Box cover{Shape(splits.size(), 0), Shape(splits.size(), 1)};
  for (std::size_t file = 0, d = 0; file < splits.size(); ++file) {
    for (int i = 0; i < splits[file]; ++i, ++d) {
      cover.begin[file] += box.begin[d] * steps[d];
      cover.count[file] += (box.count[d] - 1) * steps[d];
    }
  }
  return cover;
}

}  // namespace tessel::files
