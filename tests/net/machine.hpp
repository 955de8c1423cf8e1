// One end of a conformance test: a backend on loopback, and a record of all that it reports.
#pragma once

#include <gtest/gtest.h>

#include "ipc/own_memory.hpp"
#include "ipc/page_changes.hpp"
#include "net/backend.hpp"
#include "net/bulk/bulk_lanes.hpp"

namespace orrery::net {

/// The job has the machines 0 and 1. This process is the only rank of both.
class Machine final : Listener, Client {
 public:
  static constexpr wire::Hello hello{.epoch = 7};

  Machine(wire::MachineId id, const Settings& settings, const Secret& secret)
      : other{static_cast<std::uint16_t>(1 - id.value)}, lanes_(cores_, id, settings.checksum) {
    auto sockets = os::resolve("127.0.0.1").and_then(os::open_agent_sockets).value();
    self = {.job = 1, .incarnation = {id.value + 1U}, .address = sockets.address, .machine = id};
    auto opened = open_backend({settings, secret, self, std::move(sockets)}, poller_);
    if (!opened) {
      refusal = opened.error();
      return;
    }
    backend_ = std::move(*opened);
    backend_->attach(*this, *this, lanes_);
    poller_.watch(lanes_.board().doorbell, EPOLLIN | EPOLLET, {os::Source::doorbell});
    poller_.watch(lanes_.board().poller.descriptor(), EPOLLIN, {os::Source::lanes});
  }

  Backend* operator->() { return backend_.get(); }

  /// Does what an agent's loop does, except that it never finds a lane stuck.
  void run_round() {
    std::array<epoll_event, 64> ready{};
    for (const epoll_event& event : poller_.wait(ready, 0ns)) {
      const os::Token token = os::Token::of(event);
      if (token.source != os::Source::doorbell && token.source != os::Source::lanes)
        backend_->on_ready(token, event.events, Clock::now());
    }
    backend_->poll();
    lanes_.workers().dispatch();
  }
  /// If true, `descriptor` becomes readable when there is more to do.
  bool prepare_to_sleep() {
    lanes_.board().control_asleep = true;
    return backend_->prepare_to_sleep();
  }
  [[nodiscard]] const Descriptor& descriptor() const { return poller_.descriptor(); }

  [[nodiscard]] wire::Greeting greeting(wire::Purpose purpose) const {
    return {.purpose = purpose, .dialler = self, .wanted = peer.incarnation};
  }
  [[nodiscard]] std::size_t count(Event::Kind kind) const {
    return std::ranges::count(events, kind, &Event::kind);
  }
  [[nodiscard]] bool has_lost_connection() const {
    return count(Event::Kind::ended) + count(Event::Kind::broke) > 0;
  }

  [[nodiscard]] ByteSpan arena() const { return own_.arena.bytes(); }
  /// As the allocator does when that part of the arena is freed.
  void free_pages(std::uint64_t offset, std::uint64_t length) const {
    EXPECT_EQ(::madvise(&arena()[offset], length, MADV_REMOVE), 0);
    ipc::PageChanges(arena()).note(offset, length);
  }

  const wire::MachineId other;
  wire::AgentId self;
  wire::AgentId peer;
  std::string refusal;  ///< Why this host can't have the backend, if it can't.
  bool accepts = true;
  bool reads = true;

  std::vector<Event> events;
  std::vector<std::vector<std::byte>> datagrams;
  std::vector<std::byte> stream;  ///< It holds what the present connection has brought.

 private:
  void on_event(const Event& event) override {
    events.push_back(event);
    if (event.kind == Event::Kind::closed) stream.clear();
    if (event.kind != Event::Kind::received) return;
    ByteView bytes = buffer_.bytes();
    EXPECT_EQ(take<std::uint64_t>(bytes), earlier_bytes);
    stream.insert(stream.end(), bytes.begin(), bytes.end());
  }
  void on_datagram(ByteView bytes) override { datagrams.emplace_back(bytes.begin(), bytes.end()); }
  ByteQueue& stream_buffer(wire::MachineId /*machine*/) override {
    buffer_.clear();
    buffer_.append(bytes_of(earlier_bytes));
    return buffer_;
  }

  std::optional<Accepted> accept(const wire::Greeting& heard) override {
    EXPECT_EQ(heard.dialler, peer);
    return accepts ? std::optional{Accepted{other, hello}} : std::nullopt;
  }
  std::vector<std::byte> answer(wire::Purpose /*purpose*/) override { return {}; }
  void hand_over(const Descriptor& /*socket*/, const wire::Greeting& /*greeting*/,
                 std::optional<wire::MachineId> /*dialled*/) override {}
  wire::NetworkAddress address_of(wire::MachineId /*machine*/) override { return peer.address; }
  Duration round_trip_to(wire::MachineId /*machine*/) override { return 1ms; }
  void note_lack_of_descriptors() override {}
  wire::Greeting lane_greeting(wire::MachineId /*machine*/) override {
    return greeting(wire::Purpose::bulk);
  }
  std::uint64_t page_changes(core::SessionId /*session*/, wire::Extent memory) override {
    return ipc::PageChanges(memory_.arena()->bytes()).within(memory, memory_.arena_address());
  }
  SliceEnd end_of(const core::SliceJob& job) override { return {job, &memory_}; }
  bool wants_bytes(wire::MachineId /*machine*/) override { return reads; }
  void note_delay(Duration /*delay*/) override {}
  void note_full_read() override {}
  void note_queued_slice() override {}

  static constexpr std::uint64_t earlier_bytes = 0x0123'4567'89ab'cdef;

  const test::OwnMemory own_;
  const ipc::RankMemory memory_ = own_.open().value();
  ByteQueue buffer_;
  os::Poller poller_;
  ipc::Cores cores_{wire::CoreLayout::unknown, {}};
  BulkLanes lanes_;
  std::unique_ptr<Backend> backend_;
};

}  // namespace orrery::net
