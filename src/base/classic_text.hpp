// Text that machines write and read. The program's locale has no say in it, where it might take a
// comma for part of a number, or have no capital of `i` in ASCII.
#pragma once

#include <locale>
#include <sstream>
#include <string>

namespace orrery {

inline char upper_case(char letter) {
  return std::toupper(letter, std::locale::classic());
}

inline char lower_case(char letter) {
  return std::tolower(letter, std::locale::classic());
}

inline std::istringstream classic_stream(const std::string& text) {
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  return stream;
}

}  // namespace orrery
