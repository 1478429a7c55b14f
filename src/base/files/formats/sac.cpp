#include "base/files/formats/sac.h"

#include <fmt/core.h>

#include <cmath>
#include <sstream>

#include "base/files/strided.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

constexpr std::int64_t kHeaderBytes = 632, kIntegersAt = 280, kFooterBytes = 176;

// A dash stands for a word that has no use.
constexpr char kFloats[] =
    "delta depmin depmax scale odelta b e o a - t0 t1 t2 t3 t4 t5 t6 t7 t8 t9 f resp0 resp1 resp2 "
    "resp3 resp4 resp5 resp6 resp7 resp8 resp9 stla stlo stel stdp evla evlo evel evdp mag user0 "
    "user1 user2 user3 user4 user5 user6 user7 user8 user9 dist az baz gcarc sb sdelta depmen "
    "cmpaz cmpinc xminimum xmaximum yminimum ymaximum";
constexpr char kIntegers[] =
    "nzyear nzjday nzhour nzmin nzsec nzmsec nvhdr norid nevid npts nsnpts nwfid nxsize nysize - "
    "iftype idep iztype - iinst istreg ievreg ievtyp iqual isynth imagtyp imagsrc - - - - - - - - "
    "leven lpspol lovrok lcalda";
constexpr char kFooter[] =
    "delta b e o a t0 t1 t2 t3 t4 t5 t6 t7 t8 t9 f evlo evla stlo stla sb sdelta";

struct Layout {
  static std::optional<Layout> in(std::string_view head) {
    constexpr int kVersion = 6, kSamples = 9, kType = 15, kIsEven = 35;
    if (std::ssize(head) < kIntegersAt + 160) return std::nullopt;
    for (const bool big_endian : {false, true}) {
      const auto integer = [&](std::int64_t word) {
        return std::int64_t(load_real({Kind::integer, 4, big_endian},
                                      &std::as_bytes(std::span(head))[kIntegersAt + 4 * word]));
      };
      if ((integer(kVersion) != 6 && integer(kVersion) != 7) || integer(kSamples) < 0) continue;
      const bool has_two = integer(kType) == 2 || integer(kType) == 3 || integer(kIsEven) == 0;
      return Layout{big_endian, integer(kVersion) == 7, has_two ? 2 : 1, integer(kSamples)};
    }
    return std::nullopt;
  }

  std::int64_t end_of_samples() const { return kHeaderBytes + 4 * rows * samples; }
  std::int64_t size() const { return end_of_samples() + (has_footer ? kFooterBytes : 0); }

  bool big_endian, has_footer;
  std::int64_t rows, samples;  // A spectrum has two rows, and so has a series with its own times.
};

/// All as float64, with NaN for those that are not set.
class Headers : public BufferedSource {
 public:
  Headers(const InputFile& file, const Layout& layout, const std::string& wanted) {
    std::map<std::string, double> all;
    const auto take = [&](const char* names, std::int64_t at, Number number) {
      std::istringstream words(names);
      Bytes stored(std::min(file.size() - at, kHeaderBytes));
      file.read_at(at, stored);
      const std::byte* next = stored.data();
      for (std::string name; words >> name; next += number.bytes) {
        const auto value = double(load_real(number, next));
        // A program that does not know the footer changes only the header.
        if (!all.contains(name) || all[name] == float(value)) all[name] = value;
      }
    };
    take(kFloats, 0, {Kind::real, 4, layout.big_endian});
    take(kIntegers, kIntegersAt, {Kind::integer, 4, layout.big_endian});
    if (layout.has_footer)
      take(kFooter, layout.end_of_samples(), {Kind::real, 8, layout.big_endian});
    all.erase("-");
    for (const auto& [name, value] : all) {
      if (name != wanted && wanted != "headers") continue;
      element.add(name == wanted ? "" : name, Element::of({}), element.bytes);
      element.bytes += sizeof value;
      values_.push_back(value == -12345 ? NAN : value);
    }
    if (values_.empty())
      throw Malformed(fmt::format(
          "expected `headers`, or a numeric SAC header such as delta or stla, but found `{}`",
          wanted));
    shape = {1};
  }

 private:
  std::span<const std::byte> elements_of(const Box& /*box*/) override {
    return std::as_bytes(std::span(values_));
  }

  std::vector<double> values_;
};

}  // namespace

bool is_sac(std::string_view head, std::int64_t size) {
  const std::optional<Layout> layout = Layout::in(head);
  return layout && layout->size() == size;
}

std::unique_ptr<DenseSource> open_sac(InputFile file, const std::string& header) {
  std::string head(std::min(file.size(), kHeaderBytes), '\0');
  file.read_at(0, std::as_writable_bytes(std::span(head)));
  const std::optional<Layout> layout = Layout::in(head);
  if (!layout) throw Malformed("expected a binary SAC header of version 6 or 7, but found none");
  if (layout->size() != file.size())
    throw Malformed(fmt::format("expected {} bytes for its {} samples, but found {}",
                                layout->size(), layout->samples, file.size()));
  if (!header.empty()) return std::make_unique<Headers>(file, *layout, header);
  auto source = std::make_unique<StridedSource>();
  source->contents = contents_of(std::move(file));
  source->offset = kHeaderBytes;
  source->shape = {layout->rows, layout->samples};
  source->strides = packed_strides(source->shape, 4);
  source->element = Element::of({Kind::real, 4, layout->big_endian});
  return source;
}

}  // namespace tessel::files
