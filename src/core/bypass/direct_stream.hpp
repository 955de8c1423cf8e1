// The records of one direct connection, in both directions, with their checksums.
#pragma once

#include <array>
#include <memory>

#include "core/bypass/direct_host.hpp"

namespace orrery::core {

/// Once the connection has ended or has brought damage, it is broken, and moves nothing more.
class DirectStream {
 public:
  /// Copying a longer payload would take longer than a write of its own.
  static constexpr std::size_t longest_gathered = 16 * kibibyte;

  /// The payload lasts until `pop`.
  struct Incoming {
    wire::DirectRecord record;
    ByteView payload;
  };

  DirectStream(DirectSockets& sockets, const wire::DirectNotice& opened)
      : sockets_(sockets),
        place_(opened.place),
        outgoing_seed_(opened.outgoing_seed),
        incoming_seed_(opened.incoming_seed) {}

  [[nodiscard]] bool is_broken() const { return is_broken_; }

  [[nodiscard]] bool takes_record() const { return !is_clogged_ && !is_broken_; }
  /// Only if it `takes_record`. It fills in the length and the checksums, and keeps a copy of a
  /// short record, and of what the socket has no room for.
  void add(wire::DirectRecord record, ByteView payload);
  [[nodiscard]] bool has_unsent() const { return !unsent_.empty(); }
  /// Sends what it keeps. It follows the last `add`.
  void flush() {
    if (!unsent_.empty()) send_with({});
  }

  /// Whether the link is still carrying a long record, in either direction.
  [[nodiscard]] bool waits_for_link() const {
    return (!front_ && read_end_ > read_start_) || sockets_.is_behind(place_);
  }
  /// The socket may have more to read.
  void note_arrival() { may_have_more_ = true; }
  /// The next record, if it is whole and sound. It reads the socket if need be.
  std::optional<Incoming> front();
  void pop();
  /// Does so only if both are empty.
  void swap_incoming_buffers(DirectStream& other) {
    if (read_end_ == 0 && other.read_end_ == 0 && !is_broken_ && !other.is_broken_)
      incoming_.swap(other.incoming_);
  }

 private:
  static constexpr std::size_t longest = sizeof(wire::DirectRecord) + wire::direct_payload_limit;
  static constexpr std::size_t most_gathered = 64 * kibibyte;
  using Buffer = std::array<std::byte, longest>;

  /// False if the next so many bytes have yet to come.
  bool fill_to(std::size_t length);
  void keep(ByteView bytes);
  void send_with(ByteView tail);

  DirectSockets& sockets_;
  std::size_t place_;
  std::uint32_t outgoing_seed_;
  std::uint32_t incoming_seed_;
  bool may_have_more_ = true;
  std::optional<Incoming> front_;
  std::size_t read_start_ = 0;
  std::size_t read_end_ = 0;
  ByteSpan unsent_;
  bool is_clogged_ = false;
  // The buffers are left uninitialized, so a pair with short messages touches only a page or two.
  std::unique_ptr<Buffer> incoming_{new (std::nothrow) Buffer};
  bool is_broken_ = !incoming_;
  std::array<std::byte, most_gathered + longest> outgoing_;
};

}  // namespace orrery::core
