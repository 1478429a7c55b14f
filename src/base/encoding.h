// Values as bytes, through cereal. Slow to compile, so include it from few source files.
#pragma once

#include <cereal/cereal.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/fields.h"

namespace tessel::encoding {

struct Writer : cereal::OutputArchive<Writer, cereal::AllowEmptyClassElision> {
  Writer() : OutputArchive(this) {}
  void put(const void* from, std::size_t count) {
    bytes.append(static_cast<const char*>(from), count);
  }
  std::string bytes;
};

/// Unlike cereal's own binary archive, it believes no length that the input is too short for.
struct Reader : cereal::InputArchive<Reader, cereal::AllowEmptyClassElision> {
  explicit Reader(std::string_view bytes) : InputArchive(this), rest(bytes) {}
  void need(std::size_t count) const {
    if (count > rest.size()) throw cereal::Exception("the input ends too soon");
  }
  void take(void* into, std::size_t count) {
    need(count);
    if (count > 0) std::memcpy(into, rest.data(), count);
    rest.remove_prefix(count);
  }
  std::string_view rest;
};

template <class T>
requires std::is_arithmetic_v<T>
void save(Writer& writer, const T& number) { writer.put(&number, sizeof number); }
template <class T>
requires std::is_arithmetic_v<T>
void load(Reader& reader, T& number) {
  std::conditional_t<std::is_same_v<T, bool>, unsigned char, T> stored;
  reader.take(&stored, sizeof stored);
  number = stored;
}

template <class T>
void save(Writer& writer, const cereal::BinaryData<T>& block) {
  writer.put(block.data, block.size);
}
template <class T>
void load(Reader& reader, cereal::BinaryData<T>& block) {
  reader.take(block.data, block.size);
}

template <class T>
void save(Writer& writer, const cereal::SizeTag<T>& tag) {
  writer(tag.size);
}
template <class T>
void load(Reader& reader, cereal::SizeTag<T>& tag) {
  reader(tag.size);
  reader.need(tag.size);
}

template <class T>
void save(Writer& writer, const cereal::NameValuePair<T>& pair) {
  writer(pair.value);
}
template <class T>
void load(Reader& reader, cereal::NameValuePair<T>& pair) {
  reader(pair.value);
}

template <class T>
std::string encode(const T& value) {
  Writer writer;
  writer(value);
  return std::move(writer.bytes);
}

/// Nothing unless `bytes` is exactly one value. Memory use is in proportion to the input.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  Reader reader(bytes);
  T value{};
  try {
    reader(value);
  } catch (const cereal::Exception&) {
    return std::nullopt;
  }
  if (!reader.rest.empty()) return std::nullopt;
  return value;
}

}  // namespace tessel::encoding

CEREAL_SETUP_ARCHIVE_TRAITS(tessel::encoding::Reader, tessel::encoding::Writer)
