// Random numbers that every rank can draw alike.
#pragma once

#include <cstdint>
#include <random>

namespace orrery::test {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}
  int between(int least, int most) { return least + static_cast<int>(bits() % (most - least + 1)); }
  bool one_in(int count) { return between(1, count) == 1; }
  std::uint64_t bits() { return engine_(); }

 private:
  std::mt19937_64 engine_;
};

}  // namespace orrery::test
