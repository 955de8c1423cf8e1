#include "agent/insight/engine_warnings.hpp"

#include <fmt/format.h>

#include <bit>

#include "os/socket.hpp"
#include "os/warnings.hpp"

namespace orrery::agent {

void EngineWarnings::tell_of(const core::Loss& loss, wire::MachineId self) {
  constexpr std::size_t always_told = 4;
  constexpr std::array reasons{"its lease has ended", "no connection gets anything through",
                               "the path drops large packets", "it has given this one up",
                               "its stream is unusable"};
  if (++losses_ > always_told && !std::has_single_bit(losses_)) return;
  const auto ago = [](std::optional<Duration> time) {
    return time ? fmt::format("{} ms ago", *time / 1ms) : "never";
  };
  os::warn(fmt::format(
      "machine {} gives up machine {} at {} (loss {}): {}; last datagram {}; last answered ping "
      "sent {}, and {} since; {}, waiting for {} ms; longest own stall {} ms",
      self.value, loss.agent.machine.value, os::to_string(loss.agent.address), losses_,
      reasons.at(static_cast<std::size_t>(loss.evidence)), ago(loss.silent_for),
      ago(loss.unanswered_for), loss.unanswered_pings,
      loss.was_connected ? "stream connected" : "stream not connected",
      loss.stream_stalled_for / 1ms, loss.own_pause / 1ms));
}

void EngineWarnings::tick(const core::Engine& engine, wire::MachineId self) {
  if (const auto& deaf = engine.deaf_to_datagrams();
      deaf && !std::exchange(warned_of_firewall_, true)) {
    os::warn(fmt::format(
        "the agent at {} is given up, since it has answered over TCP but never over UDP; "
        "a firewall must pass both, in both directions, at each agent's port",
        os::to_string(deaf->address)));
  }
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
