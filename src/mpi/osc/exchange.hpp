// Carries parcels of bytes between the processes that share a window, in order and with no hole.
//
// It has an endpoint of its own, so it works beside any messaging component, and beside a program
// that joins the job by itself. A parcel's tag is its number, since messages may finish in any
// order, and a neighbour's ring may pass them. A peer that has been lost stays lost, and is told so
// if it returns.
//
// A patient exchange loses only a peer that has died. It keeps each parcel until that is known to
// have been taken, and sends it again after a cut or a stop.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "mpi/osc/parcel_rings.hpp"
#include "orrery/orrery.hpp"
#include "wire/contexts.hpp"

namespace orrery::mpi::osc {

using Clock = std::chrono::steady_clock;
/// A process, by its place among all that this one has met. This one is 0.
using Peer = Rank;

/// Only `wait`, `remind`, `is_attended` and `ring_uses` may be called beside another call.
class Exchange {
 public:
  static constexpr std::size_t longest_parcel = 128 << 10;
  static_assert(longest_parcel < ParcelRing::excess);

  class Listener {
   public:
    virtual void take(Peer from, std::span<const char> parcel) = 0;
    /// Once for each peer. Nothing comes from it afterwards.
    virtual void lose(Peer peer, Cause cause) = 0;
    /// A read or write may have finished. Returns whether one has.
    virtual bool settle_transfers() = 0;

   protected:
    ~Listener() = default;
  };

  static Result<Exchange> open(bool patient);

  [[nodiscard]] const Address& address() const { return address_; }
  Result<std::vector<Peer>> meet(std::span<const Address> addresses);
  /// This process's own comes first. A patient exchange uses none, as it must keep each parcel.
  void use_inbox(Inbox& inbox);
  void use_inbox(Peer peer, Inbox& inbox);
  /// Null if there is no ring to that peer.
  [[nodiscard]] Outlet* outlet_to(Peer peer);
  /// It grows with each parcel that enters or leaves a ring.
  [[nodiscard]] std::uint64_t ring_uses() const {
    return shared_->ring_uses.load(std::memory_order_relaxed);
  }
  /// `Cause::none` unless the peer has been lost.
  [[nodiscard]] Cause loss_of(Peer peer) const { return channels_[peer.value].loss; }
  void give_up(Peer peer, Cause cause, Listener& listener);

  /// Room at the end of the next parcel for that peer, to be filled before any other call.
  char* append(Peer to, std::size_t length);
  /// Sends the parcels that have been begun.
  void dispatch();
  /// Does a bounded amount of work, and returns whether there was any.
  bool advance(Listener& listener);
  /// The part of that which only looks at shared memory.
  bool take_ring_parcels(Listener& listener);
  /// Returns early if something arrives.
  void wait(Timeout timeout) const;
  /// Shows a wait for that peer, or for `any_source`, to `orrery status`. It finds no message.
  [[nodiscard]] Request show(wire::WindowWait wait, Peer peer) const {
    return group_.start_probe(peer, wire::tag_of(wait));
  }
  /// Has the next `advance` look at everything, even if nothing has arrived.
  void remind() const { shared_->due.fetch_or(all_cookies); }
  /// Whether the application is waiting here, and so answers as soon as the network lets it.
  [[nodiscard]] std::atomic<bool>& is_attended() const { return shared_->is_attended; }
  [[nodiscard]] bool is_sending() const { return !departures_.empty(); }

  /// Whether so much waits to leave that a long answer to that peer had better not be made yet. One
  /// for which nothing waits gets more room, so that silent peers don't hold the others up.
  [[nodiscard]] bool is_congested(Peer to);

  /// Nothing if the pin budget has no room. Nothing either if the exchange is patient, since a
  /// write can't be made again after a cut.
  [[nodiscard]] std::optional<Region> expose(Bytes memory) const;
  Request transfer(Remote remote, Bytes bytes, bool reads) const;

 private:
  /// The cookie of a berth is its index.
  static constexpr unsigned berth_count = 8;
  static constexpr unsigned transfer_cookie = berth_count;
  static constexpr unsigned all_cookies = ~0U;
  static constexpr std::size_t most_departing = 16 << 20;

  using Parcel = std::vector<char>;

  struct Channel {
    Parcel open;
    std::uint64_t sent = 0;
    std::uint64_t taken = 0;
    std::map<std::uint64_t, Parcel> early;  ///< Each origin's budget bounds these.
    Cause loss = Cause::none;
    std::deque<std::shared_ptr<Parcel>> kept;  ///< The latest that were sent.
    std::size_t untold = 0;  ///< The bytes taken since the peer last heard of `taken`.
    std::size_t departing_bytes = 0;
    std::optional<Outlet> outlet;
  };

  /// What is used without the service's lock.
  struct Shared {
    std::atomic<unsigned> due;  ///< The bits of the cookies that `wait` has taken.
    std::atomic<std::uint64_t> ring_uses;
    std::atomic<bool> is_attended;
    std::optional<Inlets> inlets;
  };

  /// Requests come after their buffers, so that they are dropped first.
  struct Departure {
    Peer to;
    Tag number;
    std::shared_ptr<Parcel> parcel;
    Request request;
  };

  struct Berth {
    Parcel buffer;
    Request request;
  };

  Exchange(Endpoint endpoint, Group group, bool patient);

  char* append_in_ring(Peer to, std::size_t length);
  void publish(Peer to);
  void note_ring_use() { shared_->ring_uses.store(ring_uses() + 1, std::memory_order_relaxed); }
  void send(Peer to);
  void depart(Peer to, Tag number, std::shared_ptr<Parcel> parcel);
  void post(Departure& departure);
  bool take_events(Listener& listener);
  bool take_own_parcels(Listener& listener);
  /// Returns a bit for each cookie.
  [[nodiscard]] unsigned take_cookies(Timeout timeout) const;
  void listen();
  bool take_arrivals(unsigned due, Listener& listener);
  void take_arrival(const Completion& message, const Parcel& buffer, Listener& listener);
  void take_parcel(Peer from, Tag number, std::span<const char> parcel, Listener& listener);
  void take_failure(const Error& error, Listener& listener);
  void settle_departures(Listener& listener);
  /// Returns whether the peer is to be waited for, and if so notes that parcels may be missing.
  bool bear_with(Peer peer, Cause cause);
  void plead();
  void send_again(Peer to);
  /// Gives the peer up, unless it can bear with it.
  void lose(Peer peer, Cause cause, Listener& listener);
  void bid_farewell(Peer peer) const;

  Endpoint endpoint_;
  Group group_;
  bool patient_;
  Address address_;
  std::map<decltype(Address::bytes), Peer> peers_;
  std::deque<Channel> channels_;  ///< By peer.
  std::vector<Peer> begun_;
  Parcel spare_;  ///< It is empty, and kept for its room.
  std::vector<Parcel> own_parcels_;
  std::list<Departure> departures_;
  std::size_t departing_bytes_ = 0;
  std::array<Berth, berth_count> berths_;
  unsigned idle_berths_ = berth_count;
  std::unique_ptr<Shared> shared_ = std::make_unique<Shared>();
  Clock::time_point looks_at_all_from_;
  Clock::time_point listens_from_;
  std::set<Peer> disturbed_;  ///< A parcel to or from these may have gone missing.
  Clock::time_point pleads_from_;
};

}  // namespace orrery::mpi::osc
