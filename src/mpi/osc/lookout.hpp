// Tells which ranks of the world are lost at this moment, for those who make a window.
//
// The exchange knows a rank only from their first window on, and Open MPI's own transports know of
// no loss. So this has an endpoint from MPI_Init on, which carries no message. Unlike the exchange
// it takes a rank back, since a cut or a stop that was over before the first window has cost it
// nothing.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "mpi/osc/service.hpp"

namespace orrery::mpi::osc {

class Lookout {
 public:
  /// Before the ranks' exchange of facts. Null if there is no endpoint to be had.
  static std::unique_ptr<Lookout> open();
  /// After that exchange.
  void meet_the_world();

  /// From best to worst. One that is missing may return.
  enum class Presence : std::uint8_t { here, missing, dead };

  [[nodiscard]] Presence worst_of(std::span<const ProcessName> names);

 private:
  explicit Lookout(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}
  void take_events();

  std::mutex mutex_;
  Endpoint endpoint_;
  std::optional<Group> world_;
  std::vector<ProcessName> names_;  ///< By rank in that group.
  std::map<ProcessName, Presence> absent_;
  /// A wildcard that nothing matches, which makes the agent watch every machine.
  Request watch_;
};

}  // namespace orrery::mpi::osc
