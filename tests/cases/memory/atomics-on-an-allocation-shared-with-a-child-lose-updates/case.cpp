// A parent and its forked child each open an endpoint, expose one word of the Allocation that they
// share, and add to it. With an argument the word is in a plain MAP_SHARED mapping instead.
// With OWN_DEV_SHM, the child first gets a /dev/shm of its own, and with OTHER_USER a user.
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

struct Board {
  std::atomic<std::uint64_t> ready, adds, word;
};

int main(int count, char**) {
  auto* board = static_cast<Board*>(
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const Allocation shared = Allocation::create(4096).value();
  void* word = count > 1 ? static_cast<void*>(&board->word) : shared.bytes().data();
  const bool is_child = fork() == 0;
  if (is_child && getenv("OWN_DEV_SHM") != nullptr &&
      (unshare(CLONE_NEWNS) != 0 ||
       mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
       mount("none", "/dev/shm", "tmpfs", 0, nullptr) != 0)) {
    _exit(1);
  }
  if (is_child && getenv("OTHER_USER") != nullptr &&
      (setuid(65534) != 0 || prctl(PR_SET_DUMPABLE, 1) != 0)) {
    _exit(1);
  }
  {
    const Endpoint endpoint = Endpoint::open().value();
    const Address own = endpoint.address();
    const Group group = endpoint.group(Context{1}, {&own, 1}).value();
    const Region region = endpoint.expose({word, 8}, Access::read_write).value();
    for (++board->ready; board->ready < 2;) usleep(100);
    for (const auto end = std::chrono::steady_clock::now() + 4s;
         std::chrono::steady_clock::now() < end; board->adds += 16) {
      std::vector<Request> adds;
      for (int index = 0; index < 16; ++index)
        adds.push_back(group.fetch_add({Rank{0}, region.key()}, 1));
      wait_all(adds).value();
    }
  }
  if (is_child) _exit(0);
  int status = 1;
  if (wait(&status) < 0 || status != 0) return 1;
  std::printf("%lu %lu\n", board->adds.load(), *static_cast<std::uint64_t*>(word));
}
