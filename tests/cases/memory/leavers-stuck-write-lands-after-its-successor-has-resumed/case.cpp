// Rank 1 writes 1s into a region of rank 0, whose first page is slow, and leaves with that
// unfinished. Rank 0 acknowledges the successor, gets a 2 from it, and stores that in the region's
// second page. The successor then reads that word. The arguments are the page's delay in ms, and
// `leave` or `crash`. Rank 0's agent is paused for under 0.5 s meanwhile.
#include <atomic>
#include <csignal>
#include <string_view>
#include <vector>

#include "../../slow_page.hpp"

constexpr std::size_t size = 18 * page;
constexpr std::size_t offset = page + 8;

void be_target(const Job& job, Clock::duration delay) {
  const Group world = job.world();
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const Region region = must(job.expose(std::span{memory, size}, Access::read_write));
  const Key key = region.key();
  must(world.send(Rank{1}, Tag{1}, std::span{&key, 1}).wait());
  must(world.receive(Rank{1}, Tag{2}, {}).wait());
  ::madvise(memory, page, MADV_DONTNEED);
  make_slow(memory, delay);
  const auto agent = static_cast<pid_t>(must(job.statistics()).agent_process);
  must(world.send(Rank{1}, Tag{3}, std::span{&agent, 1}).wait());
  std::this_thread::sleep_for(500ms);
  ::kill(agent, SIGCONT);

  while (const auto event = job.next_event(20s)) {
    job.acknowledge(*event);
    if (event->change == PeerChange::restarted) break;
  }
  must(world.send(Rank{1}, Tag{1}, std::span{&key, 1}).wait());
  long word = 0;
  must(world.receive(Rank{1}, Tag{2}, std::span{&word, 1}).wait());
  *reinterpret_cast<volatile long*>(memory + offset) = word;
  std::atomic_thread_fence(std::memory_order_release);
  must(world.send(Rank{1}, Tag{3}, {}).wait());
  must(world.receive(Rank{1}, Tag{4}, {}).wait());
}

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  if (world.rank().value == 0) return be_target(job, std::atoi(arguments[1]) * 1ms), 0;

  Key key;
  must(world.receive(Rank{0}, Tag{1}, std::span{&key, 1}).wait());
  if (!job.restarted()) {
    std::vector<long> words(size / sizeof(long));
    for (int warm = 0; warm < 4; ++warm) must(world.write({Rank{0}, key}, std::span{words}).wait());
    must(world.send(Rank{0}, Tag{2}, {}).wait());
    pid_t agent = 0;
    must(world.receive(Rank{0}, Tag{3}, std::span{&agent, 1}).wait());
    words.assign(words.size(), 1);
    Request write = world.write({Rank{0}, key}, std::span{words});
    std::this_thread::sleep_for(25ms);
    if (std::string_view{arguments[2]} == "leave") must(job.leave());
    ::kill(agent, SIGSTOP);
    ::_exit(1);
  }
  long word = 2;
  must(world.send(Rank{0}, Tag{2}, std::span{&word, 1}).wait());
  must(world.receive(Rank{0}, Tag{3}, {}).wait());
  must(world.read({Rank{0}, key, offset}, std::span{&word, 1}).wait());
  std::printf("the target has stored 2, and the successor reads %ld\n", word);
  must(world.send(Rank{0}, Tag{4}, {}).wait());
}
