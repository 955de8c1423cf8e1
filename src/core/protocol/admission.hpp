// Flow control for the messages that reach this machine. The agent doesn't know which receives
// wait, so it passes every message on to its rank's matcher, on credit. There are two budgets, and
// neither needs a handshake until it runs out:
//
//   payloads:   passed on --budget full--> declined --half free--> invited, and passed on again
//   envelopes:  passed on --cap reached--> provisional --the sender starts over--> passed on again
//
// The stream is always read to its end, and what is not kept is still with its sender. The matcher
// decides about each provisional envelope, as core/match/holds.hpp tells.
#pragma once

#include "core/protocol/head_starts.hpp"
#include "wire/matcher_commands.hpp"

namespace orrery::core {

class Admission {
 public:
  Admission(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints,
            HeadStarts& head_starts);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload);
  bool receive(Machine& machine, const wire::SearchFrame& frame);

  /// Passes the matcher's word on to the sender. False if no envelope awaits a decision.
  bool decide(Endpoint& endpoint, wire::Decision decision);
  void invite(const Endpoint& endpoint, wire::MachineId machine, wire::Invitation invitation);
  void pass_on(Endpoint& endpoint, const wire::WantCommand& command);

  /// Takes back the credit that the rank has returned, and invites those who wait for it.
  void review(Endpoint& endpoint);
  /// Does that for every rank, as one may have made room for another, and updates the statistics.
  void tick();
  void update_statistics();

  /// As wire::AccessMode::close_context says.
  void close_context(Endpoint& endpoint, Context context, std::uint64_t value);
  /// Sends to the endpoint fail from now on.
  void stop_receiving(Endpoint& endpoint);
  /// The machine's senders have forgotten what they were told about the endpoint.
  void forget(Endpoint& endpoint, wire::MachineId machine);
  void forget_all(Endpoint& endpoint);
  /// The endpoint has gone, and all that it held with it.
  void dismiss(Endpoint& endpoint);

  /// Sets aside the room that `bytes` more of the endpoint's rings may take. False, with nothing
  /// changed, if rings would then have more than half of either budget, or if it is in use.
  bool reserve_for_rings(Endpoint& endpoint, std::uint64_t bytes);
  /// How large the rings of a rank may be in all, if every rank has as much.
  [[nodiscard]] std::uint64_t fair_share_for_rings() const;

 private:
  /// Why the message can't be passed on, if there is a reason.
  std::optional<wire::FinishFrame> refusal_for(const Endpoint& endpoint, Context context) const;
  wire::ArrivalReport::Sender admit(Endpoint& endpoint, Machine& machine,
                                    const wire::EnvelopeFrame& frame, bool has_payload);
  bool has_room_for_payload(Endpoint& endpoint, std::uint64_t length);
  bool has_room_for_envelope(Endpoint& endpoint);
  [[nodiscard]] std::uint64_t room_for_envelopes(const Endpoint& endpoint) const;
  [[nodiscard]] bool has_ample_room(const Endpoint& endpoint) const {
    return room_for_envelopes(endpoint) > endpoint.credit.envelopes() / 8;
  }

  void take_back_credit(Endpoint& endpoint);
  void recount(std::uint64_t held_before, std::uint64_t held_now);
  void count_messages(Endpoint& endpoint);
  void offer_room(Endpoint& endpoint);
  void invite_envelopes(const Endpoint& endpoint, wire::MachineId machine, HeldMachine& held);
  void hold(Endpoint& endpoint, Machine& machine);
  void end_hold(Endpoint& endpoint, wire::MachineId machine);
  void pronounce(Machine& machine, wire::Verdict verdict);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  HeadStarts& head_starts_;
  std::uint64_t reserve_;  ///< Envelopes that each endpoint may have, whatever the others do.
  std::uint64_t envelopes_ = 0;
  std::uint64_t in_reserves_ = 0;  ///< Of those.
  std::uint64_t for_rings_ = 0;    ///< Envelopes that are set aside for all rings.
};

}  // namespace orrery::core
