// Rank 0 waits for a message of rank 2, which dies just after the agent has got stuck in a slow
// page of rank 0. Then rank 0 takes the event, and sends to rank 2. The arguments are what gets
// stuck, `read`, `write` or `message`, which is rank 1's, and the page's delay in seconds.
#include <csignal>
#include <string_view>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const std::string_view stuck = arguments[1];
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const std::span memory{static_cast<std::byte*>(::mmap(nullptr, page, PROT_READ | PROT_WRITE,
                                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                         page};
  Region region;
  Request message;
  if (self == 0) {
    region = must(job.expose(memory, Access::read_write));
    if (stuck == "message") message = world.receive(Rank{1}, Tag{1}, memory);
    ::madvise(memory.data(), page, MADV_DONTNEED);
    make_slow(memory.data(), std::atoi(arguments[2]) * 1s);
  }
  const Remote slow = place_in(world, 0, region, 0);
  must(world.barrier());
  const auto death = Clock::now() + 600ms;
  std::byte byte{7};
  if (self == 0) {
    Request receive = world.receive(Rank{2}, Tag{0}, {});
    // A rank that looks would place the message itself.
    std::this_thread::sleep_until(death + 200ms);
    const bool told = !receive.wait() && job.next_event(20s) &&
                      !world.send(Rank{2}, Tag{0}, std::span{&byte, 1}).wait();
    const long took = (Clock::now() - death) / 1ms;
    if (stuck == "message") must(message.wait());
    must(world.receive(Rank{1}, Tag{2}, {}).wait());
    if (!told) std::puts("wrong: an error or the event is missing");
    if (stuck != "read" && memory[0] != byte) std::puts("wrong: the page holds other bytes");
    std::printf("error after %ld\n", took);
  } else if (self == 1) {
    std::this_thread::sleep_for(300ms);
    const std::span bytes{&byte, 1};
    must((stuck == "read"    ? world.read(slow, bytes)
          : stuck == "write" ? world.write(slow, bytes)
                             : world.send(Rank{0}, Tag{1}, bytes))
             .wait());
    must(world.send(Rank{0}, Tag{2}, {}).wait());
  } else {
    std::this_thread::sleep_until(death);
    std::raise(SIGKILL);
  }
}
