// Whom leavers had blamed for their broken groups, in farewells that not every member gets.
//
// They only give a better name to an error that a leave has caused, so nothing waits for them.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "wire/frames.hpp"

namespace orrery::core {

class LastWords {
 public:
  /// For one leaver. In any further context, the leaver gets the blame.
  static constexpr std::size_t context_limit = 256;

  /// The slots of the latest further endpoints of one machine to have had any.
  class Speakers {
   public:
    /// Returns the slot whose words make room, if any must. The machine has so many `ranks`.
    std::optional<wire::Slot> add(wire::Slot slot, std::size_t ranks) {
      if (slot.value < ranks) return std::nullopt;
      std::erase(slots_, slot);
      slots_.push_back(slot);
      if (slots_.size() <= least + for_each_rank * ranks) return std::nullopt;
      const wire::Slot oldest = slots_.front();
      slots_.pop_front();
      return oldest;
    }

   private:
    static constexpr std::size_t least = 64;
    static constexpr std::size_t for_each_rank = 4;

    std::deque<wire::Slot> slots_;
  };

  /// Only those of the last leaver to have had any in a slot are kept.
  void add(wire::PeerId peer, std::size_t ranks, Incarnation leaver, Context context,
           std::uint64_t blame) {
    if (const auto oldest = speakers_[peer.machine].add(peer.slot, ranks))
      by_peer_.erase({peer.machine, *oldest});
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
  std::map<wire::MachineId, Speakers> speakers_;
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
