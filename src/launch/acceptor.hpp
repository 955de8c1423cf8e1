// The meeting point's door: admits the launchers of other machines once they prove the secret.
#pragma once

#include <map>

#include "launch/event_loop.hpp"
#include "launch/job_plan.hpp"
#include "os/handshake.hpp"

namespace orrery::launch {

/// A listener for each of its addresses.
using MeetingPoint = std::vector<Descriptor>;

/// Listens at `--meet`. If that is a name that means loopback here, as a host's own name often
/// does, the other machines know it by another address, so this listens at all of them.
Outcome<MeetingPoint> open_meeting_point(const JobPlan& plan);

class Acceptor {
 public:
  /// Callers that have not proved the secret yet. One more evicts the oldest, and a real
  /// launcher then dials again.
  static constexpr std::size_t stranger_limit = 512;

  using Admit = std::function<void(Descriptor, const wire::Greeting&)>;

  Acceptor(EventLoop& loop, MeetingPoint listeners, const Secret& secret, Admit admit);
  ~Acceptor();

  /// From now on, a caller with another secret is told that it may have come for the next job.
  void end_meeting() { meeting_is_over_ = true; }

 private:
  struct Stranger {
    Descriptor socket;
    os::Handshake handshake;
  };
  using Strangers = std::map<std::uint64_t, Stranger>;

  void accept(const Descriptor& listener);
  void advance(Strangers::iterator stranger);
  Descriptor remove(Strangers::iterator stranger);

  EventLoop& loop_;
  MeetingPoint listeners_;
  Secret secret_;
  Admit admit_;
  Strangers strangers_;  ///< In order of arrival.
  std::uint64_t arrivals_ = 0;
  bool meeting_is_over_ = false;
};

}  // namespace orrery::launch
