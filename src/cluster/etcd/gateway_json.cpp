#include "cluster/etcd/gateway_json.h"

#include <openssl/evp.h>

#include <charconv>

namespace tessel::etcd {
namespace {

using nlohmann::json;

[[noreturn]] void malformed() { throw Unavailable("etcd's reply is malformed"); }

std::string text_of(const json& value) {
  if (value.is_null()) return "";
  if (!value.is_string()) malformed();
  return value;
}

std::string first_text_of(const json& list) {
  return list.is_array() && !list.empty() ? text_of(list[0]) : "";
}

unsigned char* raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }
const unsigned char* raw(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string from_base64(const std::string& text) {
  std::string bytes(text.size(), '\0');
  const int padding = text.ends_with("==") ? 2 : text.ends_with("=");
  const int size = EVP_DecodeBlock(raw(bytes), raw(text), text.size());
  if (size < padding) malformed();
  bytes.resize(size - padding);
  return bytes;
}

std::uint64_t number_in(const json& object, const char* name) {
  const std::string text = text_of(field(object, name));
  std::uint64_t number = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, number).ptr != end) malformed();
  return number;
}

}  // namespace

std::string to_base64(const std::string& bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(raw(text), raw(bytes), bytes.size()));
  return text;
}

json parse_reply(const std::string& text) {
  const auto shallow = [](int depth, json::parse_event_t, json&) {
    if (depth > 16) malformed();
    return true;
  };
  json reply = json::parse(text, shallow, /*allow_exceptions=*/false);
  if (!reply.is_object()) malformed();
  return reply;
}

const json& field(const json& object, const char* name) {
  static const json absent;
  const auto found = object.find(name);
  return found == object.end() ? absent : *found;
}

std::optional<std::string> value_in(const json& reply) {
  for (const json& entry : field(reply, "kvs")) return from_base64(text_of(field(entry, "value")));
  return std::nullopt;
}

std::optional<std::string> obstacle_in(const json& reply) {
  if (field(reply, "succeeded") == true) return std::nullopt;
  for (const json& response : field(reply, "responses")) {
    if (auto value = value_in(field(response, "response_range"))) return value;
  }
  malformed();
}

std::vector<MemberInfo> members_in(const json& reply) {
  std::vector<MemberInfo> members;
  for (const json& each : field(reply, "members")) {
    members.push_back({.id = number_in(each, "ID"),
                       .name = text_of(field(each, "name")),
                       .peer_url = first_text_of(field(each, "peerURLs")),
                       .client_url = first_text_of(field(each, "clientURLs")),
                       .learner = field(each, "isLearner") == true});
  }
  return members;
}

}  // namespace tessel::etcd
