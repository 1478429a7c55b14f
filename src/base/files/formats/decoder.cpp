#include "base/files/formats/decoder.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include "base/encoding.h"
#include "base/files/formats/matlab.h"
#include "base/files/formats/miniseed.h"
#include "base/files/sandbox.h"
#include "base/files/strided.h"

namespace tessel::files {
namespace {

constexpr char kWord[] = "--decoder-sandbox";

/// The first request, which comes with the file.
struct Open {
  Format format = Format::miniseed;
  Location location;
  Need need = Need::values;
  TESSEL_FIELDS(format, location, location.other_inputs, need)
};
struct Stretch {
  std::size_t array = 0, offset = 0, bytes = 0;
  TESSEL_FIELDS(array, offset, bytes)
};

[[noreturn]] void refuse_answer() {
  throw Malformed("expected a sound file, but found damage that confuses its library");
}

class DecodedBytes : public ByteSource {
 public:
  DecodedBytes(std::shared_ptr<Sandbox> library, std::size_t array, std::int64_t size)
      : library_(std::move(library)), array_(array), size_(size) {}

  std::int64_t size() const override { return size_; }
  std::int64_t gap_bytes() const override { return 64 << 10; }

  void read_at(std::int64_t offset, std::span<std::byte> into) override {
    constexpr std::size_t kMostAtOnce = 1 << 20;
    for (std::size_t done = 0; done < into.size(); done += kMostAtOnce) {
      const Stretch wanted{array_, offset + done, std::min(kMostAtOnce, into.size() - done)};
      const std::string_view bytes = library_->ask(encoding::encode(wanted));
      if (bytes.size() != wanted.bytes) refuse_answer();
      std::memcpy(&into[done], bytes.data(), bytes.size());
    }
  }

 private:
  std::shared_ptr<Sandbox> library_;
  std::size_t array_;
  std::int64_t size_;
};

/// Runs before `main`, as in hdf5/server.cpp.
[[gnu::constructor]] void serve_if_asked(int count, char** words) {
  if (count != 2 || std::string_view(words[1]) != kWord) return;
  std::vector<Decoded> arrays;
  Sandbox::serve([&](std::string_view request) {
    if (!arrays.empty()) {
      const auto [array, offset, bytes] = encoding::decode<Stretch>(request).value();
      return arrays.at(array).bytes.substr(offset, bytes);
    }
    const FileDescriptor file = Sandbox::take_file();
    const auto [format, location, need] = encoding::decode<Open>(request).value();
    arrays = (format == Format::matlab ? decode_matlab : decode_miniseed)(file, location, need);
    for (const Decoded& array : arrays)
      if (need == Need::values &&
          volume(Shape{volume(array.shape), std::int64_t(array.element.bytes)}) !=
              std::ssize(array.bytes))
        refuse_answer();
    return encoding::encode(arrays);
  });
}

}  // namespace

std::vector<std::unique_ptr<DenseSource>> decode(Format format, const InputFile& file,
                                                 const Location& location, Need need) {
  const auto library =
      std::make_shared<Sandbox>(format == Format::matlab ? "matio" : "libmseed", kWord);
  const auto arrays = encoding::decode<std::vector<Decoded>>(library->ask_about(
      file.descriptor(file.size()), encoding::encode(Open{format, location, need})));
  if (!arrays || arrays->empty()) refuse_answer();
  std::vector<std::unique_ptr<DenseSource>> sources;
  for (const Decoded& array : *arrays) {
    const auto item_bytes = std::int64_t(array.element.bytes);
    auto source = std::make_unique<StridedSource>();
    source->shape = array.shape;
    source->element = array.element;
    source->strides = packed_strides(array.shape, item_bytes, array.is_column_major);
    source->contents =
        std::make_unique<DecodedBytes>(library, sources.size(), volume(array.shape) * item_bytes);
    sources.push_back(std::move(source));
  }
  return sources;
}

void* symbol_in(const char* library, const char* name) {
  void* const handle = dlopen(library, RTLD_NOW | RTLD_LOCAL);
  void* const found = handle ? dlsym(handle, name) : nullptr;
  if (!found) throw Malformed(fmt::format("its format needs a library: {}", dlerror()));
  return found;
}

}  // namespace tessel::files
