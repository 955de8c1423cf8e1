// The transfers that are under way, and how to find those that have finished.
//
// Each thread has a shelf for the transfers that it starts, so threads that wait for their own
// share nothing here. One thread at a time attends to a transfer, and only that one may touch its
// request. It must not wait for the messenger's lock meanwhile.
//
// A program usually waits for a particular request, which then needs no search. So a transfer is
// announced to the endpoint only once somebody asks which of them all have finished. Its cookie is
// its place in the table. That may have gone to another transfer when the cookie comes back, which
// costs only a needless test.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "mpi/pml/thread_lock.hpp"
#include "mpi/pml/transfer.hpp"
#include "wire/commands.hpp"

namespace orrery::mpi::pml {

class TransferTable {
 public:
  using Cookies = std::array<std::uint64_t, 64>;
  using Choice = absl::FunctionRef<bool(const Transfer&)>;

  /// The rest of the endpoint's requests are for probes, and for what the ranks tell each other.
  static constexpr std::size_t limit = wire::request_limit - 4096;

  /// The caller then attends to it. False if its shelf is crowded, in either of the next two ways.
  bool add(Transfer& transfer);
  [[nodiscard]] std::size_t size();
  /// Whether the calling thread has started many since the last `take_finished`.
  bool has_many_unannounced();
  /// False if it is not here, or if another thread attends to it or is waiting to.
  bool try_to_attend(Transfer& transfer) const { return !is_sought_ && transfer.try_to_attend(); }
  /// For the thread that attends to it.
  void remove(Transfer& transfer);

  // The rest is for the holder of the messenger's lock.

  /// It waits for any other thread's attendance to end. Null if no such transfer has that cookie.
  Transfer* attend_to(std::uint32_t cookie, Choice is_wanted);
  /// Attends to each of those in turn. `visit` has to end that.
  void for_each(Choice is_wanted, absl::FunctionRef<void(Transfer&)> visit);
  /// Gives their cookies.
  std::vector<std::uint32_t> select(Choice is_wanted);
  std::span<const std::uint64_t> take_finished(const Endpoint& endpoint, Cookies& room,
                                               Timeout timeout);
  /// For a cookie from that. If another thread attends to its transfer, it comes again later.
  Transfer* try_to_attend(std::uint32_t cookie);

 private:
  /// Any further threads share them.
  static constexpr std::uint32_t shelf_count = 32;

  struct Place {
    Transfer* transfer = nullptr;
    bool is_unannounced = false;
  };

  struct Shelf {
    Place& place_of(std::uint32_t cookie) { return places[cookie / shelf_count]; }
    void note_unannounced(std::uint32_t cookie);

    ThreadLock lock;
    std::vector<Place> places{1};  ///< The first stays empty, since it stands for `news_cookie`.
    std::vector<std::uint32_t> vacant;
    std::vector<std::uint32_t> unannounced;
    std::uint64_t starts = 0;
    // These two are also read without the lock.
    std::atomic<std::size_t> size = 0;
    std::atomic<bool> has_unannounced = false;
  };

  std::uint32_t own_shelf();
  Shelf& shelf_of(std::uint32_t cookie) { return shelves_[cookie % shelf_count]; }
  std::span<Shelf> used_shelves() {
    return std::span(shelves_).first(std::clamp(threads_.load(), 1U, shelf_count));
  }

  std::array<Shelf, shelf_count> shelves_;
  std::atomic<std::uint32_t> threads_ = 0;
  std::atomic<bool> is_sought_ = false;
};

}  // namespace orrery::mpi::pml
