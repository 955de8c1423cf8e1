// case FOLDER SPOIL: rank 1 sends its incarnation, leaves and fails, and its successor sends its
// own. Rank 0 receives the first into a buffer that, with SPOIL=1, is protected while its copy
// waits behind a slow page. It then receives both, and compares their bytes with their completions.
#include <filesystem>
#include <fstream>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string folder = arguments[1];
  const auto await = [&](const char* file) {
    while (!std::filesystem::exists(folder + file)) std::this_thread::sleep_for(20ms);
  };
  Job job = must(Job::join());
  const Group world = job.world(), other = must(world.with_context({5}));
  if (world.rank() == Rank{1}) {
    Incarnation own = job.incarnation();
    must(world.send(Rank{0}, Tag{1}, std::span{&own, 1}).wait());
    if (!job.restarted()) return must(job.leave()), 1;
    std::ofstream{folder + "/sent"};
    await("/judged");
    return 0;
  }

  await("/sent");
  while (const auto event = job.next_event(500ms)) job.acknowledge(*event);

  // A message to itself keeps the progress thread in the long buffer's fourth page.
  const auto memory = fresh_pages(8 * page);
  const int pager = keep_away(&memory[3 * page]);
  static std::array<std::byte, 4 * page> filler;
  must(other.send(Rank{0}, Tag{9}, std::span{filler}).wait());
  Request stuck = other.receive(Rank{0}, Tag{9}, memory.subspan(64, filler.size()));
  std::this_thread::sleep_for(200ms);

  // The short buffer shares the long one's last page, so its copy is left to that thread too.
  Request first =
      world.receive(Rank{1}, Tag{1}, memory.subspan(4 * page + 128, sizeof(Incarnation)));
  const bool spoils = std::atoi(arguments[2]) != 0;
  if (spoils) ::mprotect(&memory[4 * page], page, PROT_READ);
  ::close(pager);
  std::ignore = stuck.wait();
  const auto outcome = first.wait();
  std::printf("the first receive: %s\n", outcome ? "success" : name(outcome.error().cause));

  for (int left = outcome ? 1 : 2; left > 0; --left) {
    Incarnation sender;
    const auto got = must(world.receive(Rank{1}, Tag{1}, std::span{&sender, 1}).wait(3s));
    std::printf("%s: sent by %lx, and the completion names %lx\n",
                got.incarnation == sender ? "right" : "wrong", sender.value, got.incarnation.value);
  }
  std::puts("done");
  std::ofstream{folder + "/judged"};
}
