// Whom leavers had blamed for their broken groups, in farewells that not every member gets.
//
// They only give a better name to an error that a leave has caused, so nothing waits for them.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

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

/// The latest groups to which an endpoint has bidden farewell, and whom it has blamed.
class Farewells {
 public:
  struct Word {
    Context context;
    std::uint64_t blame = 0;
  };

  void note(Context context, std::uint64_t blame) {
    if (std::ranges::find(words_, context, &Word::context) != words_.end()) return;
    if (words_.size() == LastWords::context_limit) words_.erase(words_.begin());
    words_.push_back({context, blame});
  }
  [[nodiscard]] const std::vector<Word>& words() const { return words_; }

 private:
  std::vector<Word> words_;
};

}  // namespace orrery::core
