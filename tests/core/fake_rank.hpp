// A rank's engine with real memory and no agent. The test plays the agent: it writes the reports,
// and looks at the commands.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <functional>

#include "core/printers.hpp"
#include "core/rank_engine.hpp"

namespace orrery::core {

/// A request's buffer, and its completion once it has one.
struct Request {
  wire::RequestId id;
  std::string buffer;
  bool unmapped = false;
  std::optional<wire::CompletionReport> report;

  [[nodiscard]] wire::Extent extent() const {
    return {reinterpret_cast<std::uintptr_t>(buffer.data()), buffer.size()};
  }
  /// `timed_out` while it is pending.
  [[nodiscard]] Cause cause() const { return report ? report->cause : Cause::timed_out; }
  /// What a receive has got, or else how it has ended.
  [[nodiscard]] std::string text() const {
    return cause() == Cause::none ? buffer.substr(0, report->length)
                                  : testing::PrintToString(cause());
  }
};

inline ByteView bytes_in(std::string_view text) {
  return std::as_bytes(std::span{text});
}

class FakeRank final : RankHost, PairOpener {
 public:
  using Sender = wire::ArrivalReport::Sender;
  static constexpr Incarnation first_incarnation{100};
  /// Higher slots are endpoints that have no rank in the job.
  static constexpr std::uint16_t ranks_per_machine = 4;

  explicit FakeRank(const RankEngine::Options& options = {})
      : self(options.self),
        engine(std::in_place, static_cast<RankHost&>(*this), static_cast<PairOpener&>(*this), usage,
               options) {}

  RankHost& host() { return *this; }

  // The application's side.
  Request& send(wire::PeerId peer, std::string text, wire::SendCommand command = {}) {
    Request& request = begin(std::move(text));
    command.request = request.id;
    command.peer = peer;
    command.buffer = request.extent();
    engine->send(command);
    return request;
  }
  Request& receive(wire::PeerId source, Receive wanted = {}, std::size_t length = 64) {
    Request& request = begin(std::string(length, '.'));
    wanted.request = request.id;
    wanted.source = source;
    wanted.buffer = request.extent();
    engine->receive(wanted);
    return request;
  }
  Request& receive_claimed(Request& claim) {
    claim.report.reset();
    engine->receive_claimed(claim.id, claim.extent());
    return claim;
  }
  /// Receives all that waits from there, whatever its tag. A failure is part of the list.
  std::vector<std::string> take_all(wire::PeerId source, std::size_t length = 64) {
    std::vector<std::string> texts;
    while (true) {
      const Request& request = receive(source, {.waits = false, .ignore = ~0ULL}, length);
      do engine->poll();
      while (engine->has_bytes_to_copy());
      if (!request.report || request.report->matched == 0) return texts;
      texts.push_back(request.text());
    }
  }
  void acknowledge(const wire::PeerReport& report, bool give_up = false) {
    engine->acknowledge({.give_up = give_up, .peer = report.peer, .serial = report.serial});
  }

  // The agent's side.
  /// Leaves out the `poll` that ends a batch of reports.
  template <Plain Report>
  void report_in_batch(const Report& head, std::string_view payload = {}) {
    std::vector<std::byte> record(sizeof(head) + payload.size());
    copy_bytes(record.data(), bytes_of(head));
    copy_bytes(record.data() + sizeof(head), bytes_in(payload));
    engine->take_report(record);
  }
  template <Plain Report>
  void report(const Report& head, std::string_view payload = {}) {
    report_in_batch(head, payload);
    engine->poll();
  }
  /// An eager message, unless the report proposes another protocol. Returns its ticket.
  wire::Ticket arrive(wire::PeerId source, std::string_view text, wire::ArrivalReport head = {}) {
    if (head.proposal == Protocol::automatic) head.proposal = Protocol::eager;
    if (head.incarnation == Incarnation{}) head.incarnation = first_incarnation;
    head.has_payload = head.proposal == Protocol::eager;
    if (head.has_payload == 0 && head.sender == Sender::finished) head.sender = Sender::waits;
    head.source = source;
    head.length = text.size();
    head.ticket = {stream_position_ += sizeof(wire::EnvelopeFrame)};
    report(head, head.has_payload != 0 ? text : "");
    return head.ticket;
  }
  wire::PeerReport lose(wire::PeerId peer, Cause cause = Cause::peer_unreachable) {
    return tell({.change = PeerChange::lost, .cause = cause, .peer = peer});
  }
  wire::PeerReport bring_back(wire::PeerId peer, PeerChange change = PeerChange::resumed) {
    return tell({.change = change, .peer = peer});
  }
  void direct(wire::Directive directive, wire::PeerId peer, std::uint64_t value = 0) {
    report(wire::DirectiveReport{.directive = directive, .peer = peer, .value = value});
  }

  /// Removes the commands of one kind that the engine has submitted, and returns them.
  template <typename Command>
  std::vector<Command> take_commands() {
    std::vector<Command> taken;
    std::erase_if(commands, [&](ByteView record) {
      if (static_cast<wire::CommandKind>(record.front()) != Command{}.kind) return false;
      taken.push_back(take<Command>(record).value());
      return true;
    });
    return taken;
  }
  template <typename Command, typename Field>
  std::vector<Field> take_commands(Field Command::*field) {
    std::vector<Field> fields;
    for (const Command& command : take_commands<Command>()) fields.push_back(command.*field);
    return fields;
  }

  const wire::PeerId self;
  wire::Usage usage{};
  wire::RankStatus status{.thread = 1};
  std::deque<Request> requests;  ///< By number.
  std::vector<std::vector<std::byte>> commands;
  /// The numbers of the requests that have ended, and "lost" or "back" for news, in order.
  std::vector<std::string> history;
  bool next_buffer_is_unmapped = false;
  std::unique_ptr<PairLink> next_link;
  std::optional<RankEngine> engine;

 private:
  Request& begin(std::string buffer) {
    return requests.emplace_back(Request{{static_cast<std::uint32_t>(requests.size())},
                                         std::move(buffer),
                                         std::exchange(next_buffer_is_unmapped, false)});
  }
  wire::PeerReport tell(wire::PeerReport change) {
    change.serial = ++last_serial_;
    report(change);
    return change;
  }

  void complete(const wire::CompletionReport& report) override {
    Request& request = requests.at(report.request.value);
    EXPECT_FALSE(request.report) << "request " << report.request.value << " has ended twice";
    request.report = report;
    history.push_back(std::to_string(report.request.value));
  }
  void announce(const wire::PeerReport& report) override {
    history.emplace_back(report.change == PeerChange::lost ? "lost" : "back");
  }
  void submit(ByteView command) override { commands.emplace_back(command.begin(), command.end()); }
  void forward(const wire::SendCommand& command) override { submit(bytes_of(command)); }
  std::optional<ByteView> readable(wire::Extent memory) override { return writable(memory); }
  std::optional<ByteSpan> writable(wire::Extent memory) override {
    // Only the latest request is looked at, which keeps long tests short.
    const Request& latest = requests.back();
    if (latest.unmapped && latest.extent().address == memory.address) return std::nullopt;
    return ByteSpan{reinterpret_cast<std::byte*>(memory.address), memory.length};
  }
  [[nodiscard]] bool is_rank(wire::PeerId peer) const override {
    return peer.slot.value < ranks_per_machine;
  }
  [[nodiscard]] Instant coarse_now() const override { return {}; }
  std::unique_ptr<PairLink> open(const wire::PairReport&) override { return std::move(next_link); }

  std::uint64_t stream_position_ = 0;
  std::uint32_t last_serial_ = 0;
};

}  // namespace orrery::core
