// A server publishes its address in a file, and answers. A client of another job sends it one
// message.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  Address address = job.address();
  if (arguments[1][0] == 's') {
    std::ofstream("address").write(reinterpret_cast<char*>(&address), sizeof address);
    std::ofstream("server") << getpid();
    for (;;)
      if (const auto event = job.next_event(1s)) job.acknowledge(*event);
  }
  std::ifstream("address").read(reinterpret_cast<char*>(&address), sizeof address);
  const Group group = job.group(Context{1}, std::span{&address, 1}).value();
  const auto sent = group.send(Rank{0}, Tag{1}, {}).wait(8s);
  std::printf("client: %s\n", sent ? "sent" : sent.error().message().c_str());
  while (const auto event = job.next_event(200ms))
    std::printf("event %d, %s\n", int(event->change), name(event->cause));
}
