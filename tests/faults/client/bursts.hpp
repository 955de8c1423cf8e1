#pragma once

#include <array>
#include <map>

#include "faults/client/driver.hpp"

namespace orrery::faults {

/// Bursts of messages to every other rank of this machine and to one of the next, beside the
/// ordinary traffic.
///
/// Two ranks of one machine exchange messages through a ring, by a copy from the sender, or through
/// their agent, depending on the length, the protocol and the budgets. The bursts mix those ways
/// within each of three lanes, which differ only in their longest message.
class Bursts {
 public:
  /// Does nothing unless the options ask for it.
  explicit Bursts(Driver& driver);

 private:
  struct Stream {
    Lane lane;
    std::size_t longest;
    std::size_t most_in_a_burst;
    /// A peer gets no further burst while twice `most_in_a_burst` sends to it are unfinished.
    std::map<Rank, std::size_t> unfinished{};
    /// No receive is posted before this time, so that messages arrive unexpected.
    Time neglected_until = 0;
  };

  void keep_sending_bursts(Rank to);
  void keep_trickling();
  void trickle();
  void send_one_of_a_burst(Stream& stream, Rank to);
  Entry& send(Stream& stream, Entry wanted);
  void keep_receiving(Stream& stream, Rank from);
  void receive_again(Stream& stream, Rank from, const Entry& ended);
  void keep_looking();
  void probe(const Stream& stream, Rank from);
  void claim(const Stream& stream, Rank from);
  void keep_neglecting();
  void keep_staying_away();

  /// Whether all messages to that rank are, for the present, of the kinds that need no agent.
  [[nodiscard]] bool avoids_the_agent(Rank to) const;
  std::size_t some_length(std::size_t longest);
  Stream& some_stream() { return streams_[driver_.up_to(streams_.size() - 1)]; }
  Time within(Time limit) { return static_cast<Time>(driver_.up_to(limit)); }

  Driver& driver_;
  Group group_;
  std::array<Stream, 3> streams_;
  std::vector<Rank> local_peers_;
  std::vector<Rank> sources_;
};

}  // namespace orrery::faults
