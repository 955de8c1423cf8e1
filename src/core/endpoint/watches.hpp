// The peers that an endpoint's receives wait for. The agent sees no receives, so the matcher names
// each peer once, and each context in which it posts wildcards.
#pragma once

#include "core/endpoint/standings.hpp"

namespace orrery::core {

class Watches : EnginePart {
 public:
  Watches(const EnginePart& common, Standings& standings)
      : EnginePart(common), standings_(standings) {}

  // Each that returns a value gives false for a peer, or a number of them, that no library would.

  /// As wire::WatchCommand::is_in_vain says.
  void tell_of_leave(Endpoint& endpoint, wire::PeerId peer);
  /// As wire::WatchCommand says.
  bool watch(Endpoint& endpoint, wire::PeerId peer);
  /// As wire::Enrolment says.
  bool enroll(Endpoint& endpoint, Context context, wire::PeerId peer);
  static void dismiss(Endpoint& endpoint, Context context, wire::PeerId peer);
  void watch_members(Endpoint& endpoint, Context context);

 private:
  bool watch_by_news(wire::PeerId peer);

  Standings& standings_;
};

}  // namespace orrery::core
