// The engine never touches a rank's memory, where any page may take seconds to come in. It queues a
// copy here, and later hears of its end. A stuck copy is then only a slow one.
//
//            its line's turn              Engine::copied
//   waiting -----------------> in flight ----------------> its client is told
//      +--> cancelled
//
// Each endpoint has at most one batch in flight, so a slow page delays only that endpoint's copies.
// Those wait in one line for each peer, and the lines take turns. The clients' windows bound them.
// journal/the-copy-queue.md has the reasons and the alternatives.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "base/buffer_cache.hpp"
#include "base/pool.hpp"
#include "core/copy.hpp"

namespace orrery::core {

struct Endpoint;

/// The part of the core that has queued a copy. It keeps a request or a region of the endpoint
/// until the copy has ended or been cancelled, so the endpoint outlasts its copies.
class CopyClient {
 public:
  /// The copy's bytes last until this returns.
  virtual void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) = 0;

 protected:
  ~CopyClient() = default;
};

/// On whose behalf a copy is made.
struct CopyOrder {
  CopyClient* client = nullptr;
  PoolIndex token = 0;  ///< The client's name for the copy.
  wire::PeerId peer;    ///< The other party of the operation.
  /// Whether the peer has asked for it by a one-sided operation. Those have a line of their own, so
  /// that a flood of them does not delay the endpoint's own operations with that peer.
  bool is_access = false;
};

/// One endpoint's share of the queue.
class EndpointCopies : CopyBatch {
 public:
  [[nodiscard]] bool empty() const { return lines_.empty() && in_flight_.empty(); }
  [[nodiscard]] bool is_in_flight() const { return !in_flight_.empty(); }
  /// The peer whose writes or atomics are in the batch that is in flight, if there are any.
  [[nodiscard]] std::optional<wire::PeerId> writer() const { return writer_; }
  void rename_writer(wire::PeerId from, wire::PeerId to) {
    if (writer_ == from) writer_ = to;
  }

 private:
  friend class CopyQueue;

  Endpoint* owner_ = nullptr;
  absl::flat_hash_map<std::uint64_t, PoolIndex> lines_;  ///< None is empty.
  PoolQueue turns_;                                      ///< Of those lines.
  std::vector<PoolIndex> in_flight_;
  std::optional<wire::PeerId> writer_;
  Instant began_at_;
  std::size_t batch_limit_ = SIZE_MAX;
  bool is_listed_ = false;
};

class CopyQueue {
 public:
  static constexpr std::size_t most_copies_in_a_batch = CopyBatch::usual_size;
  static constexpr std::uint64_t most_bytes_in_a_batch = 256 * kibibyte;
  /// A batch that takes this long has met a slow page. The next has one copy, and each quick one
  /// doubles that, so a stream of slow pages lets the other lines have a turn after each page.
  static constexpr Duration slow_after = 4ms;

  using Chosen = absl::FunctionRef<bool(PoolIndex token)>;

  /// The memory must not be empty.
  void read(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory);
  /// The caller puts the bytes into the room that this returns.
  [[nodiscard]] ByteSpan write(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory);
  /// For bytes that are in the agent already. They must not change until the copy has ended.
  void write(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory, SharedBytes bytes);
  void update(Endpoint& endpoint, const CopyOrder& order, const Atomic& atomic);

  /// Cancels the client's copies that are `chosen` and have not begun, and returns their tokens.
  std::vector<PoolIndex> cancel(Endpoint& endpoint, const CopyClient& client, Chosen chosen);
  /// The same for all of the client's copies for one peer's accesses. Other lines cost nothing.
  std::vector<PoolIndex> cancel_accesses(Endpoint& endpoint, const CopyClient& client,
                                         wire::PeerId peer);
  /// The tokens of the client's copies that are in flight.
  [[nodiscard]] std::vector<PoolIndex> in_flight(const Endpoint& endpoint,
                                                 const CopyClient& client) const;
  /// The memory that the waiting accesses of that peer take here.
  [[nodiscard]] std::uint64_t bytes_of_accesses(const Endpoint& endpoint, wire::PeerId peer) const;

  [[nodiscard]] bool has_batch() const { return !ready_.empty(); }
  /// Null unless `has_batch`.
  CopyBatch* begin_batch(Instant now, std::size_t most_remote_reads = most_copies_in_a_batch);
  /// Tells the clients, and returns the batch's endpoint.
  Endpoint& end_batch(CopyBatch& batch, Instant now);
  /// For a client that is being told of this read: its buffer, to be given to `write` as it is.
  /// Null if the read is short.
  [[nodiscard]] SharedBytes share_bytes_of(const Copy& ended) const;
  /// Gives back the memory that a burst took.
  void trim();

 private:
  struct Entry {
    Copy copy;  ///< Its `bytes` are set once it has room for them.
    CopyOrder order;
    std::uint64_t length = 0;
    PoolIndex next = no_index;
    SharedBytes long_bytes;  ///< Null if it has a buffer of `buffers_`.

    /// Nothing but its own answer waits for such a copy, so it may share a batch with other peers'.
    [[nodiscard]] bool is_remote_read() const {
      return order.is_access && copy.kind == Copy::Kind::read;
    }
    [[nodiscard]] std::uint64_t weight() const;
  };
  struct Line {
    std::uint64_t key = 0;
    PoolQueue entries;
    std::uint64_t weight = 0;
    PoolIndex next = no_index;
  };

  PoolIndex add(Endpoint& endpoint, const Entry& entry);
  ByteSpan make_room(PoolIndex index);
  void remove(PoolIndex index);
  void list(EndpointCopies& copies);
  bool take_turn(EndpointCopies& copies, std::uint64_t& bytes, bool of_remote_reads);
  void cancel_in(Line& line, const CopyClient& client, Chosen chosen,
                 std::vector<PoolIndex>& tokens);
  void drop_empty_lines(EndpointCopies& copies);

  Pool<Entry> entries_;
  /// By entry. They are kept from one copy to the next, so that a small one allocates nothing.
  ChunkedArray<std::vector<std::byte>> buffers_;
  BufferCache long_buffers_;
  Pool<Line> lines_;
  std::vector<EndpointCopies*> ready_;  ///< Those with a line and no batch in flight, in turn.
  std::vector<PoolIndex> ended_;
};

}  // namespace orrery::core
