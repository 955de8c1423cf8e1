// With the setting `checksum`, a connection carries records that are each checked before any of
// their bytes is used. A bad one breaks the connection, so all that is unconfirmed is sent again.
#pragma once

#include "base/byte_queue.hpp"
#include "base/descriptor.hpp"
#include "wire/records.hpp"

namespace orrery::agent {

/// Holds at most one record, until the socket has taken it.
class CheckedWriter {
 public:
  /// Room for the next record's content, which `seal` then closes. Not while `backed_up`.
  ByteSpan begin(std::size_t length);
  void seal();
  /// How many bytes of the sealed record the socket took, and nothing if the connection has ended.
  std::optional<std::size_t> drain(const Descriptor& socket);

  /// All of that in one, for as long as the socket keeps up. Returns how much was taken.
  std::size_t send(const Descriptor& socket, ByteView bytes);

  [[nodiscard]] bool backed_up() const { return !unsent_.empty(); }

 private:
  ByteQueue unsent_;
  std::uint64_t count_ = 0;
};

class CheckedReader {
 public:
  void append(ByteView bytes) { unread_.append(bytes); }
  /// Reads no further than the next header or record. As `os::receive_some`.
  std::optional<std::size_t> receive(const Descriptor& socket);

  /// The next record's content, valid until more is appended or received. Nothing if it is not
  /// whole yet, or if the stream is `corrupt`, which it then stays.
  std::optional<ByteView> next();
  [[nodiscard]] bool corrupt() const { return corrupt_; }

 private:
  ByteQueue unread_;
  std::uint64_t count_ = 0;
  bool corrupt_ = false;
};

/// Tells the user of the first corrupt record, the second, the fourth and so on. Any thread may.
void warn_of_corruption(wire::MachineId machine);

}  // namespace orrery::agent
