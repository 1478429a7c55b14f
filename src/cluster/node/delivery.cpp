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
  bool answered = false;
  std::string trouble;  // What went wrong, if anything did.
};

/// Sends the part of `file` that starts at `sent`, and moves that on.
void send_part(net::Connection& connection, const FileDescriptor& file, std::int64_t& sent) {
  std::string part(std::min(kPartBytes, file.size() - sent), '\0');
  if (part.empty()) return;
  file.read_at(sent, std::as_writable_bytes(std::span(part)));
  sent += part.size();
  connection.send(part);
}

/// One exchange with the submitter.
struct Call {
  Call(const net::Security& security, const std::string& address, const Heading& heading)
      : connection(net::connect(loop, security, net::Address::parse(address))) {
    connection->send(encoding::encode(heading));
    expect_within(kPatience);
  }
  void expect_within(net::Clock::duration time) {
    deadline = loop.after(time, [this] { end("it stopped answering"); });
  }
  void end(const std::string& trouble) {
    if (!std::exchange(ended, true)) attempt.trouble = trouble;
    loop.stop();
  }
  Attempt run(std::function<void(const std::string&)> on_frame, net::Callback on_drained) {
    connection->handle({.on_frame = on_frame,
                        .on_close = [this](const std::string& why) { end(why); },
                        .on_open = [this] { attempt.reached = true; },
                        .on_drained = on_drained});
    loop.run();
    return attempt;
  }

  net::Loop loop;
  std::unique_ptr<net::Connection> connection;
  net::Wait deadline;
  Attempt attempt;
  bool ended = false;
};

Attempt put(Call& call, const FileDescriptor& file) {
  std::int64_t sent = 0;
  return call.run(
      [&](const std::string& answer) {
        call.attempt.answered = true;
        call.end(answer);
      },
      [&] {
        // The last wait is for the submitter's disk, which may have it all to sync.
        const bool last = sent == file.size();
        call.expect_within(kPatience + last * sent / (10 << 20) * 1s);
        send_part(*call.connection, file, sent);
      });
}

/// `size` stays negative if the submitter has no such file.
Attempt get(Call& call, const FileDescriptor& file, std::int64_t& size) {
  std::int64_t received = size = -1;
  const auto take = [&](const std::string& frame) {
    call.expect_within(kPatience);
    if (received < 0) {
      const auto stated = encoding::decode<std::int64_t>(frame);
      if (!stated) return call.end(frame);
      size = *stated;
      received = 0;
    } else {
      file.write_at(received, std::as_bytes(std::span(frame)));
      received += frame.size();
    }
    if (received >= size) call.end("");
  };
  file.resize(0);
  return call.run(take, [] {});
}

void keep_trying(const Sender& sender, const Heading& heading,
                 const std::function<Attempt(Call&)>& exchange) {
  const net::Security security = sender.keys();
  const auto give_up = net::Clock::now() + kPatience;
  for (;; std::this_thread::sleep_for(500ms)) {
    std::string trouble;
    for (const std::string& address : sender.submitter.addresses) {
      Call call(security, address, heading);
      const Attempt attempt = exchange(call);
      if (attempt.trouble.empty()) return;
      if (attempt.answered)
        throw WorldError("the submitter cannot take an output: " + attempt.trouble);
      if (attempt.reached || trouble.empty()) trouble = attempt.trouble;
      if (attempt.reached || net::Clock::now() >= give_up) break;
    }
    if (net::Clock::now() < give_up) continue;
    throw WorldError(fmt::format(
        "cannot send {} to the submitter at {}, whose directory this machine does not share: {}",
        heading.path, sender.submitter.addresses.front(), trouble));
  }
}

}  // namespace

bool shares_directory(const job::Submitter& submitter) {
  std::error_code ignored;
  return submitter.addresses.empty() || fs::exists(submitter.sign, ignored);
}

void Sender::deliver(const std::string& path, WriteNumber number, bool keep_original) const {
  if (shares_directory(submitter)) return;
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
  keep_trying(*this, {Heading::Verb::put, path, number, file.size(), keep_original},
              [&](Call& call) { return put(call, file); });
}

bool Sender::fetch(const std::string& path) const {
  if (shares_directory(submitter)) return false;
  files::Temporary copy(path, /*anonymous=*/false);
  std::int64_t size = -1;
  keep_trying(*this, {Heading::Verb::get, path},
              [&](Call& call) { return get(call, copy.file(), size); });
  if (size >= 0) copy.publish(Durability::cached, "");
  return size >= 0;
}

std::optional<std::string> Sender::note(const job::Inputs& inputs) const {
  const net::Security security = keys();
  for (const std::string& address : submitter.addresses) {
    Call call(security, address, {.verb = Heading::Verb::note, .inputs = inputs});
    call.expect_within(1s);
    std::optional<std::string> answer;
    call.run(
        [&](const std::string& frame) {
          answer = frame;
          call.end("");
        },
        [] {});
    if (answer) return answer;
  }
  return std::nullopt;
}

struct Receiver::Transfer {
  std::unique_ptr<net::Connection> connection;
  std::optional<Heading> heading;
  std::optional<files::Temporary> incoming;
  FileDescriptor outgoing;
  std::int64_t bytes = 0;
};

Receiver::Receiver(const net::Security& security, const std::string& host, net::PortRange ports,
                   files::Originals originals, InputList inputs)
    : originals_(std::move(originals)),
      inputs_(std::move(inputs)),
      listener_(loop_, security, host, ports,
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
  transfer->connection->handle({.on_frame = on_frame,
                                .on_close = [this, transfer](auto&) { transfers_.erase(transfer); },
                                .on_drained =
                                    [transfer] {
                                      if (transfer->outgoing)
                                        send_part(*transfer->connection, transfer->outgoing,
                                                  transfer->bytes);
                                    }});
}

std::string Receiver::note(const job::Inputs& inputs) {
  if (!listed_) listed_ = inputs_.read();
  for (const auto& [name, input] : inputs) {
    const auto [listed, is_new] = listed_->emplace(name, input);
    if (is_new) inputs_.add(input);
    if (listed->second.hash != input.hash) return name;
  }
  return "";
}

void Receiver::begin(Transfer& transfer) {
  if (transfer.heading->verb == Heading::Verb::note)
    return transfer.connection->send(note(transfer.heading->inputs));
  const std::string& path = transfer.heading->path;
  if (transfer.heading->verb == Heading::Verb::get) {
    if (fs::exists(path)) transfer.outgoing = FileDescriptor::open(path, O_RDONLY);
    transfer.connection->send(
        encoding::encode<std::int64_t>(transfer.outgoing ? transfer.outgoing.size() : -1));
    return;
  }
  if (received_.try_emplace(path).second) {
    files::Temporary::remove_earlier(path);  // A dead keeper's.
  }
  transfer.incoming.emplace(path, /*anonymous=*/false);
}

void Receiver::take(Transfer& transfer, const std::string& frame) {
  if (transfer.incoming) {
    transfer.incoming->file().write(frame);
    transfer.bytes += frame.size();
  } else {
    transfer.heading = encoding::decode<Heading>(frame);
    if (!transfer.heading) throw WorldError("the heading is malformed");
    begin(transfer);
  }
  const Heading& heading = *transfer.heading;
  if (!transfer.incoming || transfer.bytes < heading.bytes) return;
  if (heading.number >= received_[heading.path]) {
    if (heading.keep_original) originals_.keep(heading.path);
    transfer.incoming->publish(Durability::synced, "");
    received_[heading.path] = heading.number;
  }
  transfer.connection->send("");
}

}  // namespace tessel::node
