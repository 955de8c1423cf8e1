// Ranks that get into the state that their argument names, for the tools to look at.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <map>
#include <orrery/orrery.hpp>
#include <string>
#include <vector>

namespace {

using namespace orrery;

constexpr std::size_t large = 1 << 20;

Rank next(const Group& world, int distance = 1) {
  return {(world.rank().value + distance + world.size()) % world.size()};
}

/// Everybody sends before anybody receives.
void cycle(const Job& job) {
  const std::vector<char> block(large);
  std::ignore = job.world().send(next(job.world()), Tag{7}, std::span{block}).wait();
}

void use_different_tags(const Group& world) {
  std::array<char, 100> note{};
  if (world.rank() == Rank{0}) std::ignore = world.send(Rank{1}, Tag{8}, std::span{note}).wait();
  if (world.rank() == Rank{1}) std::ignore = world.receive(Rank{0}, Tag{7}, std::span{note}).wait();
}

void mismatch(const Job& job) {
  use_different_tags(job.world());
  ::pause();
}

/// Rank 0 ends only after rank 1, whose receive would otherwise fail for that death now and then.
void lasting_mismatch(const Job& job) {
  if (job.world().rank() == Rank{0}) std::signal(SIGTERM, SIG_IGN);
  use_different_tags(job.world());
  std::ignore = job.next_event(forever);
}

/// Rank 1 stops, with only the last of more receives than it can list still waiting.
void stopped(const Job& job) {
  const Group world = job.world();
  if (world.rank() == Rank{0}) {
    pid_t other = 0;
    std::ignore = world.receive(Rank{1}, Tag{1}, std::span{&other, 1}).wait();
    const std::string path = "/proc/" + std::to_string(other) + "/stat";
    for (std::string line; line.find(") T ") == std::string::npos; ::usleep(1000))
      std::getline(std::ifstream(path), line);
    return mismatch(job);
  }
  std::vector<Request> others(10'000);
  for (Request& receive : others) receive = world.receive(Rank{0}, Tag{2}, {});
  const Request last = world.receive(Rank{0}, Tag{7}, {});
  others.clear();
  const pid_t own = ::getpid();
  std::ignore = world.send(Rank{0}, Tag{1}, std::span{&own, 1}).wait();
  std::raise(SIGSTOP);
}

/// Rank 1 dies with a receive posted.
void death(const Job& job) {
  if (job.world().rank() == Rank{0}) return static_cast<void>(job.next_event(forever));
  const Request receive = job.world().receive(Rank{0}, Tag{7}, {});
  std::ignore = job.statistics();
  ::_exit(1);
}

/// Rank 1 never gets to the barrier.
void straggler(const Job& job) {
  if (job.world().rank() != Rank{1}) std::ignore = job.world().barrier();
  ::pause();
}

/// Ranks 3 and 4 never get to the allreduce, and only the first would wait for the second.
void absentees(const Job& job) {
  int rank = job.world().rank().value;
  if (rank != 3 && rank != 4)
    std::ignore = job.world().allreduce(std::span{&rank, 1}, Reduction::sum);
  ::pause();
}

void loss(const Job& job) {
  std::ignore = job.world().barrier();
  if (job.world().rank() == Rank{1}) ::_exit(1);
  std::ignore = job.world().receive(Rank{1}, Tag{0}, {}).wait();
  ::pause();
}

/// Rank 2 takes far longer over each step than the others.
void uneven(const Job& job) {
  const Group world = job.world();
  while (world.barrier()) ::usleep(world.rank() == Rank{2} ? 200'000 : 1000);
}

void computing(const Job&) {
  for (volatile bool goes_on = true; goes_on;) continue;
}

/// A million messages for rank 0, which receives none.
void flood(const Job& job) {
  const Group world = job.world();
  for (std::uint64_t count = 0; world.rank() == Rank{1} && count < 1'000'000; ++count) {
    while (!world.send_buffered(Rank{0}, Tag{count}, {})) std::ignore = job.flush();
  }
  ::pause();
}

/// One transfer for each reason that a protocol can have, told apart by their tags.
void traffic(const Job& job) {
  const Group world = job.world();
  std::vector<char> block(large);
  const auto first = [&](std::size_t length) { return std::span{block}.first(length); };
  std::vector<Request> requests;
  if (world.rank() == Rank{0}) {
    requests.push_back(world.send(Rank{1}, Tag{1}, first(100)));
    requests.push_back(world.send(Rank{1}, Tag{2}, first(large)));
    requests.push_back(world.send(Rank{1}, Tag{3}, first(large), {.protocol = Protocol::pipeline}));
    requests.push_back(world.send_synchronous(Rank{1}, Tag{4}, first(100)));
    requests.push_back(world.send(Rank{1}, Tag{5}, first(4000)));
    requests.push_back(world.send(Rank{1}, Tag{6}, {}));
  } else {
    std::ignore = world.receive(Rank{0}, Tag{6}, {}).wait();
    for (std::uint64_t tag = 1; tag <= 5; ++tag) {
      std::ignore = world.receive(any_source, Tag{tag}, first(large)).wait();
    }
  }
  std::ignore = wait_all(requests);
}

/// Four ranks on two machines take 40 steps. A slow rank, a late receive and a long transfer each
/// spoil one, after the group has run enough collectives to take its quickest way.
void steps(const Job& job) {
  constexpr useconds_t delay = 600'000;
  const Group world = job.world();
  const int self = world.rank().value;
  std::vector<char> block(self % 2 == 0 ? 64 * large : large);
  const auto pass = [&](int from, int to, std::uint64_t tag, std::size_t length) {
    const std::span bytes{block.data(), std::min(length, block.size())};
    if (self == from) std::ignore = world.send_synchronous(Rank{to}, Tag{tag}, bytes).wait();
    if (self == to) std::ignore = world.receive(Rank{from}, Tag{tag}, bytes).wait();
  };
  for (int step = 0; step <= 40; ++step) {
    if ((step == 30 && self == 3) || (step == 33 && self == 1)) ::usleep(delay);
    if (step == 33) pass(0, 1, 7, large);
    if (step == 36) pass(0, 2, 8, 64 * large);
    std::ignore = world.barrier();
    job.mark_step();
  }
}

}  // namespace

int main(int, char** arguments) {
  const std::map<std::string, void (*)(const Job&)> scenes{
      {"cycle", cycle},         {"mismatch", mismatch}, {"straggler", straggler},
      {"absentees", absentees}, {"loss", loss},         {"flood", flood},
      {"traffic", traffic},     {"death", death},       {"lasting-mismatch", lasting_mismatch},
      {"stopped", stopped},     {"steps", steps},       {"uneven", uneven},
      {"computing", computing}};
  const auto job = Job::join();
  if (!job) return 1;
  std::puts("joined");
  std::fflush(stdout);
  scenes.find(arguments[1])->second(*job);
}
