// Reading and changing the code of a library that is loaded.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace orrery::mpi {

#ifdef __x86_64__
inline constexpr bool is_x86_64 = true;
#else
inline constexpr bool is_x86_64 = false;
#endif

inline constexpr std::uint8_t breakpoint = 0xcc;

using Code = std::vector<std::uint8_t>;

struct CodeSegment {
  /// It is empty if the address is in no library's code.
  static CodeSegment around(const void* address);

  /// What the library's file has at that place, and so without a debugger's breakpoints.
  [[nodiscard]] Code in_file(const std::uint8_t* place, std::size_t length) const;

  std::span<std::uint8_t> bytes;
  const char* file = "";
  std::size_t file_offset = 0;
};

/// A function's first instruction, which is best left in its place. For a uprobe there, the kernel
/// runs the one that the library's file has, and goes on behind it.
struct Opening {
  /// It is empty unless the instruction is one whose effect can be taken back.
  static Opening of(const std::uint8_t* function);

  Code instruction;  ///< Without any breakpoint.
  Code undoing;
};

class CodeChange {
 public:
  /// Returns nothing where the system forbids it.
  static std::optional<CodeChange> make(std::uint8_t* place, Code code);
  void undo() const { make(place_, former_); }

 private:
  CodeChange(std::uint8_t* place, Code former) : place_(place), former_(std::move(former)) {}

  std::uint8_t* place_;
  Code former_;
};

}  // namespace orrery::mpi
