// Whom leavers had blamed for their broken groups, in farewells that their leaves cancelled.
//
// They only give a better name to an error that a leave has caused, so nothing waits for them.
#pragma once

#include <map>
#include <optional>

#include "wire/frames.hpp"

namespace orrery::core {

class LastWords {
 public:
  /// For one leaver. In any further context, the leaver gets the blame.
  static constexpr std::size_t context_limit = 256;

  /// Only those of the last leaver to have had any in a slot are kept.
  void add(wire::PeerId peer, Incarnation leaver, Context context, std::uint64_t blame) {
    Words& words = by_peer_[peer];
    if (words.leaver != leaver) words = {.leaver = leaver};
    if (words.blames.size() < context_limit) words.blames.emplace(context, blame);
  }

  [[nodiscard]] std::optional<std::uint64_t> find(wire::PeerId peer, Incarnation leaver,
                                                  Context context) const {
    const auto words = by_peer_.find(peer);
    if (words == by_peer_.end() || words->second.leaver != leaver) return std::nullopt;
    const auto found = words->second.blames.find(context);
    return found != words->second.blames.end() ? std::optional{found->second} : std::nullopt;
  }

 private:
  struct Words {
    Incarnation leaver;
    std::map<Context, std::uint64_t> blames;
  };

  std::map<wire::PeerId, Words> by_peer_;
};

}  // namespace orrery::core
