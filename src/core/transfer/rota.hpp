// Who may use a rank's memory between two holdups.
//
// A stream of accesses to slow pages would begin each holdup as soon as the last had ended. So
// those who have been put off are invited when a holdup ends. A party whose copy has begun one is
// refused until the others have had a turn, or have failed to come for it.
#pragma once

#include <map>
#include <set>

#include "core/link/links.hpp"

namespace orrery::core {

class Rota {
 public:
  enum class Need : std::uint8_t {
    commands,  ///< The rank's own.
    landings,  ///< Of the slices that it has fetched in the peer's stream.
    accesses,
    stream_fetches,
    lane_fetches,
    fetched_writes,  ///< From afar. Their origin's small accesses wait here, and they can't.
  };
  /// Only accesses and writes are told apart by the peer's slot.
  struct Party {
    Need need{};
    wire::PeerId peer;
    friend auto operator<=>(const Party&, const Party&) = default;
  };

  Rota(Environment& environment, Directory& directory, Links& links)
      : environment_(environment), directory_(directory), links_(links) {}

  /// If false, the party must be put off, and will be invited.
  [[nodiscard]] bool admits(SessionId session, Party party);
  void note_put_off(SessionId session, Party party);
  void note_served(SessionId session, Party party);
  /// Its copy has just begun a holdup.
  void note_slow(SessionId session, Party party);

  void holdup_ended(SessionId session);
  void tick();

 private:
  struct Line {
    std::map<Party, int> waiting;  ///< With the resume frames that each has not followed.
    std::set<Party> slow;
    Instant open_until;  ///< For those that were invited last.
    Instant used_at;

    [[nodiscard]] bool owes_a_turn() const;
  };

  Line& line_for(SessionId session);
  void dissolve(SessionId session);
  void invite(const std::vector<Party>& parties);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  std::map<SessionId, Line> lines_;
};

}  // namespace orrery::core
