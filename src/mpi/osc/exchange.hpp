// Carries parcels of bytes between the processes that share a window, in order and with no hole.
//
// It has an endpoint of its own, so it works beside any messaging component, and beside a program
// that joins the job by itself. A parcel's tag is its number, since messages may finish in any
// order. A peer that has been lost stays lost, and is told so if it returns.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "orrery/orrery.hpp"

namespace orrery::mpi::osc {

using Clock = std::chrono::steady_clock;
/// A process, by its place among all that this one has met. This one is 0.
using Peer = Rank;

/// Only `wait` may be called beside another call.
class Exchange {
 public:
  static constexpr std::size_t longest_parcel = 128 << 10;

  class Listener {
   public:
    virtual void take(Peer from, std::span<const char> parcel) = 0;
    /// Once for each peer. Nothing comes from it afterwards.
    virtual void lose(Peer peer, Cause cause) = 0;

   protected:
    ~Listener() = default;
  };

  static Result<Exchange> open();

  [[nodiscard]] const Address& address() const { return address_; }
  Result<std::vector<Peer>> meet(std::span<const Address> addresses);
  /// `Cause::none` unless the peer has been lost.
  [[nodiscard]] Cause loss_of(Peer peer) const { return channels_[peer.value].loss; }

  /// Room at the end of the next parcel for that peer, to be filled before any other call.
  char* append(Peer to, std::size_t length);
  /// Sends the parcels that have been begun.
  void dispatch();
  /// Does a bounded amount of work, and returns whether there was any.
  bool advance(Listener& listener);
  /// Returns early if something arrives.
  void wait(Timeout timeout) const;
  [[nodiscard]] bool is_sending() const { return !departures_.empty(); }

 private:
  using Parcel = std::vector<char>;

  struct Channel {
    Parcel open;
    std::uint64_t sent = 0;
    std::uint64_t taken = 0;
    std::map<std::uint64_t, Parcel> early;  ///< Each origin's budget bounds these.
    Cause loss = Cause::none;
  };

  /// Requests come after their buffers, so that they are dropped first.
  struct Departure {
    Peer to;
    Tag number;
    Parcel parcel;
    Request request;
  };

  struct Berth {
    Parcel buffer;
    Request request;
  };

  Exchange(Endpoint endpoint, Group group);

  void send(Peer to);
  bool take_events(Listener& listener);
  bool take_own_parcels(Listener& listener);
  bool take_arrivals(Listener& listener);
  void take_arrival(const Completion& message, const Parcel& buffer, Listener& listener);
  void take_failure(const Error& error, Listener& listener);
  void settle_departures(Listener& listener);
  void lose(Peer peer, Cause cause, Listener& listener);
  void bid_farewell(Peer peer) const;

  Endpoint endpoint_;
  Group group_;
  Address address_;
  std::map<decltype(Address::bytes), Peer> peers_;
  std::deque<Channel> channels_;  ///< By peer.
  std::set<Peer> begun_;
  std::vector<Parcel> own_parcels_;
  std::list<Departure> departures_;
  std::array<Berth, 8> berths_;
  Clock::time_point listens_from_;
};

}  // namespace orrery::mpi::osc
