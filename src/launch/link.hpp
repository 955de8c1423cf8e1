// The link between a machine and the hub: a socket pair on one host, and otherwise one TCP
// connection after another. Each message arrives once, intact and in order, or the link ends.
// No message makes its receiver start anything that it wasn't told to locally.
#pragma once

#include <deque>
#include <memory>

#include "base/error_deadline.hpp"
#include "launch/event_loop.hpp"
#include "launch/job_plan.hpp"
#include "wire/team_news.hpp"

namespace orrery::launch {

struct Message {
  enum class Kind : std::uint32_t {
    join,             ///< To the hub, first: a Join.
    table,            ///< From the hub, once all have joined: the JobTable.
    ready,            ///< This machine's agent is loaded. From the hub: the job begins.
    fence,            ///< To the hub, a machine's part of a fence. From it, all the parts.
    fence_broken,     ///< To the hub: this machine can't fence again. From it: so none can finish.
    failed,           ///< A rank has failed, and the job goes on. From the hub: the first so far.
    stop,             ///< The job must end, for this failure.
    finished,         ///< To the hub: every failure of this machine's ranks has been told.
    verdict,          ///< From the hub: the job's status, and the reason unless that is 0.
    undecided,        ///< From the hub: a machine has rejoined without it, or is lost and may have.
    goodbye,          ///< The speaker is done, so the end of the link says nothing more.
    pulse,            ///< The Link's own: a sign of life, and an acknowledgement.
    rejoined,         ///< To the hub: a later start has taken the place of this MachineId.
    team_news,        ///< To the hub, a machine's TeamNews. From it, the greatest fate among them.
    absent_from_mpi,  ///< A rank has ended before MPI_Init. From the hub: the first such.
    lost_at_last_work,  ///< From the hub: its link to this MachineId has ended in that state.
    /// To the hub: what may be an MPI singleton, with its process's id as the status.
    suspected_singleton,
    name,  ///< To the hub, a NameRequest. From it, the NameAnswer.
  };

  Kind kind{};
  std::int32_t status = 0;  ///< In a part of a fence, its MpiProtocol.
  std::vector<std::byte> body;
  Instant at;  ///< Of a failure. The Link converts it to the receiver's clock.

  static Message of(Kind kind, const Failure& failure);
  [[nodiscard]] Failure as_failure() const;
  static Message of(const wire::TeamNews& news);
  [[nodiscard]] wire::TeamNews as_team_news() const;
};

struct Join {
  /// Where the agent can listen in IPv4, or else in IPv6.
  [[nodiscard]] std::optional<wire::NetworkAddress> address_in(bool ipv4) const;

  wire::AgentId agent_id;  ///< The hub fills in the job.
  std::uint32_t machines = 0;
  std::uint32_t ranks = 0;
  SharedSettings settings;
  /// Where the agent could listen instead, in the other family. The port is 0 if nowhere.
  wire::NetworkAddress alternative;
  std::uint8_t runs_steward = 0;
  std::uint8_t engines = 1;  ///< The most that its agent may have.
  wire::Cards cards;
  std::array<std::uint16_t, 3> unused{};
};

/// An encoded message, shared by all the links that it goes out on.
using Frame = std::shared_ptr<const std::vector<std::byte>>;
Frame encode(const Message& message);

/// Has the kernel note when bytes arrive. A link's comparison of clocks is then exact also where
/// its process is slow to wake.
void stamp_arrivals(const Descriptor& socket);

/// The queue of frames needs no limit, as each machine has at most one fence under way, a request
/// about a name has a thread that waits for it, and each rank fails for good only once. A link must
/// live for as long as its loop runs.
class Link {
 public:
  /// A longer message ends the link.
  static constexpr std::uint64_t body_limit = gibibyte;
  /// Time is counted in pulses, so that a listener's own pause is held against nobody.
  static constexpr TimeLimit pulse_interval = at_most(500ms);
  /// Well past the point where the agents have given each other up.
  static constexpr TimeLimit silence_limit = in_proportion(15s);
  /// A reset may come with a harmless cut or pause.
  static constexpr TimeLimit patience_after_reset = lease_duration + pulse_interval;

  enum class Peer : std::uint8_t {
    parent,  ///< This process can't outlive it, so its silence is not timed.
    child,   ///< It ends with its connection.
    remote,  ///< After a reset it may come back. Nothing is timed until it has been heard.
  };
  /// Gets nothing when the link has ended, which is its last call.
  using Listener = std::function<void(std::optional<Message>)>;

  Link(EventLoop& loop, Peer peer, Listener listener);
  Link(const Link&) = delete;
  ~Link() { loop_.forget(socket_); }

  /// Replaces any earlier connection, and repeats what has not been acknowledged.
  void connect(Descriptor socket);
  void send(Frame frame);
  void send(const Message& message) { send(encode(message)); }
  void end();
  /// From now on a silence past the limit calls this at each pulse, and doesn't end the link.
  void outlast_any_silence(EventLoop::Action action) { on_long_silence_ = std::move(action); }

  /// Empty between connections.
  [[nodiscard]] const Descriptor& socket() const { return socket_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] Duration silence() const { return silence_; }
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  /// Whether all that was sent has arrived, or never will.
  [[nodiscard]] bool flushed() const { return unacknowledged_.empty(); }

 private:
  void tick();
  void queue_pulse(std::uint64_t next);
  void write_some();
  void read_some();
  std::optional<Message> take_message();
  std::nullopt_t reset_after_damage();
  void lose_connection();
  void hear_pulse(const Message& message, Instant arrived_at);
  void disconnect();

  EventLoop& loop_;
  Peer peer_;
  EventLoop::Action on_long_silence_;
  Listener listener_;
  bool ended_ = false;

  std::deque<Frame> unacknowledged_;
  std::uint64_t acknowledged_ = 0;  ///< Messages are numbered from 0 in each direction.
  std::uint64_t received_ = 0;
  Duration silence_{};
  Instant heard_at_ = Clock::now();
  /// How long a lost connection may yet take to be replaced by one that speaks.
  std::optional<Duration> patience_;
  /// For the latest pulses, this clock at their arrival less the other at their departure.
  std::deque<Duration> clock_leads_;

  // The present connection.
  Descriptor socket_;
  std::deque<Frame> outgoing_;
  std::size_t sent_ = 0;  ///< Of the first frame.
  bool write_failed_ = false;
  bool has_spoken_ = false;
  std::vector<std::byte> incoming_;
  std::uint64_t arriving_ = 0;  ///< The number of the next message to come.
};

/// How long a launcher waits for its last words to be heard. Unless it is in a hurry, that is for
/// as long as a link may be silent.
Duration patience_for_last_words(const JobPlan& plan, bool in_a_hurry);

}  // namespace orrery::launch
