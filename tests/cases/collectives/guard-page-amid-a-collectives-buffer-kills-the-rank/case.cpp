// An allreduce of 1 MB whose middle page is a guard, as Linux has had them since 6.13.
#include "../../slow_page.hpp"

int main() {
  constexpr int install_guard = 102;
  const Job job = must(Job::join());
  void* start =
      ::mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span buffer{static_cast<std::byte*>(start), 1 << 20};
  const bool is_bad = std::getenv("CONTROL") == nullptr;
  if (is_bad && ::madvise(&buffer[buffer.size() / 2], page, install_guard) != 0) return 77;
  const auto done = job.world()
                        .start_allreduce(buffer, buffer, operator_for<std::int64_t>(Reduction::sum))
                        .wait();
  return done.has_value() == is_bad;
}
