#pragma once

#include <cstring>
#include <map>
#include <span>
#include <string>

#include "base/buffer.h"
#include "compiler/plan/plan.h"
#include "data/dense/box.h"

namespace tessel::runtime {

/// All of a program's scalars. It holds the same values on every worker.
class Frame {
 public:
  /// Throws a UserError for a parameter that is unknown, missing or malformed.
  Frame(const plan::Plan& plan, const std::map<std::string, std::string>& parameters);

  /// Gives tunables these values.
  void tune(const plan::Plan& plan, const std::map<std::string, std::string>& values);

  char* data() const { return memory_.data(); }
  std::byte* at(plan::Slot slot) const { return reinterpret_cast<std::byte*>(data()) + slot.value; }
  std::span<std::byte> bytes() const { return {at({}), memory_.size()}; }

  template <class Value>
  Value get(plan::Slot slot) const {
    Value value;
    std::memcpy(&value, at(slot), sizeof value);
    return value;
  }
  template <class Value>
  void set(plan::Slot slot, const Value& value) {
    std::memcpy(at(slot), &value, sizeof value);
  }

  dense::Region region(plan::Slot slot, int rank) const {
    return dense::Region::at(at(slot), rank);
  }
  std::int64_t value_of(const plan::Integer& integer) const;
  std::string format(const plan::Text& text) const;

 private:
  Buffer memory_;
};

}  // namespace tessel::runtime
