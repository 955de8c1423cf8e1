// ranks FILE: works until that file exists, and leaves.
#include <cstdio>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <thread>

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = orrery::Job::join().value();
  std::puts("a rank has joined");
  while (!std::filesystem::exists(arguments[1]))
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (!job.leave()) return 1;
  std::puts("a rank has ended well");
}
