#pragma once

namespace orrery {

/// While one lives, the calling thread's failed tests are a layer's own upkeep. They don't show
/// that the program computes beside its operations, for which it would be spared offers and loans.
class [[gnu::visibility("default")]] PassingLook {
 public:
  PassingLook();
  PassingLook(const PassingLook&) = delete;
  PassingLook& operator=(const PassingLook&) = delete;
  ~PassingLook();

 private:
  bool had_tested_;
};

}  // namespace orrery
