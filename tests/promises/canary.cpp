// `canary FOLDER` records the times for which the host held a core back.
#include "record.hpp"

int main(int, char** arguments) {
  auto* records = static_cast<Record*>(map_file(std::string(arguments[1]) + "/stalls", 64 * MB));
  static std::atomic<u64> count;
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (short core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed))
      std::thread([=] {
        cpu_set_t one{};
        CPU_SET(core, &one);
        sched_setaffinity(0, sizeof one, &one);
        for (i64 before = now();; before = now()) {
          usleep(2000);
          if (now() - before > 10 * ms)
            records[count++] = {.post = before, .done = now(), .kind = Stall, .peer = core};
        }
      }).detach();
  }
  pause();
}
