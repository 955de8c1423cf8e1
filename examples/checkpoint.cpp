// Heat spreads round a ring. Kill any ranks, or a whole machine, and the answer stays the same:
// the launcher restarts what died, and all ranks go back to the last checkpoint that each has.
//
//     orrery run --machines 2 --ranks-per-machine 2 --on-failure restart -- checkpoint FOLDER
//
// FOLDER starts out empty, and must outlive any machine.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <orrery/orrery.hpp>
#include <thread>

using namespace std::chrono_literals;
using orrery::Rank;
using orrery::Tag;

constexpr int step_count = 1000;
constexpr int checkpoint_interval = 100;
using Cells = std::array<double, 256>;

[[noreturn]] void fail(const std::string& message) {
  std::fprintf(stderr, "%s\n", message.c_str());
  std::_Exit(1);  // Without leaving the job, so that this rank can be restarted.
}

/// The file gets its name only once it is whole.
void save(const std::string& path, const std::string& draft, const auto& value) {
  std::ofstream file(draft, std::ios::binary);
  if (!file.write(reinterpret_cast<const char*>(&value), sizeof(value)).flush()) {
    fail("cannot write " + path);
  }
  std::filesystem::rename(draft, path);
}

void load(const std::string& path, auto& value) {
  std::ifstream file(path, std::ios::binary);
  if (!file.read(reinterpret_cast<char*>(&value), sizeof(value))) fail("lost " + path);
}

/// One rank's checkpoints.
struct Checkpoints {
  std::string prefix;

  [[nodiscard]] std::string path(int step) const { return prefix + std::to_string(step); }
  [[nodiscard]] std::string draft(int step) const { return path(step) + ".partial"; }
  [[nodiscard]] int newest() const {
    int step = 0;
    while (std::filesystem::exists(path(step + checkpoint_interval))) step += checkpoint_interval;
    return step;
  }
};

/// Each cell passes a share of its heat to the next. The last cell's goes to the next rank.
orrery::Result<> take_step(const orrery::Group& ring, Cells& cells) {
  const Rank next{(ring.rank().value + 1) % ring.size()};
  double before = 0;
  orrery::Request send = ring.send(next, Tag{0}, std::span{&cells.back(), 1});
  // A wildcard fails when any member is lost, so nobody waits for a neighbour that has given up.
  const auto received = ring.receive(orrery::any_source, Tag{0}, std::span{&before, 1}).wait();
  if (!received) return tl::unexpected(received.error());
  if (const auto sent = send.wait(); !sent) return tl::unexpected(sent.error());

  for (double& cell : cells) cell = (std::exchange(before, cell) + 3 * cell) / 4;
  std::this_thread::sleep_for(1ms);  // Stands for the real work.
  return {};
}

/// Runs from the last checkpoint to the answer, unless a member is lost.
orrery::Result<double> attempt(const orrery::Group& ring, const Checkpoints& checkpoints) {
  int step = checkpoints.newest();
  const auto agreed = ring.allreduce(std::span{&step, 1}, orrery::Reduction::minimum);
  if (!agreed) return tl::unexpected(agreed.error());
  if (ring.rank() == Rank{0}) std::printf("starting from step %d\n", step);

  Cells cells{1000.0 * (ring.rank().value + 1)};
  if (step > 0) load(checkpoints.path(step), cells);
  while (step < step_count) {
    if (auto taken = take_step(ring, cells); !taken) return tl::unexpected(taken.error());
    if (++step % checkpoint_interval == 0) {
      save(checkpoints.path(step), checkpoints.draft(step), cells);
    }
  }
  double answer = std::inner_product(cells.begin(), cells.end(), cells.begin(), 0.0);
  return ring.allreduce(std::span{&answer, 1}, orrery::Reduction::sum).map([&] { return answer; });
}

/// Waits until every rank is there. Each attempt needs a context of its own, so that no message of
/// an earlier one can match. Ranks that see the same incarnations arrive at the same context.
/// There is none if a rank is missing and the answer is in its file, since that rank may have left.
std::optional<orrery::Context> roll_call(const orrery::Job& job, const std::string& answer_file) {
  std::uint64_t digest = 0;
  for (Rank rank{0}; rank.value < job.world().size();) {
    if (const auto sent = job.world().send(rank, Tag{0}, {}).wait()) {
      digest = (digest + sent->incarnation.value) * 0x9e3779b97f4a7c15;
      ++rank.value;
    } else {
      if (std::filesystem::exists(answer_file)) return std::nullopt;
      const auto event = job.next_event(1min);
      if (!event) fail(sent.error().message());
      job.acknowledge(*event);
      digest = rank.value = 0;
    }
  }
  return orrery::Context{static_cast<std::uint32_t>(digest >> 33 | 1)};
}

/// The last allreduce can succeed at some ranks and fail at others. So a rank saves the answer
/// before it leaves, for those that can't make another attempt without it.
double solve(const orrery::Job& job, const std::string& folder) {
  const int self = job.world().rank().value;
  const Checkpoints checkpoints{folder + "/rank-" + std::to_string(self) + "-step-"};
  const std::string answer_file = folder + "/answer";

  orrery::Context previous;
  while (const auto context = roll_call(job, answer_file)) {
    // After a cut that has healed, nobody is new. Being restarted is the simplest way on.
    if (std::exchange(previous, *context) == *context) fail("a peer was lost, and has come back");
    const auto answer = attempt(job.world().with_context(*context).value(), checkpoints);
    if (answer) {
      save(answer_file, answer_file + ".from-" + std::to_string(self), *answer);
      return *answer;
    }
    std::printf("rank %d rolls back: %s\n", self, answer.error().message().c_str());
  }
  double answer = 0;
  load(answer_file, answer);
  return answer;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) fail("usage: checkpoint FOLDER");
  const auto job = orrery::Job::join();
  if (!job) fail(job.error().message());
  const double answer = solve(*job, arguments[1]);
  if (job->world().rank() == Rank{0}) {
    std::printf("the answer is %.17g\n", answer);
    std::fflush(stdout);
  }
}
