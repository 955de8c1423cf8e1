// Makes commands, frames and beats that mostly refer to things which exist, since random bytes
// alone would never get past the first check. Callers spoil them afterwards.
#pragma once

#include "fuzz/input.hpp"
#include "fuzz/rig.hpp"

namespace orrery::fuzz {

class Forge {
 public:
  Forge(Input& input, Rig& rig) : input_(input), rig_(rig) {}

  Record command(const CheckingHost::Session& session);
  /// Makes a sound call of the matcher.
  void call(MatchingRank& rank, const CheckingHost::Session& session);
  Record frame(wire::MachineId machine);
  Record datagram(wire::MachineId machine);

 private:
  /// What the engine has lately asked of a machine.
  struct Asked {
    std::vector<std::pair<wire::SequenceNumber, std::uint64_t>> sequences;  ///< With their lengths.
    std::vector<wire::FetchFrame> fetches;
    std::uint64_t position = 0;
  };

  Record request(const CheckingHost::Session& session);
  Record question(wire::MachineId machine);
  Record answer(wire::MachineId machine);
  Record departures();
  Asked& overhear(wire::MachineId machine);
  template <typename Value>
  Value recent(const std::vector<Value>& values);

  wire::RequestId new_request(const CheckingHost::Session& session);
  wire::Extent buffer();
  std::uint64_t length();
  wire::PeerId peer();
  wire::Life life_of(wire::Slot slot);
  wire::AgentId agent_id();
  Key key();
  Cause cause();

  Input& input_;
  Rig& rig_;
  std::map<wire::MachineId, Asked> asked_;
  std::uint64_t last_address_ = 0;
};

}  // namespace orrery::fuzz
