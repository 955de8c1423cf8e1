// One machine in so many freezes at one moment, and the script wakes them all later. Each rank
// counts its losses and returns, and prints them once all ranks have met again.
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <set>
#include <span>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;

namespace {

/// The script wakes the machines after 8 s. By this time all have run again, and seen their losses.
constexpr auto least_watch = 12s;
constexpr auto longest_watch = 45s;

double seconds_since(Clock::time_point then) {
  return std::chrono::duration<double>(Clock::now() - then).count();
}

}  // namespace

int main(int /*count*/, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const int one_in = std::stoi(words[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  const auto freezes = [&](Rank rank) { return job.machine_of(rank) % one_in == 1; };
  const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
  if (!world.barrier()) return 1;
  auto fault = Clock::now() + 3s;
  if (!world.broadcast(Rank{0}, std::span{&fault, 1})) return 1;
  std::size_t frozen = 0;
  for (int rank = 0; rank < world.size(); ++rank) frozen += freezes(Rank{rank}) ? 1 : 0;

  const bool survives = !freezes(world.rank());
  int nothing = 0;
  const Request wildcard = world.receive(any_source, Tag{9}, std::span{&nothing, 1});
  std::this_thread::sleep_until(fault);
  if (world.rank() == Rank{0}) std::puts("fault");
  if (!survives) {
    kill(getppid(), SIGSTOP);
    kill(agent, SIGSTOP);
    std::raise(SIGSTOP);
  }

  std::set<int> lost;
  std::set<int> ever_returned;
  std::size_t false_losses = 0;
  double knew_all = survives ? 99 : 0;
  double all_back = 0;
  while (Clock::now() < fault + (lost.empty() ? least_watch : longest_watch)) {
    const auto event = job.next_event(1s);
    if (!event) continue;
    job.acknowledge(*event);
    const int rank = event->rank.value;
    if (event->change != PeerChange::lost) {
      lost.erase(rank);
      ever_returned.insert(rank);
      all_back = seconds_since(fault);
      continue;
    }
    lost.insert(rank);
    // A machine that wakes has lost everybody. But nobody may be lost again after a return.
    const bool is_false = ever_returned.contains(rank) || (survives && !freezes(event->rank));
    if (is_false && ++false_losses == 1) {
      std::printf("%d falsely lost %d after %.2f s, with cause %d\n", world.rank().value, rank,
                  seconds_since(fault), static_cast<int>(event->cause));
    }
    if (survives && lost.size() == frozen + false_losses)
      knew_all = std::min(knew_all, seconds_since(fault));
  }
  std::printf("rank %.2f %.2f %zu %zu\n", knew_all, all_back, false_losses, lost.size());
  // Whatever is lost from now on is a false loss too.
  while (true) {
    const auto event = job.next_event(1h);
    if (event && event->change == PeerChange::lost) std::puts("late loss");
  }
}
