#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <utility>

namespace orrery {

/// A global or static that is never destroyed, as none may be in what a rank loads. The program may
/// call Orrery from its own destructors and `atexit` handlers, and Orrery's threads run until the
/// process is gone. The test `no_exit_time_destructors` enforces this.
template <typename Value>
class Lasting {
 public:
  Lasting() { ::new (place_.data()) Value(); }
  explicit Lasting(Value value) { ::new (place_.data()) Value(std::move(value)); }
  Lasting(const Lasting&) = delete;
  Lasting& operator=(const Lasting&) = delete;

  Value* operator->() { return std::launder(reinterpret_cast<Value*>(place_.data())); }
  const Value* operator->() const {
    return std::launder(reinterpret_cast<const Value*>(place_.data()));
  }
  Value& operator*() { return *operator->(); }
  const Value& operator*() const { return *operator->(); }

 private:
  alignas(Value) std::array<std::byte, sizeof(Value)> place_;
};

}  // namespace orrery
