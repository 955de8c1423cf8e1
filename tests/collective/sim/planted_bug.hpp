// Which of the bugs of PlantedBugs.cmake is on, in the program that has them.
#pragma once

#include <string>

namespace orrery::collective::sim {

inline std::string planted_bug;

inline bool takes(std::string_view name) {
  return planted_bug == name;
}

}  // namespace orrery::collective::sim
