// The library's record of each operation, from its post until nobody needs its outcome.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/invariant.hpp"
#include "rank/api/errors.hpp"
#include "rank/session/members.hpp"
#include "wire/commands.hpp"

namespace orrery::rank {

/// Who frees a request.
enum class Owner : std::uint8_t {
  handle,  ///< The Request, when it is dropped.
  task,    ///< The same, and that releases its Task too.
  flush,   ///< Its completion, which also frees the copy and notes an error for the next flush.
  nobody,  ///< Its completion.
  leave,   ///< Its completion, for which a leave waits a moment.
  step,    ///< Its completion, for which a leave waits longer than any harmless outage.
};

/// Changes under the session's lock. Once it is finished, its handle reads the outcome without.
struct alignas(cache_line_bytes) RequestState {
  static constexpr wire::RequestId never_posted{~std::uint32_t{0}};
  static constexpr std::uint8_t no_stripe = UINT8_MAX;

  [[nodiscard]] bool finished() const { return !pending.load(std::memory_order_acquire); }
  [[nodiscard]] Error error() const;
  /// For a send that has just been posted: whether it went into a direct connection.
  [[nodiscard]] bool has_left() const { return mark != 0; }

  Session* session = nullptr;
  wire::RequestId id = never_posted;
  std::atomic<bool> pending = false;
  Owner owner{};
  Operation operation{};
  Cause cause{};
  bool matched = false;
  bool claims = false;     ///< The agent keeps, or will keep, a message under this number.
  bool announced = false;  ///< `mark` is a cookie, to be listed when the request has finished.
  bool listed = false;
  Rank peer;                                    ///< As posted.
  [[no_unique_address]] Completion completion;  ///< The next three fit into its padding.
  std::uint8_t stripe = no_stripe;  ///< The one that gets it for its next post, once it is dropped.
  std::atomic<bool> waits_in_stripe = false;  ///< Until it is recalled, even if it has finished.
  wire::PeerId charged;                       ///< The peer whose share of the budget holds `copy`.

  Members* members = nullptr;  ///< Held while a wildcard needs them to name its source.
  const char* detail = "";
  std::uint64_t mark = 0;  ///< The cookie, the position among buffer-only sends, or `has_left`.
  ByteSpan copy;           ///< Of the bytes of a send or write, until it has finished.
  RequestState* previous = nullptr;
  RequestState* next = nullptr;
};
static_assert(sizeof(RequestState) == 2 * cache_line_bytes);

/// A queue that allocates nothing. A request is in at most one.
class RequestList {
 public:
  [[nodiscard]] RequestState* front() const { return first_; }

  void push_back(RequestState& request) {
    request.previous = std::exchange(last_, &request);
    request.next = nullptr;
    (request.previous != nullptr ? request.previous->next : first_) = &request;
    request.listed = true;
  }
  void remove(RequestState& request) {
    (request.previous != nullptr ? request.previous->next : first_) = request.next;
    (request.next != nullptr ? request.next->previous : last_) = request.previous;
    request.listed = false;
  }

 private:
  RequestState* first_ = nullptr;
  RequestState* last_ = nullptr;
};

/// Requests by number. They never move, and the one freed last is taken first, as it is warm.
class RequestTable {
 public:
  /// About as many as stay in a core's cache.
  static constexpr std::uint32_t cached_count = 8192;
  static constexpr std::uint32_t chunk_length = 256;

  [[nodiscard]] std::uint32_t in_use() const { return in_use_; }
  [[nodiscard]] std::uint32_t spare() const { return capacity() - in_use_; }
  [[nodiscard]] std::uint32_t capacity() const {
    return static_cast<std::uint32_t>(chunks_.size()) * chunk_length;
  }
  RequestState& operator[](wire::RequestId id) {
    return (*chunks_[id.value / chunk_length])[id.value % chunk_length];
  }

  /// While fewer than `wire::request_limit` are in use.
  RequestState& take() {
    if (free_ == nullptr) [[unlikely]] {
      grow();
    }
    ++in_use_;
    return *std::exchange(free_, free_->next);
  }
  /// Adds some free ones, while there are fewer than `wire::request_limit` in all.
  void grow();
  void give_back(RequestState& request) {
    ORRERY_INVARIANT(in_use_ > 0 && &request != free_ && request.finished() && !request.listed);
    request.next = std::exchange(free_, &request);
    --in_use_;
  }

 private:
  using Chunk = std::array<RequestState, chunk_length>;

  RequestState* free_ = nullptr;
  std::uint32_t in_use_ = 0;
  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace orrery::rank
