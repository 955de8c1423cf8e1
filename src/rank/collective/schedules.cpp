// Who sends what to whom in each collective. All take logarithmic rounds for any group size.
//
// A bad argument is refused before the collective has begun, so the caller can try again.
#include <algorithm>

#include "rank/collective/collective.hpp"
#include "rank/collective/reduction.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery {
namespace {

using rank::Collective;
using rank::GroupState;
using rank::Refusal;
using rank::Use;

Refusal check(GroupState& group, ByteView buffer = {}, Use use = Use::read) {
  if (group.self() == no_rank) return {Cause::bad_rank, "this endpoint is not a member"};
  if (group.has_a_member_twice() && !group.broken())
    return {Cause::bad_argument, "the group has a member twice"};
  return rank::is_usable(buffer, use) ? Refusal{} : Refusal{Cause::bad_buffer};
}

/// A member that runs out of memory has failed like any other, or the rest would wait for it.
template <typename Schedule>
Result<> run(GroupState& group, Operation operation, Schedule schedule) {
  try {
    Collective collective(group, operation);
    if (!collective.failed()) schedule(collective);
    return collective.finish();
  } catch (const std::bad_alloc&) {
    rank::close_collectives(group);
    return rank::error(operation, rank::out_of_memory);
  }
}

/// The group as a circle, with distances counted from this member.
struct Circle {
  Circle(int member, int members) : self(member), size(members) {}
  explicit Circle(const GroupState& group) : Circle(group.self().value, group.size()) {}

  [[nodiscard]] int ahead(std::int64_t distance) const {
    return static_cast<int>((self + distance) % size);
  }
  [[nodiscard]] int behind(std::int64_t distance) const { return ahead(size - distance); }

  std::int64_t self;
  std::int64_t size;
};

/// Of no values, it is a barrier.
class Allreduce {
 public:
  Allreduce(GroupState& group, Collective& collective, ByteSpan values, Element element,
            Reduction reduction)
      : collective_(collective),
        meeting_(group.meeting()),
        self_(group.self().value),
        values_(values),
        element_(element),
        reduction_(reduction),
        scratch_(group.history().scratch) {
    const std::size_t copies = is_small() ? 1 + meeting_.teams().size() : 1;
    if (scratch_.size() < copies * values.size()) scratch_.resize(copies * values.size());
  }

  void run() {
    for (const int child : meeting_.children()) {
      collective_.receive(child, upward_round, incoming());
      combine(values_, incoming());
    }
    if (const auto parent = meeting_.parent()) {
      collective_.send(*parent, upward_round, values_);
      collective_.settle();
      collective_.receive(*parent, downward_round, values_);
    } else {
      is_small() ? exchange_in_teams() : exchange_in_pairs();
    }
    // The last child has the most below it, or is on another machine.
    const std::span<const int> children = meeting_.children();
    std::for_each(children.rbegin(), children.rend(),
                  [&](int child) { collective_.send(child, downward_round, values_); });
  }

 private:
  static constexpr unsigned upward_round = 0;
  static constexpr unsigned downward_round = Collective::round_limit - 1;

  [[nodiscard]] bool is_small() const { return values_.size() <= wire::inline_limit; }

  ByteSpan scratch(unsigned index) {
    return std::span{scratch_}.subspan(index * values_.size(), values_.size());
  }
  ByteSpan incoming() { return scratch(0); }

  /// The values are sent from a copy, so that no round waits for an acknowledgement.
  void exchange_in_teams() {
    for (const std::span<const int> team : meeting_.teams()) {
      const ByteSpan own = scratch(++round_);
      copy_bytes(own.data(), values_);
      send_to_all(team, own);
      if (team.front() != self_) collective_.receive(team.front(), round_, values_);
      for (const int member : team.subspan(1)) {
        if (member != self_) collective_.receive(member, round_, incoming());
        combine(values_, member == self_ ? own : incoming());
      }
    }
  }

  void exchange_in_pairs() {
    if (meeting_.teams().size() < meeting_.partners().size()) call_roll();
    for (const int partner : meeting_.partners()) {
      collective_.send(partner, ++round_, values_);
      collective_.receive(partner, round_, incoming());
      collective_.settle();
      const bool lower = self_ < partner;
      combine(lower ? values_ : incoming(), lower ? incoming() : values_);
    }
  }

  /// A member that was given short values by mistake would wait in its team for ever. No values
  /// are one byte long, so this makes it fail.
  void call_roll() {
    static constexpr std::array<std::byte, 1> token{};
    for (const std::span<const int> team : meeting_.teams()) {
      ++round_;
      send_to_all(team, token);
      for (const int member : team) {
        if (member != self_) collective_.receive(member, round_, incoming().first(token.size()));
      }
    }
  }

  void send_to_all(std::span<const int> team, ByteView bytes) {
    for (const int member : team) {
      if (member != self_) collective_.send(member, round_, bytes);
    }
  }

  void combine(ByteView lower, ByteView upper) {
    if (!collective_.failed()) rank::reduce(element_, reduction_, lower, upper, values_);
  }

  Collective& collective_;
  const rank::Topology& meeting_;
  const int self_;
  const ByteSpan values_;
  const Element element_;
  const Reduction reduction_;
  std::vector<std::byte>& scratch_;
  unsigned round_ = upward_round;
};

}  // namespace

std::vector<Rank> rank::possible_partners(const Topology& meeting, int self) {
  const Circle circle(self, meeting.size());
  std::vector<Rank> partners;
  for (std::int64_t distance = 1; distance < circle.size; distance *= 2) {
    partners.insert(partners.end(), {{circle.ahead(distance)}, {circle.behind(distance)}});
  }
  if (meeting.parent()) partners.push_back({*meeting.parent()});
  for (const int child : meeting.children()) partners.push_back({child});
  for (const auto& team : meeting.teams()) {
    for (const int member : team) partners.push_back({member});
  }
  std::erase(partners, Rank{self});
  std::ranges::sort(partners);
  partners.erase(std::unique(partners.begin(), partners.end()), partners.end());
  return partners;
}

Result<> Group::barrier() const {
  if (const Refusal refusal = check(*state_)) return rank::error(Operation::barrier, refusal);
  return run(*state_, Operation::barrier, [&](Collective& collective) {
    Allreduce(*state_, collective, {}, Element::int32, Reduction::sum).run();
  });
}

/// A binomial tree: a member's parent is at its distance from the root less the lowest bit.
Result<> Group::broadcast(Rank root, Bytes data) const {
  if (!state_->has(root)) return rank::error(Operation::broadcast, Cause::bad_rank, {}, root);
  if (const Refusal refusal = check(*state_, data, root == rank() ? Use::read : Use::write)) {
    return rank::error(Operation::broadcast, refusal);
  }
  const Circle circle(*state_);
  const std::int64_t place = circle.behind(root.value);
  const std::int64_t reach =
      place == 0 ? std::int64_t(std::bit_ceil(std::uint64_t(circle.size))) : place & -place;
  return run(*state_, Operation::broadcast, [&](Collective& collective) {
    if (place != 0) collective.receive(circle.behind(reach), 0, data);
    for (std::int64_t distance = reach / 2; distance > 0; distance /= 2) {
      if (place + distance < circle.size) collective.send(circle.ahead(distance), 0, data);
    }
  });
}

/// Bruck's: a member gathers the parts from its own onwards, doubling them in each round, and
/// rotates them into place at the end.
Result<> Group::allgather(ConstBytes mine, Bytes all) const {
  const Circle circle(*state_);
  Refusal refusal = check(*state_, mine, Use::read);
  if (!refusal && all.size() != mine.size() * circle.size) {
    refusal = {Cause::bad_argument, "the result must be as long as all members' parts"};
  }
  if (!refusal) refusal = check(*state_, all, Use::write);
  if (refusal) return rank::error(Operation::allgather, refusal);

  const auto parts = [&](std::int64_t first, std::int64_t count) {
    return all.subspan(first * mine.size(), count * mine.size());
  };
  if (!mine.empty()) std::memmove(all.data(), mine.data(), mine.size());
  const auto gather = [&](Collective& collective) {
    unsigned round = 0;
    for (std::int64_t held = 1; held < circle.size; held *= 2, ++round) {
      const std::int64_t count = std::min(held, circle.size - held);
      collective.send(circle.behind(held), round, parts(0, count));
      collective.receive(circle.ahead(held), round, parts(held, count));
    }
  };
  return run(*state_, Operation::allgather, gather).map([&] {
    std::rotate(all.begin(), all.end() - parts(0, circle.self).size(), all.end());
  });
}

Result<> Group::allreduce(Bytes values, Element element, Reduction reduction) const {
  const std::size_t width = rank::width_of(element);
  Refusal refusal = check(*state_, values, Use::write);
  if (width == 0 || reduction > Reduction::maximum) {
    refusal = {Cause::bad_argument, "no such element or reduction"};
  } else if (values.size() % width != 0) {
    refusal = {Cause::bad_argument, "the length is no whole number of elements"};
  }
  if (refusal) return rank::error(Operation::allreduce, refusal);
  return run(*state_, Operation::allreduce, [&](Collective& collective) {
    Allreduce(*state_, collective, values, element, reduction).run();
  });
}

}  // namespace orrery
