// The gateway's JSON: bytes are in base64, 64-bit numbers are strings, and whatever is zero, false
// or empty is left out. A reader throws Unavailable for anything that is not as it should be.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/etcd/client.h"

namespace tessel::etcd {

std::string to_base64(const std::string& bytes);

/// Its depth is bounded.
nlohmann::json parse_reply(const std::string& text);

/// Null if `object` has no such field.
const nlohmann::json& field(const nlohmann::json& object, const char* name);

/// From the reply to a request for one key.
std::optional<std::string> value_in(const nlohmann::json& reply);
/// From the reply to a transaction: nothing if it succeeded, or else the value that it found.
std::optional<std::string> obstacle_in(const nlohmann::json& reply);
std::vector<MemberInfo> members_in(const nlohmann::json& reply);

}  // namespace tessel::etcd
