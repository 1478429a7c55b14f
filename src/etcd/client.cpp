#include "etcd/client.h"

#include <fmt/format.h>

#include "etcd/gateway_json.h"
#include "etcd/http.h"

namespace tessel::etcd {
namespace {

using nlohmann::json;

constexpr long ok = 200, not_found = 404, precondition_failed = 412;

/// The first key after all those that start with `prefix`.
std::string range_end(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return std::string(1, '\0');
  ++prefix.back();
  return prefix;
}

json put_request(const std::string& prefix, const Put& put) {
  return {{"key", to_base64(prefix + put.key)},
          {"value", to_base64(put.value)},
          {"lease", std::to_string(put.lease)}};
}

json id_request(auto id) { return {{"ID", std::to_string(id)}}; }

}  // namespace

class Client::Gateway {
 public:
  Gateway(const Endpoints& endpoints, std::chrono::milliseconds patience)
      : urls(endpoints.urls), http(endpoints.credentials, patience) {}

  /// The reply, or a refusal with the status `tolerated`, which then has the field "error".
  json call(const char* path, const json& request, long tolerated = ok) {
    std::string why = "it has no members";
    for (std::size_t tried = 0; tried < urls.size(); ++tried) {
      const Http::Response response = http.post(urls[0] + "/v3/" + path, request.dump());
      if (response.status == ok || response.status == tolerated) return parse_reply(response.body);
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

void Client::set_urls(std::vector<std::string> urls) {
  if (!gateway_->urls.empty()) {
    const auto answering = std::ranges::find(urls, gateway_->urls[0]);
    if (answering != urls.end()) std::rotate(urls.begin(), answering, urls.end());
  }
  gateway_->urls = std::move(urls);
}

void Client::cancel() { gateway_->http.cancel(); }

std::optional<Entry> Client::get(const std::string& key) {
  const auto found =
      entries_in(gateway_->call("kv/range", {{"key", to_base64(prefix_ + key)}}), prefix_);
  return found.empty() ? std::nullopt : std::optional(found[0]);
}

std::vector<Entry> Client::list(const std::string& prefix) {
  const std::string first = prefix_ + prefix;
  const json request = {{"key", to_base64(first.empty() ? std::string(1, '\0') : first)},
                        {"range_end", to_base64(range_end(first))}};
  return entries_in(gateway_->call("kv/range", request), prefix_);
}

std::int64_t Client::put(const Put& put) {
  return outcome_in(gateway_->call("kv/put", put_request(prefix_, put)), prefix_).revision;
}

Outcome Client::put_if(const std::vector<Unchanged>& conditions, const std::vector<Put>& puts) {
  json request = json::object();
  for (const auto& [key, modified] : conditions) {
    const std::string encoded = to_base64(prefix_ + key);
    request["compare"].push_back({{"key", encoded},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(modified)}});
    request["failure"].push_back({{"request_range", {{"key", encoded}}}});
  }
  for (const Put& put : puts) {
    request["success"].push_back({{"request_put", put_request(prefix_, put)}});
  }
  return outcome_in(gateway_->call("kv/txn", request), prefix_);
}

void Client::erase(const std::string& key) {
  gateway_->call("kv/deleterange", {{"key", to_base64(prefix_ + key)}});
}

LeaseId Client::grant(std::chrono::seconds life) {
  return number_in(gateway_->call("lease/grant", {{"TTL", life.count()}}), "ID");
}

bool Client::renew(LeaseId lease) {
  // This is a stream, so a failure has status 200 too. An expired lease has a result with no TTL.
  const json reply = gateway_->call("lease/keepalive", id_request(lease));
  if (!reply.contains("result")) throw Unavailable("etcd did not renew a lease");
  return number_in(field(reply, "result"), "TTL") > 0;
}

void Client::revoke(LeaseId lease) { gateway_->call("lease/revoke", id_request(lease), not_found); }

std::vector<MemberInfo> Client::members() {
  return members_in(gateway_->call("cluster/member/list", json::object()));
}

std::vector<MemberInfo> Client::add_learner(const std::string& peer_url) {
  // An earlier try may have worked although its answer was lost.
  const json request = {{"peerURLs", json::array({peer_url})}, {"isLearner", true}};
  const json reply = gateway_->call("cluster/member/add", request, precondition_failed);
  std::vector<MemberInfo> all = reply.contains("error") ? members() : members_in(reply);
  const auto added = std::ranges::find(all, peer_url, &MemberInfo::peer_url);
  if (added == all.end() || !added->name.empty()) {
    throw Unavailable("etcd did not add a learner: " + field(reply, "error").dump());
  }
  return all;
}

bool Client::promote(MemberId member) {
  const json reply =
      gateway_->call("cluster/member/promote", id_request(member), precondition_failed);
  if (!reply.contains("error")) return true;
  return std::ranges::any_of(
      members(), [&](const MemberInfo& each) { return each.id == member && !each.learner; });
}

void Client::remove(MemberId member) {
  gateway_->call("cluster/member/remove", id_request(member), not_found);
}

}  // namespace tessel::etcd
