#pragma once

#include <atomic>
#include <chrono>
#include <string>

#include "net/keys.h"

namespace tessel::etcd {

/// POST requests through libcurl, over connections that are kept open.
class Http {
 public:
  struct Response {
    long status = 0;  // 0 if there was no answer; `body` then says why.
    std::string body;
  };

  Http(net::Credentials credentials, std::chrono::milliseconds patience);
  Http(const Http&) = delete;
  ~Http();

  Response post(const std::string& url, const std::string& body);
  /// Any thread may call this. All requests fail from then on.
  void cancel();

 private:
  void open();
  Response await_response();

  net::Credentials credentials_;
  std::chrono::milliseconds patience_;
  void* request_ = nullptr;
  std::atomic<void*> driver_ = nullptr;
  std::atomic<bool> cancelled_ = false;
  std::string received_;
};

}  // namespace tessel::etcd
