#include <csignal>
#include <new>
#include <system_error>
#include <thread>

#include "agent/agent.hpp"
#include "base/heap.hpp"
#include "base/suspension.hpp"
#include "os/warnings.hpp"

namespace {

[[noreturn]] void end_for_want_of_memory() {
  std::fputs("orrery-agent: out of memory; see `ulimit -v` and `ulimit -d`\n", stderr);
  ::_exit(2);
}

/// An engine that fails takes the others with it, as a machine is lost as a whole.
int run_engines(std::vector<orrery::agent::Inheritance> engines) {
  using namespace orrery;
  agent::Crew crew(engines.front().table->engines, engines.front().plan.machine);
  if (engines.size() == 1) return agent::Agent(std::move(engines.front()), crew).run();
  const auto run = [&](agent::Inheritance& inheritance) {
    const auto cores = std::bit_cast<cpu_set_t>(inheritance.cores);
    if (inheritance.cores.any()) ::sched_setaffinity(0, sizeof(cores), &cores);
    if (const int status = agent::Agent(std::move(inheritance), crew).run(); status != 0) {
      os::await_warnings();
      ::_exit(status);
    }
  };
  std::vector<std::jthread> threads;
  try {
    for (agent::Inheritance& further : std::span{engines}.subspan(1))
      threads.emplace_back(run, std::ref(further));
  } catch (const std::system_error&) {
    std::fputs("orrery-agent: cannot start a thread; see `ulimit -u`\n", stderr);
    ::_exit(2);
  }
  run(engines.front());
  return 0;
}

}  // namespace

int main() {
  orrery::share_heap_if_address_space_is_short();
  orrery::shrink_stacks_if_address_space_is_short();
  std::set_new_handler(end_for_want_of_memory);
  // A batch system sends its warnings to every process of a job. They are meant for the ranks.
  for (const int number : {SIGUSR1, SIGUSR2}) std::signal(number, SIG_IGN);
  orrery::keep_news_of_suspensions();
  auto inheritance = orrery::agent::Inheritance::collect();
  if (!inheritance) {
    std::fprintf(stderr, "orrery-agent: %s\n", inheritance.error().c_str());
    return 2;
  }
  orrery::raise_open_file_limit();
  // Enough for every lane to a thousand machines, at 8 bytes each.
  orrery::make_room_for_descriptors(inheritance->front().rank_listener, 16384);
  std::signal(SIGPIPE, SIG_IGN);
  // Its ranks may need it through their grace, also if a signal has gone to every process.
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) std::signal(number, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const int status = run_engines(std::move(*inheritance));
  orrery::os::await_warnings();
  return status;
}
