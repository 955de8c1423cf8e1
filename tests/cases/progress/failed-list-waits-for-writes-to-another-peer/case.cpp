// Rank 0 makes a long list of writes to ranks 1 and 2. It freezes the machine of rank 2, and 2.6 s
// later that of rank 1, unless the argument is "control".
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/layout.hpp>
#include <string_view>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  std::vector<std::byte> memory(1 << 20);
  const Region region = job.expose(std::span{memory}, Access::read_write).value();
  struct Member {
    Key key;
    int agent, process;
    void signal(int number) const {
      kill(agent, number);
      kill(process, number);
    }
  } own{region.key(), int(job.statistics().value().agent_process), getpid()}, members[3];
  world.allgather(std::span{&own, 1}, std::span{members}).value();
  if (world.rank() != Rank{0}) {
    std::this_thread::sleep_for(10s);
    return 0;
  }

  std::vector<WriteItem> items;
  for (int index = 0; index < 1000; ++index) {
    const int peer = 1 + index % 2;
    items.push_back({{Rank{peer}, members[peer].key}, std::span{memory}});
  }
  Request list = write_many(world, items);
  std::this_thread::sleep_for(500ms);
  members[2].signal(SIGSTOP);
  const auto fault = Clock::now();
  Request single = world.write({Rank{2}, members[2].key}, std::span{memory});
  std::ignore = single.wait(2600ms);
  if (arguments[1] != std::string_view("control")) members[1].signal(SIGSTOP);
  for (const auto& [name, request] : {std::pair{"write", &single}, {"list", &list}}) {
    const auto done = request->wait(20s);
    std::printf("%s %ld ms: %s\n", name, (Clock::now() - fault) / 1ms,
                done ? "success" : done.error().message().c_str());
  }
  for (const int peer : {1, 2}) members[peer].signal(SIGCONT);
}
