// The lists of evicted endpoints that two agents exchange when they connect.
//
// An agent evicts an endpoint of another machine when it gives that endpoint up without its agent's
// word. The other agent must learn of that before any further frame passes, to drop what has been
// reported as failed. So each hello counts the speaker's evictions, their slots are the first bytes
// of the connection, and an agent sends no frame until it has read the other's list.
//
//   connected --> awaiting the peer's list --> frames flow
//       ^----------- the connection breaks ---------+
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "wire/greeting.hpp"

namespace orrery::core {

class Evictions {
 public:
  /// The connection must be down, so that the next hello counts this one.
  void add(wire::Slot slot) { own_.push_back(slot); }
  [[nodiscard]] bool contains(wire::Slot slot) const {
    return std::ranges::find(own_, slot) != own_.end();
  }
  [[nodiscard]] std::size_t count() const { return own_.size(); }

  void connected(const wire::Hello& hello) {
    sent_bytes_ = 0;
    awaited_ = hello.evicted;
    acknowledged_ = hello.acknowledged;
  }

  [[nodiscard]] ByteView unsent() const {
    return std::as_bytes(std::span{own_}).subspan(sent_bytes_);
  }
  void mark_sent(std::size_t length) { sent_bytes_ += length; }
  /// A frame has arrived, which shows that the peer has read the whole list.
  void note_heard() {
    own_.clear();
    sent_bytes_ = 0;
  }

  [[nodiscard]] bool awaits_peer() const { return awaited_ > 0; }
  /// Takes the next slot of the peer's list from the connection's bytes, if one is due and whole.
  std::optional<wire::Slot> take_from(ByteView& bytes) {
    const auto slot = awaits_peer() ? take<wire::Slot>(bytes) : std::nullopt;
    if (slot) --awaited_;
    return slot;
  }
  /// The peer has failed all that it sent to those endpoints past this position of its stream.
  [[nodiscard]] std::uint64_t peer_acknowledged() const { return acknowledged_; }

 private:
  std::vector<wire::Slot> own_;  ///< Each slot at most once, as only a frame can bring it back.
  std::size_t sent_bytes_ = 0;
  std::uint64_t awaited_ = 0;
  std::uint64_t acknowledged_ = 0;
};

}  // namespace orrery::core
