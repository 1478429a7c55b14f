#pragma once

#include <chrono>
#include <string>

#include "cluster/net/keys.h"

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

 private:
  void open();

  net::Credentials credentials_;
  std::chrono::milliseconds patience_;
  void* request_ = nullptr;
  std::string received_;
};

}  // namespace tessel::etcd
