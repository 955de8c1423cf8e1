#include "agent/insight/engine_warnings.hpp"

#include <fmt/format.h>

#include <bit>

#include "os/socket.hpp"
#include "os/warnings.hpp"

namespace orrery::agent {

void EngineWarnings::tell_of_loss(wire::MachineId self, const core::Machine& machine,
                                  core::Evidence why, const core::Environment& at) {
  constexpr std::size_t always_told = 4;
  constexpr std::array reasons{"its lease has run out", "no connection gets anything through",
                               "the path drops large packets", "it has given this one up",
                               "its stream is unusable"};
  const core::Link& link = machine.link;
  const bool is_news = link.wanted() || (machine.neighbour && link.is_unused());
  if (!is_news || !machine.has_live_members()) return;
  const std::size_t loss = crew_.number_loss(machine.id);
  if (loss == 0 || (loss > always_told && !std::has_single_bit(loss))) return;
  const auto ago = [&](Instant then) {
    return then > Instant{-1h} ? fmt::format("{} ms ago", (at.now - then) / 1ms) : "never";
  };
  const bool is_deaf =
      link.greeted && machine.lease.ignored() && machine.gossip.answered_for == Instant{-1h};
  os::warn(fmt::format(
      "machine {} drops machine {} at {} (loss {}), as {}; last heartbeat: {}; last answered "
      "ping: {}, and {} since; stream: {}, stalled {} ms; own last pause: {} ms, {}{}",
      engines_.machine_of(self).value, engines_.machine_of(machine.id).value,
      os::to_string(machine.agent_id.address), loss, reasons.at(static_cast<std::size_t>(why)),
      ago(machine.gossip.heard_at), ago(machine.gossip.answered_for), machine.lease.unanswered(),
      link.is_connected_or_parked() ? "connected" : "not connected", link.stall.age() / 1ms,
      (at.clock.woke_at() - at.clock.paused_at()) / 1ms, ago(at.clock.woke_at()),
      is_deaf ? "; it has answered over TCP but never over UDP; a firewall must pass both, in both "
                "directions, at each agent's port"
              : ""));
}

void EngineWarnings::tick(const core::Engine& engine, wire::MachineId self) {
  if (const auto successor = engine.successor();
      successor && !std::exchange(warned_of_successor_, true)) {
    os::warn(
        fmt::format("a later start at {} has taken over as machine {}, so the job ignores this one",
                    os::to_string(successor->address), self.value));
  }
  if (engine.is_doubted() && !std::exchange(warned_of_doubt_, true)) {
    os::warn(
        fmt::format("stopped clocks hide which of two starts of machine {} is the later, so "
                    "part of the job ignores this one; start this machine again with --rejoin",
                    self.value));
  }
}

}  // namespace orrery::agent
