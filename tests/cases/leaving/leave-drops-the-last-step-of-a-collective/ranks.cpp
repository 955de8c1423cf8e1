// Rank 0 is held for 4 s in an allreduce with rank 1, which succeeds in that and leaves.
// Argument: how many messages of 8 KB rank 2 sends to rank 0 as the hold begins.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using std::this_thread::sleep_for;

int main(int, char** arguments) {
  Job job = Job::join().value();
  const Group world = job.world();
  const Rank held{0};
  const Rank leaver{1};
  const Rank flooder{2};
  const Group pair = world.subgroup(Context{1}, std::array{held, leaver}).value();
  std::vector<int> values(3000);
  const auto start_allreduce = [&] {
    return pair.start_allreduce(std::span{values}, std::span{values},
                                operator_for<int>(Reduction::maximum));
  };
  pid_t process = getpid();
  world.broadcast(held, std::span{&process, 1}).value();
  world.barrier().value();
  // This gives the two a direct connection.
  for (int round = 0; round < 300 && world.rank() != flooder; ++round)
    start_allreduce().wait().value();

  if (world.rank() == held) {
    Request allreduce = start_allreduce();
    sleep_for(2ms);
    world.send(flooder, Tag{0}, {}).wait().value();
    raise(SIGSTOP);
    const auto done = allreduce.wait(5s);
    std::printf("held rank: %s\n", done ? "success" : done.error().message().c_str());
  } else if (world.rank() == leaver) {
    world.receive(flooder, Tag{0}, {}).wait().value();
    const bool succeeded = start_allreduce().wait() && job.leave();
    std::printf("leaver: %s\n", succeeded ? "its allreduce and its leave succeeded" : "error");
  } else {
    world.receive(held, Tag{0}, {}).wait().value();
    sleep_for(2ms);
    std::vector<Request> sends;
    for (int count = std::atoi(arguments[1]); count > 0; --count)
      sends.push_back(world.send(held, Tag{1}, {values.data(), 8000}));
    sleep_for(5ms);
    world.send(leaver, Tag{0}, {}).wait().value();
    sleep_for(4s);
    kill(process, SIGCONT);
    sleep_for(500ms);
  }
}
