// A sender's copy of the receives that wait at a rank which holds it back.
//
//            a search begins         a message that it accepts is offered
//   listed -----------------> active ------------------------------------> used up
//
// The sender offers the oldest message that an active want accepts, and nothing else. The
// receiver's matcher still makes the match, so a want whose receive has ended costs one offer at
// most, and is never withdrawn.
#pragma once

#include <map>
#include <set>

#include "core/match/posted_queue.hpp"

namespace orrery::core {

class Wants {
 public:
  /// Drops the frame if there have been `wire::want_limit`, as no agent sends more.
  void add(const wire::WantFrame& frame);
  /// Whether some are not active yet.
  [[nodiscard]] bool has_news() const { return !listed_.empty(); }
  [[nodiscard]] bool has_searched() const { return next_order_ > 0; }

  /// Makes all of them active. There must be news. The frame must go ahead of the offers.
  wire::SearchFrame begin_search();
  /// False once the wants that this search began with are used up.
  [[nodiscard]] bool is_searching() const { return unselective_ || new_count_ > 0; }
  /// Whether every message is offered, so that most will come back.
  [[nodiscard]] bool is_unselective() const { return unselective_; }

  /// A message that was `passed_over` before can only be wanted by one of the newest search.
  [[nodiscard]] bool accept(const wire::EnvelopeFrame& envelope, bool passed_over);
  /// The envelope has been accepted, and is offered now.
  void use_up(const wire::EnvelopeFrame& envelope);

 private:
  /// Each tag mask costs a lookup for each message. With more, the receiver does the searching.
  static constexpr std::size_t mask_limit = 32;

  struct InContext {
    PostedQueue active;
    std::size_t new_count = 0;  ///< Of those, how many the newest search began with.
  };

  void activate(const wire::Want& want);

  std::vector<wire::WantFrame> listed_;
  std::map<Context, InContext> contexts_;
  std::set<std::uint64_t> masks_;
  std::set<wire::Slot> excluded_;
  std::size_t added_ = 0;
  std::size_t new_count_ = 0;
  std::uint64_t next_order_ = 0;  ///< The receiver's own numbers are not trusted to rise.
  std::uint64_t first_new_order_ = 0;
  bool unselective_ = false;
};

}  // namespace orrery::core
