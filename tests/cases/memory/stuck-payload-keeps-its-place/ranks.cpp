// Rank 1 sends two bytes to one slow page of rank 0, and a third to another. Rank 0 makes no call
// until the first is stuck. The argument says who dies meanwhile: the `sender`, a `bystander` or
// rank 0's `agent`. With `nobody`, rank 0 leaves.
#include <csignal>
#include <string_view>

#include "../../slow_page.hpp"

static void expect(bool holds, const char* otherwise) {
  if (!holds) std::printf("wrong: %s\n", otherwise);
}

int main(int, char** arguments) {
  const std::string_view victim = arguments[1];
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const Rank doomed{victim == "sender" ? 1 : 2};
  constexpr std::byte sent{7};
  if (self != 0) {
    must(world.receive(Rank{0}, Tag{0}, {}).wait());
    std::this_thread::sleep_for(300ms);
    for (int count = 0; self == 1 && count < 3; ++count)
      must(world.send(Rank{0}, Tag{1}, std::span{&sent, 1}).wait());
    std::this_thread::sleep_for(300ms);
    if (Rank{self} == doomed && victim != "agent" && victim != "nobody") std::raise(SIGKILL);
    std::this_thread::sleep_for(13s);
    return 0;
  }

  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Request first = world.receive(Rank{1}, Tag{1}, std::span{memory, 1});
  Request second = world.receive(Rank{1}, Tag{1}, std::span{memory + 1, 1});
  Request third = world.receive(Rank{1}, Tag{1}, std::span{memory + page, 1});
  Request vain = world.receive(doomed, Tag{2}, {});
  const auto agent = static_cast<pid_t>(must(job.statistics()).agent_process);
  ::madvise(memory, 2 * page, MADV_DONTNEED);
  make_slow(memory, 7s);
  make_slow(memory + page, 5s);
  for (const int other : {1, 2}) must(world.send(Rank{other}, Tag{0}, {}).wait());
  std::this_thread::sleep_for(1500ms);
  if (victim == "agent") ::kill(agent, SIGKILL);

  if (victim == "sender") {
    expect(job.next_event(20s).has_value(), "the loss was never told");
    expect(first.test() && second.test() && third.test(),
           "a message was delivered after its sender's loss");
  } else if (victim == "nobody") {
    expect(job.leave().has_value(), "the leave failed");
    expect(first.test() && second.test() && third.test(), "the end of a leave passed a payload");
  } else {
    const auto start = Clock::now();
    expect(!vain.wait() && Clock::now() - start < 4s, "an error waited for the page");
    expect(!first.test(), "a receive ended while its buffer could still be written");
  }
  const bool delivered = first.wait() && second.wait() && third.wait() && memory[0] == sent &&
                         memory[1] == sent && memory[page] == sent;
  expect(delivered == (victim != "agent"), "the messages ended as they should not");
  std::puts("finished");
}
