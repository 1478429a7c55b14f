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

/// Sends the part of `file` that starts at `sent`, and moves that on.
void send_part(net::Connection& connection, const FileDescriptor& file, std::int64_t& sent) {
  std::string part(std::min(kPartBytes, file.size() - sent), '\0');
  if (part.empty()) return;
  file.read_at(sent, std::as_writable_bytes(std::span(part)));
  sent += part.size();
  connection.send(part);
}

/// Worth another try, unlike an error that the submitter reports.
struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// One exchange with the submitter. Its calls block, and throw `NoAnswer`.
class Call {
 public:
  Call(const net::Security& security, const std::string& address, const Heading& heading)
      : connection_(net::connect(loop_, security, net::Address::parse(address))) {
    connection_->handle(
        {.on_frame = [this](auto frame) { answer_ = std::move(frame), loop_.stop(); },
         .on_close = [this](auto& why) { trouble_ = why, loop_.stop(); },
         .on_open = [this] { reached_ = true; },
         .on_drained = [this] { loop_.stop(); }});
    connection_->send(encoding::encode(heading));
  }

  /// Whether the submitter was at that address.
  bool reached() const { return reached_; }

  /// Stops early if the submitter answers.
  void send(const FileDescriptor& file) {
    for (std::int64_t sent = 0; sent < file.size() && !answer_;) {
      send_part(*connection_, file, sent);
      wait(kPatience, [this] { return answer_ || (reached_ && connection_->queued_bytes() == 0); });
    }
  }

  std::string receive(net::Clock::duration patience = kPatience) {
    wait(patience, [this] { return answer_.has_value(); });
    return *std::exchange(answer_, std::nullopt);
  }

 private:
  void wait(net::Clock::duration patience, const std::function<bool()>& done) {
    const net::Wait deadline =
        loop_.after(patience, [] { throw NoAnswer("it stopped answering"); });
    for (; !done(); loop_.run()) {
      if (trouble_) throw NoAnswer(*trouble_);
    }
  }

  net::Loop loop_;
  std::unique_ptr<net::Connection> connection_;
  std::optional<std::string> answer_, trouble_;
  bool reached_ = false;
};

void keep_trying(const Sender& sender, const Heading& heading,
                 const std::function<void(Call&)>& exchange) {
  const net::Security security = sender.keys();
  const auto give_up = net::Clock::now() + kPatience;
  for (;; std::this_thread::sleep_for(500ms)) {
    std::string trouble;
    for (const std::string& address : sender.submitter.addresses) {
      Call call(security, address, heading);
      try {
        return exchange(call);
      } catch (const NoAnswer& error) {
        if (call.reached() || trouble.empty()) trouble = error.what();
      }
      if (call.reached() || net::Clock::now() >= give_up) break;
    }
    if (net::Clock::now() < give_up) continue;
    throw WorldError(fmt::format(
        "cannot send {} to the submitter at {}, whose directory this machine does not share: {}",
        heading.path, sender.submitter.addresses.front(), trouble));
  }
}

}  // namespace

std::set<std::string> output_directories(const job::Job& job) {
  std::set<std::string> places{job.output_directory};
  for (const auto& [name, path] : job.bindings) places.insert(directory_of(path));
  return places;
}

void remove_drafts(const job::Job& job, const std::string& mark) {
  for (const std::string& place : output_directories(job))
    files::Temporary::remove_marked(place, mark);
}

bool shares_directory(const job::Submitter& submitter) {
  std::error_code ignored;
  return submitter.addresses.empty() || fs::exists(submitter.sign, ignored);
}

void Sender::expect_submitter() const {
  if (shares_directory(submitter)) return;
  keep_trying(*this, {Heading::Verb::note, "the outputs"}, [](Call& call) { call.receive(); });
}

void Sender::deliver(const std::string& path, WriteNumber number, bool keep_original) const {
  if (shares_directory(submitter)) return;
  const FileDescriptor file = FileDescriptor::open(path, O_RDONLY);
  keep_trying(*this, {Heading::Verb::put, path, number, file.size(), keep_original},
              [&](Call& call) {
                call.send(file);
                // The submitter's disk may have it all to sync.
                const std::string trouble = call.receive(kPatience + file.size() / (10 << 20) * 1s);
                if (!trouble.empty())
                  throw WorldError("the submitter cannot take an output: " + trouble);
              });
}

bool Sender::fetch(const std::string& path) const {
  if (shares_directory(submitter)) return false;
  files::Temporary copy(path, /*anonymous=*/false);
  std::optional<std::int64_t> size;
  keep_trying(*this, {Heading::Verb::get, path}, [&](Call& call) {
    const std::string answer = call.receive();
    size = encoding::decode<std::int64_t>(answer);
    if (!size) throw NoAnswer(answer);
    copy.file().resize(0);
    for (std::int64_t received = 0; received < *size;) {
      const std::string part = call.receive();
      copy.file().write_at(received, std::as_bytes(std::span(part)));
      received += part.size();
    }
  });
  if (size >= 0) copy.publish();
  return size >= 0;
}

std::optional<std::string> Sender::note(const job::Inputs& inputs) const {
  const net::Security security = keys();
  for (const std::string& address : submitter.addresses) {
    try {
      return Call(security, address, {.verb = Heading::Verb::note, .inputs = inputs}).receive(1s);
    } catch (const NoAnswer&) {
    }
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
    transfer.incoming->publish();
    received_[heading.path] = heading.number;
  }
  transfer.connection->send("");
}

}  // namespace tessel::node
