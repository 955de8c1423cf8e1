// Turns an address into this agent's name for its endpoint.
//
// An address may be the first news of a later start of its machine. It may also be damaged, so only
// a fresh challenge settles whether that start has the place, and the answer waits for that.
#pragma once

#include "core/membership/detector.hpp"
#include "core/protocol/losses.hpp"

namespace orrery::core {

class Resolver {
 public:
  Resolver(Environment& environment, Directory& directory, Detector& detector, Endpoints& endpoints,
           Losses& losses)
      : environment_(environment),
        directory_(directory),
        detector_(detector),
        endpoints_(endpoints),
        losses_(losses) {}

  /// The request must have begun.
  void resolve(Endpoint& endpoint, const wire::ResolveCommand& command);
  void tick();

 private:
  struct Waiting {
    Endpoint* endpoint;  ///< It is not dismissed before the request has ended.
    Machine* machine;
    wire::ResolveCommand command;
    Instant since;
  };

  Machine* machine_at(const wire::EndpointAddress& address);
  void answer(Endpoint& endpoint, Machine& machine, const wire::ResolveCommand& command);
  /// False if it has to wait on.
  bool settle(const Waiting& waiting);

  Environment& environment_;
  Directory& directory_;
  Detector& detector_;
  Endpoints& endpoints_;
  Losses& losses_;
  std::vector<Waiting> waiting_;  ///< Each is one of a rank's requests, which have a limit.
};

}  // namespace orrery::core
