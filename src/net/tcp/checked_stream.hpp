// With the setting `checksum`, a control stream travels in records that are each checked before any
// of their bytes is used. A bad one breaks the connection, so all that is unconfirmed is sent
// again. Records are summed where they lie, and only one that a call leaves unfinished is copied.
#pragma once

#include "base/byte_queue.hpp"
#include "base/descriptor.hpp"
#include "wire/identity.hpp"
#include "wire/records.hpp"

namespace orrery::net {

class CheckedWriter {
 public:
  /// Its reader has the same seed, and no other stream should.
  explicit CheckedWriter(std::uint32_t seed) : seed_(seed) {}

  /// Sends records for as long as the socket keeps up. Returns how much of `bytes` was taken.
  std::size_t send(const Descriptor& socket, ByteView bytes);
  /// Sends more of a record that the socket has taken only in part.
  void drain(const Descriptor& socket);

  [[nodiscard]] bool backed_up() const { return !unsent_.empty(); }

 private:
  ByteQueue unsent_;
  std::uint64_t count_ = 0;
  std::uint32_t seed_;
};

class CheckedReader {
 public:
  explicit CheckedReader(std::uint32_t seed) : number_(seed) {}

  /// The start of a record that has not arrived whole.
  [[nodiscard]] ByteView unfinished() const { return unfinished_.bytes(); }

  /// `buffer` holds `checked` bytes of content, then `unfinished()`, and then what has arrived
  /// since. It is left with only content that has passed. False if a record is damaged, and from
  /// then on.
  [[nodiscard]] bool unwrap(ByteQueue& buffer, std::size_t checked);
  void trim(std::size_t bytes_kept) { unfinished_.trim(bytes_kept); }

 private:
  std::optional<std::size_t> check_record(ByteView bytes);

  ByteQueue unfinished_;
  std::uint32_t number_;  ///< Of the next record.
  bool damaged_ = false;
};

/// Tells the user of the first damage, the second, the fourth and so on. Any thread may call it.
void warn_of_damage(wire::MachineId machine, std::string_view remark = {});

}  // namespace orrery::net
