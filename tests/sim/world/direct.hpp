// A process's direct connections: the production code, over the pretended network and a pretended
// timer. In a world with delays, sockets also fail to open, break, and damage bytes now and then.
#pragma once

#include "core/bypass/direct_connections.hpp"
#include "sim/world/network.hpp"
#include "sim/world/operation.hpp"

namespace orrery::sim {

class World;

class Direct final : core::DirectHost, core::DirectSockets, Station {
 public:
  /// Mistakes that a host could make, which the checks must catch.
  enum class Bug : std::uint8_t {
    none,
    hides_taken,      ///< The agent can't see which messages the endpoint has taken.
    hides_confirmed,  ///< Nor which sends it has let succeed.
    ignores_fence,
    loses_repeat,
    passes_early,    ///< The endpoint takes the agent to have passed on one message more.
    hides_repeat,    ///< The agent takes a repeat for a message that only it has had.
    skips_checksum,  ///< A damaged payload that is written apart from its header gets a fitting
                     ///< sum.
    skips_gathered_checksum,  ///< So does a short one, which is gathered behind its header.
    never_ticks,
    /// The agent can't see what is kept. The other bugs imply this one, or its repeats would make
    /// up for some of them.
    hides_kept,
  };

  Direct(World& world, Process& process) : world_(world), process_(process) {}

  /// The agent hands over a socket.
  void adopt(std::uint64_t serial, const SocketHandle& socket);
  /// False if the command has to be submitted, as this has changed it.
  bool send(wire::SendCommand& command, Operation& operation);
  /// The same for an access.
  bool read(const wire::AccessCommand& command);
  template <typename Command>
  void note_command(const Command& command) {
    connections().note_command(command);
  }
  /// For every record of the report ring. False if it is for the matcher or the application.
  bool take_report(ByteView record);
  /// Also ticks, if that is due.
  void poll();
  wire::KeptSends& shared_sends(std::size_t place) { return kept_sends_[place]; }
  [[nodiscard]] std::uint64_t successes() const { return successes_; }
  [[nodiscard]] std::size_t open_sockets() const { return places_.size(); }

 private:
  struct End {
    SocketHandle socket;
    std::vector<std::byte> unread;
    bool has_ended = false;
    bool has_news = false;
  };

  core::DirectConnections& connections();

  void submit(ByteView command) override;
  void complete(const wire::CompletionReport& report) override;
  wire::KeptSends& kept_sends(std::size_t place) override;
  void start_polling() override;

  bool open(const wire::DirectNotice& notice) override;
  void close(std::size_t place) override;
  std::optional<std::size_t> send(std::size_t place, ByteView head, ByteView tail) override;
  std::optional<std::size_t> receive(std::size_t place, ByteSpan room) override;
  bool is_behind(std::size_t place) override;
  core::DirectPlaces take_arrivals() override;

  void when_awake(Action action) override;
  void on_datagram(ByteView /*bytes*/) override {}
  void on_segment(const SocketHandle& socket, const Segment& segment) override;
  void on_room(const SocketHandle& /*socket*/) override {}

  void damage(std::vector<std::byte>& bytes, ByteView head);
  void hide_marks();
  bool has_bad_luck(std::uint64_t one_in);

  World& world_;
  Process& process_;
  std::optional<core::DirectConnections> connections_;
  std::map<std::uint64_t, End> ends_;  ///< By serial.
  std::map<std::size_t, End*> places_;
  std::map<std::size_t, wire::KeptSends> kept_sends_;
  std::uint64_t successes_ = 0;
  bool tick_is_due_ = false;
};

}  // namespace orrery::sim
