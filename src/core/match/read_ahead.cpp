#include "core/match/read_ahead.hpp"

namespace orrery::core {
namespace {

/// A window holds no more messages than this.
constexpr std::uint64_t most_messages = 8192;
/// Each match pays for passing this many envelopes, so looks that find nothing cost little.
constexpr std::size_t steps_per_match = 64;
constexpr std::size_t most_steps = 4 * most_messages;

}  // namespace

void ReadAhead::note_match(ContextQueues& queues, PoolIndex message, const Pattern& pattern) {
  const Envelope& matched = queues.unexpected[message];
  matched_bytes_ += share_of(matched);
  steps_ = std::min(steps_ + steps_per_match, most_steps);
  if (!KeptMessages::is_left_behind(matched) && matched_bytes_ < window_bytes() / 4) return;
  matched_bytes_ = 0;
  if (!messages_.has_room_for(1) || reserve::is_low()) return;
  // Without another message for the same receive, the tags are taken to change with each.
  if (!collect_after(queues, message, pattern))
    collect_after(queues, message, {.source = pattern.source, .ignore = ~std::uint64_t{0}});
}

bool ReadAhead::collect_after(ContextQueues& queues, PoolIndex message, const Pattern& pattern) {
  UnexpectedQueue& queue = queues.unexpected;
  std::uint64_t ahead_bytes = 0;
  const std::size_t spared = steps_ / 2;
  for (PoolIndex next = queue.after(message); next != no_index && steps_ > spared;
       next = queue.after(next), --steps_) {
    if (!pattern.accepts(queue[next].source, queue[next].tag)) continue;
    ahead_bytes += share_of(queue[next]);
    if (ahead_bytes > window_bytes()) break;
    if (!KeptMessages::is_left_behind(queue[next])) continue;
    if (!messages_.has_room_for(queue[next].length)) break;
    queue.change(next, [&](Envelope& envelope) { messages_.collect(envelope, queues.context); });
    queue.bookmark(next);
  }
  return ahead_bytes > 0;
}

std::uint64_t ReadAhead::share_of(const Envelope& envelope) const {
  const std::uint64_t length = std::min<std::uint64_t>(envelope.length, wire::inline_limit);
  return std::max(wire::charge_for(length), window_bytes() / most_messages);
}

}  // namespace orrery::core
