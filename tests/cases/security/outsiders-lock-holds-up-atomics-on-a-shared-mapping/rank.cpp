// Adds to a word of a shared mapping, while it holds a lock that any program of the host could
// take.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  // No other case has a word at this place in a page, so none is held up.
  constexpr off_t word = 343;
  constexpr off_t band = off_t{1} << 52;
  Job job = Job::join().value();
  auto* page = static_cast<std::uint64_t*>(
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const Region region = job.expose(std::span{page + word, 1}, Access::read_write).value();
  const int counter = eventfd(0, 0);
  const struct flock lock = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = word * band, .l_len = band};
  if (std::getenv("CONTROL") == nullptr && fcntl(counter, F_OFD_SETLKW, &lock) != 0) return 2;
  Request request = job.world().fetch_add({Rank{0}, region.key()}, 1);
  std::puts(request.wait(std::chrono::seconds(2)) ? "added" : "held up");
  close(counter);
}
