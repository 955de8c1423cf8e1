#include "team/sim/meter.hpp"

#include <ranges>

#include "team/sim/world.hpp"

namespace orrery::team::sim {
namespace {

/// The links are those of docs/scale.md, with 1.6 Gbit/s and round trips of 2 ms.
constexpr Duration link_latency = 1ms;
constexpr Duration link_time_per_byte = 5ns;
constexpr Duration agent_time_per_message = 5us;
constexpr Duration agent_time_per_byte = 1ns;

/// Between machines. A generation has four round trips, and one message that revokes the last.
constexpr std::size_t most_messages_per_machine = 16;

}  // namespace

void Meter::run() {
  measure("forming", 1);
  run_until([](const Member& member) {
    return !member.has_slot() || member.checkpoints().confirmed_sequence() > 1;
  });
  world_.faults.lose_machine(1);
  measure("recovery", 2);
  world_.timeline.require(
      between_machines_.messages <= most_messages_per_machine * world_.machine_count,
      "a recovery takes too many messages");
}

Duration Meter::carry(Rank from, Rank to, std::size_t bytes) {
  const int source = world_.places[from.value].machine;
  const int target = world_.places[to.value].machine;
  const Instant now = world_.timeline.now();
  const auto queue = [now](Instant& free_at, Duration length) {
    return (free_at = std::max(free_at, now) + length) - now;
  };
  Traffic& traffic = source == target ? within_machines_ : between_machines_;
  ++traffic.messages;
  traffic.bytes += bytes;
  const Duration at_agent =
      queue(agent_free_at_[source], agent_time_per_message + bytes * agent_time_per_byte);
  if (source == target) return at_agent;
  sent_bytes_[source] += bytes;
  links_.insert(std::minmax(source, target));
  return std::max(at_agent, queue(link_free_at_[source], bytes * link_time_per_byte)) +
         link_latency;
}

void Meter::measure(std::string_view name, std::uint32_t view) {
  between_machines_ = within_machines_ = {};
  sent_bytes_.clear();
  const std::size_t links_before = links_.size();
  const Instant start = world_.timeline.now();
  run_until([&](const Member& member) {
    return member.view()->number >= view &&
           (!member.has_slot() || member.checkpoints().confirmed_sequence() > 0);
  });
  fmt::print(
      "{}: {} ms; between machines {} messages, {} KB, {} KB from the busiest, {} new links; "
      "within them {} messages, {} KB\n",
      name, (world_.timeline.now() - start) / 1ms, between_machines_.messages,
      between_machines_.bytes / 1000, std::ranges::max(sent_bytes_ | std::views::values) / 1000,
      links_.size() - links_before, within_machines_.messages, within_machines_.bytes / 1000);
}

void Meter::run_until(const std::function<bool(const Member&)>& holds) {
  const auto is_done = [&](const Process& process) {
    return !process.alive() || holds(process.member());
  };
  while (!std::ranges::all_of(world_.processes, is_done) && world_.timeline.violation().empty()) {
    world_.timeline.run_for(1ms);
    world_.timeline.require(world_.timeline.now() < Instant{} + World::patience, "the team stalls");
  }
}

}  // namespace orrery::team::sim
