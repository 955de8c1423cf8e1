// A machine's end of its link to the hub. It has a thread of its own, so that it pulses and dials
// again also while the machine is busy starting processes.
#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "base/error_deadline.hpp"
#include "launch/link.hpp"
#include "os/handshake.hpp"

namespace orrery::launch {

class Uplink {
 public:
  static constexpr TimeLimit redial_pause = at_most(100ms);

  /// It names the link, at random.
  static wire::Greeting first_greeting();
  /// `greeting` is what opened `socket`, or nothing if the hub is this launcher's own.
  static Outcome<std::unique_ptr<Uplink>> open(const JobPlan& plan, Descriptor socket,
                                               const std::optional<wire::Greeting>& greeting);

  Uplink(const JobPlan& plan, const std::optional<wire::Greeting>& greeting);
  ~Uplink() { close(); }

  void send(const Message& message);
  /// Lets the link come back over any card of this machine and machine 0.
  void add_routes(const wire::Cards& own, const wire::Cards& hub);
  /// For the meeting, when there is nothing else to do but wait.
  Outcome<Message> await(Instant deadline);
  /// From now on, messages go to `listener`, on `loop`.
  void listen(EventLoop& loop, Link::Listener listener);
  /// The link ends when the hub has heard all, or has had its time.
  void say_goodbye(Duration patience);
  /// Ends the link now, and its thread.
  void close();

 private:
  struct Dial {
    Descriptor socket;
    os::Handshake handshake;
    Instant begun_at = Clock::now();
  };
  using Dials = std::list<Dial>;

  void run();
  void hear(std::optional<Message> message);
  void keep_connected();
  bool works_both_ways(Instant now);
  void dial();
  void advance(Dials::iterator dial);
  Descriptor end(Dials::iterator dial);
  void end_dials_begun_by(Instant limit);

  // The thread's own.
  const JobPlan& plan_;
  std::optional<wire::Greeting> greeting_;
  EventLoop loop_;
  Link link_;
  Dials dials_;                       ///< The oldest first.
  std::optional<Duration> patience_;  ///< Set once it has said goodbye.
  /// What the connection had delivered in its last silence, until it has delivered more, or all.
  std::optional<std::uint64_t> delivered_at_silence_;
  bool over_ = false;
  std::vector<os::Route> routes_;  ///< Dials take them in turn. One has led to the meeting.

  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<std::optional<Message>> heard_;  ///< Until there is a listener.
  Link::Listener listener_;
  std::thread thread_;
};

}  // namespace orrery::launch
