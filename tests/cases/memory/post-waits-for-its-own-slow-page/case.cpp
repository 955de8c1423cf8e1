// Posts a receive of 8 B into a page that takes 6 s to come in.
#include "../../slow_page.hpp"

int main() {
  const Job job = must(Job::join());
  const std::span buffer = fresh_pages(page).first(8);
  if (std::getenv("CONTROL") == nullptr) make_slow(buffer.data(), 6s);
  const auto start = Clock::now();
  const Request request = job.world().receive(Rank{0}, Tag{0}, buffer);
  std::printf("took %ld\n", long((Clock::now() - start) / 1ms));
}
