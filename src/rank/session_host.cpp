// What a session does for its engine. All of it runs under the session's lock.
#include "rank/mapped_pair.hpp"
#include "rank/page_check.hpp"
#include "rank/session.hpp"

namespace orrery::rank {
namespace {

constexpr const char* black_hole_detail =
    "small packets pass but large ones are lost, so check the MTU along the path";

ByteSpan bytes_at(wire::Extent memory) {
  return {reinterpret_cast<std::byte*>(memory.address), memory.length};
}

/// The start of every buffer was checked when it was posted.
std::optional<ByteSpan> checked(wire::Extent memory, Use use) {
  const bool usable =
      memory.length <= wire::inline_limit || known_pages.is_usable(bytes_at(memory), use);
  return usable ? std::optional{bytes_at(memory)} : std::nullopt;
}

}  // namespace

void Session::complete(const wire::CompletionReport& report) {
  ORRERY_INVARIANT(report.request.value < requests_.capacity());
  RequestState& request = requests_[report.request];
  ORRERY_INVARIANT(!request.finished());
  request.matched = report.matched != 0;
  // Field by field, as a copy of the whole would have to wait for the stores that build it.
  Completion& completion = request.completion;
  completion.peer =
      request.members != nullptr ? request.members->table.rank_of(report.peer) : request.peer;
  completion.incarnation = report.incarnation;
  completion.tag = report.tag;
  completion.length = report.length;
  completion.immediate =
      request.operation == Operation::group ? report.peer.packed() : report.value;
  completion.protocol = report.protocol;
  if (report.cause == Cause::peer_unreachable && peers_.is_behind_black_hole(report.peer))
    request.detail = black_hole_detail;
  finish(request, report.cause);
}

void Session::announce(const wire::PeerReport& report) {
  peers_.record({.change = report.change,
                 .cause = report.cause,
                 .rank = world_->table.rank_of(report.peer),
                 .incarnation = report.incarnation,
                 .peer = report.peer.packed(),
                 .serial = report.serial,
                 .epoch = epoch().value},
                report.black_hole != 0);
  if (report.peer.machine == machine_) local_regions_.forget_all();
  has_events_ = true;
  ++disturbances_;
  publish_news();
}

void Session::submit(ByteView command) {
  // The agent would take a command after the leave for a sign of scribbling.
  if (phase() == Phase::attached) commands_->write_bytes(command);
}

void Session::forward(const wire::SendCommand& command) {
  if (command.buffer.length == 0 || command.buffer.length > wire::inline_limit)
    return commands_->write(command);
  const ByteView payload = bytes_at(command.buffer);
  if (commands_->backlog_below(inline_backlog_limit)) return commands_->write(command, payload);
  wire::SendCommand diverted = command;
  const ByteView rest = divert(requests_[command.request], diverted, payload);
  commands_->write(diverted, rest);
}

/// For a payload that finds the agent behind. Returns what is to go into the ring all the same.
ByteView Session::divert(RequestState& request, wire::SendCommand& command, ByteView payload) {
  constexpr std::size_t tiny_bytes = 256;
  // A tiny payload gets a bounce buffer too, for when it has to wait in the agent for its turn.
  if (request.owner != Owner::flush) request.copy = bounce_buffers_.copy(payload);
  if (!request.copy.empty()) command.buffer = extent_of(request.copy);
  const bool fits =
      payload.size() <= tiny_bytes && commands_->backlog_below(transport::Ring::capacity * 7 / 8);
  return fits ? payload : ByteView{};
}

std::optional<ByteView> Session::readable(wire::Extent memory) {
  return checked(memory, Use::read);
}

std::optional<ByteSpan> Session::writable(wire::Extent memory) {
  return checked(memory, Use::write);
}

bool Session::is_rank(wire::PeerId peer) const {
  return world_->table.rank_of(peer) != no_rank;
}

std::unique_ptr<core::PairLink> Session::open(const wire::PairReport& report) {
  return map_pair(attachments_.back().socket, report, incoming_);
}

void Session::record(wire::TraceEvent event) {
  event.time = Clock::now().time_since_epoch() / 1ns;
  submit(bytes_of(wire::TraceCommand{.event = event}));
}

}  // namespace orrery::rank
