#include <csignal>

#include "agent/agent.hpp"

int main() {
  auto inheritance = orrery::agent::Inheritance::collect();
  if (!inheritance) {
    std::fprintf(stderr, "orrery-agent: %s\n", inheritance.error().c_str());
    return 2;
  }
  orrery::raise_open_file_limit();
  // Enough for every lane to a thousand machines, at 8 bytes each.
  orrery::make_room_for_descriptors(inheritance->rank_listener, 16384);
  std::signal(SIGPIPE, SIG_IGN);
  return orrery::agent::Agent(std::move(*inheritance)).run();
}
