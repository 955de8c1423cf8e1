// Opens and closes an endpoint, exchanges a message of the given length with every rank, rests, and
// opens an endpoint again.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const auto job = Job::join();
  if (!job) return 1;
  const Group all = job->world();
  const int me = all.rank().value, size = all.size();
  std::vector<char> out(std::atol(arguments[1])), in(out.size());
  const auto exchange = [&](std::size_t length) {
    for (int distance = 1; distance < size; ++distance) {
      Request both[] = {
          all.receive(Rank{(me + size - distance) % size}, Tag{1}, std::span{in}),
          all.send(Rank{(me + distance) % size}, Tag{1}, std::span{out}.first(length))};
      wait_all(both).value();
    }
    all.barrier().value();
  };
  exchange(8);
  if (!Endpoint::open()) return 1;
  exchange(out.size());
  exchange(out.size());
  std::this_thread::sleep_for(1s);
  Result<Endpoint> opened = Endpoint::open();
  for (int tries = 0; tries < 20 && !opened; ++tries) {
    std::this_thread::sleep_for(100ms);
    opened = Endpoint::open();
  }
  std::printf("open: %s\n", opened ? "success" : opened.error().message().c_str());
  std::fflush(stdout);
  return all.barrier() ? 0 : 1;
}
