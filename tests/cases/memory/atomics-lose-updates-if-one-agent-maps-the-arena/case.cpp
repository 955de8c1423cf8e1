// With an argument, it only keeps an endpoint open, and so starts the host's shared agent.
// Without, it opens an endpoint there and joins, and adds to one word of an Allocation through
// both.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;

constexpr int rounds = 10000;
constexpr int at_once = 50;

static void add(const Endpoint& endpoint, Bytes counter) {
  const Address own = endpoint.address();
  const Group group = endpoint.group(Context{1}, std::span{&own, 1}).value();
  const Region region = endpoint.expose(counter, Access::read_write).value();
  for (int round = 0; round < rounds; ++round) {
    Request requests[at_once];
    for (Request& request : requests) request = group.fetch_add({Rank{0}, region.key()}, 1);
    wait_all(requests).value();
  }
}

int main(int count, char**) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const Endpoint further = Endpoint::open().value();
  if (count > 1) {
    std::puts("open");
    pause();
  }
  const Job job = Job::join().value();
  const Allocation counter = Allocation::create(8).value();
  std::thread other([&] { add(further, counter.bytes()); });
  add(job, counter.bytes());
  other.join();
  std::printf("counted %lu of %d\n", *reinterpret_cast<unsigned long*>(counter.bytes().data()),
              2 * rounds * at_once);
}
