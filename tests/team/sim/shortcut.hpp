// Which of the shortcuts of Shortcuts.cmake is on, in the program that has them.
#pragma once

#include <string>

namespace orrery::team::sim {

inline std::string shortcut;

inline bool takes(std::string_view name) {
  return shortcut == name;
}

}  // namespace orrery::team::sim
