// Buffers for payloads of over 8 KB, which come and go at a high rate.
//
// The allocator gives such memory back to the kernel when it is freed, so each new one would be
// faulted in again. A buffer is shared, so that a copy in flight can outlast the message it is of.
#pragma once

#include <utility>

#include "base/bytes.hpp"
#include "base/reserve.hpp"

namespace orrery {

using SharedBytes = std::shared_ptr<std::byte[]>;

class BufferCache {
 public:
  /// Uninitialised, and at most a quarter longer. It can be given out again once nobody has it.
  SharedBytes take(std::size_t length) {
    was_used_ = true;
    for (const Buffer& buffer : buffers_) {
      if (buffer.is_free() && buffer.length >= length && buffer.length <= length + length / 4)
        return buffer.bytes;
    }
    if (bytes_ + length > most_bytes) drop_free();
    SharedBytes bytes =
        std::allocate_shared_for_overwrite<std::byte[]>(reserve::Allocator<std::byte>(), length);
    if (bytes_ + length <= most_bytes) {
      buffers_.push_back({bytes, length});
      bytes_ += length;
    }
    return bytes;
  }

  /// At each tick: gives the memory back, if none has been taken since the last one.
  void trim() {
    if (!std::exchange(was_used_, false)) drop_free();
  }

 private:
  static constexpr std::size_t most_bytes = 2 * mebibyte;

  struct Buffer {
    SharedBytes bytes;
    std::size_t length;

    [[nodiscard]] bool is_free() const { return bytes.use_count() == 1; }
  };

  void drop_free() {
    std::erase_if(buffers_, [this](const Buffer& buffer) {
      if (buffer.is_free()) bytes_ -= buffer.length;
      return buffer.is_free();
    });
  }

  reserve::Vector<Buffer> buffers_;
  std::size_t bytes_ = 0;
  bool was_used_ = false;
};

}  // namespace orrery
