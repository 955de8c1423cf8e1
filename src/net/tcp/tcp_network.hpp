// The backend for an ordinary network. Each control stream and each bulk lane is a TCP connection,
// and datagrams are UDP. Registration costs nothing, since the kernel looks up the pages at each
// copy.
#pragma once

#include "net/backend.hpp"
#include "net/bulk/bulk_lanes.hpp"
#include "net/tcp/acceptor.hpp"
#include "net/tcp/checked_stream.hpp"
#include "net/tcp/knocker.hpp"
#include "net/tcp/paths.hpp"
#include "net/tcp/replies.hpp"

namespace orrery::net {

/// A backend that keeps some of its traffic on sockets derives from this, and overrides the rest.
class TcpNetwork : public Backend {
 public:
  TcpNetwork(BackendConfig config, const os::Poller& poller);

  void attach(Listener& listener, Client& client, BulkLanes& lanes) override;
  bool on_ready(os::Token token, std::uint32_t events, Instant now) override;
  bool poll() override;
  bool prepare_to_sleep() override { return !has_results(); }
  void advance(Instant now) override;
  void tick(Instant now) override;
  std::vector<os::Route> routes_to(const wire::NetworkAddress& agent) override {
    return paths_.routes(agent);
  }
  [[nodiscard]] std::vector<const Descriptor*> datagram_sockets() const override {
    return udp_.sockets();
  }
  void divert_datagrams(absl::FunctionRef<void(ByteView)> accept) override {
    paths_.doubt_all();
    udp_.receive_urgent(Clock::now(), [&](std::size_t /*card*/, ByteView bytes) { accept(bytes); });
  }

  [[nodiscard]] core::NetworkProperties properties() const override {
    return {.has_direct_connections = true};
  }

  void send_datagram(const wire::NetworkAddress& address, ByteView datagram) override {
    paths_.send(address, datagram);
  }
  void multicast(ByteView datagram) override { udp_.multicast(datagram); }

  void dial(wire::MachineId machine, const wire::NetworkAddress& address,
            const wire::Greeting& greeting, bool insists) override {
    paths_.note_dial(address, paths_.choose(address).best);
    start_dial(address, greeting,
               {.machine = machine, .insists = insists, .card = paths_.choose(address).best});
  }
  void dial_directly(wire::MachineId machine, const wire::Greeting& greeting) override;
  std::size_t transmit(wire::MachineId machine, ByteView bytes) override;
  void disconnect(wire::MachineId machine) override;

  std::optional<core::MemoryKey> register_memory(core::SessionId /*session*/,
                                                 wire::Extent /*memory*/, core::MemoryUse /*use*/,
                                                 Access /*rights*/) override {
    return core::MemoryKey{};
  }
  void deregister_memory(core::MemoryKey /*key*/) override {}

  std::optional<core::Opening> expect_slice(wire::MachineId machine,
                                            const core::SliceJob& job) override;
  void send_slice(wire::MachineId machine, const core::SliceJob& job) override;
  void open_lanes(wire::MachineId machine) override;
  bool lacks_lanes(wire::MachineId machine) override {
    return has_given_up_lanes() && machine != self_;
  }

  void forget_slice(wire::MachineId machine, wire::SliceId slice) override;
  bool discard_slice(wire::MachineId machine, wire::SliceId slice) override {
    return lanes_->board().claim(machine, slice).has_value();
  }
  bool recall_slice(wire::SliceId slice) override {
    lanes_->recall(slice);
    return true;
  }
  bool still_reads(std::uint64_t slice_ack) override {
    return lanes_->board().still_reads(slice_ack);
  }
  bool still_stores(wire::SliceId slice) override { return lanes_->board().still_stores(slice); }
  std::uint64_t take_stored_bytes(wire::SliceId slice) override {
    return lanes_->board().take_stored_bytes(slice);
  }

  bool dial_is_unheard(wire::MachineId machine) override {
    return acceptor_.dial_is_unheard(machine);
  }
  void knock(wire::MachineId machine, const core::Knock& knock) override;
  std::optional<Instant> take_answered_knock(wire::MachineId machine) override {
    return knocker_.take_answer(machine);
  }
  core::Carried carried_in_stream(wire::MachineId machine) override;
  bool link_is_behind(wire::MachineId machine, std::uint64_t bytes) override;
  bool link_is_fast(wire::MachineId machine) override;
  bool large_packets_are_stuck(wire::MachineId machine) override;
  std::uint64_t received_on_lanes(wire::MachineId machine) override {
    return lanes_->received_on_lanes(machine);
  }
  Duration time_stuck_lanes(wire::MachineId machine, Duration elapsed) override;
  Duration lanes_silent_for(wire::MachineId machine) override {
    Duration longest{};
    lanes_->visit_cards(machine,
                        [&](auto /*card*/, Duration time) { longest = std::max(longest, time); });
    return longest;
  }

 protected:
  /// Every dial of a control connection or a lane passes through here.
  virtual void start_dial(const wire::NetworkAddress& address, const wire::Greeting& greeting,
                          Acceptor::Errand errand);
  /// Whether the control connection is full, so that `writable` is going to follow.
  bool awaits_room(wire::MachineId machine) { return control_of(machine).awaits_room; }
  void stop_reading(wire::MachineId machine) { poller_.ignore(control_of(machine).socket); }

  const Settings settings_;
  const wire::MachineId self_;
  Client* client_ = nullptr;
  BulkLanes* lanes_ = nullptr;

 private:
  struct Checks {
    /// The other end has the complement of this seed.
    explicit Checks(std::uint32_t seed) : writer(seed), reader(~seed) {}

    CheckedWriter writer;
    CheckedReader reader;
    bool found_damage = false;  ///< The engine may keep the connection until its next tick.
  };
  struct Control {
    /// How much was taken. A broken connection takes nothing.
    std::size_t send(ByteView bytes) {
      if (checks) return checks->writer.send(socket, bytes);
      return os::send_some(socket, bytes).value_or(0);
    }
    [[nodiscard]] bool backed_up() const { return checks && checks->writer.backed_up(); }

    Descriptor socket;
    std::unique_ptr<Checks> checks;  ///< Null unless the connection has checksums.
    bool awaits_room = false;
    std::uint64_t sent_since_tick = 0;
    os::LossWatch losses;
    std::size_t card = 0;
    bool is_dialled = false;
    os::StuckTimer timer;
  };

  [[nodiscard]] bool has_results() const {
    return lanes_->board().has_events() || !broken_.empty();
  }
  [[nodiscard]] bool has_given_up_lanes() const { return lanes_return_at_.has_value(); }
  [[nodiscard]] wire::Greeting with_settings(wire::Greeting greeting) const;
  void report(Event::Kind kind, wire::MachineId machine, std::uint64_t number = 0) {
    listener_->on_event({kind, machine, number});
  }
  void take_datagram(Instant round, std::size_t card, ByteView bytes);
  os::Route route_to(const wire::NetworkAddress& agent) {
    return paths_.route(agent, paths_.choose(agent).best);
  }
  void dial_lane(wire::MachineId machine, std::uint64_t lane);
  bool can_do_without(const Acceptor::Errand& errand);
  void free_descriptors(Instant now);
  void give_up_lanes(Instant now);
  Control& control_of(wire::MachineId machine);
  void install(wire::MachineId machine, Descriptor socket, std::uint32_t seed, Event::Kind origin);
  void on_greeted(Acceptor::Ended ended);
  void hand_over(const Acceptor::Ended& ended);
  void on_caller(Descriptor socket, std::uint32_t seed, const wire::Greeting& greeting);
  bool has_equal_settings(const wire::Greeting& greeting);
  void on_control(wire::MachineId machine, std::uint32_t events);
  void read_control(wire::MachineId machine);

  const os::Poller& poller_;
  Listener* listener_ = nullptr;
  const wire::Cards cards_;
  UdpPort udp_;
  Paths paths_;
  Acceptor acceptor_;
  Knocker knocker_;
  Replies replies_;
  Descriptor spare_;  ///< Given up for a connection that would otherwise find no descriptor.
  std::vector<Control> controls_;           ///< By machine.
  int ticks_without_descriptors_ = 0;       ///< In a row.
  std::optional<Instant> lanes_return_at_;  ///< While they have been given up.
  bool warned_of_settings_ = false;
  bool warned_of_descriptors_ = false;
  bool dial_lacked_descriptor_ = false;  ///< Since the last tick.
  std::vector<wire::MachineId> broken_;  ///< They broke while the engine may have been calling.
  std::vector<Event> lane_events_;
};

}  // namespace orrery::net
