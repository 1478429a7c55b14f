// Lets a header say how its structs are encoded without including cereal.
#pragma once

/// Lists the members of a struct that base/encoding.h turns into bytes.
#define TESSEL_FIELDS(...)                  \
  template <class Archive>                  \
  void serialize(Archive& cereal_archive) { \
    cereal_archive(__VA_ARGS__);            \
  }

#define TESSEL_NO_FIELDS   \
  template <class Archive> \
  void serialize(Archive&) {}
