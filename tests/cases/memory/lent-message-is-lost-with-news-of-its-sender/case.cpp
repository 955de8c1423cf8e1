// case FOLDER WAY: rank 0 receives a message into a buffer that is protected while its copy waits
// behind a slow page. Meanwhile the sender is `stopped` until it counts as lost, or is `replaced`
// after a leave, or is a further `endpoint` that leaves. Rank 0 then receives all that is left.
// Rank 2 tells it when the news has come. `followed` is like `stopped`, with a second receive.
#include <csignal>
#include <filesystem>
#include <fstream>

#include "../../slow_page.hpp"

std::string folder, way;

void await(const char* file) {
  while (!std::filesystem::exists(folder + file)) std::this_thread::sleep_for(20ms);
}

/// A further endpoint sends only the second, as any other message would keep its name in use.
std::vector<std::uint64_t> tags() {
  return way == "endpoint" ? std::vector<std::uint64_t>{2} : std::vector<std::uint64_t>{1, 2, 3};
}

void send_all(const Group& group, Incarnation own) {
  for (const std::uint64_t tag : tags()) must(group.send(Rank{0}, Tag{tag}, {&own, 8}).wait());
  std::ofstream{folder + "/sent"};
  await("/lent");
}

void receive_all(const Job& job, const Group& group, pid_t sender) {
  await("/sent");
  // A message to itself keeps the progress thread in the long buffer's fourth page.
  const Group other = must(job.world().with_context({5}));
  const auto memory = fresh_pages(8 * page);
  const int pager = keep_away(&memory[3 * page]);
  static std::array<std::byte, 4 * page> filler;
  must(other.send(Rank{0}, Tag{9}, std::span{filler}).wait());
  Request stuck = other.receive(Rank{0}, Tag{9}, memory.subspan(64, filler.size()));
  std::this_thread::sleep_for(300ms);

  // The short buffer shares the long one's last page, so its copy is left to that thread too.
  Request first = group.receive(Rank{1}, Tag{2}, memory.subspan(4 * page + 128, 8));
  // This one accepts that message too, so it must not get a later one if that goes back.
  std::uint64_t spare = 0;
  std::optional<Request> second;
  if (way == "followed") second = group.receive(Rank{1}, TagFilter{Tag{2}, 1}, {&spare, 8});
  std::ignore = first.wait(100ms);
  ::mprotect(&memory[4 * page], page, PROT_READ);
  if (std::getenv("CONTROL") != nullptr) ::close(pager), std::ignore = first.wait();
  std::ofstream{folder + "/lent"};
  const bool stops = way == "stopped" || way == "followed";
  if (stops) ::kill(sender, SIGSTOP);
  await("/news");
  std::ignore = stuck.wait(500ms);
  if (stops) ::kill(sender, SIGCONT);
  if (std::getenv("CONTROL") == nullptr) {
    ::close(pager);
    const auto outcome = first.wait();
    std::printf("the first receive: %s\n", outcome ? "success" : name(outcome.error().cause));
  }
  std::ignore = stuck.wait();
  std::vector<std::uint64_t> left = tags();
  if (second) {
    const auto outcome = second->wait();
    std::printf("the second receive: %s\n", outcome ? "success" : name(outcome.error().cause));
    if (outcome) std::erase(left, 2);
  }
  while (way != "endpoint") {
    const PeerEvent event = job.next_event(20s).value();
    job.acknowledge(event);
    if (event.change != PeerChange::lost) break;
  }
  for (const std::uint64_t tag : left) {
    Incarnation sent_by;
    const auto got = group.receive(Rank{1}, any_tag, {&sent_by, 8}).wait(3s);
    if (got && got->tag == Tag{tag} && got->incarnation == sent_by) continue;
    std::printf("wrong: the message with the tag %lu did not come in its turn\n", tag);
    break;
  }
  std::puts("done");
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  folder = arguments[1], way = arguments[2];
  Job job = must(Job::join());
  const Group world = job.world();
  if (job.restarted()) return await("/judged"), 0;
  std::optional<Endpoint> further;
  if (way == "endpoint" && world.rank() == Rank{1}) further = must(Endpoint::open());
  struct Card {
    Address address;
    pid_t process;
  } own{further ? further->address() : job.address(), ::getpid()}, all[3];
  must(world.allgather({&own, sizeof own}, {all, sizeof all}));
  const std::array members{all[0].address, all[1].address};

  if (world.rank() == Rank{0}) {
    receive_all(job, way == "endpoint" ? must(job.group({7}, members)) : world, all[1].process);
    std::ofstream{folder + "/judged"};
  } else if (further) {
    send_all(must(further->group({7}, members)), further->incarnation());
    must(further->leave());
    std::ofstream{folder + "/news"};
  } else if (world.rank() == Rank{1}) {
    send_all(world, job.incarnation());
    if (way == "replaced") return must(job.leave()), 1;
  } else if (way != "endpoint") {
    job.acknowledge(job.next_event(30s).value());
    std::ofstream{folder + "/news"};
  }
  await("/judged");
}
