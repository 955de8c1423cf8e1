// Every rank begins with a barrier in context 1. Rank 2 is then killed between collectives. The
// others hear of that from their events, and wait for it in the fresh context 2, where it goes once
// its first barrier has failed. Given a path, they drop the group instead, and call nothing until
// the successor has made that file.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int count, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const int rank = job.world().rank().value;
  const char* file = count > 1 ? arguments[1] : nullptr;
  Group first = job.world().with_context(Context{1}).value();
  const auto barrier = [&](const Group& group) {
    std::printf("rank %d enters context %u\n", rank, group.context().value);
    const auto done = group.barrier();
    std::printf("rank %d leaves context %u: %s\n", rank, group.context().value,
                done ? "success" : name(done.error().cause));
  };
  barrier(first);
  if (file != nullptr) first = job.world();
  if (file != nullptr && job.restarted()) std::fclose(std::fopen(file, "w"));
  if (!job.restarted()) {
    std::this_thread::sleep_for(300ms);
    if (rank == 2) raise(SIGKILL);
    while (file != nullptr && access(file, F_OK) != 0) std::this_thread::sleep_for(10ms);
    for (bool back = false; !back;) {
      const PeerEvent event = job.next_event(forever).value();
      job.acknowledge(event);
      back = event.change == PeerChange::restarted;
    }
    if (std::getenv("CONTROL")) barrier(first);
  }
  barrier(job.world().with_context(Context{2}).value());
}
