// The members of one window: how to reach each, and which have been lost.
#pragma once

#include <vector>

#include "mpi/osc/exchange.hpp"
#include "mpi/osc/neighbours.hpp"

namespace orrery::mpi::osc {

/// What MPI calls an error that comes from the loss of a member.
inline constexpr int error_of_loss = MPI_ERR_OTHER;

struct Member {
  Peer peer;
  WindowNumber window = 0;
  std::size_t size = 0;
  int unit = 1;            ///< Of displacements.
  std::optional<Key> key;  ///< If its part is exposed to reads and writes.
  bool lost = false;

  [[nodiscard]] bool contains(Piece piece) const {
    const auto at = static_cast<std::size_t>(piece.at);
    return at <= size && piece.length <= size - at;
  }
  /// The offset of that displacement, if the row has bytes from there, and all lie within the part.
  [[nodiscard]] std::optional<std::size_t> locate(std::ptrdiff_t displacement,
                                                  const Row& row) const {
    std::size_t at = 0;
    std::ptrdiff_t span = 0;
    if (row.count == 0 || row.first.length == 0 ||
        __builtin_mul_overflow(displacement, unit, &at) || at > size ||
        __builtin_mul_overflow(row.count - 1, row.stride, &span))
      return std::nullopt;
    const std::size_t first = at + row.first.at;
    const auto fits = [&](std::size_t start) {
      return contains({static_cast<std::ptrdiff_t>(start), row.first.length});
    };
    return fits(first) && fits(first + span) ? std::optional(at) : std::nullopt;
  }
};

/// The first loss that a member has seen or heard of. Both are ranks in the window.
struct Blame {
  std::int32_t witness;
  std::int32_t lost;
};

class Roster {
 public:
  Roster(Exchange& exchange, std::vector<Member> members, int own_rank, Neighbours neighbours);

  [[nodiscard]] int size() const { return static_cast<int>(members_.size()); }
  [[nodiscard]] int own_rank() const { return own_rank_; }
  [[nodiscard]] const Member& operator[](int rank) const { return members_[rank]; }
  /// -1 if the peer is no member.
  [[nodiscard]] int rank_of(Peer peer) const;
  [[nodiscard]] Outlet* outlet_to(int rank) const {
    return exchange_.outlet_to(members_[rank].peer);
  }
  [[nodiscard]] const Exchange& exchange() const { return exchange_; }
  [[nodiscard]] const Neighbours& neighbours() const { return neighbours_; }
  void mark_lost(int rank) { members_[rank].lost = true; }
  /// Only the first counts.
  void blame(Blame blame) { blame_ = blame_.value_or(blame); }
  /// From a record that `tell_why` has sent.
  void take_blame(Body body);
  /// The lost member, or the witness if that is this one.
  [[nodiscard]] std::optional<Peer> culprit() const;
  void set_key(int rank, std::optional<Key> key) { members_[rank].key = key; }

  /// Returns the room for the record's body, which must be filled at once.
  char* tell(int rank, Record record);
  /// For a record that may fail the receiver's calls. Its body is the blame, if there is any.
  void tell_why(int rank, Record record);

 private:
  Exchange& exchange_;
  std::vector<Member> members_;
  int own_rank_;
  Neighbours neighbours_;
  std::optional<Blame> blame_;
};

/// Appends a record that is fully addressed, and returns the room for its body.
char* append(Exchange& exchange, Peer to, const Record& record);

}  // namespace orrery::mpi::osc
