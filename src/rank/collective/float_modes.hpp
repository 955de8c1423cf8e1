// The floating-point modes under which a reduction runs, whichever thread takes its steps.
#pragma once

#include <cfenv>
#include <cstdint>
#include <optional>
#include <thread>

namespace orrery::rank {

class FloatModes {
 public:
  static FloatModes of_this_thread();

  /// The modes that bear on results: how they are rounded, and what becomes of subnormal numbers.
  [[nodiscard]] std::uint8_t code() const;

  /// The calling thread has the modes while this lives, and then has its own modes and flags again.
  class Use {
   public:
    explicit Use(const FloatModes& wanted);
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use() {
      if (own_) std::fesetenv(&*own_);
    }

   private:
    std::optional<std::fenv_t> own_;
  };

 private:
  /// All that `fesetmode` sets, which takes in the traps.
  [[nodiscard]] std::uint64_t controls() const;

  std::thread::id thread_;
  femode_t modes_{};
};

}  // namespace orrery::rank
