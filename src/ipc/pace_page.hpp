// How the machine has spent the last few seconds, for a rank that compares it with other machines.
#pragma once

#include "ipc/status_page.hpp"
#include "wire/pace.hpp"

namespace orrery::ipc {

/// The agent writes it once a second, but only where the rank has read it since the last time.
struct PacePage {
  void write(const wire::Pace& pace) {
    stolen = pace.stolen;
    ranks.write(pace.ranks);
    links.write(pace.links);
  }
  [[nodiscard]] wire::Pace read() {
    is_wanted = 1;
    return {stolen, ranks.read(), links.read()};
  }

  std::atomic<std::uint32_t> is_wanted;
  std::atomic<wire::Share> stolen;
  SharedList<wire::RankPace, 512> ranks;
  SharedList<wire::LinkPace, 32> links;  ///< Those that carry the most.
};

}  // namespace orrery::ipc
