// Owners of file descriptors and mappings.
#pragma once

#include <unistd.h>

#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "base/outcome.hpp"

namespace orrery {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

class Mapping {
 public:
  /// Maps all of a file made by `create_shared_memory`. Refuses one that could still shrink,
  /// because its other user could then crash this process.
  static Outcome<Mapping> of_shared_memory(const Descriptor& file);
  static Outcome<Mapping> for_reading(const Descriptor& file);
  /// The same with no rights, so that only the addresses are taken.
  static Outcome<Mapping> reserve_for(const Descriptor& file);

  Mapping() = default;
  /// Takes over what mmap returned.
  explicit Mapping(ByteSpan bytes) : bytes_(bytes) {}
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  [[nodiscard]] ByteSpan bytes() const { return bytes_; }

 private:
  static Outcome<Mapping> with_rights(const Descriptor& file, int rights);

  ByteSpan bytes_;
};

struct PipeEnds {
  Descriptor read;
  Descriptor write;
};
/// `flags` are for pipe2. Both ends close on exec.
Outcome<PipeEnds> create_pipe(int flags = 0);

Outcome<std::size_t> length_of(const Descriptor& file);

/// Takes the number of each standard stream that is closed, or what the program prints would go
/// into the next file that is opened. Reads and writes still fail there, and children find it
/// closed.
void occupy_closed_streams();

/// To the hard limit, as an agent or a launcher may need thousands.
void raise_open_file_limit();
std::uint64_t open_file_limit();
/// As `ulimit -v` sets it, in bytes.
std::uint64_t address_space_limit();
/// Grows the kernel's table of descriptors now. Once the process has threads, each doubling of it
/// would stop the one that opens a socket for tens of milliseconds.
void make_room_for_descriptors(const Descriptor& any, std::uint64_t count);

/// Zeroed memory of a fixed size, with no name in any file system. Pages are taken as touched.
Outcome<Descriptor> create_shared_memory(const char* label, std::uint64_t length);

/// The same, which only its creator's mapping can change.
struct PublishedMemory {
  Descriptor file;
  Mapping mapping;
};
Outcome<PublishedMemory> publish_memory(const char* label, std::uint64_t length);

/// A nameless file for handing `content` to other processes, which can't change it.
Outcome<Descriptor> create_memory_file(const char* label, ByteView content);
Outcome<std::vector<std::byte>> read_memory_file(const Descriptor& file);

/// A handle that turns readable when the process has ended, and can't come to mean another.
Outcome<Descriptor> open_process(pid_t process);

}  // namespace orrery
