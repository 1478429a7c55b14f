#include "cluster/etcd/client.h"

#include <fmt/format.h>

#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/http.h"

namespace tessel::etcd {
namespace {

using nlohmann::json;

constexpr long kOk = 200, kNotFound = 404, kPreconditionFailed = 412;

json id_request(MemberId id) { return {{"ID", std::to_string(id)}}; }

}  // namespace

class Client::Gateway {
 public:
  Gateway(const Endpoints& endpoints, std::chrono::milliseconds patience)
      : urls(endpoints.urls), http(endpoints.credentials, patience) {}

  /// The reply, or a refusal with the status `tolerated`, which then has the field "error".
  json call(const char* path, const json& request, long tolerated = kOk) {
    std::string why = "it has no members";
    for (std::size_t tried = 0; tried < urls.size(); ++tried) {
      const Http::Response response = http.post(urls[0] + "/v3/" + path, request.dump());
      if (response.status == kOk || response.status == tolerated) return parse_reply(response.body);
      why = fmt::format("{}: {:.200}", urls[0], response.body);
      std::rotate(urls.begin(), urls.begin() + 1, urls.end());
    }
    throw Unavailable(fmt::format("etcd did not do {} ({})", path, why));
  }

  std::vector<std::string> urls;  // The one that last answered is first.
  Http http;
};

Client::Client(Endpoints endpoints, std::chrono::milliseconds patience)
    : prefix_(endpoints.prefix), gateway_(std::make_unique<Gateway>(endpoints, patience)) {}

Client::~Client() = default;

std::optional<std::string> Client::get(const std::string& key) {
  return value_in(gateway_->call("kv/range", {{"key", to_base64(prefix_ + key)}}));
}

std::string Client::put_if_absent(const std::string& key, const std::string& value) {
  const std::string encoded = to_base64(prefix_ + key);
  json request;
  request["compare"].push_back(
      {{"key", encoded}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", "0"}});
  request["success"].push_back({{"request_put", {{"key", encoded}, {"value", to_base64(value)}}}});
  request["failure"].push_back({{"request_range", {{"key", encoded}}}});
  return obstacle_in(gateway_->call("kv/txn", request)).value_or(value);
}

std::vector<MemberInfo> Client::members() {
  return members_in(gateway_->call("cluster/member/list", json::object()));
}

std::vector<MemberInfo> Client::add_learner(const std::string& peer_url) {
  // An earlier try may have worked although its answer was lost.
  const json request = {{"peerURLs", json::array({peer_url})}, {"isLearner", true}};
  const json reply = gateway_->call("cluster/member/add", request, kPreconditionFailed);
  std::vector<MemberInfo> all = reply.contains("error") ? members() : members_in(reply);
  const auto added = std::ranges::find(all, peer_url, &MemberInfo::peer_url);
  if (added == all.end() || !added->name.empty()) {
    throw Unavailable("etcd did not add a learner: " + field(reply, "error").dump());
  }
  return all;
}

bool Client::promote(MemberId member) {
  const json reply =
      gateway_->call("cluster/member/promote", id_request(member), kPreconditionFailed);
  if (!reply.contains("error")) return true;
  return std::ranges::any_of(
      members(), [&](const MemberInfo& each) { return each.id == member && !each.learner; });
}

void Client::remove(MemberId member) {
  gateway_->call("cluster/member/remove", id_request(member), kNotFound);
}

}  // namespace tessel::etcd
