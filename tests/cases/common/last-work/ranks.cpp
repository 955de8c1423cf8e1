// A team that saves every 0.1 s until the file FOLDER/finish exists. Each rank then does last work
// of its own until FOLDER/end exists. The argument is FOLDER.
#include <cstdio>
#include <filesystem>
#include <orrery/team.hpp>
#include <thread>

using namespace std::chrono_literals;

orrery::Result<> attempt(orrery::Generation& now, const std::filesystem::path& folder) {
  for (auto step = now.step() + 1;; ++step) {
    std::this_thread::sleep_for(100ms);
    const auto done = now.agree(exists(folder / "finish"));
    if (!done) return tl::unexpected(done.error());
    if (*done != 0) return now.finish();
    if (auto saved = now.save(step, std::span{&step, 1}); !saved) return saved;
    if (now.confirmed() > now.step()) std::printf("confirmed with %d ranks\n", now.group().size());
  }
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::filesystem::path folder = arguments[1];
  auto team = orrery::Team::join({.fewest_slots = 2}).value();
  bool has_results = false;
  while (auto now = team.next()) has_results = attempt(*now, folder).has_value();
  if (!has_results) return team.outcome() == orrery::TeamOutcome::finished ? 0 : 1;
  std::puts("the team has finished");
  while (!exists(folder / "end")) std::this_thread::sleep_for(50ms);
  std::puts("the last work is done");
}
