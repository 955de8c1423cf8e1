// Rank 0 maps fresh pages over an Allocation before any call, fills them with 'N', and sends from
// there in several ways. The old pages hold 'O'. Rank 1 says what has arrived.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>
using namespace orrery;

int main(int count, char**) {
  Job job = Job::join().value();
  const Group world = job.world();
  const bool sends = world.rank() == Rank{0};
  constexpr std::size_t length = 4096;
  constexpr int rights = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS;
  Allocation allocation = Allocation::create(length).value();
  std::ranges::fill(allocation.bytes(), std::byte{'O'});
  void* pages = count > 1
                    ? mmap(nullptr, length, rights, flags, -1, 0)
                    : mmap(allocation.bytes().data(), length, rights, flags | MAP_FIXED, -1, 0);
  const std::span data(static_cast<char*>(pages), length);
  std::ranges::fill(data, 'N');

  std::vector<char> landing(length);
  const Region region = job.expose(std::span(landing), Access::read_write).value();
  Key key = region.key();
  if (!world.broadcast(Rank{1}, {&key, sizeof(key)})) return 2;
  const auto tell = [&](const char* way, bool succeeded) {
    if (!world.broadcast(Rank{0}, {&succeeded, 1})) _exit(2);
    if (sends) return;
    std::printf("%s: %s\n", way,
                !succeeded          ? "refused"
                : landing[0] == 'N' ? "right"
                                    : "WRONG, old pages");
    std::ranges::fill(landing, 0);
  };
  tell("write", sends && world.write({Rank{1}, key}, data).wait());

  std::uint64_t tag = 0;
  const auto message = [&](const char* way, bool synchronous, SendOptions options) {
    ++tag;
    Request request;
    if (sends)
      request = synchronous ? world.send_synchronous(Rank{1}, Tag{tag}, data, options)
                            : world.send(Rank{1}, Tag{tag}, data, options);
    if (!world.barrier()) _exit(2);
    if (!sends) request = world.receive(Rank{0}, Tag{tag}, std::span(landing));
    const bool succeeded = request.wait(std::chrono::seconds(1)).has_value();
    request = {};
    if (!world.barrier()) _exit(2);
    tell(way, succeeded);
  };
  message("send", false, {});
  message("synchronous send", true, {});
  message("send by pull", false, {.protocol = Protocol::pull});
  message("send by pipeline", false, {.protocol = Protocol::pipeline});

  // Plain sends, of which the later ones are past the receiver's budget and wait for their
  // receives.
  constexpr int many = 4000;
  std::vector<Request> requests;
  int posted = 0, wrong = 0;
  for (int index = 0; sends && index < many; ++index)
    posted += !requests.emplace_back(world.send(Rank{1}, Tag{0}, data)).refused();
  if (!world.broadcast(Rank{0}, {&posted, sizeof(posted)})) return 2;
  for (int index = 0; !sends && index < posted; ++index)
    wrong += world.receive(Rank{0}, Tag{0}, std::span(landing)).wait() && landing[0] != 'N';
  std::ignore = wait_all(requests);
  if (!sends)
    std::printf("burst of %d plain sends: %s %d\n", posted, wrong ? "WRONG in" : "wrong in", wrong);
}
