#include "rank/collective/float_modes.hpp"

namespace orrery::rank {

FloatModes FloatModes::of_this_thread() {
  FloatModes own;
  own.thread_ = std::this_thread::get_id();
  ::fegetmode(&own.modes_);
  return own;
}

#if defined(__x86_64__)

/// The x87 unit's precision and rounding, and then the rounding, FTZ and DAZ of MXCSR.
std::uint8_t FloatModes::code() const {
  return (modes_.__control_word >> 8 & 0xfU) | (modes_.__mxcsr >> 13 & 0x7U) << 4 |
         (modes_.__mxcsr >> 6 & 0x1U) << 7;
}

/// The lowest six bits of MXCSR are flags.
std::uint64_t FloatModes::controls() const {
  return std::uint64_t{modes_.__control_word} << 32 | modes_.__mxcsr >> 6;
}

#elif defined(__aarch64__)

/// The bits of FPCR from FZ16 to AHP.
std::uint8_t FloatModes::code() const {
  return modes_ >> 19 & 0xffU;
}

std::uint64_t FloatModes::controls() const {
  return modes_;
}

#endif

FloatModes::Use::Use(const FloatModes& wanted) {
  const FloatModes own = of_this_thread();
  if (own.thread_ == wanted.thread_ && own.controls() == wanted.controls()) return;
  // This clears the flags too. The x87 unit would trap for an old one as soon as that is unmasked.
  std::feholdexcept(&own_.emplace());
  ::fesetmode(&wanted.modes_);
}

}  // namespace orrery::rank
