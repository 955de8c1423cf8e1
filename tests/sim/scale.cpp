// Runs one job of a given size through calm and faults with every promise checked, and prints what
// it cost each machine as a line of CSV. tests/sim/plot_scale.py draws such lines.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ranges>

#include "sim/checks/checked_world.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint16_t ranks_per_machine = 8;
constexpr Duration step_interval = 1s;

std::size_t heap_bytes() {
  const auto usage = ::mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

/// Every rank trades halos with those beside it in a ring and in a grid, and keeps a wildcard
/// posted. Every machine sends one block. Reports are acknowledged at once.
class ScaleRun final : Observer {
 public:
  explicit ScaleRun(std::size_t machines)
      : world_({.machines = machines, .ranks_per_machine = ranks_per_machine}) {
    world_.observers.push_back(this);
  }

  int run() {
    step();
    const double calm_rate = datagram_rate(2);
    const double calm_peers =
        mean([](Agent& agent) { return agent.engine().directory().met().size(); });
    const double connections =
        mean([](Agent& agent) { return agent.engine().statistics().connected_machines; });

    const Site size = world_.sites();
    world_.kill(world_.rank(3));
    world_.crash(size / 5, false);
    world_.pause(2 * size / 5);
    Outage& isolation = world_.cut({3 * size / 5});
    Outage& pair = world_.cut({4 * size / 5}, {(4 * size / 5 + 1) % size});
    const double fault_rate = datagram_rate(6);

    world_.wake(world_.agent(2 * size / 5));
    world_.heal(isolation);
    world_.heal(pair);
    world_.agent(0).attach({3});
    Agent& successor = world_.restart(size / 5, world_.agent(0).current_table(), true);
    for (wire::Slot slot; slot.value < ranks_per_machine; ++slot.value) successor.attach(slot);
    world_.run_for(2s);
    world_.failures.check_reunited();
    const std::size_t last_step = world_.history.size();
    step();
    for (const Operation& operation : world_.history | std::views::drop(last_step)) {
      world_.timeline.require(operation.done() || operation.wildcard(), "{} hangs", operation);
    }
    if (!world_.verdict().empty()) {
      fmt::print(stderr, "{}\n", world_.verdict());
      return 1;
    }
    fmt::print("{},{},{:.1f},{:.1f},{:.0f},{:.0f},{:.0f},{},{}\n", size, size * ranks_per_machine,
               calm_peers - 1, connections, state_bytes(), calm_rate, fault_rate,
               world_.failures.slowest_error() / 1ms, world_.history.size());
    return 0;
  }

 private:
  void announced(Process& process, const wire::PeerReport& report) override {
    world_.timeline.after(0s, [&process, report] { process.acknowledge(report); });
  }

  void step() {
    const std::size_t ranks = world_.sites() * ranks_per_machine;
    const auto row = static_cast<std::size_t>(std::sqrt(ranks));
    const Tag tag{++steps_};
    const auto trade = [&](std::size_t from, std::size_t distance, std::uint64_t length) {
      Process& sender = world_.rank(from);
      Process& receiver = world_.rank((from + distance) % ranks);
      if (receiver.present()) receiver.receive(sender.id(), {length, tag});
      if (sender.present()) sender.send(receiver.id(), {length, tag});
    };
    for (std::size_t rank = 0; rank < ranks; ++rank) {
      trade(rank, 1, 256);
      trade(rank, row, 256);
      if (rank % ranks_per_machine == 0) trade(rank, ranks / 3, 100 * kibibyte);
      Process& process = world_.rank(rank);
      const bool listens =
          std::ranges::any_of(process.pending | std::views::values, &Operation::wildcard);
      if (process.present() && !listens) process.receive(wire::any_peer, {.context = {1}});
    }
    world_.run_for(step_interval);
  }

  template <typename Measure>
  double mean(Measure measure) {
    double sum = 0;
    for (Site site = 0; site < world_.sites(); ++site) sum += measure(world_.agent(site));
    return sum / world_.sites();
  }

  /// Bytes of heartbeats and news for each machine and second, over a time with one step at its
  /// start.
  double datagram_rate(int duration) {
    const auto sent = [&](Agent& agent) {
      return world_.network.traffic(agent.site()).datagram_bytes;
    };
    const double before = mean(sent);
    step();
    world_.run_for((duration - 1) * step_interval);
    return (mean(sent) - before) / duration;
  }

  /// What ending the engines gives back to the heap. The table of the job is shared, and left out.
  double state_bytes() {
    const std::size_t before = heap_bytes();
    for (Site site = 0; site < world_.sites(); ++site) world_.agent(site).discard_engine();
    return static_cast<double>(before - heap_bytes()) / world_.sites();
  }

  CheckedWorld world_;
  std::uint64_t steps_ = 0;
};

}  // namespace
}  // namespace orrery::sim

int main(int count, char** arguments) {
  std::vector<std::size_t> sizes;
  CLI::App app("Simulates jobs of eight ranks a machine, and prints what each machine pays");
  app.add_option("machines", sizes, "the sizes to run")->required()->check(CLI::Range(10, 20'000));
  CLI11_PARSE(app, count, arguments);
  fmt::print(
      "machines,ranks,known_machines,connections,state_bytes,calm_bytes_per_s,fault_bytes_per_s,"
      "slowest_error_ms,operations\n");
  for (const std::size_t machines : sizes) {
    if (orrery::sim::ScaleRun(machines).run() != 0) return 1;
    std::fflush(stdout);
  }
  return 0;
}
