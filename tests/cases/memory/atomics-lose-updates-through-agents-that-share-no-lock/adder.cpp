// adder FILE: once a second process has come, adds to the file's counter for a second.
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

struct Words {
  std::uint64_t counter;
  std::atomic<std::uint64_t> additions;
  std::atomic<std::uint64_t> processes;
};

int main(int, char** arguments) {
  void* page = mmap(nullptr, sizeof(Words), PROT_READ | PROT_WRITE, MAP_SHARED,
                    open(arguments[1], O_RDWR), 0);
  if (page == MAP_FAILED) return 2;
  Words& words = *static_cast<Words*>(page);
  const Job job = Job::join().value();
  const Region region = job.expose(std::span{&words.counter, 1}, Access::read_write).value();
  for (++words.processes; words.processes < 2;) std::this_thread::sleep_for(1ms);
  const auto end = std::chrono::steady_clock::now() + 1s;
  while (std::chrono::steady_clock::now() < end) {
    Request requests[50];
    for (Request& request : requests) request = job.world().fetch_add({Rank{0}, region.key()}, 1);
    wait_all(requests).value();
    words.additions += std::size(requests);
  }
}
