// Spreads which ranks have left, so that a machine with no link to theirs doesn't take them for
// lost.
#pragma once

#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class DepartureNews {
 public:
  DepartureNews(Directory& directory, HeartbeatWriter& heartbeat_writer,
                const std::vector<Machine*>& neighbours)
      : directory_(directory), heartbeat_writer_(heartbeat_writer), neighbours_(neighbours) {}

  /// One of this machine's ranks has left.
  void announce(wire::Slot slot, bool refilled);
  void hear(Machine& subject, const wire::Notice& notice);
  /// Passes on all that is known of the subject's departures.
  void tell_neighbours(const Machine& subject);

  void tell_strangers();
  bool hear_from_stranger(const wire::AgentId& sender, ByteView notices);

 private:
  void pass_on_changes(Machine& subject);

  Directory& directory_;
  HeartbeatWriter& heartbeat_writer_;
  const std::vector<Machine*>& neighbours_;
};

}  // namespace orrery::core
