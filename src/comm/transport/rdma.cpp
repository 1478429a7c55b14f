#include "comm/transport/rdma.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "comm/transport/handshake.h"

namespace tessel::transport {
namespace {

// A UCX tag is the epoch's fence, then the sender's rank. Our own tag travels in the envelope.
constexpr int kRankBits = 22;
constexpr ucp_tag_t kRankMask = (ucp_tag_t{1} << kRankBits) - 1;
constexpr std::size_t kEnvelopeBytes = sizeof(BufferHeader::Envelope);

void expect_contact(ucs_status_t status, Rank rank) {
  if (status == UCS_OK) return;
  throw LostContact(describe(status, fmt::format("lost contact with worker {}", rank)), rank);
}

void* checked_request(ucs_status_ptr_t request, Rank rank) {
  if (UCS_PTR_IS_ERR(request)) expect_contact(UCS_PTR_STATUS(request), rank);
  return request;
}

}  // namespace

RdmaNetwork::RdmaNetwork(Heap& heap, Rank rank, const Options& options)
    : heap_(heap),
      rank_(rank),
      fence_(fingerprint_of(options.secret) & ~kRankMask),
      ucx_(options.rdma) {}

RdmaNetwork::~RdmaNetwork() {
  for (const auto* transfers : {&sending_, &receiving_})
    for (const Transfer& transfer : *transfers)
      if (transfer.request) ucx().ucp_request_free(transfer.request);
}

std::string RdmaNetwork::address() const {
  ucp_address_t* address;
  std::size_t length;
  expect_ok(ucx().ucp_worker_get_address(ucx_.worker(), &address, &length),
            "cannot get an address");
  std::string bytes(reinterpret_cast<const char*>(address), length);
  ucx().ucp_worker_release_address(ucx_.worker(), address);
  return bytes;
}

void RdmaNetwork::send(Rank to, Buffer message) {
  const Connection& connection = connection_to(to);
  expect_contact(connection.status, to);
  const ucp_request_param_t defaults{};
  void* request = checked_request(
      ucx().ucp_tag_send_nbx(connection.endpoint, &message.header()->envelope,
                             kEnvelopeBytes + message.size(), fence_ | rank_, &defaults),
      to);
  if (request) sending_.push_back({to, std::move(message), request});
}

bool RdmaNetwork::progress(std::vector<Buffer>& arrived) {
  const bool moved = ucx().ucp_worker_progress(ucx_.worker()) != 0;
  for (Transfer& transfer : sending_) is_complete(transfer);
  std::erase_if(sending_, [](const Transfer& transfer) { return !transfer.request; });
  start_receives();
  finish_receives(arrived);
  return moved;
}

void RdmaNetwork::expect_alive(Rank rank) { expect_contact(connection_to(rank).status, rank); }

int RdmaNetwork::arm() {
  const ucs_status_t status = ucx().ucp_worker_arm(ucx_.worker());
  if (status == UCS_ERR_BUSY) return -1;
  expect_ok(status, "cannot wait for the network");
  int descriptor;
  expect_ok(ucx().ucp_worker_get_efd(ucx_.worker(), &descriptor), "cannot wait for the network");
  return descriptor;
}

RdmaNetwork::Connection& RdmaNetwork::connection_to(Rank rank) {
  if (const auto found = connections_.find(rank); found != connections_.end()) return found->second;
  TESSEL_CHECK(address_of_, "a message to another machine came before `connect`");
  const std::string address = address_of_(rank);
  Connection& connection = connections_[rank];
  ucp_ep_params_t parameters{};
  parameters.field_mask = UCP_EP_PARAM_FIELD_REMOTE_ADDRESS | UCP_EP_PARAM_FIELD_ERR_HANDLING_MODE |
                          UCP_EP_PARAM_FIELD_ERR_HANDLER;
  parameters.address = reinterpret_cast<const ucp_address_t*>(address.data());
  parameters.err_mode = UCP_ERR_HANDLING_MODE_PEER;
  parameters.err_handler.arg = &connection;
  parameters.err_handler.cb = [](void* failed, ucp_ep_h, ucs_status_t status) {
    static_cast<Connection*>(failed)->status = status;
  };
  const ucs_status_t status = ucx().ucp_ep_create(ucx_.worker(), &parameters, &connection.endpoint);
  if (status != UCS_OK) connection.status = status;
  expect_contact(status, rank);
  return connection;
}

bool RdmaNetwork::is_complete(Transfer& transfer) {
  if (!transfer.request) return true;
  const ucs_status_t status = ucx().ucp_request_check_status(transfer.request);
  if (status == UCS_INPROGRESS) return false;
  expect_contact(status, transfer.peer);
  ucx().ucp_request_free(std::exchange(transfer.request, nullptr));
  return true;
}

void RdmaNetwork::start_receives() {
  ucp_tag_recv_info_t seen;
  while (ucp_tag_message_h handle =
             ucx().ucp_tag_probe_nb(ucx_.worker(), fence_, ~kRankMask, /*remove=*/1, &seen)) {
    const Rank from(seen.sender_tag & kRankMask);
    if (seen.length < kEnvelopeBytes) expect_contact(UCS_ERR_MESSAGE_TRUNCATED, from);
    Buffer message = heap_.allocate_private(seen.length - kEnvelopeBytes);
    const ucp_request_param_t defaults{};
    void* request =
        checked_request(ucx().ucp_tag_msg_recv_nbx(ucx_.worker(), &message.header()->envelope,
                                                   seen.length, handle, &defaults),
                        from);
    receiving_.push_back({from, std::move(message), request});
  }
}

void RdmaNetwork::finish_receives(std::vector<Buffer>& arrived) {
  std::vector<Rank> held_up;  // A short message must not pass a long one from the same sender.
  for (Transfer& transfer : receiving_) {
    if (std::ranges::find(held_up, transfer.peer) != held_up.end()) continue;
    if (is_complete(transfer)) {
      arrived.push_back(std::move(transfer.message));
    } else {
      held_up.push_back(transfer.peer);
    }
  }
  std::erase_if(receiving_, [](const Transfer& transfer) { return !transfer.message; });
}

}  // namespace tessel::transport
