// Rank 1 sends the numbers 1 and 2 with one tag. The receive that matches the first waits behind a
// slow page, and its buffer is made read-only meanwhile. The argument says how rank 0 asks for the
// next message: by a receive that is `posted` ahead, by one that is `late`, or by a `probe`.
#include <string_view>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const std::string_view way = arguments[1];
  const Job job = must(Job::join());
  const Group world = job.world();
  if (world.rank() == Rank{1}) {
    must(world.barrier());
    std::this_thread::sleep_for(200ms);
    const std::array<std::byte, 2> ones{std::byte{1}, std::byte{1}};
    const std::byte two{2};
    must(world.send(Rank{0}, Tag{1}, std::span{ones}).wait());
    must(world.send(Rank{0}, Tag{2}, std::span{ones}).wait());
    must(world.send(Rank{0}, Tag{2}, std::span{&two, 1}).wait());
    must(world.barrier());
    return 0;
  }

  const std::span<std::byte> slow = fresh_pages(2 * page), doomed = slow.subspan(page);
  std::array<std::byte, 2> next{};
  const auto receive_next = [&] { return world.receive(Rank{1}, Tag{2}, std::span{next}); };
  Request stuck = world.receive(Rank{1}, Tag{1}, slow.first(page));
  Request first = world.receive(Rank{1}, Tag{2}, doomed);
  std::optional<Request> second;
  if (way == "posted") second = receive_next();
  ::madvise(slow.data(), slow.size(), MADV_DONTNEED);
  make_slow(slow.data(), 2s);
  if (std::getenv("CONTROL")) ::mprotect(doomed.data(), page, PROT_READ);
  must(world.barrier());
  std::this_thread::sleep_for(1200ms);
  ::mprotect(doomed.data(), page, PROT_READ);

  std::optional<std::size_t> probed;
  if (way == "probe") probed = must(world.probe(Rank{1}, Tag{2}, 10s)).length;
  if (way == "late") second = receive_next();
  must(stuck.wait());
  const int due = first.wait() ? 2 : 1;
  if (!second) second = receive_next();
  const std::size_t length = must(second->wait(10s)).length;
  if (static_cast<int>(next[0]) != due) {
    std::printf("broken: it got number %d before number %d\n", static_cast<int>(next[0]), due);
  } else if (probed.value_or(length) != length) {
    std::puts("broken: it showed another message than the next receive got");
  } else {
    std::puts("held");
  }
  must(world.barrier());
}
