// A peer reads a page of rank 0 that userfaultfd doesn't fill. Meanwhile rank 0's agent is killed,
// and rank 0 destroys its Job. It never touches the page itself, which comes in only after that.
#include <string>

#include "../../slow_page.hpp"

namespace {

/// The page stays absent until the descriptor is closed.
int withhold(std::byte* memory) {
  const int faults = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api version{.api = UFFD_API};
  uffdio_register range{{reinterpret_cast<std::uintptr_t>(memory), page},
                        UFFDIO_REGISTER_MODE_MISSING};
  if (::ioctl(faults, UFFDIO_API, &version) || ::ioctl(faults, UFFDIO_REGISTER, &range))
    std::exit(2);
  return faults;
}

bool shell(const std::string& command) {
  return std::system(command.c_str()) == 0;
}

}  // namespace

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  int faults = -1;
  {
    Job job = must(Job::join());
    const Group world = job.world();
    const bool is_owner = world.rank() == Rank{0};
    Region region;
    if (is_owner) {
      auto* memory = static_cast<std::byte*>(
          ::mmap(nullptr, 4 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
      faults = withhold(memory + 3 * page);
      region = must(job.expose(std::span{memory, 4 * page}, Access::read_write));
    }
    const Remote place = place_in(world, 0, region, 3 * page);
    if (!is_owner) {
      char word[8];
      (void)world.read(place, std::span{word}).wait();
      return 0;
    }
    if (uffd_msg fault; ::read(faults, &fault, sizeof(fault)) <= 0) return 2;
    if (!shell("kill -KILL $(pgrep -x orrery-agent -P " + std::to_string(::getppid()) + ")"))
      return 2;
    region = {};
    (void)job.leave();
    std::puts("left");
  }
  std::puts("destroyed");
  ::close(faults);
  while (shell("grep -qs orrery-pager /proc/" + std::to_string(::getpid()) + "/task/*/comm"))
    std::this_thread::sleep_for(10ms);
  std::puts("no pager");
}
