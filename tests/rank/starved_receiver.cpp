// The heap of rank 0 runs dry for all its threads, while a neighbour and a rank of another machine
// send to it. No message may be lost, and no peer.
#include <algorithm>
#include <cstdio>
#include <thread>
#include <vector>

#include "orrery/orrery.hpp"
#include "rank/scarce_heap.hpp"

namespace {

using namespace orrery;
using namespace std::chrono_literals;

constexpr Rank receiver{0};
constexpr Tag go{1000};
constexpr Tag done{1001};
constexpr std::size_t longest = 1 << 20;

void require(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "failed: %s\n", what);
  std::_Exit(1);
}

/// Message `number` is a stretch of this, from that place.
std::span<const char> content(std::size_t number, std::size_t length) {
  static std::array<char, longest + 256> tape;
  if (tape[1] == 0) {
    for (std::size_t place = 0; place < tape.size(); ++place)
      tape[place] = static_cast<char>(place % 251);
  }
  return std::span{tape}.subspan(number % 256, length);
}

void check(Request request, std::span<const char> buffer, std::size_t number, std::size_t length) {
  const auto got = request.wait(60s);
  require(got.has_value(), got ? "" : name(got.error().cause));
  require(
      got->length == length && std::ranges::equal(buffer.first(length), content(number, length)),
      "a message has its bytes and its place");
}

void tell_senders(const Group& group, Tag tag) {
  for (Rank rank{1}; rank.value < group.size(); ++rank.value)
    require(group.send(rank, tag, {}).wait().has_value(), "a send without memory");
}

/// The short ones are enough for a pair ring and a direct connection.
std::size_t length_in_mix(std::size_t number) {
  constexpr std::array<std::size_t, 6> first{300, 20'000, 0, 8'000, 30'000, longest};
  return number < first.size() ? first[number] : 100;
}
constexpr std::size_t mix_count = 48;
constexpr std::size_t expected_count = 2;

void send_mix(const Group& group) {
  group.receive(receiver, go, {}).wait().value();
  std::vector<Request> sends;
  for (std::size_t number = 0; number < mix_count; ++number) {
    sends.push_back(group.send(receiver, Tag{number}, content(number, length_in_mix(number))));
    if (length_in_mix(number) <= 300) sends.back().wait().value();
  }
  group.send(receiver, done, {}).wait().value();
  wait_all(sends).value();
}

/// False if the heap has lasted.
bool receive_mix(const Group& group, long allowed) {
  std::vector<std::vector<char>> buffers(group.size() * expected_count, std::vector<char>(20'000));
  std::vector<Request> expected(buffers.size());
  for (std::size_t place = expected_count; place < buffers.size(); ++place) {
    expected[place] = group.receive(Rank{static_cast<int>(place / expected_count)},
                                    Tag{place % expected_count}, std::span{buffers[place]});
  }
  std::vector<char> buffer(longest);
  allocations_left_to_all = allowed;
  tell_senders(group, go);
  // In every other round, the progress thread is the first to see them.
  if (allowed % 2 == 0) std::this_thread::sleep_for(10ms);
  for (std::size_t place = expected_count; place < buffers.size(); ++place) {
    const std::size_t number = place % expected_count;
    check(std::move(expected[place]), buffers[place], number, length_in_mix(number));
  }
  for (Rank sender{1}; sender.value < group.size(); ++sender.value) {
    check(group.receive(sender, done, {}), buffer, 0, 0);
    for (std::size_t number = mix_count - 1; number >= expected_count; --number) {
      if (number % 2 == 0) {
        Claim claim = group.claim(sender, Tag{number}).value();
        check(std::move(claim).receive(std::span{buffer}), buffer, number, length_in_mix(number));
      } else {
        check(group.receive(sender, Tag{number}, std::span{buffer}), buffer, number,
              length_in_mix(number));
      }
    }
  }
  return allocations_left_to_all.exchange(LONG_MAX) < 0;
}

/// Each round has a new endpoint, as one that has been used has no need to allocate.
void fail_each_allocation(const Job& job) {
  const Group world = job.world();
  std::array again{true};
  for (long allowed = 0; again[0]; ++allowed) {
    const Endpoint endpoint = Endpoint::open().value();
    const std::array own{endpoint.address()};
    std::vector<Address> all(world.size());
    world.allgather(std::span{own}, std::span{all}).value();
    const Group group = endpoint.group({1}, all).value();
    if (world.rank() == receiver) {
      again[0] = receive_mix(group, allowed);
    } else {
      send_mix(group);
    }
    require(!endpoint.next_event(), "nobody is lost");
    world.broadcast(receiver, std::span{again}).value();
  }
}

/// Most of a budget comes, and is received, several times over before there is memory again.
void outlast_shortage(const Group& world) {
  constexpr std::size_t count = 400;
  const auto length_of = [](std::size_t number) { return 1000 + 7 * number; };
  std::vector<char> buffer(length_of(count));
  if (world.rank() == receiver) allocations_left_to_all = 0;
  for (int round = 0; round < 3; ++round) {
    if (world.rank() != receiver) {
      world.receive(receiver, go, {}).wait().value();
      for (std::size_t number = 0; number < count; ++number)
        world.send(receiver, Tag{1}, content(number, length_of(number))).wait().value();
      world.send(receiver, done, {}).wait().value();
      continue;
    }
    tell_senders(world, go);
    for (Rank sender{1}; sender.value < world.size(); ++sender.value)
      check(world.receive(sender, done, {}), buffer, 0, 0);
    for (Rank sender{1}; sender.value < world.size(); ++sender.value) {
      for (std::size_t number = 0; number < count; ++number)
        check(world.receive(sender, Tag{1}, std::span{buffer}), buffer, number, length_of(number));
    }
  }
  allocations_left_to_all = LONG_MAX;
}

/// A message in each of so many contexts takes more than the whole reserve.
void spend_reserve(const Group& world) {
  constexpr std::uint32_t contexts = 12'000;
  const Rank sender{world.size() - 1};
  std::array<char, 8> buffer{};
  if (world.rank() == receiver) {
    allocations_left_to_all = 0;
    world.send(sender, go, {}).wait().value();
    while (world.probe(sender, go, 10ms).error().cause != Cause::system) continue;
    std::this_thread::sleep_for(500ms);
    allocations_left_to_all = LONG_MAX;
    for (std::uint32_t number = 1; number <= contexts; ++number) {
      const Group group = world.with_context({number}).value();
      check(group.receive(sender, Tag{}, std::span{buffer}), buffer, number, buffer.size());
    }
  } else if (world.rank() == sender) {
    std::vector<Group> groups;
    for (std::uint32_t number = 1; number <= contexts; ++number)
      groups.push_back(world.with_context({number}).value());
    world.receive(receiver, go, {}).wait().value();
    for (std::uint32_t number = 1; number <= contexts; ++number)
      groups[number - 1].send_buffered(receiver, Tag{}, content(number, buffer.size())).value();
  }
}

}  // namespace

int main() {
  Job job = Job::join().value();
  fail_each_allocation(job);
  outlast_shortage(job.world());
  job.world().barrier().value();
  spend_reserve(job.world());
  job.world().barrier().value();
  require(!job.next_event(), "nobody is lost");
  job.leave().value();
}
