// Which of the slices that other machines have asked for leaves next.
//
//              its turn, and room in the port's window            slice ACK
//   waiting ------------------------------------------> under way ---------> forgotten
//      +---------------------- the lanes are gone ----------+--------------------^
//
// Receivers pace what they ask for, but know nothing of each other. Left to the network, this port
// would be shared by connection: not by transfer, and with no regard for the control streams.
//
// Machines that have been cut off would each hold the window until they are taken for silent. So
// once a slice ACK is overdue, those that wait are probed. One that answers on time passes the
// holders, and one that doesn't answer then takes no turn until it has.
#pragma once

#include <deque>
#include <map>

#include "core/message/sender.hpp"
#include "core/pacing/fair_share.hpp"

namespace orrery::core {

class EgressScheduler {
 public:
  EgressScheduler(Environment& environment, Directory& directory, Links& links,
                  const Sender& sender)
      : environment_(environment), directory_(directory), links_(links), sender_(sender) {}

  /// `Responder::slice_limit` bounds what waits.
  void offer(Machine& machine, const SliceJob& job, const wire::FetchFrame& fetch);
  bool receive(Machine& machine, const wire::SliceAckFrame& frame);
  /// Hands the host what there is now room for.
  void flush();
  /// If so, it must be flushed now and then, as a silence brings no event.
  [[nodiscard]] bool has_slices() const { return !listed_.empty(); }
  /// Drops this machine's slices, as the host has done.
  void interrupt(wire::MachineId machine);

 private:
  /// A receiver's window keeps it far below this. Past it, the oldest is taken to have landed.
  static constexpr std::size_t remembered_limit = 4096;

  struct Departure {
    wire::SliceId slice;
    std::uint64_t length;
    Instant left_at;
  };

  struct Route {
    Machine* machine;
    /// Whole transfers that the control stream had no room for. They go first, and don't give way
    /// to it, or later messages would keep overtaking them.
    std::deque<SliceJob> left_behind;
    std::deque<SliceJob> waiting;
    std::deque<Departure> under_way;
    FairShare::User user;
    std::uint32_t transfers = 1;
    std::uint32_t overtaken = 0;  ///< How often the first of `waiting` has been.

    [[nodiscard]] bool has_slices() const { return !left_behind.empty() || !waiting.empty(); }
  };

  [[nodiscard]] bool may_send(const Route& route) const;
  Route* next_to_send();
  void send(Route& route);
  void probe(Route& route);
  void forget_oldest(Route& route);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  const Sender& sender_;
  FairShare port_{&environment_.host.budgets().outgoing};
  std::map<wire::MachineId, Route> routes_;
  std::vector<Route*> listed_;  ///< Those with slices waiting.
};

}  // namespace orrery::core
