// Finds the reports that end requests, behind those that the rank has no memory to read.
//
// Some lie in the report ring. The others are still with the agent, as that ring is full, and come
// as copies in a ring of their own. Each is given once, and in the agent's order. They all stay in
// their places, so the reader of the report ring meets them again.
#pragma once

#include "ipc/channel.hpp"
#include "wire/previews.hpp"

namespace orrery::rank {

/// It is used under the session's lock, except for `has_input`.
class PreviewReader {
 public:
  explicit PreviewReader(ipc::Channel& channel) : channel_(channel) {}

  /// For each agent in turn.
  void start_over() { scanned_ = copies_read_ = given_ = 0; }
  /// The reader of the report ring has stopped at that position.
  void begin(std::uint64_t position);
  void end() { channel_.wants_previews.store(0); }

  // These two are for the time between those.
  [[nodiscard]] bool has_input() const {
    return ipc::RingReader(channel_.reports, scanned_).ready() ||
           ipc::RingReader(channel_.previews, copies_read_).ready();
  }
  /// The next record, which lasts until the next call, or nothing.
  ByteView read();

  /// Whether `read` has given the record at that position of the report ring.
  [[nodiscard]] bool has_given(ByteView record, std::uint64_t position) const {
    return position < given_ && wire::has_preview(record);
  }

 private:
  bool try_to_give(ByteView record, std::uint64_t position);

  ipc::Channel& channel_;
  std::atomic<std::uint64_t> scanned_ = 0;      ///< In the report ring.
  std::atomic<std::uint64_t> copies_read_ = 0;  ///< In the ring of previews.
  std::uint64_t given_ = 0;                     ///< No record that starts before it is given.
};

}  // namespace orrery::rank
