// Carries the team protocol's messages over the job's own endpoint, without ever blocking.
//
// A message is cut into fragments that any of a few standing wildcard receives can take. So a loss
// leaves no send waiting for a receive that will never be posted. It may cost whole messages, which
// the protocol repeats.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "orrery/orrery.hpp"
#include "team/protocol/messages.hpp"

namespace orrery::team {

class Mailbox {
 public:
  using Messages = std::vector<std::pair<Rank, Message>>;

  /// The group has all the job's ranks, in a context of its own.
  explicit Mailbox(Group group);

  void send(Rank to, const Message& message);
  /// Returns the ranks that prove to have left the job cleanly, of which no event tells.
  std::vector<Rank> finish_sends();
  /// Receives fail while a loss is unacknowledged, so the events should be taken first.
  Messages receive();
  /// Whether that has stopped short, to leave time for other work.
  [[nodiscard]] bool has_more() const { return has_more_; }
  [[nodiscard]] bool is_sending() const { return !outgoing_.empty(); }

 private:
  static constexpr std::size_t fragment_bytes = 8192;
  /// Each loss fails them all. A fragment that finds none waits as an unexpected message.
  static constexpr std::size_t standing_receives = 4;
  static constexpr std::size_t fragments_at_a_time = 256;
  /// Further messages to a rank that has this many unfinished are dropped.
  static constexpr int unfinished_limit = 64;

  // A request is declared after its buffer, so that it is dropped first.
  struct Outgoing {
    Rank to;
    std::vector<std::byte> bytes;
    std::vector<Request> fragments;
  };
  struct Incoming {
    std::vector<std::byte> buffer = std::vector<std::byte>(fragment_bytes);
    Request request;
  };
  struct Assembly {
    Incarnation sender;
    Tag tag;
    std::vector<std::byte> bytes;
  };

  void post(Incoming incoming);
  void take_fragment(const Completion& fragment, std::span<const std::byte> buffer,
                     Messages& messages);

  Group group_;
  std::uint32_t serial_ = 0;
  bool has_more_ = false;
  std::list<Outgoing> outgoing_;
  std::map<Rank, int> unfinished_;
  std::deque<Incoming> incoming_;  ///< In the order posted, which is the order of matching.
  std::map<Rank, Assembly> assemblies_;
};

}  // namespace orrery::team
