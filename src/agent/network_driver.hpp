// Runs a network backend in the agent's loop, and turns what it reports into the engine's events.
#pragma once

#include <deque>

#include "agent/sessions.hpp"
#include "net/backend.hpp"
#include "net/bulk/bulk_lanes.hpp"

namespace orrery::agent {

class NetworkDriver final : net::Listener, net::Client {
 public:
  NetworkDriver(std::unique_ptr<net::Backend> backend, core::Engine& engine,
                net::BulkLanes& bulk_lanes, Sessions& sessions);

  net::Backend& backend() { return *backend_; }
  /// How many streams have whole frames that the engine had no time for.
  [[nodiscard]] std::size_t unread_streams() const { return unread_.size(); }
  /// Offers the engine those of the next stream in turn.
  void resume_reading();

  /// Passes on the backend's completions, and returns false if there were none.
  bool take_results();
  /// False if there are results or frames to take first.
  [[nodiscard]] bool prepare_to_sleep() { return backend_->prepare_to_sleep() && unread_.empty(); }
  void tick(Instant now);
  /// Whether a slice has been given to a lane since the last call.
  bool take_news_of_slices() { return std::exchange(queued_slice_, false); }
  /// Whether a slice has been sent or expected since the last call.
  bool take_news_of_busy_lanes() { return std::exchange(began_slice_, false); }
  /// Whether a read has stopped at its limit since the last call, and so may have left bytes
  /// behind.
  bool take_news_of_full_read() { return std::exchange(read_to_limit_, false); }

 private:
  struct Stream {
    ByteQueue rest;  ///< It holds the start of a frame, or the frames that are unread.
    bool has_unread_frames = false;
    bool awaits_hello = false;
    std::uint64_t serial = 0;  ///< Tells whether the engine replaced the stream during a call.
  };

  Stream& stream_of(wire::MachineId machine) {
    if (machine.value >= streams_.size()) streams_.resize(machine.value + 1);
    return streams_[machine.value];
  }

  /// Offers the engine the buffer that `stream_buffer` has returned.
  void take_frames(wire::MachineId machine);

  void on_event(const net::Event& event) override;
  void on_datagram(ByteView bytes) override { engine_.datagram(bytes); }
  ByteQueue& stream_buffer(wire::MachineId machine) override;

  std::optional<Accepted> accept(const wire::Greeting& greeting) override;
  std::vector<std::byte> answer(wire::Purpose purpose) override;
  void hand_over(const Descriptor& socket, const wire::Greeting& greeting,
                 std::optional<wire::MachineId> dialled) override;
  wire::NetworkAddress address_of(wire::MachineId machine) override {
    return engine_.directory()[machine].agent_id.address;
  }
  Duration round_trip_to(wire::MachineId machine) override {
    return engine_.directory()[machine].lease.round_trip();
  }
  void note_lack_of_descriptors() override { engine_.park_idle_links(); }
  wire::Greeting lane_greeting(wire::MachineId machine) override {
    return engine_.bulk_greeting(machine);
  }
  std::uint64_t page_changes(core::SessionId session, wire::Extent memory) override;
  net::SliceEnd end_of(const core::SliceJob& job) override;
  bool wants_bytes(wire::MachineId machine) override {
    return !stream_of(machine).has_unread_frames;
  }
  void note_delay(Duration delay) override { engine_.note_delay(delay); }
  void note_full_read() override { read_to_limit_ = true; }
  void note_queued_slice() override { queued_slice_ = true; }

  const std::unique_ptr<net::Backend> backend_;
  core::Engine& engine_;
  net::BulkLanes& bulk_lanes_;
  Sessions& sessions_;
  std::vector<Stream> streams_;  ///< By machine.
  std::uint64_t last_serial_ = 0;
  std::deque<wire::MachineId> unread_;  ///< Some may have been disconnected since.
  ByteQueue reading_;
  bool queued_slice_ = false;
  bool began_slice_ = false;
  bool read_to_limit_ = false;
};

}  // namespace orrery::agent
