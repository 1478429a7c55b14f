#include "cluster/node/submitter/line.h"

#include <fmt/format.h>

#include <thread>

#include "base/encoding.h"

#include "base/files/publishing/signs.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kPartBytes = 4 << 20;
constexpr auto kPatience = 30s;

}  // namespace

void send_part(net::Connection& connection, const FileDescriptor& file, std::int64_t& sent) {
  std::string part(std::clamp<std::int64_t>(file.size() - sent, 0, kPartBytes), '\0');
  if (part.empty()) return;
  file.read_at(sent, std::as_writable_bytes(std::span(part)));
  sent += std::ssize(part);
  connection.send(part);
}

Call::Call(const net::Security& security, const std::string& address, const Heading& heading,
           std::optional<net::Clock::duration> patience)
    : connection_(net::connect(loop_, security, net::Address::parse(address))),
      patience_(patience),
      is_about_input_(heading.is_about_input()) {
  const auto on_frame = [this](std::string frame) {
    frames_.push_back(std::move(frame));
    loop_.stop();
  };
  const auto on_close = [this](const std::string& why) {
    trouble_ = why;
    loop_.stop();
  };
  connection_->handle({.on_frame = on_frame,
                       .on_close = on_close,
                       .on_open = [this] { reached_ = true; },
                       .on_drained = [this] { loop_.stop(); }});
  connection_->send(encoding::encode(heading));
}

void Call::send(const std::string& frame) {
  connection_->send(frame);
  wait([this] { return connection_->queued_bytes() == 0; });
}

void Call::send(const FileDescriptor& file) {
  for (std::int64_t sent = 0; sent < file.size() && is_asked();)
    send_part(*connection_, file, sent);
}

bool Call::is_asked() {
  wait([this] { return !frames_.empty(); });
  if (frames_.front() != kMore) return false;
  frames_.pop_front();
  return true;
}

std::string Call::receive() {
  wait([this] { return !frames_.empty(); });
  std::string frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

Answer Call::answer() {
  const auto answer = encoding::decode<Answer>(receive());
  if (!answer) throw NoAnswer("its answer is malformed");
  if (answer->kind == Answer::Kind::mistake) throw UserError(answer->text);
  if (answer->kind == Answer::Kind::trouble)
    throw WorldError(fmt::format("the submitter cannot {}: {}",
                                 is_about_input_ ? "send an input" : "take an output",
                                 answer->text));
  return *answer;
}

void Call::wait(const std::function<bool()>& done) {
  net::Wait deadline;
  if (patience_) deadline = loop_.after(*patience_, [] { throw NoAnswer("it stopped answering"); });
  for (; !done(); loop_.run()) {
    if (trouble_) throw NoAnswer(*trouble_);
  }
}

bool SubmitterLine::shares_job_directory() const {
  return files::Signs(job_.name).has_sign(directory_().folder()->path());
}

std::vector<std::string> SubmitterLine::addresses() const {
  const std::vector<std::string> latest = reception_().addresses;
  return latest.empty() ? job_.submitter.addresses : latest;
}

std::optional<Answer> SubmitterLine::try_once(const Heading& heading, const Exchange& exchange,
                                              std::optional<net::Clock::duration> patience) {
  const auto give_up = net::Clock::now() + patience.value_or(kPatience);
  trouble_.clear();
  silent_.reset();
  const std::string asked = recipient();
  for (const std::string& address : addresses()) {
    auto call = std::make_unique<Call>(directory_().security(), address, heading, patience);
    try {
      return exchange(call);
    } catch (const NoAnswer& error) {
      if (call->reached() || trouble_.empty()) trouble_ = error.what();
    }
    was_reached_ = call->reached();
    if (was_reached_ || net::Clock::now() >= give_up) break;
  }
  silent_ = asked;
  return std::nullopt;
}

Answer SubmitterLine::keep_trying(const Heading& heading, const Exchange& exchange) {
  for (auto give_up = net::Clock::now() + kPatience; net::Clock::now() < give_up;
       std::this_thread::sleep_for(500ms)) {
    const auto start = net::Clock::now();
    if (const auto answer = try_once(heading, exchange)) return *answer;
    if (was_reached_) give_up += net::Clock::now() - start;  // That was work, and not absence.
  }
  if (heading.verb == Heading::Verb::has_other_copy || heading.verb == Heading::Verb::is_alike)
    throw WorldError(fmt::format("cannot compare {} with the copy of the submitter at {}: {}",
                                 heading.location.path, addresses().front(), trouble_));
  if (heading.verb == Heading::Verb::known_listings || heading.verb == Heading::Verb::note_listing)
    throw WorldError(
        fmt::format("cannot reach the submitter at {}, which keeps what the job has seen of {}: {}",
                    addresses().front(), heading.location.path, trouble_));
  if (heading.is_about_input())
    throw WorldError(
        fmt::format("cannot ask the submitter at {} for {}, which this machine lacks: {}",
                    addresses().front(), heading.location.path, trouble_));
  throw WorldError(fmt::format(
      "cannot send {} to the submitter at {}, whose directory this machine does not share: {}",
      heading.file.path, addresses().front(), trouble_));
}

}  // namespace tessel::node
