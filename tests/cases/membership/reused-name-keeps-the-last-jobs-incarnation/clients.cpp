// A server makes a group with each of many short jobs. One more client stays, and outlives the
// server's agent.
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

static int serve() {
  Job job = Job::join().value();
  Address address = job.address();
  std::ofstream("address").write(reinterpret_cast<char*>(&address), sizeof address);
  std::ofstream("ready");
  for (;;) {
    while (const auto event = job.next_event()) job.acknowledge(*event);
    const auto got = job.world().receive(any_source, any_tag, std::span{&address, 1}).wait();
    if (!got) continue;
    const auto client = job.group(Context{1}, std::span{&address, 1});
    if (!client || got->tag != Tag{2}) continue;
    kill(job.statistics()->agent_process, SIGKILL);
    while (const auto event = job.next_event(5s)) {
      if (client->rank_of(*event) == no_rank) continue;
      const char* change = event->change == PeerChange::lost      ? "lost"
                           : event->change == PeerChange::resumed ? "resumed"
                                                                  : "restarted";
      std::printf("client: %s, with %s incarnation\n", change,
                  event->incarnation == got->incarnation ? "its own" : "ANOTHER");
    }
    return 0;
  }
}

static int visit(bool stays) {
  Address server;
  std::ifstream("address").read(reinterpret_cast<char*>(&server), sizeof server);
  Job job = Job::join().value();
  const Address own = job.address();
  const Group group = job.group(Context{0}, std::span{&server, 1}).value();
  const auto sent =
      group.send_synchronous(Rank{0}, Tag{stays ? 2u : 1u}, std::span{&own, 1}).wait(8s);
  if (stays) sleep(12);
  return !sent;
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (arguments[1][0] == 's') return serve();
  if (arguments[1][0] == 'l') return visit(true);
  for (int count = std::atoi(arguments[1]); count > 0; --count) {
    if (fork() == 0) _exit(visit(false));
    wait(nullptr);
  }
}
