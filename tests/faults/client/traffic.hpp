#pragma once

#include <deque>

#include "faults/client/driver.hpp"
#include "faults/client/window.hpp"

namespace orrery::faults {

/// Load in the shape of Larkspur's: halos and blocks to four neighbours, two of them on the next
/// machines, with one-sided access, wildcards and stretches of computing in between.
///
/// Receives are reposted as they finish, and take whatever comes next in their lane. So the two
/// ends need no agreement on where they are after a fault.
class Traffic {
 public:
  explicit Traffic(Driver& driver);

  /// Runs until the options' end, and then leaves the job.
  void run();

 private:
  struct Neighbour {
    Rank rank;
    Window window;
    Visitor visitor;
    Entry* step = nullptr;
    int unfinished = 0;
  };
  using Done = Visitor::Done;

  void start_step(Neighbour& neighbour);
  void part_of_step_done(Neighbour& neighbour, const Entry& part);
  void send(Rank to, Lane lane, std::size_t length, const Done& done);
  void send_as(Kind kind, Rank to, Lane lane, std::size_t length, const Done& done);
  void send_buffered(Entry& entry, Buffer buffer, const Done& done);
  void keep_receiving(Rank from, Lane lane);
  Entry& receive(Rank from, Lane lane, std::size_t capacity, const Done& done);
  void read_message(Entry& entry, Bytes bytes);
  void keep_probing();
  void probe(Rank from);
  void keep_calling_the_roll();
  void keep_writing_to_strangers();
  void keep_writing_to_everyone();
  void keep_streaming();
  void keep_computing();
  void keep_observing();
  void say_farewell();

  Neighbour* neighbour_of(Rank rank);
  /// Whether such a send is always an ordinary one, by the protocol that Orrery chooses.
  bool is_plain(Rank to, Lane lane);
  [[nodiscard]] const Group& group_of(Lane lane) const;
  Time pause();

  Driver& driver_;
  Group exchange_;
  Group mail_;
  SharedCounter shared_counter_;
  std::deque<Neighbour> neighbours_;
  int sends_unfinished_ = 0;
};

}  // namespace orrery::faults
