// case MODE: uses buffers that reach past the end of a mapped file, and then a page of shared
// memory that a thread supplies through the userfaultfd that needs no privilege. With the mode
// `mask` the calling thread blocks all signals, and with `handler` the program handles them after
// its join.
#include <csignal>
#include <string_view>

#include "../../slow_page.hpp"

static std::byte* map_file(std::size_t file_bytes, int sharing) {
  const int file = ::memfd_create("case", MFD_CLOEXEC);
  if (::ftruncate(file, static_cast<off_t>(file_bytes)) != 0) std::exit(2);
  return static_cast<std::byte*>(
      ::mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, sharing, file, 0));
}

/// Null if the host has no such userfaultfd.
static std::byte* lazy_shared_page() {
  std::byte* start = map_file(2 * page, MAP_SHARED);
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  const int faults = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
  uffdio_api version{.api = UFFD_API};
  uffdio_register range{{address, page}, UFFDIO_REGISTER_MODE_MISSING};
  if (::ioctl(faults, UFFDIO_API, &version) || ::ioctl(faults, UFFDIO_REGISTER, &range))
    return nullptr;
  std::thread([=] {
    uffd_msg fault;
    uffdio_zeropage zeroes{{address, page}};
    if (::read(faults, &fault, sizeof fault) > 0) ::ioctl(faults, UFFDIO_ZEROPAGE, &zeroes);
  }).detach();
  return start;
}

int main(int, char** arguments) {
  const std::string_view mode = arguments[1];
  const Job job = must(Job::join());
  const Group world = job.world();
  sigset_t all;
  ::sigfillset(&all);
  if (mode == "mask") ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  if (mode == "handler") std::signal(SIGBUS, [](int) { ::_exit(70); });
  std::this_thread::sleep_for(50ms);

  const auto is_refused = [](Request request) {
    const auto outcome = request.wait(5s);
    return !outcome && outcome.error().cause == Cause::bad_buffer;
  };
  for (const int sharing : {MAP_SHARED, MAP_PRIVATE}) {
    std::byte* file = map_file(page, sharing);
    for (const std::size_t offset : {page, page - 8}) {
      if (!is_refused(world.send(Rank{0}, Tag{0}, {file + offset, 64})) ||
          !is_refused(world.receive(Rank{0}, Tag{0}, {file + offset, 64}))) {
        return 3;
      }
    }
    must(world.send(Rank{0}, Tag{1}, {file + page - 64, 64}).wait(5s));
  }
  std::byte* lazy = lazy_shared_page();
  return lazy == nullptr || world.send(Rank{0}, Tag{2}, {lazy, 64}).wait(5s) ? 0 : 4;
}
