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
  if (world_.speeds) return replace_slow_machines();
  world_.faults.lose_machine(1);
  measure("recovery", 2);
  world_.timeline.require(
      between_machines_.messages <= most_messages_per_machine * world_.machine_count,
      "a recovery takes too many messages");
}

void Meter::replace_slow_machines() {
  auto& timeline = world_.timeline;
  const Instant slow_from = timeline.now() + 10s;
  const int slow = (world_.machine_count + 9) / 10;
  for (int index = 0; index < slow; ++index) world_.speeds->slow_down(8 * index + 1, slow_from);
  const double calm = measure_rate("calm", [&] { return timeline.now() >= slow_from; });
  const double alert = measure_rate("until all have paused", [&] {
    return std::ranges::all_of(world_.processes, [](const Process& process) {
      return !process.member().has_slot() || process.member().checkpoints().is_paused();
    });
  });
  timeline.require(alert <= calm + 1.2, "an alert takes too many messages");
  const Instant paused_at = timeline.now();
  measure("change", 2);
  const View& view = *world_.process({0}).member().view();
  fmt::print("{} slots have moved, with {} copies of shards\n", view.reliefs.size(),
             view.transfers.size());
  timeline.require(std::ssize(view.reliefs) == slow * world_.size() / world_.machine_count,
                   "not all slow machines change at once");
  timeline.require(timeline.now() < paused_at + 1s, "a change takes too long");
  timeline.require(between_machines_.messages <= most_messages_per_machine * world_.machine_count,
                   "a change takes too many messages");
}

double Meter::measure_rate(std::string_view name, const std::function<bool()>& is_over) {
  between_machines_ = {};
  const Instant start = world_.timeline.now();
  while (!is_over() && world_.timeline.violation().empty()) {
    world_.timeline.run_for(1ms);
    world_.timeline.require(world_.timeline.now() < start + 30s, "the team stalls");
  }
  const double seconds = std::chrono::duration<double>(world_.timeline.now() - start).count();
  const double scale = 1 / seconds / world_.machine_count;
  const double messages = scale * static_cast<double>(between_machines_.messages);
  fmt::print("{}: {:.1f} s; between machines {:.2f} messages and {:.0f} B a machine and second\n",
             name, seconds, messages, scale * static_cast<double>(between_machines_.bytes));
  return messages;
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
