// The messages that dropped receives have seen past the cap on envelopes.
//
// Such a message takes a round trip to come, so a loop of receives that are dropped sooner would
// never get it. The next receive that accepts it is therefore waited for until the machines
// have looked for it. That is all that a sighting does, so one that is stale costs a round trip.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "wire/commands.hpp"
#include "wire/sighting.hpp"

namespace orrery::rank {

class Sightings {
 public:
  [[nodiscard]] bool empty() const { return entries_.empty(); }

  /// Any may have to make room, so that polls in a fixed order don't all lose theirs.
  void add(const wire::Sighting& sighting) {
    const auto is_it = [&](const Entry& entry) {
      return !entry.receive && entry.sighting == sighting;
    };
    if (std::ranges::any_of(entries_, is_it)) return;
    if (entries_.size() < limit) return entries_.push_back({sighting, std::nullopt});
    entries_[random_() % limit] = {sighting, std::nullopt};
  }

  void note_posted(const wire::ReceiveCommand& command) {
    if (command.mode == wire::ReceiveMode::peek) return;
    const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
      const wire::Sighting& seen = entry.sighting;
      return !entry.receive && seen.context == command.context &&
             ((seen.tag.value ^ command.tag.value) & ~command.ignore) == 0 &&
             (command.source == wire::any_peer || command.source == seen.source);
    });
    if (found != entries_.end()) found->receive = command.request;
  }

  /// Whether the request was posted for one.
  [[nodiscard]] bool has(wire::RequestId request) const {
    return std::ranges::any_of(entries_,
                               [&](const Entry& entry) { return entry.receive == request; });
  }
  /// Forgets the sighting that this request was posted for.
  void forget(wire::RequestId request) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.receive == request; });
  }

 private:
  static constexpr std::size_t limit = 256;

  struct Entry {
    wire::Sighting sighting;
    std::optional<wire::RequestId> receive;
  };

  std::vector<Entry> entries_;
  std::minstd_rand random_;
};

}  // namespace orrery::rank
