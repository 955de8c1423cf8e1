// Brings into the cache what the next few matches will touch, if their queues are too deep to stay
// there. Their misses then overlap, where one match after another would wait for each in turn.
#pragma once

#include <array>

#include "core/endpoint/endpoints.hpp"

namespace orrery::core {

/// It changes no queue, and need not trust what it reads: a wrong guess only wastes a prefetch.
class Lookahead {
 public:
  /// The most commands or frames that are looked at in one go.
  static constexpr std::size_t batch = 32;
  /// The fewest entries for which it pays.
  static constexpr std::size_t deep = 8192;

  Lookahead(Directory& directory, Endpoints& endpoints)
      : directory_(directory), endpoints_(endpoints) {}

  /// `next` gives an endpoint's coming commands one by one, and then empty records. Returns after
  /// how many to look again.
  template <typename Next>
  std::size_t at_commands(const Endpoint& endpoint, Next next) {
    while (count_ < batch && note_command(endpoint, next())) continue;
    return prefetch_noted();
  }
  /// The same for the frames that a stream from `machine` goes on with.
  std::size_t at_frames(wire::MachineId machine, ByteView bytes);

 private:
  enum class Among : std::uint8_t { messages, receives };
  struct Search {
    const Endpoint* endpoint = nullptr;
    const ContextQueues* queues = nullptr;
    Pattern pattern;  ///< Among receives, the message's source and tag.
    Among among{};
  };

  /// Each is false for anything but a search of a deep queue.
  bool note_command(const Endpoint& endpoint, ByteView record);
  bool note_frame(wire::MachineId machine, ByteView& bytes);
  bool note(const Endpoint* endpoint, Context context, const Pattern& pattern, Among among);

  std::size_t prefetch_noted();

  Directory& directory_;
  Endpoints& endpoints_;
  std::array<Search, batch> searches_;
  std::size_t count_ = 0;
};

}  // namespace orrery::core
