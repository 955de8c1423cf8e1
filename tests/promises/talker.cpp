// A rank for launchers.py. It exchanges messages and prints numbered lines, in pieces, until it is
// told how to end. Its last line has no newline.
#include <orrery/orrery.hpp>
#include <vector>

#include "record.hpp"

using namespace orrery;

// launchers.py mirrors these.
struct Talker {
  std::atomic<i64> process, agent, starts, knows_of_restart, status, leaves_first, saved, lines[4],
      tails[4];
  i64 unused;
};
struct Stage {
  std::atomic<i64> end;
  Talker ranks[64];
};

std::atomic<i64> asked_to_end;

void print_in_pieces(std::string_view text) {
  while (!text.empty()) {
    const auto written = write(STDOUT_FILENO, text.data(), 1 + dice() % text.size());
    if (written > 0) text.remove_prefix(written);
  }
}

void exchange(const Job& job) {
  static std::vector<char> out(256 * KB), in(256 * KB);
  const Group world = job.world();
  while (const auto event = job.next_event()) job.acknowledge(*event);
  Request requests[] = {world.send(Rank((world.rank().value + 1) % world.size()), Tag{0},
                                   {out.data(), any_size(out.size())}),
                        world.receive(any_source, any_tag, std::span{in})};
  (void)wait_all(requests, std::chrono::milliseconds(5));
}

int main(int, char** arguments) {  // FOLDER
  dice.seed(now());
  Stage& stage = *static_cast<Stage*>(map_file(std::string(arguments[1]) + "/board", 4 * MB));
  for (int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT})
    signal(number, [](int) { asked_to_end = now(); });
  auto job = Job::join();
  if (!job) return std::fprintf(stderr, "%s\n", job.error().message().c_str()), 99;
  const int rank = job->world().rank().value;
  Talker& own = stage.ranks[rank];
  const i64 start = own.starts++ % 4;
  const std::string name = std::to_string(rank) + " " + std::to_string(start) + " ";
  own.knows_of_restart = job->restarted(),
  own.agent = job->statistics().value_or(Statistics{}).agent_process, own.process = getpid();
  for (; !stage.end && !own.status && !asked_to_end; ++own.lines[start], usleep(2000)) {
    exchange(*job);
    const u64 length = any_size(chance(.02) ? 200 * KB : 200);
    print_in_pieces("line " + name + std::to_string(own.lines[start]) + " " +
                    std::to_string(length) + " " + std::string(length, 'a' + rank % 26) + "\n");
  }
  if (asked_to_end) usleep(500'000), own.saved = 1;  // A checkpoint, well within the grace time.
  print_in_pieces("tail " + name + "end"), own.tails[start] = 1;
  const int status = own.status.exchange(0);
  if (!status || own.leaves_first) (void)job->leave();
  _exit(status);
}
