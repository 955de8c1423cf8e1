// Aims faults at blocks that a card is moving. There are two machines of two ranks each. Rank 0
// sends to rank 2, which causes the faults. Rank 1 keeps sending to rank 3 over the same lanes, and
// none of that may fail, until the last fault kills an agent. With an argument, the cards are cut
// off for good instead.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using orrery::Allocation;
using orrery::Rank;
using orrery::Tag;
using Words = std::span<std::uint64_t>;

/// It ends within a megabyte, and is several windows long.
constexpr std::size_t block_bytes = (12 << 20) + 4104;
constexpr std::size_t side_bytes = 300'000;
constexpr Tag block_tag{1}, side_tag{2}, turn_tag{3};
/// Longer than a card tries to deliver a packet.
constexpr auto outage = 1500ms;

void require(bool holds, const std::string& what) {
  if (holds) return;
  std::printf("WRONG: %s\n", what.c_str());
  std::fflush(stdout);
  orrery::abort(1);
}

template <typename Value>
Value must(orrery::Result<Value> result) {
  require(result.has_value(), result ? "" : result.error().message());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

Words words_of(const Allocation& memory) {
  return {reinterpret_cast<std::uint64_t*>(memory.bytes().data()), memory.bytes().size() / 8};
}

void fill(Words words, std::uint64_t seed) {
  for (std::size_t index = 0; index < words.size(); ++index) words[index] = seed << 32 | index;
}

bool holds(Words words, std::uint64_t seed) {
  std::uint64_t expected = seed << 32;
  return std::ranges::all_of(words, [&](std::uint64_t word) { return word == expected++; });
}

void shell(const char* command) {
  require(std::system(command) == 0, command);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
}

void drop(const std::string& condition) {
  shell(("nft 'table ip cut { chain dropping { type filter hook prerouting priority 0; iifname "
         "\"card*\" " +
         condition + " counter drop; }; }'")
            .c_str());
}

/// The filter must have met some packets.
void stop_dropping() {
  shell("nft list table ip cut | grep -q 'packets [1-9]' && nft delete table ip cut");
}

struct Processes {
  pid_t rank;
  pid_t agent;
};

class Test {
 public:
  Test() {
    const Processes own{::getpid(), static_cast<pid_t>(statistics().agent_process)};
    must(world_.allgather(std::span{&own, 1}, std::span{processes_}));
  }

  void run() {
    if (is_victim()) move_every_kind();
    must(world_.barrier());
    is_victim() ? suffer() : stand_by();
    std::printf("Rank %d has passed.\n", world_.rank().value);
  }

  /// The sockets still work, so no lease ends. This is timed, against a deadline of 15 s.
  void lose_the_cards() {
    if (!is_victim()) return;
    must(transfer(block()));
    if (!is_source()) drop("udp dport 4791");
    meet();
    const auto start = std::chrono::steady_clock::now();
    const auto result = transfer(block());
    const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
    require(!result && result.error().cause == orrery::Cause::peer_unreachable, "no such error");
    require(taken <= 15s, "the error took " + std::to_string(taken.count()) + " s");
    if (!is_source()) stop_dropping();
    watch_block();
    std::printf("Rank %d has passed, in %.1f s.\n", world_.rank().value, taken.count());
  }

 private:
  [[nodiscard]] bool is_victim() const { return world_.rank().value % 2 == 0; }
  [[nodiscard]] bool is_source() const { return world_.rank().value < 2; }
  [[nodiscard]] Rank peer() const { return {world_.rank().value ^ 2}; }
  [[nodiscard]] orrery::Statistics statistics() const { return must(job_.statistics()); }
  [[nodiscard]] Words block() const { return words_of(block_); }

  void meet() const {
    must(world_.send_buffered(peer(), turn_tag, {}));
    must(world_.receive(peer(), turn_tag, {}).wait());
  }

  /// The target calls `fault` once the first of the block's bytes are there.
  orrery::Result<orrery::Completion> transfer(Words words,
                                              const std::function<void()>& fault = {}) {
    ++seed_;
    if (is_source()) {
      fill(words, seed_);
      return world_.send(peer(), block_tag, words, {.protocol = orrery::Protocol::pull}).wait();
    }
    auto request = world_.receive(peer(), block_tag, words);
    if (fault) {
      while (std::atomic_ref(words.front()).load() >> 32 != seed_) std::this_thread::sleep_for(1ms);
      fault();
    }
    auto result = request.wait();
    require(!result || holds(words, seed_), "a block has other bytes than were sent");
    return result;
  }

  /// Whether neither agent copies any of two blocks. The second has new pages at the addresses of
  /// the first, which the card has pinned.
  bool moves_without_copies() {
    const std::uint64_t before = statistics().staged_bytes;
    must(transfer(block()));
    block_ = {};
    block_ = must(Allocation::create(block_bytes));
    must(transfer(block()));
    const std::uint64_t here = statistics().staged_bytes - before;
    std::uint64_t there = 0;
    must(world_.send_buffered(peer(), turn_tag, std::span{&here, 1}));
    must(world_.receive(peer(), turn_tag, std::span{&there, 1}).wait());
    return here + there == 0;
  }

  void move_every_kind() {
    // Lanes that a busy host has had replaced twice copy everything for 2 s.
    for (int tries = 1; !moves_without_copies(); std::this_thread::sleep_for(2s))
      require(++tries <= 5, "blocks of the allocator are copied");
    const std::uint64_t before = statistics().staged_bytes;
    std::vector<std::uint64_t> heap(side_bytes);
    must(transfer(heap));
    require(statistics().staged_bytes >= before + 8 * side_bytes, "the heap was not staged");
    access_region();
    // Nothing but the checksum shows that the card has other pages than the rank.
    if (std::getenv("ORRERY_CHECKSUM") != nullptr) return;  // NOLINT(concurrency-mt-unsafe)
    require(::madvise(block().data(), 1 << 20, MADV_REMOVE) == 0, "cannot remove pages");
    must(transfer(block().first(side_bytes)));
    block_ = must(Allocation::create(block_bytes));
  }

  void access_region() {
    const Words words = block().first(side_bytes);
    if (is_source()) {
      fill(words, ++seed_);
      const auto region = must(job_.expose(words, orrery::Access::read_write));
      const orrery::Key key = region.key();
      must(world_.send(peer(), turn_tag, std::span{&key, 1}).wait());
      meet();
      return require(holds(words, ++seed_), "a write has left other bytes");
    }
    orrery::Key key;
    must(world_.receive(peer(), turn_tag, std::span{&key, 1}).wait());
    must(world_.read({peer(), key}, words).wait());
    require(holds(words, ++seed_), "a read has brought other bytes");
    fill(words, ++seed_);
    must(world_.write({peer(), key}, words).wait());
    meet();
  }

  /// The agent is held while the filter is set up, or the block might end first.
  void cut(const std::string& condition) const {
    ::kill(processes_[2].agent, SIGSTOP);
    drop(condition);
    ::kill(processes_[2].agent, SIGCONT);
    std::this_thread::sleep_for(outage);
    stop_dropping();
  }

  static void pause(pid_t process) {
    ::kill(process, SIGSTOP);
    std::this_thread::sleep_for(outage / 2);
    ::kill(process, SIGCONT);
  }

  /// Whatever a transfer's outcome, nothing may write to its buffer afterwards.
  void watch_block() const {
    fill(block(), 0);
    std::this_thread::sleep_for(outage / 2);
    require(holds(block(), 0), "a buffer was written after its request had ended");
  }

  void suffer() {
    must(transfer(block(), [&] { pause(processes_[2].agent); }));
    must(transfer(block(), [&] { pause(processes_[0].agent); }));
    must(transfer(block(), [&] { cut("udp dport 4791"); }));
    must(transfer(block(), [&] { cut(""); }));
    const auto result = transfer(block(), [&] { ::kill(processes_[0].rank, SIGKILL); });
    while (is_source()) ::pause();
    require(result || result.error().cause == orrery::Cause::peer_died,
            "a death has another cause");
    watch_block();
    must(world_.send({1}, turn_tag, {}).wait());
  }

  void stand_by() {
    const Words words = block().first(side_bytes / 8);
    orrery::Request end = is_source() ? world_.receive({2}, turn_tag, {}) : orrery::Request{};
    for (bool goes_on = true; goes_on; std::this_thread::sleep_for(50ms)) {
      must(transfer(words));
      goes_on = is_source() && !end.test();
      const std::span word{&goes_on, 1};
      must((is_source() ? world_.send(peer(), side_tag, word)
                        : world_.receive(peer(), side_tag, word))
               .wait());
    }
    const auto result = transfer(block(), [&] { ::kill(processes_[3].agent, SIGKILL); });
    if (is_source()) return;
    require(result || result.error().cause == orrery::Cause::agent_lost,
            "a loss has another cause");
    watch_block();
  }

  const orrery::Job job_ = must(orrery::Job::join());
  const orrery::Group world_ = job_.world();
  std::array<Processes, 4> processes_{};
  Allocation block_ = must(Allocation::create(block_bytes));
  std::uint64_t seed_ = 0;
};

}  // namespace

int main(int count, char** /*arguments*/) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  count > 1 ? Test().lose_the_cards() : Test().run();
}
