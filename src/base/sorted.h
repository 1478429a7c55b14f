#pragma once

namespace tessel {

/// What a sort gives. Equal elements keep their order.
enum class Sorted { values, indices };

}  // namespace tessel
