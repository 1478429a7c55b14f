#include "cluster/node/delivery.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/temporary.h"

namespace tessel::node {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::int64_t kPartBytes = 4 << 20;
constexpr auto kPatience = 30s;

struct Attempt {
  bool reached = false;  // The submitter was at that address.
  std::string trouble;   // What went wrong, if anything did.
};

Attempt send_file(const net::Security& security, const net::Address& address,
                  const FileDescriptor& file, const Heading& heading) {
  net::Loop loop;
  std::string trouble;
  const auto end = [&](const std::string& why) {
    trouble = why;
    loop.stop();
  };
  net::Wait deadline;
  std::int64_t sent = 0;
  const auto connection = net::connect(loop, security, address);
  const auto send_more = [&] {
    // The last wait is for the submitter's disk, which may have all of the file to sync.
    const bool last = sent == heading.bytes;
    deadline = loop.after(kPatience + last * heading.bytes / (10 << 20) * 1s,
                          [&] { end("it stopped answering"); });
    if (last) return;
    std::string part(std::min(kPartBytes, heading.bytes - sent), '\0');
    file.read_at(sent, std::as_writable_bytes(std::span(part)));
    sent += part.size();
    connection->send(std::move(part));
  };
  bool reached = false, answered = false;
  connection->handle({.on_frame =
                          [&](const std::string& answer) {
                            answered = true;
                            end(answer);
                          },
                      .on_close = [&](const std::string& why) { end(answered ? trouble : why); },
                      .on_open = [&] { reached = true; },
                      .on_drained = send_more});
  connection->send(encoding::encode(heading));
  loop.run();
  return {reached, trouble};
}

}  // namespace

void deliver(const job::Submitter& submitter, const std::function<net::Security()>& keys,
             const std::string& path, WriteNumber number) {
  std::error_code ignored;
  if (submitter.addresses.empty() || fs::exists(submitter.sign, ignored)) return;
  const net::Security security = keys();
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
  const auto give_up = net::Clock::now() + kPatience;
  for (;; std::this_thread::sleep_for(500ms)) {
    std::string trouble;
    for (const std::string& address : submitter.addresses) {
      const Attempt attempt =
          send_file(security, net::Address::parse(address), file, {path, number, file.size()});
      if (attempt.trouble.empty()) return;
      if (attempt.reached || trouble.empty()) trouble = attempt.trouble;
      if (attempt.reached || net::Clock::now() >= give_up) break;
    }
    if (net::Clock::now() < give_up) continue;
    throw WorldError(fmt::format(
        "cannot send {} to the submitter at {}, whose directory this machine does not share: {}",
        path, submitter.addresses.front(), trouble));
  }
}

struct Receiver::Transfer {
  ~Transfer() {
    std::error_code ignored;
    if (file) fs::remove(file.name(), ignored);
  }

  std::unique_ptr<net::Connection> connection;
  std::optional<Heading> heading;
  FileDescriptor file;  // Hidden beside the output until it is whole.
  std::int64_t bytes = 0;
};

Receiver::Receiver(const net::Security& security, const std::string& host, net::PortRange ports)
    : listener_(loop_, security, host, ports,
                [this](auto connection) { accept(std::move(connection)); }),
      thread_([this] { loop_.run(); }) {}

Receiver::~Receiver() {
  loop_.stop();
  thread_.join();
}

void Receiver::accept(std::unique_ptr<net::Connection> connection) {
  const auto transfer = transfers_.emplace(transfers_.end());
  const auto on_frame = [this, transfer](const std::string& frame) {
    try {
      take(*transfer, frame);
    } catch (const std::runtime_error& error) {
      transfer->connection->send(error.what());
      transfers_.erase(transfer);
    }
  };
  transfer->connection = std::move(connection);
  transfer->connection->handle(
      {.on_frame = on_frame, .on_close = [this, transfer](auto&) { transfers_.erase(transfer); }});
}

void Receiver::take(Transfer& transfer, const std::string& frame) {
  if (transfer.heading) {
    transfer.file.write(frame);
    transfer.bytes += frame.size();
  } else {
    transfer.heading = encoding::decode<Heading>(frame);
    if (!transfer.heading) throw WorldError("the heading is malformed");
    const fs::path path = transfer.heading->path;
    fs::create_directories(path.parent_path());
    if (received_.try_emplace(path).second)
      files::Temporary::remove_earlier(path);  // A dead keeper's.
    transfer.file = FileDescriptor::open(
        path.parent_path() /
            fmt::format(".{}.partial-{}", path.filename().string(), unique_suffix()),
        O_WRONLY | O_CREAT | O_EXCL);
  }
  const auto& [path, number, bytes] = *transfer.heading;
  if (transfer.bytes < bytes) return;
  if (number >= received_[path]) {
    transfer.file.sync();
    fs::rename(transfer.file.name(), path);
    sync_directory(directory_of(path));
    received_[path] = number;
  }
  transfer.connection->send("");
}

}  // namespace tessel::node
