// Tells which ranks of the world are lost at this moment, for those who make a window.
//
// The exchange knows a rank only from their first window on, and Open MPI's own transports know of
// no loss. So this has an endpoint from MPI_Init on, which carries none of the program's data.
// Unlike the exchange it takes a rank back, since a cut or a stop that was over before the first
// window has cost it nothing.
//
// A cut is seen only at its two ends, which may then stay away from the making of a window. So each
// tells the whole world whom its exchange has given up.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "mpi/osc/service.hpp"

namespace orrery::mpi::osc {

class Lookout {
 public:
  /// Before the ranks' exchange of facts. Null if there is no endpoint to be had.
  static std::unique_ptr<Lookout> open();
  /// After that exchange.
  void meet_the_world();

  /// From best to worst. One that is missing may return. One that is gone has died, or another of
  /// those in question has given it up.
  enum class Presence : std::uint8_t { here, missing, gone };

  [[nodiscard]] Presence worst_of(std::span<const ProcessName> names);

  /// The exchange has given up a rank that may be alive.
  void note_cut(ProcessName name);
  /// Must be called every so often, since a rank that is missing is told when it returns.
  void tell_of_cuts();

 private:
  /// The request comes after its buffer, so that it is dropped first.
  struct Notice {
    std::vector<ProcessName> given_up;
    Request send;
  };

  explicit Lookout(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}
  void take_events();
  void take_notice();
  [[nodiscard]] Presence presence_of(ProcessName name) const;
  /// Returns whether that rank needs to be told no more.
  bool deliver(Rank to, Notice& notice);

  std::mutex mutex_;
  Endpoint endpoint_;
  std::optional<Group> world_;
  std::vector<ProcessName> names_;  ///< By rank in that group.
  std::map<ProcessName, Presence> absent_;
  std::set<ProcessName> given_up_;
  bool has_news_ = false;
  std::map<Rank, Notice> notices_;
  std::map<ProcessName, std::set<ProcessName>> given_up_by_;  ///< As the others have told.
  std::vector<ProcessName> incoming_;
  /// As a wildcard, this also makes the agent watch every machine.
  Request watch_;
};

}  // namespace orrery::mpi::osc
