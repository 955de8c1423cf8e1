// A native program for the tests of launching. Its first argument says what it does:
//
//   sum [FILE]       adds up the ranks and prints the job's shape; then waits for FILE to exist
//   successor RANK [RESTARTS]
//                    RANK waits to be killed; its successor greets the others, who wait for that
//                    through at most RESTARTS restarts (default 1)
//   relapse RANK     RANK returns 1 from main; the others print their events and hear its successor
//   culprit RANK MS  RANK leaves, and exits with 42 that much later; the others fail on that with 1
//   abort CODE       a second thread of rank 1 aborts with that code, while all wait for a message
//   abort-at-once    aborts with 9, and never joins
//   save             on SIGTERM, meets the others in a barrier, and prints that it has saved
//   outlive FILE     once FILE exists, ranks 1 and 2 greet each other
//   greet            the same at once, and without a barrier first
//   part FILE        rank 1 sends to rank 0, which never ends; once FILE exists, rank 1 leaves
//   endpoint FOLDER NAME OTHER [rank]
//                    swaps addresses with another process through files, and then a message
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "orrery/orrery.h"
#include "orrery/orrery.hpp"

namespace {

using namespace orrery;
using namespace std::chrono_literals;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message());
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

void await_file(const std::filesystem::path& path) {
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(10ms);
}

void greet(const Group& group, Rank other) {
  Request greeting = group.send(other, Tag{1}, {});
  must(group.receive(other, Tag{1}, {}).wait());
  must(greeting.wait());
}

void sum(const std::vector<std::string>& words) {
  const Job job = must(Job::join());
  const Group world = job.world();
  std::int32_t total = world.rank().value;
  must(world.allreduce(std::span{&total, 1}, Reduction::sum));
  fmt::print("rank {} of {} on machine {} of {}, sum {}, agent {}\n", world.rank().value,
             world.size(), job.machine_of(world.rank()), job.machine_count(), total,
             must(job.statistics()).agent_process);
  if (words.size() > 1) await_file(words[1]);
}

void greet_survivors(const Group& world) {
  for (Rank other; other.value < world.size(); ++other.value) {
    if (other != world.rank()) must(world.send_synchronous(other, Tag{2}, {}).wait());
  }
}

/// Acknowledges all events up to the next restart of `victim`, and returns its new incarnation.
Incarnation await_restart(const Job& job, Rank victim) {
  for (;;) {
    const auto event = job.next_event(forever);
    if (!event) std::_Exit(1);
    job.acknowledge(*event);
    if (event->rank != victim || event->change != PeerChange::restarted) continue;
    fmt::print("rank {} saw a restart\n", job.world().rank().value);
    std::fflush(stdout);
    return event->incarnation;
  }
}

bool tells_of_a_restart(const Error& error) {
  return error.cause == Cause::peer_died || error.cause == Cause::peer_returned;
}

void successor(Rank victim, int most_restarts) {
  const Job job = must(Job::join());
  const Group world = job.world();
  if (job.restarted()) return greet_survivors(world);
  must(world.barrier());
  fmt::print("rank {} is waiting as process {}\n", world.rank().value, ::getpid());
  while (world.rank() == victim) ::pause();
  for (int restarts = 1;; ++restarts) {
    const Incarnation latest = await_restart(job, victim);
    auto greeting = world.receive(victim, Tag{2}, {}).wait();
    if (!greeting && restarts < most_restarts && tells_of_a_restart(greeting.error())) continue;
    if (must(std::move(greeting)).incarnation != latest) std::_Exit(1);
    return fmt::print("rank {} heard the successor\n", world.rank().value);
  }
}

int relapse(Rank quitter) {
  const Job job = must(Job::join());
  const Group world = job.world();
  if (job.restarted()) {
    greet_survivors(world);
    return 0;
  }
  must(world.barrier());
  if (world.rank() == quitter) return 1;
  std::string seen;
  while (const auto event = job.next_event(forever)) {
    job.acknowledge(*event);
    if (event->rank != quitter) continue;
    if (event->change == PeerChange::restarted) break;
    seen += event->change == PeerChange::lost ? "lost, " : "resumed, ";
  }
  const Completion greeting = must(world.receive(any_source, Tag{2}, {}).wait());
  fmt::print("saw {}restarted, and heard rank {}\n", seen, greeting.peer.value);
  return 0;
}

int culprit(Rank guilty, std::chrono::milliseconds delay) {
  {
    const Job job = must(Job::join());
    if (!job.world().barrier()) return 1;
    if (job.world().rank() != guilty) return job.world().receive(guilty, Tag{1}, {}).wait() ? 0 : 1;
    // The others are out of the barrier by then.
    std::this_thread::sleep_for(300ms);
  }
  std::this_thread::sleep_for(delay);
  // The sanitizers' work at an ordinary exit can take seconds.
  std::_Exit(42);
}

void abort_from_thread(int code) {
  const Job job = must(Job::join());
  must(job.world().barrier());
  const std::jthread aborter([&] {
    if (job.world().rank() != Rank{1}) return;
    fmt::print("with no newline");
    code % 2 == 0 ? orrery::abort(code) : orrery_abort(code);
  });
  while (true) (void)job.world().receive(job.world().rank(), Tag{1}, {}).wait();
}

void save() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const Job job = must(Job::join());
  must(job.world().barrier());
  fmt::print("ready\n");
  int number = 0;
  ::sigwait(&signals, &number);
  std::this_thread::sleep_for(300ms);
  must(job.world().barrier());
  fmt::print("saved\n");
}

/// Acknowledges whatever happens, and keeps trying until a message has gone each way.
void greet_stubbornly(const Job& job) {
  const Group world = job.world();
  if (world.rank() == Rank{0}) return;
  const Rank other{3 - world.rank().value};
  for (bool sent = false, received = false; !sent || !received;) {
    while (const auto event = job.next_event(10ms)) job.acknowledge(*event);
    if (!sent) {
      const auto done = world.send(other, Tag{1}, {}).wait();
      sent = done || done.error().cause == Cause::peer_left;
    }
    if (!received) received = world.receive(other, Tag{1}, {}).wait(100ms).has_value();
  }
  fmt::print("rank {} carried on\n", world.rank().value);
}

void outlive(const std::string& file) {
  const Job job = must(Job::join());
  must(job.world().barrier());
  fmt::print("rank {} is waiting as process {}\n", job.world().rank().value, ::getpid());
  await_file(file);
  greet_stubbornly(job);
}

void part(const std::string& file) {
  Job job = must(Job::join());
  while (job.world().rank() == Rank{0}) ::pause();
  must(job.world().send(Rank{0}, Tag{1}, {}).wait());
  fmt::print("sent\n");
  await_file(file);
  const Result<> left = job.leave();
  fmt::print("{}\n", left ? "left" : left.error().message());
}

void swap_and_greet(const Endpoint& endpoint, const std::vector<std::string>& words) {
  const std::filesystem::path folder = words[1];
  std::array<Address, 2> pair{endpoint.address()};
  const auto characters = [](Address& address) { return reinterpret_cast<char*>(&address); };
  std::ofstream(folder / (words[2] + ".draft")).write(characters(pair[0]), sizeof(Address));
  std::filesystem::rename(folder / (words[2] + ".draft"), folder / words[2]);
  await_file(folder / words[3]);
  std::ifstream(folder / words[3]).read(characters(pair[1]), sizeof(Address));
  greet(must(endpoint.group(Context{5}, pair)), Rank{1});
  fmt::print("greeted through agent {}\n", must(endpoint.statistics()).agent_process);
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::vector<std::string> words(arguments + 1, arguments + argument_count);
  if (words.at(0) == "relapse") return relapse(Rank{std::stoi(words.at(1))});
  if (words[0] == "abort-at-once") orrery::abort(9);
  if (words[0] == "culprit")
    return culprit(Rank{std::stoi(words.at(1))}, std::stoi(words.at(2)) * 1ms);
  if (words[0] == "sum") {
    sum(words);
  } else if (words[0] == "abort") {
    abort_from_thread(std::stoi(words.at(1)));
  } else if (words[0] == "save") {
    save();
  } else if (words[0] == "successor") {
    successor(Rank{std::stoi(words.at(1))}, words.size() > 2 ? std::stoi(words[2]) : 1);
  } else if (words[0] == "outlive") {
    outlive(words.at(1));
  } else if (words[0] == "greet") {
    greet_stubbornly(must(Job::join()));
  } else if (words[0] == "part") {
    part(words.at(1));
  } else if (words.size() > 4) {
    swap_and_greet(must(Job::join()), words);
  } else {
    swap_and_greet(must(Endpoint::open()), words);
  }
}
