// The gateway's JSON: bytes are in base64, 64-bit numbers are strings, and whatever is zero, false
// or empty is left out. A reader throws Unavailable for anything that is not as it should be.
#pragma once

#include <nlohmann/json.hpp>

#include "etcd/client.h"

namespace tessel::etcd {

std::string to_base64(const std::string& bytes);
std::string from_base64(const std::string& text);

/// Its depth is bounded.
nlohmann::json parse_reply(const std::string& text);

/// Null if `object` has no such field.
const nlohmann::json& field(const nlohmann::json& object, const char* name);
std::uint64_t number_in(const nlohmann::json& object, const char* name);

/// From the reply to a range request. `prefix` is taken off the keys.
std::vector<Entry> entries_in(const nlohmann::json& reply, const std::string& prefix);
Outcome outcome_in(const nlohmann::json& reply, const std::string& prefix);
std::vector<MemberInfo> members_in(const nlohmann::json& reply);

}  // namespace tessel::etcd
