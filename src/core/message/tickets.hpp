// Makes and checks the tickets by which a matcher names a send that waits.
//
// A frame that quotes a sequence number acknowledges the stream up to there, and may end any send
// of that stream. So the agent passes on only numbers that it has given to this very endpoint.
#pragma once

#include "core/endpoint/engine_part.hpp"
#include "wire/blame.hpp"

namespace orrery::core {

class Tickets : EnginePart {
 public:
  explicit Tickets(const EnginePart& common) : EnginePart(common) {}

  /// It changes with each event after which the sender has ended its sends by itself.
  std::uint32_t proof_of(Endpoint& target, wire::PeerId source, wire::SequenceNumber sequence) {
    std::optional<std::uint64_t>& key = target.matcher.ticket_key;
    if (!key) key = environment_.host.random();
    const Machine& machine = directory_[source.machine];
    const Member& member = machine.members[source.slot];
    const std::uint64_t lives =
        std::uint64_t{member.life.value} << 16 | endpoints_.seat_of(target).member.life.value;
    std::uint64_t hash = *key;
    for (const std::uint64_t word : {machine.agent_id.incarnation.value, member.incarnation.value,
                                     lives << 32 | machine.link.epoch, sequence.value}) {
      hash = wire::stir(hash, word);
    }
    return static_cast<std::uint32_t>(hash);
  }

  /// The machine at which the send may still be waiting, or null.
  Machine* machine_of(Endpoint& target, const wire::Ticket& ticket) {
    const wire::PeerId source = directory_.peer_named(ticket.source);
    const Member* member = directory_.find(source);
    if (member == nullptr || member->state == wire::MemberState::left) return nullptr;
    Machine& machine = directory_[source.machine];
    const bool is_valid =
        machine.link.wanted() && ticket.proof == proof_of(target, source, ticket.sequence);
    return is_valid ? &machine : nullptr;
  }
};

}  // namespace orrery::core
