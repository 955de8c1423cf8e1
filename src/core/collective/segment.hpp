// The shared memory in which a group's members on one machine pass short values without messages.
//
// Each member has a region, which only it writes. A collective is a round, in which a member
// publishes up to three times. Each publication has a slot, whose first cache line holds the round,
// the signature and the first bytes. So a short value costs its readers one miss, and those
// overlap.
//
// Every round begins with an entry from each member, for which all of them wait. That is all the
// flow control: whoever has seen the entries of a round knows that all have finished the one
// before. So entries take two slots in turn, and each later publication needs one.
//
// A member may take its region back between two rounds, by clearing its stamp. The others find that
// out while they wait for its entry, before they have done anything else, and use messages instead.
// journal/collectives-in-shared-memory.md has the alternatives.
#pragma once

#include <atomic>
#include <vector>

#include "base/bytes.hpp"
#include "core/collective/signature.hpp"

namespace orrery::collective {

/// Members are numbered by their order on the machine. One thread uses it at a time.
class Segment {
 public:
  /// Each member reads a line of every other, and has to have mapped its memory.
  static constexpr std::size_t most_members = 128;
  static constexpr std::size_t longest_publication = 64 * kibibyte;
  static constexpr std::size_t phases = 3;  ///< The first is the entry.

  struct Region {
    struct alignas(2 * cache_line_bytes) Slot {
      std::atomic<std::uint64_t> round;
      std::atomic<std::uint64_t> signature;
      std::array<std::byte, longest_publication> bytes;
    };

    explicit Region(std::uint64_t fresh_stamp) : stamp(fresh_stamp) {}

    std::atomic<std::uint64_t> stamp;
    std::atomic<std::uint64_t> is_asleep;
    /// The last round in which the member will still read anything.
    alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> finished;
    std::array<Slot, phases + 1> slots;
  };
  struct Member {
    int rank = 0;
    const Region* region = nullptr;
    std::uint64_t stamp = 0;

    [[nodiscard]] bool has_withdrawn() const { return region->stamp.load() != stamp; }
  };
  /// What keeps a member from going on, if anything.
  struct Obstacle {
    enum class Kind : std::uint8_t { none, absent, withdrawn, disagrees };
    Kind kind = Kind::none;
    int rank = 0;
    Signature theirs;
    std::uint64_t news_of_modes = 0;  ///< From the publications that have been seen.
  };

  Segment(Region& own, std::vector<Member> members) : own_(own), members_(std::move(members)) {}

  [[nodiscard]] std::span<const Member> members() const { return members_; }

  void begin_round(Signature signature);
  /// It ends with a fence, so that either this member sees a sleeper, or that sees the publication.
  void publish(std::size_t phase, ByteView bytes, std::uint64_t news_of_modes = 0);
  /// Looks for the publications of all members.
  Obstacle meet(std::size_t phase);
  /// Copies a part of one member's.
  Obstacle read(std::size_t member, std::size_t phase, std::size_t offset, ByteSpan target);
  void finish_round();
  /// After a failure, this member reads nothing more.
  void finish_for_good() { own_.finished = UINT64_MAX; }

  [[nodiscard]] bool has_entered(const Member& member) const { return has_published(member, 0); }
  /// Whether the last `meet` or `read`, which found a publication absent, would now get further.
  [[nodiscard]] bool has_news() const;
  /// Whether it still lacks a publication of the member with that rank.
  [[nodiscard]] bool awaits(int rank) const;
  /// For the rest of the round.
  void ask_to_be_woken() { own_.is_asleep = 1; }
  /// Whether that member may yet read what this one has published in a round that succeeded here.
  [[nodiscard]] bool is_needed_by(const Member& member) const {
    return member.region->finished < succeeded_ && !member.has_withdrawn();
  }

 private:
  [[nodiscard]] std::size_t slot_of(std::size_t phase) const {
    return phase == 0 ? round_ % 2 : phase + 1;
  }
  [[nodiscard]] bool has_published(const Member& member, std::size_t phase) const {
    return member.region->slots[slot_of(phase)].round.load() == round_;
  }

  Region& own_;
  const std::vector<Member> members_;
  std::uint64_t round_ = 0;
  std::uint64_t succeeded_ = 0;
  Signature signature_;
  mutable std::span<const Member> awaited_;
  std::size_t awaited_phase_ = 0;
};

}  // namespace orrery::collective
