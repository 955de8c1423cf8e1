// For three seconds, each rank sends to the next, accesses its region, and adds to counters that
// the ranks of a machine share. A buffer is poisoned as soon as it is the program's again.
// The argument is the start of the names of the counters' files.
#include <algorithm>
#include <array>
#include <cstring>
#include <string>
#include <vector>

#include "evicted.hpp"

namespace {

using Dice = std::minstd_rand;
using Span = std::span<std::byte>;

constexpr std::size_t slot_bytes = 640 * 1024;
constexpr std::size_t window = 6;
constexpr std::byte poison{0xEE};
constexpr Tag of_keys{9};
constexpr Timeout patience = 60s;

void expect(bool holds, const std::string& otherwise) {
  if (holds) return;
  std::printf("wrong: %s\n", otherwise.c_str());
  std::fflush(stdout);
  std::_Exit(1);
}

Completion finish(Request& request) {
  const auto outcome = request.wait(patience);
  if (!outcome) expect(false, outcome.error().message());
  return *outcome;
}

/// Every path has a range of its own.
std::size_t some_length(Dice& dice) {
  constexpr std::array<std::size_t, 7> most{64, 8192, 8192, 30'000, 70'000, 270'000, slot_bytes};
  return 1 + dice() % most.at(dice() % most.size());
}

bool is_all(Span bytes, std::byte value) {
  return bytes.empty() ||
         (bytes[0] == value && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

void fill(Span bytes, std::byte value) {
  std::memset(bytes.data(), static_cast<int>(value), bytes.size());
}

std::byte mark(std::uint64_t number) {
  return static_cast<std::byte>(1 + number % 200);
}

struct Traffic {
  [[nodiscard]] Span slot(std::size_t index) const {
    return memory.subspan(index * slot_bytes, slot_bytes);
  }
  [[nodiscard]] Span inbox(std::uint64_t number) const { return slot(window + number % window); }

  /// Empty messages end the stream, one for each receive that may be waiting.
  void send(Dice dice) const {
    std::array<Request, window> sends;
    std::uint64_t number = 0;
    for (; Clock::now() < end; ++number) {
      Request& send = sends.at(number % window);
      if (send.valid()) finish(send);
      const Span data = slot(number % window).first(some_length(dice));
      fill(data, mark(number));
      const SendOptions options{
          number, dice() % 4 == 0 ? static_cast<Protocol>(dice() % 4) : Protocol::automatic};
      const Tag tag{number % 3};
      if (dice() % 6 == 0 && stream.send_buffered(next, tag, data, options)) continue;
      send = dice() % 8 == 0 ? stream.send_synchronous(next, tag, data, options)
                             : stream.send(next, tag, data, options);
    }
    for (const std::uint64_t last = number + window; number < last; ++number) {
      if (Request& send = sends.at(number % window); send.valid()) finish(send);
      while (!stream.send_buffered(next, Tag{number % 3}, {}, {number})) std::this_thread::yield();
    }
    must(job.flush());
  }

  Request post_receive(Dice& dice, std::uint64_t number) const {
    const Span buffer = inbox(number);
    expect(is_all(buffer, poison), "a buffer was written after its receive had ended");
    const Rank from = dice() % 2 == 0 ? any_source : previous;
    const TagFilter filter = dice() % 2 == 0 ? any_tag : TagFilter{Tag{number % 3}};
    if (dice() % 10 == 0)
      expect(must(stream.probe(from, filter, patience)).immediate == number, "a probe was wrong");
    if (dice() % 10 == 0) return must(stream.claim(from, filter, patience)).receive(buffer);
    Request receive = stream.receive(from, filter, buffer);
    if (dice() % 5 != 0) return receive;
    receive.cancel();
    const auto outcome = receive.wait(patience);
    if (outcome) return receive;
    expect(outcome.error().cause == Cause::cancelled, outcome.error().message());
    expect(is_all(buffer, poison), "a cancelled receive was written");
    return stream.receive(from, filter, buffer);
  }

  void receive(Dice dice) const {
    std::array<Request, window> receives;
    for (std::size_t number = 0; number < window; ++number) fill(inbox(number), poison);
    for (std::uint64_t posted = 0, number = 0;; ++number) {
      for (; posted <= number + dice() % window; ++posted)
        receives.at(posted % window) = post_receive(dice, posted);
      if (dice() % 20 == 0) std::this_thread::sleep_for(dice() % 12 * 1ms);
      const Completion message = finish(receives.at(number % window));
      const Span data = inbox(number).first(message.length);
      expect(message.immediate == number, "messages were out of order");
      expect(is_all(data, mark(number)), "a message had wrong bytes");
      if (data.empty()) return;
      fill(data, poison);
    }
  }

  /// Returns how much it has added.
  [[nodiscard]] std::uint64_t add(Dice dice, const std::vector<Key>& keys) const {
    std::array<Request, 8> adds;
    std::uint64_t count = 0;
    for (; Clock::now() < end; count += adds.size()) {
      for (Request& add : adds) {
        const std::size_t owner = dice() % keys.size();
        add = world.fetch_add({Rank{static_cast<int>(owner)}, keys[owner], dice() % 2 * 8}, 1);
      }
      std::ranges::for_each(adds, finish);
    }
    return count;
  }

  /// Each region is withdrawn amid the previous rank's accesses. The key 0 says that none follows.
  void expose(Dice dice) const {
    const Span bytes = slot(2 * window);
    while (Clock::now() < end) {
      fill(bytes, poison);
      std::this_thread::sleep_for(dice() % 10 * 1ms);
      expect(is_all(bytes, poison), "a region was written after its withdrawal");
      const Region region = must(job.expose(bytes, Access::read_write));
      must(world.send_synchronous(previous, of_keys, {}, {region.key().value}).wait(patience));
      std::this_thread::sleep_for(dice() % 60 * 1ms);
    }
    must(world.send(previous, of_keys, {}).wait(patience));
  }

  Result<Completion> write_and_read(Dice& dice, Remote there) const {
    const Span out = slot(2 * window + 1).first(some_length(dice));
    const Span in = slot(2 * window + 2);
    const std::byte value = mark(dice());
    fill(out, value);
    auto outcome = world.write(there, out).wait(patience);
    fill(out, poison);
    expect(is_all(in, poison), "a buffer was written after its read had ended");
    if (outcome && dice() % 4 == 0) {
      const Request dropped = world.read(there, in.first(out.size()));
      std::this_thread::sleep_for(dice() % 500 * 1us);
    } else if (outcome) {
      outcome = world.read(there, in.first(out.size())).wait(patience);
      expect(!outcome || is_all(in.first(out.size()), value), "a read missed a finished write");
    }
    fill(in.first(out.size()), poison);
    return outcome;
  }

  void access(Dice dice) const {
    fill(slot(2 * window + 2), poison);
    while (const auto key = must(world.receive(next, of_keys, {}).wait(patience)).immediate) {
      Result<Completion> outcome;
      while (outcome) outcome = write_and_read(dice, {next, Key{key}});
      expect(outcome.error().cause == Cause::bad_key, outcome.error().message());
    }
  }

  const Job job = must(Job::join());
  const Group world = job.world();
  const Group stream = must(world.with_context(Context{1}));
  const Rank next{(world.rank().value + 1) % world.size()};
  const Rank previous{(world.rank().value + world.size() - 1) % world.size()};
  const Span memory =
      evicted_pages(::memfd_create("buffers", 0), (2 * window + 3) * slot_bytes, slot_bytes, 5ms);
  Clock::time_point end;
};

}  // namespace

int main(int, char** arguments) {
  Traffic traffic;
  const Group& world = traffic.world;
  const int machine = traffic.job.machine_of(world.rank());
  const std::string path = arguments[1] + std::to_string(machine);
  const Span counters =
      evicted_pages(::open(path.c_str(), O_RDWR | O_CREAT, 0600), page, page, 100ms);
  const Region region = must(traffic.job.expose(counters, Access::read_write));
  const Key own = region.key();
  std::vector<Key> keys(world.size());
  must(world.allgather(std::span{&own, 1}, std::span{keys}));

  traffic.end = Clock::now() + 3s;
  Dice seeds(1 + world.rank().value);
  std::vector<std::jthread> threads;
  for (const auto part : {&Traffic::send, &Traffic::receive, &Traffic::expose, &Traffic::access})
    threads.emplace_back(part, &traffic, Dice(seeds() / 2));
  const std::uint64_t added = traffic.add(seeds, keys);
  threads.clear();
  must(world.barrier());

  const auto* words = reinterpret_cast<const std::uint64_t*>(counters.data());
  const bool is_first =
      world.rank() == Rank{0} || traffic.job.machine_of(traffic.previous) != machine;
  std::array<std::uint64_t, 2> sums{added, is_first ? words[0] + words[1] : 0};
  must(world.allreduce(std::span{sums}, Reduction::sum));
  expect(sums[0] == sums[1], "atomics lost an update");
  if (world.rank() == Rank{0}) std::puts("finished");
}
