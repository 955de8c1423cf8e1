// Threads that each keep to a context. Within a machine, those get rings and stripes of their own.
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

constexpr std::uint64_t thread_count = 3;
constexpr std::uint64_t window = 16;
constexpr Tag answer_tag{window};
constexpr Tag unused_tag{window + 1};

/// What befalls the middle of a window. Most of these recall the receives from their stripe.
enum class Twist : std::uint8_t {
  none,
  reversed_tags,
  tag_mask,
  wildcard,
  long_message,
  truncation,
  cancel,
  probe,
  wait_for_any,
  pause,
  buffer_only,
  synchronous,
};

/// One thread's traffic. Its messages are numbered, and the two ends draw the same twists.
class Stream {
 public:
  Stream(Group group, Rank other, std::uint64_t thread)
      : group_(std::move(group)), other_(other), thread_(thread), dice_(thread) {}

  Cause send_window() {
    draw();
    std::array<Request, window> requests;
    for (std::uint64_t place = 0; place < window; ++place) {
      const std::span bytes{buffers_[place] = filled(length_of(place), first_ + place + thread_)};
      const SendOptions options{.immediate = first_ + place};
      if (is(Twist::buffer_only, place)) {
        const Cause cause = cause_of(group_.send_buffered(other_, tag_of(place), bytes, options));
        if (cause != Cause::none) return cause;
      } else {
        requests[place] = is(Twist::synchronous, place)
                              ? group_.send_synchronous(other_, tag_of(place), bytes, options)
                              : group_.send(other_, tag_of(place), bytes, options);
      }
    }
    const Cause cause = cause_of(wait_all(requests));
    return cause != Cause::none ? cause : cause_of(group_.receive(other_, answer_tag, {}).wait());
  }

  Cause receive_window() {
    draw();
    std::array<Request, window> requests;
    Request vain;
    for (std::uint64_t count = 0; count < window; ++count) {
      const std::uint64_t place = twist_ == Twist::reversed_tags ? window - 1 - count : count;
      if (is(Twist::cancel, place)) vain = group_.receive(other_, unused_tag, {});
      if (const auto seen = is(Twist::probe, place) ? group_.probe(other_, tag_of(place), forever)
                                                    : tl::unexpected(Error{})) {
        EXPECT_EQ(seen->immediate, first_ + place);
      }
      buffers_[place] = Buffer(length_of(place) - (is(Twist::truncation, place) ? 1 : 0));
      requests[place] =
          group_.receive(is(Twist::wildcard, place) ? any_source : other_,
                         TagFilter(tag_of(place), is(Twist::tag_mask, place) ? window - 1 : 0),
                         std::span{buffers_[place]});
    }
    if (twist_ == Twist::pause) std::this_thread::sleep_for(10ms);
    if (twist_ == Twist::wait_for_any) must(wait_any(std::span{requests}.last(2)));
    vain.cancel();
    const Cause cause = check(requests);
    if (cause != Cause::none) return cause;
    EXPECT_TRUE(!vain.valid() || !vain.wait());
    return cause_of(group_.send(other_, answer_tag, {}).wait());
  }

 private:
  /// A ring that has carried an offer stays with the matcher, so only one thread makes those.
  void draw() {
    first_ += window;
    const std::uint64_t last = static_cast<std::uint64_t>(Twist::synchronous) - (thread_ != 0);
    twist_ = dice_() % 4 == 0 ? static_cast<Twist>(1 + dice_() % last) : Twist::none;
  }
  [[nodiscard]] bool is(Twist twist, std::uint64_t place) const {
    return twist_ == twist && place == window / 2;
  }
  [[nodiscard]] Tag tag_of(std::uint64_t place) const {
    return {twist_ == Twist::reversed_tags ? place : 0};
  }
  [[nodiscard]] std::size_t length_of(std::uint64_t place) const {
    return is(Twist::long_message, place) ? 600 * kibibyte : 2 + (first_ + place) * 31 % 300;
  }
  /// No receive succeeds behind one that has failed for a loss.
  Cause check(std::span<Request> requests) {
    Cause loss = Cause::none;
    for (std::uint64_t place = 0; place < window; ++place) {
      const auto got = requests[place].wait();
      if (got) {
        EXPECT_FALSE(is(Twist::truncation, place));
        EXPECT_EQ(got->immediate, first_ + place);
        EXPECT_EQ(got->peer, other_);
        EXPECT_EQ(got->length, length_of(place));
        EXPECT_TRUE(is_filled(buffers_[place], first_ + place + thread_));
        EXPECT_TRUE(loss == Cause::none || twist_ == Twist::long_message ||
                    twist_ == Twist::synchronous);
      } else if (!is(Twist::truncation, place) || got.error().cause != Cause::truncated) {
        loss = got.error().cause;
      }
    }
    return loss;
  }

  Group group_;
  Rank other_;
  std::uint64_t thread_;
  std::minstd_rand dice_;
  std::uint64_t first_ = 0;
  Twist twist_{};
  std::array<Buffer, window> buffers_;
};

std::size_t count_mapped_rings() {
  std::size_t count = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);)
    count += line.find("orrery-pair") != std::string::npos ? 1 : 0;
  return count;
}

class Stripes : public Conformance {
 protected:
  /// Each thread's stream ends with `cause`, or after so many windows if that is none.
  std::vector<std::jthread> start(bool sends, std::uint64_t windows, Cause cause = Cause::none) {
    std::vector<std::jthread> threads;
    for (std::uint64_t thread = 0; thread < thread_count; ++thread) {
      threads.emplace_back([=, this] {
        Stream stream(groups_.at(thread), sends ? receiver : sender, thread);
        Cause outcome = Cause::none;
        for (std::uint64_t count = 0; count < windows && outcome == Cause::none; ++count) {
          outcome = sends ? stream.send_window() : stream.receive_window();
          windows_done.fetch_add(1, std::memory_order_relaxed);
        }
        // A post under the next agent has another cause.
        EXPECT_EQ(cause == Cause::agent_lost && outcome != Cause::none ? cause : outcome, cause);
      });
    }
    return threads;
  }

  std::atomic<std::uint64_t> windows_done = 0;

 private:
  Group apart() { return must(group.with_context(fresh_context())); }

  const std::array<Group, thread_count> groups_{apart(), apart(), apart()};
};

TEST_F(Stripes, KeepTheOrderOfEachContextThroughAnyOtherCall) {
  play([&] { start(true, 120); }, [&] { start(false, 120); });
}

/// For two ranks of one machine, each of which has an engine of its own.
using EnginesOfPair = Conformance;

/// The sends go round the contexts, so all of these ask for their rings at once. The receiver takes
/// one context after the other.
TEST_F(EnginesOfPair, GiveEachContextItsOwnRing) {
  constexpr std::uint64_t context_count = 12;
  constexpr std::uint64_t burst = context_count * 2 * window;
  std::vector<Group> groups;
  while (groups.size() < context_count) groups.push_back(must(group.with_context(fresh_context())));
  for (std::uint64_t first = 0; first < 20 * burst; first += burst) {
    std::vector<std::uint64_t> numbers(burst);
    const auto send = [&] {
      std::vector<Request> sends;
      for (std::uint64_t place = 0; place < burst; ++place) {
        numbers[place] = first + place;
        sends.push_back(groups[place % context_count].send(receiver, Tag{}, one(numbers[place])));
      }
      must(wait_all(sends));
    };
    const auto receive = [&] {
      for (std::uint64_t context = 0; context < context_count; ++context) {
        for (std::uint64_t place = context; place < burst; place += context_count) {
          must(groups[context].receive(sender, Tag{}, one(numbers[place])).wait(30s));
          ASSERT_EQ(numbers[place], first + place);
        }
      }
    };
    play(send, receive);
    must(group.barrier());
  }
  EXPECT_GT(count_mapped_rings(), context_count);
}

class FaultOfStripes : public Stripes {
 protected:
  /// SIGUSR1 ends a rank at whatever instruction it is, with a status that doesn't fail the job.
  FaultOfStripes() {
    std::signal(SIGUSR1, [](int) { ::syscall(SYS_exit_group, 0); });
  }
  void TearDown() override {}

  void strike_amid_streams(Cause cause, const std::function<void()>& fault) {
    std::vector<std::jthread> threads = start(self == sender, UINT64_MAX, cause);
    while (windows_done < 200 * thread_count || count_mapped_rings() < 2 * thread_count)
      std::this_thread::sleep_for(1ms);
    fault();
    const auto struck_at = std::chrono::steady_clock::now();
    threads.clear();
    EXPECT_LT(std::chrono::steady_clock::now() - struck_at, 5s);
  }
  void lose(Rank victim) {
    pid_t process = ::getpid();
    must(group.broadcast(victim, one(process)));
    if (self == victim) start(self == sender, UINT64_MAX, Cause::peer_died);
    strike_amid_streams(Cause::peer_died, [&] { ::kill(process, SIGUSR1); });
    EXPECT_EQ(count_mapped_rings(), 0);
  }
};

TEST_F(FaultOfStripes, LostSender) {
  lose(sender);
}

TEST_F(FaultOfStripes, LostReceiver) {
  lose(receiver);
  // The death may have caught a buffer-only send. This flush reports that, or else the leave would.
  if (const auto flushed = job().flush(5s); !flushed) {
    EXPECT_EQ(flushed.error().cause, Cause::peer_died);
    EXPECT_EQ(flushed.error().peer, receiver);
  }
}

TEST_F(FaultOfStripes, LostAgent) {
  const auto agent = static_cast<pid_t>(must(job().statistics()).agent_process);
  if (self == sender) {
    start(true, UINT64_MAX, Cause::agent_lost);
  } else {
    strike_amid_streams(Cause::agent_lost, [&] { ::kill(agent, SIGKILL); });
  }
  // A leave fails unless the rank has acknowledged its own return.
  for (bool is_back = false; !is_back;) {
    const PeerEvent event = job().next_event(60s).value();
    job().acknowledge(event);
    is_back = event.rank == self && event.change != PeerChange::lost;
  }
  // As above, the loss may have caught a buffer-only send.
  if (const auto flushed = job().flush(5s); !flushed) {
    EXPECT_EQ(flushed.error().cause, Cause::agent_lost);
  }
}

}  // namespace
}  // namespace orrery::conformance
