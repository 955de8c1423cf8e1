// ranks PLUGIN CONTROL: rank 0 starts a reduction with a quick operator, posts a receive and loads
// the plugin, which rank 1's lease keeps it from opening for 3 s, as a slow file server would.
// Rank 1 times a synchronous send. Unless CONTROL is empty, the operator is a built-in one.
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static void add(const void* lower, const void* upper, void* result, std::size_t, void*) {
  *static_cast<long*>(result) = *static_cast<const long*>(lower) + *static_cast<const long*>(upper);
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const Operator sum = *arguments[2] == '\0' ? Operator(add, sizeof(long), true)
                                             : operator_for<long>(Reduction::sum);
  long value = 1;
  const std::span values{&value, 1};

  if (world.rank() == Rank{0}) {
    world.barrier().value();
    Request message = world.receive(Rank{1}, Tag{1}, {});
    Request total = world.start_allreduce(values, values, sum);
    if (dlopen(arguments[1], RTLD_NOW) == nullptr) std::printf("%s\n", dlerror());
    message.wait().value();
    total.wait().value();
    return 0;
  }
  signal(SIGIO, SIG_IGN);
  const int plugin = open(arguments[1], O_RDONLY);
  if (fcntl(plugin, F_SETLEASE, F_WRLCK) != 0) std::printf("no lease\n");
  world.barrier().value();
  const std::jthread server([&] {
    std::this_thread::sleep_for(3s);
    close(plugin);
  });
  std::this_thread::sleep_for(200ms);
  Request total = world.start_allreduce(values, values, sum);
  std::this_thread::sleep_for(200ms);
  const auto start = Clock::now();
  world.send_synchronous(Rank{0}, Tag{1}, {}).wait().value();
  std::printf("result %ld\n", (Clock::now() - start) / 1ms);
  total.wait().value();
}
