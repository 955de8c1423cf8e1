// Keeps what a read has brought that began a holdup, until its operation is tried again.
//
// A second read could be as slow as the first, and so on for ever. The buffer of a send or a write
// stays as it is while that is unfinished, so the bytes are still good.
#pragma once

#include <map>
#include <vector>

#include "base/pool.hpp"
#include "core/host.hpp"

namespace orrery::core {

class LateReads {
 public:
  explicit LateReads(Host& host) : host_(host) {}

  /// As Host::read, from that operation's buffer.
  bool read(PoolIndex operation, SessionId session, std::uint64_t address, ByteSpan into);
  void holdup_ended(SessionId session, bool succeeded, ByteView bytes);
  /// The operation has ended.
  void forget(PoolIndex operation) {
    if (!reads_.empty()) reads_.erase(operation);
  }

 private:
  enum class State : std::uint8_t { under_way, succeeded, failed };

  struct Read {
    SessionId session;
    wire::Extent memory;
    State state = State::under_way;
    std::vector<std::byte> bytes;
  };

  Host& host_;
  std::map<PoolIndex, Read> reads_;
};

}  // namespace orrery::core
