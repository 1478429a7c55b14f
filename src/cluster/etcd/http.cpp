#include "cluster/etcd/http.h"

#include <curl/curl.h>
#include <dlfcn.h>

#include "base/errors.h"

namespace tessel::etcd {
namespace {

constexpr std::size_t kMaxResponseBytes = 32 << 20;

/// libcurl brings three dozen libraries with it. Linked in, they would slow the start of every
/// command and the fork of every worker, though only a node ever needs them.
struct Curl {
  Curl() { global_init(CURL_GLOBAL_DEFAULT); }

  template <class Function>
  Function* find(const char* name) {
    void* found = library ? ::dlsym(library, name) : nullptr;
    if (!found) throw UserError("cannot load libcurl.so.4, which a job on several machines needs");
    return reinterpret_cast<Function*>(found);
  }

  void* library = ::dlopen("libcurl.so.4", RTLD_LAZY);
#define TESSEL_CURL(name) decltype(curl_##name)* name = find<decltype(curl_##name)>("curl_" #name)
  TESSEL_CURL(global_init);
  TESSEL_CURL(easy_init);
  TESSEL_CURL(easy_setopt);
  TESSEL_CURL(easy_getinfo);
  TESSEL_CURL(easy_strerror);
  TESSEL_CURL(easy_cleanup);
  TESSEL_CURL(easy_perform);
#undef TESSEL_CURL
};

const Curl& curl() {
  static const Curl functions;
  return functions;
}

std::size_t receive(char* bytes, std::size_t, std::size_t count, void* into) {
  auto& received = *static_cast<std::string*>(into);
  if (received.size() + count > kMaxResponseBytes) return 0;
  received.append(bytes, count);
  return count;
}

}  // namespace

Http::Http(net::Credentials credentials, std::chrono::milliseconds patience)
    : credentials_(std::move(credentials)), patience_(patience) {}

Http::~Http() {
  if (request_) curl().easy_cleanup(request_);
}

void Http::open() {
  request_ = curl().easy_init();
  const auto set = [&](CURLoption name, auto value) { curl().easy_setopt(request_, name, value); };
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_PROXY, "");
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_TIMEOUT_MS, static_cast<long>(patience_.count()));
  set(CURLOPT_WRITEFUNCTION, &receive);
  set(CURLOPT_WRITEDATA, &received_);
  if (!credentials_.authority.empty()) {
    set(CURLOPT_CAINFO, credentials_.authority.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // Trust nobody else.
  }
  if (!credentials_.certificate.empty()) {
    set(CURLOPT_SSLCERT, credentials_.certificate.c_str());
    set(CURLOPT_SSLKEY, credentials_.key.c_str());
  }
}

Http::Response Http::post(const std::string& url, const std::string& body) {
  if (!request_) open();
  received_.clear();
  curl().easy_setopt(request_, CURLOPT_URL, url.c_str());
  curl().easy_setopt(request_, CURLOPT_POSTFIELDS, body.c_str());
  const CURLcode result = curl().easy_perform(request_);
  if (result != CURLE_OK) return {0, curl().easy_strerror(result)};
  Response response{.body = std::move(received_)};
  curl().easy_getinfo(request_, CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

}  // namespace tessel::etcd
