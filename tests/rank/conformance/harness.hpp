// The fixture and helpers of the conformance suite. The first failed check ends the whole job, as
// the other ranks would only wait for the one that failed.
#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <source_location>
#include <thread>
#include <vector>

#include "orrery/orrery.hpp"

namespace orrery {

inline void PrintTo(Cause cause, std::ostream* out) {
  *out << name(cause);
}
inline void PrintTo(Protocol protocol, std::ostream* out) {
  *out << name(protocol);
}
template <typename Kind, typename Number>
void PrintTo(Strong<Kind, Number> strong, std::ostream* out) {
  *out << strong.value;
}

}  // namespace orrery

namespace orrery::conformance {

using namespace std::chrono_literals;
using Buffer = std::vector<std::byte>;

inline constexpr std::size_t kibibyte = 1024;
inline constexpr std::size_t mebibyte = 1024 * kibibyte;

Job& job();

template <typename Value>
Value must(Result<Value> result, std::source_location where = std::source_location::current()) {
  if (!result) ADD_FAILURE_AT(where.file_name(), where.line()) << result.error().message();
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

template <typename Value>
Cause cause_of(const Result<Value>& result) {
  return result ? Cause::none : result.error().cause;
}

/// Bytes that depend on `seed` and on their position.
void fill(std::span<std::byte> bytes, std::uint64_t seed);
bool is_filled(std::span<const std::byte> bytes, std::uint64_t seed);
Buffer filled(std::size_t length, std::uint64_t seed);
bool is_zero(std::span<const std::byte> bytes);

template <typename Value>
std::span<Value, 1> one(Value& value) {
  return std::span<Value, 1>{&value, 1};
}

/// The value of an ORRERY_* variable, or "".
std::string setting(const char* variable);
inline bool can_pin() {
  return setting("ORRERY_PINNED_BYTES") != "0";
}

/// Fresh pages that the library has never seen, with the protection of mmap's `protection`. They
/// are never unmapped, so that their addresses stay fresh for it.
std::span<std::byte> fresh_pages(std::size_t length, int protection);

class Conformance : public testing::Test {
 protected:
  Conformance();
  void TearDown() override;

  /// The same on all ranks, if they ask equally often in a test.
  Context fresh_context() { return {next_context_++}; }

  /// Every rank's, in the world's order.
  std::vector<Address> gather(const Address& own) {
    std::vector<Address> all(group.size());
    must(group.allgather(one(own), std::span{all}));
    return all;
  }

  /// Runs each part on its rank. In a job of one, they are two threads.
  void play(const std::function<void()>& as_sender, const std::function<void()>& as_receiver);
  /// Within `play`: returns once the other part has called it too, with the value that it gave.
  std::uint64_t meet(std::uint64_t value = 0);

  [[nodiscard]] bool between_machines() const {
    return job().machine_of(sender) != job().machine_of(receiver);
  }

 private:
  std::uint32_t next_context_;
  const Group side_;

 protected:
  const Group group;  ///< The world, in a context of this test's own.
  const Rank self;
  const Rank sender{0};
  const Rank receiver;
};

}  // namespace orrery::conformance
