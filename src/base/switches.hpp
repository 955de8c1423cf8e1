// Switches between the designs that journal/sharing-cores-with-ranks.md compares.
#pragma once

#include <cstdlib>

namespace orrery {

inline long switch_value(const char* name, long usual) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::strtol(value, nullptr, 10) : usual;
}

}  // namespace orrery

#define ORRERY_SWITCH(name, usual)                                  \
  ([] {                                                             \
    static const long value = ::orrery::switch_value(#name, usual); \
    return value;                                                   \
  }())
