// The ranks of the tests of recovery. They step a long array until a file appears, check every cell
// that they restore, and print a record of their generations. Arguments are NAME=VALUE.
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <map>
#include <orrery/team.hpp>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace orrery;
using namespace std::chrono_literals;

constexpr std::uint64_t steps_between_saves = 5;

std::map<std::string, std::string> arguments;
std::uint64_t last_agreed = 0;
std::uint64_t last_begun = 0;  ///< The step.
std::atomic<bool> is_warned = false;

int number(const std::string& name, int otherwise = 0) {
  return arguments.contains(name) ? std::stoi(arguments[name]) : otherwise;
}

int rank_in_job() {
  return std::atoi(std::getenv("ORRERY_RANK"));
}

int rack() {
  const int machines = number("machines_per_rack");
  return machines > 0 ? std::atoi(std::getenv("ORRERY_MACHINE")) / machines : -1;
}

std::uint64_t budget() {
  return number("budget_only_at", rank_in_job()) == rank_in_job() ? number("budget") : 0;
}

template <typename... Values>
void say(fmt::format_string<Values...> format, Values&&... values) {
  if (arguments.contains("times")) {
    // The call goes past any wrong clock that has been preloaded.
    timespec now{};
    ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
    fmt::print("{}.{:09} ", now.tv_sec, now.tv_nsec);
  }
  fmt::print("{}\n", fmt::format(format, std::forward<Values>(values)...));
  std::fflush(stdout);
}

/// The first process of the rank that the argument names is killed here.
void trap(const std::string& name) {
  if (number(name, -1) == rank_in_job() && std::getenv("ORRERY_RESTARTED") == std::string("0")) {
    ::raise(SIGKILL);
  }
}

/// A cell holds its index above the number of steps that it has been through.
using Cells = std::vector<std::uint64_t>;

Cells restore(const Generation& generation) {
  const Group group = generation.group();
  Cells cells;
  for (const Shard& shard : generation.shards()) {
    const auto* first = reinterpret_cast<const std::uint64_t*>(shard.bytes.data());
    cells.insert(cells.end(), first, first + shard.bytes.size() / sizeof(*first));
  }
  if (generation.step() > 0) return cells;
  const std::uint64_t total = number("cells", 10'000);
  const auto first_of = [&](int rank) { return total * rank / group.size(); };
  for (auto index = first_of(group.rank().value); index < first_of(group.rank().value + 1);
       ++index) {
    cells.push_back(index << 32);
  }
  return cells;
}

/// The ranks' cells, one after the other, must be the whole array at that step.
Result<> check(const Group& group, const Cells& cells, std::uint64_t step) {
  const std::uint64_t count = cells.size();
  std::vector<std::uint64_t> counts(group.size());
  return group.allgather(std::span(&count, 1), std::span(counts)).map([&] {
    std::uint64_t index = 0;
    for (Rank rank; rank.value < group.size(); ++rank.value) {
      if (rank != group.rank()) index += counts[rank.value];
      if (rank != group.rank()) continue;
      if (!std::ranges::all_of(cells, [&](auto cell) { return cell == (index++ << 32 | step); })) {
        say("WRONG cells at step {}", step);
      }
    }
    if (index != static_cast<std::uint64_t>(number("cells", 10'000))) say("WRONG number of cells");
  });
}

/// Computes for `work` milliseconds, or twice that in the `heavy` slot, and sends `block` bytes to
/// all.
Result<> work(const Group& group) {
  const auto ran = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  };
  const int factor = group.rank().value == number("heavy", -1) ? 2 : 1;
  for (const auto end = ran() + factor * number("work") * 1ms; ran() < end;) {
  }
  static const std::vector<char> own(number("block", 1));
  static std::vector<char> all;
  all.resize(own.size() * group.size());
  return group.allgather(std::span(own), std::span(all));
}

/// Each rank waits for its neighbour by name, so only a revocation can tell it of a loss elsewhere.
Result<> take_step(const Group& ring, Cells& cells, std::uint64_t step) {
  last_begun = step;
  if (auto done = arguments.contains("work") ? work(ring) : Result<>(); !done) return done;
  const int self = ring.rank().value;
  const std::uint64_t own = step;
  std::uint64_t heard = 0;
  std::array requests{
      ring.send({(self + 1) % ring.size()}, {}, std::span(&own, 1)),
      ring.receive({(self + ring.size() - 1) % ring.size()}, Tag{}, std::span(&heard, 1))};
  return wait_all(requests).map([&] {
    if (heard != step) say("WRONG message from step {} at step {}", heard, step);
    for (std::uint64_t& cell : cells) ++cell;
    std::this_thread::sleep_for(5ms);
  });
}

/// Each rank clears its own bit of a word that has the serial number in its upper half.
Result<> agree(Generation& generation, std::uint64_t serial) {
  const Group group = generation.group();
  const std::uint64_t word = serial << 32 | 0xffffffff;
  const auto bits = generation.agree(word & ~(std::uint64_t{1} << group.rank().value));
  if (bits && *bits != word >> group.size() << group.size())
    say("WRONG bits in agreement {}", serial);
  return bits.map([&](std::uint64_t) { last_agreed = serial; });
}

Result<> attempt(Generation& generation) {
  const Group group = generation.group();
  last_agreed = 0;
  Cells cells = restore(generation);
  if (generation.step() > 0) trap("die_when_restored");
  if (arguments.contains("die_when_standing_in") && generation.number() == 2 &&
      group.rank().value != rank_in_job()) {
    ::raise(SIGKILL);
  }
  if (auto checked = check(group, cells, generation.step()); !checked) return checked;
  say("generation {} starts from step {} with {} ranks: rank {} is {} in process {}",
      generation.number(), generation.step(), group.size(), group.rank().value, rank_in_job(),
      ::getpid());
  if (arguments.contains("revoke") && group.rank().value == 1) generation.revoke();

  int stops = 0;
  std::uint64_t step = generation.step();
  while (stops == 0) {
    if (auto taken = take_step(group, cells, ++step); !taken) return taken;
    for (int turn = 0, turns = number("agreements"); turn < turns; ++turn) {
      if (auto agreed = agree(generation, step * turns + turn); !agreed) return agreed;
    }
    const bool asks = arguments.contains("asks");
    const Result<bool> wanted = asks ? generation.wants_save() : false;
    if (!wanted) return tl::unexpected(wanted.error());
    if (!*wanted && step % number("steps_between_saves", steps_between_saves) != 0) continue;
    // Grows in the first generation that gets so far, which must not cost the checkpoint before.
    const bool overflows = arguments.contains("overflow") && generation.step() == 0 && step == 20;
    const Cells too_many(overflows ? number("budget") : 0);
    const std::uint64_t label = step + (arguments.contains("mislabel") ? group.rank().value : 0);
    const bool has_been_warned = is_warned;
    auto saved =
        generation.save(label, std::span<const std::uint64_t>(overflows ? too_many : cells));
    if (!saved) return saved;
    if (arguments.contains("give_up") && generation.number() == 1 && rank_in_job() == 1) return {};
    if (has_been_warned) {
      say("rank {} exits after saving step {}", rank_in_job(), step);
      std::exit(0);
    }
    if (step == 4 * steps_between_saves) trap("die_while_saving");
    if (group.rank().value == 0) {
      say("generation {} has confirmed step {}", generation.number(), generation.confirmed());
      if (generation.on_disk() > 0) say("step {} is on disk", generation.on_disk());
    }
    const bool is_last = arguments.contains("last") && std::cmp_greater_equal(step, number("last"));
    stops = is_last || std::filesystem::exists(arguments["until"]) ? 1 : 0;
    if (auto done = group.allreduce(std::span(&stops, 1), Reduction::maximum); !done) return done;
  }
  if (auto checked = check(group, cells, step); !checked) return checked;
  trap("die_before_finishing");
  return generation.finish();
}

}  // namespace

int main(int count, char** words) {
  for (const std::string word : std::span(words + 1, count - 1)) {
    arguments[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  auto team = Team::join({.slots = number("slots"),
                          .fewest_slots = number("fewest"),
                          .copies = number("copies", 3),
                          .rack = rack(),
                          .checkpoint_bytes = budget(),
                          .patience = number("patience", 60) * 1s});
  if (!team) {
    say("{}", team.error().message());
    return 2;
  }
  if (arguments.contains("handle_term")) std::signal(SIGTERM, [](int) { ::_exit(0); });
  if (arguments.contains("save_at_term")) std::signal(SIGTERM, [](int) { is_warned = true; });
  while (true) {
    auto generation = team->next();
    if (!generation) {
      say("rank {} ends: {}", rank_in_job(), generation.error().message());
      if (team->outcome() == TeamOutcome::finished) trap("die_after_finishing");
      return team->outcome() == TeamOutcome::finished ? 0 : 1;
    }
    if (const auto done = attempt(*generation); !done) {
      say("rank {} leaves generation {}: {}", rank_in_job(), generation->number(),
          done.error().message());
      if (arguments.contains("agreements"))
        say("generation {} has agreed up to {}", generation->number(), last_agreed);
      if (arguments.contains("work"))
        say("generation {} has begun step {}", generation->number(), last_begun);
      trap("die_while_agreeing");
    }
  }
}
