// What a process may do with its own pages, by the kernel's list of its mappings.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/descriptor.hpp"
#include "wire/identity.hpp"

namespace orrery::ipc {

enum class Use : std::uint8_t { read, write, share };

/// A file that a process has mapped whole, to share it.
struct SharedFile {
  static SharedFile at(std::uint64_t address, const Descriptor& file);

  std::uint64_t address = 0;
  std::uint64_t inode = 0;
};

/// Where a byte of a shared mapping lies in its file.
struct FilePlace {
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
};

/// A look touches no page, so it is as cheap for a gigabyte as for a byte. Any thread may call.
class MemoryMap {
 public:
  /// What every mapping must have: the right to one use, or else that file to read and write.
  using Wanted = std::variant<Use, SharedFile>;

  static MemoryMap of_this_process();

  MemoryMap() = default;
  /// `file` is the process's /proc/self/maps.
  explicit MemoryMap(Descriptor file) : file_(std::move(file)) {}

  [[nodiscard]] const Descriptor& file() const { return file_; }

  /// Whether all of `memory` is mapped with the right to that use. Nothing if the kernel won't say.
  [[nodiscard]] std::optional<bool> allows(wire::Extent memory, Use use) const {
    const auto answer = ask(memory, use);
    return answer ? answer : look_up(memory, use);
  }
  /// The quick half of `allows`, which needs Linux 6.11.
  [[nodiscard]] std::optional<bool> ask(wire::Extent memory, const Wanted& wanted) const;
  /// As quick: how much of it lies in its first mapping. That is 0 without the right to that use.
  [[nodiscard]] std::optional<std::uint64_t> ask_for_first_mapping(wire::Extent memory,
                                                                   Use use) const;
  /// The slow half, which reads the list as text.
  [[nodiscard]] std::optional<bool> look_up(wire::Extent memory, const Wanted& wanted) const;
  /// Where the text lists files of that name, other than the one with that inode.
  [[nodiscard]] std::vector<wire::Extent> mappings_of_others(std::string_view name,
                                                             std::uint64_t inode) const;
  /// Whether the text has been found too long to be read for the sake of speed.
  [[nodiscard]] bool is_long() const { return reading_->found_long; }
  /// What is shared at that address, in either of those ways. The inode may be one of the two
  /// values below, and the offset is then the address.
  [[nodiscard]] FilePlace ask_for_place(std::uint64_t address) const;
  [[nodiscard]] FilePlace look_up_place(std::uint64_t address) const;
  /// For a page of this process that has its rights, but which the kernel has failed to bring in.
  /// Gives the end of its mapping if the program's own access may succeed, as with a userfaultfd
  /// for faults in user mode. Nothing for any other page of a file, such as one past its end. That
  /// takes a walk of all the process's pages, which a lazy mapping needs only once. It opens one
  /// file at a time, as the process may have only one descriptor left.
  [[nodiscard]] static std::optional<std::uint64_t> end_of_lazy_mapping(std::uint64_t address);
  static constexpr std::uint64_t no_file = UINT64_MAX;
  static constexpr std::uint64_t unknown_file = UINT64_MAX - 1;

 private:
  struct Reading {
    std::mutex mutex;  ///< Two readers of the text would make each other lose their place.
    std::atomic<bool> found_long = false;
  };

  [[nodiscard]] std::string read_text() const;

  Descriptor file_;
  std::unique_ptr<Reading> reading_ = std::make_unique<Reading>();
};

/// How much of that memory of this process lies in the same mapping as its first byte. It touches
/// no page, and hardly depends on the number of mappings. Nothing if the kernel won't say.
std::optional<std::uint64_t> bytes_in_first_mapping(wire::Extent memory);

}  // namespace orrery::ipc
