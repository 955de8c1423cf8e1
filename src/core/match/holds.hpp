// The matcher's side of backpressure at the cap on envelopes.
//
// An envelope that finds no room arrives provisionally. Unless a waiting receive takes it, it goes
// back to its sender, and the sender's machine is held. A held machine is told what each waiting
// receive wants, and offers only such messages, until it is invited to start over.
#pragma once

#include <map>

#include "core/match/posted_queue.hpp"
#include "core/match/rank_host.hpp"
#include "wire/matcher_commands.hpp"

namespace orrery::core {

class Holds {
 public:
  /// With more receives than this, a machine that comes to be held is asked to offer everything.
  static constexpr std::size_t longest_list = wire::want_limit / 2;

  explicit Holds(RankHost& host) : host_(host) {}

  [[nodiscard]] bool empty() const { return holds_.empty(); }
  [[nodiscard]] bool contains(wire::MachineId machine) const { return holds_.contains(machine); }
  /// Whether the rank keeps as many envelopes as when the last one went back.
  [[nodiscard]] bool at_cap(std::uint64_t kept) const {
    return !empty() && kept_at_refusal_ > 0 && kept >= kept_at_refusal_;
  }
  /// A message may overtake those that the machine holds back only for a receive that is known to
  /// want none of them.
  [[nodiscard]] bool may_overtake(wire::MachineId machine, const PostedReceive& receive) const;

  /// Comes before the machine's first `send_back`. The wants are of the receives below
  /// `next_order`.
  void begin(wire::MachineId machine, std::uint64_t next_order, std::span<const wire::Want> wants);
  /// The machine has searched its line for every receive up to that one.
  void note_search(wire::MachineId machine, std::uint64_t last_order);
  void end(wire::MachineId machine) { holds_.erase(machine); }

  // Each provisional arrival gets one of these two.
  void take() { decide(wire::Decision::taken); }
  void send_back(wire::PeerId source, bool source_is_lost, std::uint64_t kept);

  /// Lets the held machines start over.
  void invite_all();
  /// Invites all once the rank has made ample room. The agent does when other ranks have.
  void note_room(std::uint64_t kept) {
    if (!empty() && kept < kept_at_refusal_ - kept_at_refusal_ / 8) invite_all();
  }
  /// Tells the held machines that a new receive names what it wants.
  void look_for(Context context, const PostedReceive& receive);
  /// The source's envelopes could not match so far, so none may overtake those that went back.
  void look_again(wire::PeerId source);

  static wire::Want want_of(Context context, const PostedReceive& receive);

 private:
  struct Hold {
    /// Each receive below this order has turned down all that the machine holds back.
    std::uint64_t first_late_order = 0;
    bool selects = false;  ///< Whether the machine has begun to pick what it offers.
    bool spoiled = false;  ///< Nothing may overtake until it has started over.
    bool invited = false;  ///< To start over.
  };

  void invite(wire::MachineId machine, Hold& hold);
  void decide(wire::Decision decision);
  void send(wire::MachineId machine, wire::Invitation invitation);
  void send(wire::MachineId machine, const wire::Want& want);

  RankHost& host_;
  std::map<wire::MachineId, Hold> holds_;
  std::uint64_t kept_at_refusal_ = 0;
};

}  // namespace orrery::core
