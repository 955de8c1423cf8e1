#include "mpi/osc/target.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace orrery::mpi::osc {
namespace {

constexpr std::uintptr_t page_length = 4096;

/// An accumulate rounds as its origin does, whichever thread works it out. It raises no flag there.
class OriginsModes {
 public:
  explicit OriginsModes(const femode_t& modes) {
    ::fegetmode(&own_);
    ::fesetmode(&modes);
  }
  OriginsModes(const OriginsModes&) = delete;
  OriginsModes& operator=(const OriginsModes&) = delete;
  ~OriginsModes() {
    if (const int raised = ::fetestexcept(FE_ALL_EXCEPT) & ~own_flags_) ::feclearexcept(raised);
    ::fesetmode(&own_);
  }

 private:
  femode_t own_{};
  int own_flags_ = ::fetestexcept(FE_ALL_EXCEPT);
};

}  // namespace

void Target::attach(const void* start, std::size_t length) {
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  attached_.emplace(address, address + length);
}

void Target::detach(const void* start) {
  const auto found = attached_.find(reinterpret_cast<std::uintptr_t>(start));
  if (found != attached_.end()) attached_.erase(found);
}

/// By whole pages, as Open MPI's own components judge it. That is enough to prevent a crash.
bool Target::is_attached(const Piece& piece) const {
  const auto start = static_cast<std::uintptr_t>(piece.at);
  if (piece.at < 0) return false;
  for (std::uintptr_t at = start; at < start + piece.length;) {
    const auto earlier =
        std::make_reverse_iterator(attached_.lower_bound(round_up(at + 1, page_length)));
    const auto region = std::find_if(earlier, attached_.rend(), [&](const auto& each) {
      return each.first != each.second && round_up(each.second, page_length) > at;
    });
    if (region == attached_.rend()) return false;
    at = round_up(region->second, page_length);
  }
  return true;
}

/// The origin has checked the bounds of a window that isn't dynamic.
void Target::access(const Record& record, Body body, const char* copy) {
  Pieces pieces(record.piece_count);
  std::copy_n(body.data(), record.pieces_length(), reinterpret_cast<char*>(pieces.data()));
  if (dynamic_ &&
      !std::ranges::all_of(pieces, [&](const Piece& piece) { return is_attached(piece); })) {
    Effect& missed = untold_misses_[record.sender];
    missed = std::max(missed, record.effect);
    if (record.answered) answer(record.sender);
    return;
  }
  std::size_t length = 0;
  for (const Piece& piece : pieces) {
    ORRERY_INVARIANT(dynamic_ || roster_[roster_.own_rank()].contains(piece));
    ORRERY_INVARIANT(piece.length <= Exchange::longest_parcel - length);
    length += piece.length;
  }
  ORRERY_INVARIANT(record.effect == Effect::swap ? record.payload_length == 2 * length
                                                 : record.payload_length <= length);
  // An answer leaves only after this call has returned.
  char* result = record.fetches ? answer(record.sender, length) : nullptr;
  if (record.answered && !record.fetches) answer(record.sender);
  if (copy != nullptr && record.fetches) return gather(result, copy, pieces);
  const Body payload = body.subspan(record.pieces_length());
  std::optional<OriginsModes> modes;
  if (record.effect == Effect::combine) modes.emplace(record.modes);
  const Neighbour* own = roster_.neighbours().own();
  if (own != nullptr && own->base != nullptr && suits_cells(record) &&
      has_whole_elements(record, pieces))
    return update(record, pieces, payload, result);
  if (record.fetches) gather(result, base_, pieces);
  change(record, pieces, length, payload);
}

/// The operand may end before the pieces do.
void Target::update(const Record& record, const Pieces& pieces, Body payload, char* result) {
  const Neighbours& neighbours = roster_.neighbours();
  const bool swaps = record.effect == Effect::swap;
  for (Piece rest : pieces) {
    while (rest.length > 0) {
      const Piece run{rest.at,
                      payload.empty() ? rest.length : std::min(rest.length, payload.size())};
      const Body operand = payload.first(std::min(payload.size(), (swaps ? 2 : 1) * run.length));
      char* values = place(base_, run.at);
      if (is_whole(record, reinterpret_cast<std::uintptr_t>(values))) {
        const Update cells{values, run.length, operand.empty() ? nullptr : operand.data(),
                           swaps ? operand.data() + run.length : nullptr, result};
        cells.make(record, neighbours.accumulate_lock_of(*neighbours.own()), true);
      } else {
        if (result != nullptr) gather(result, base_, {run});
        change(record, {run}, run.length, operand);
      }
      if (result != nullptr) result += run.length;
      payload = payload.subspan(operand.size());
      rest = {rest.at + static_cast<std::ptrdiff_t>(run.length), rest.length - run.length};
    }
  }
}

void Target::change(const Record& record, const Pieces& pieces, std::size_t length, Body payload) {
  if (record.effect == Effect::none) return;
  if (record.effect == Effect::replace) {
    return scatter(payload.data(), payload.size(), base_, pieces);
  }
  if (record.effect == Effect::combine && pieces.size() == 1)
    return record.arithmetic.apply(payload.data(), place(base_, pieces[0].at), payload.size());
  std::vector<char> values(length);
  gather(values.data(), base_, pieces);
  if (record.effect == Effect::combine) {
    record.arithmetic.apply(payload.data(), values.data(), payload.size());
    scatter(values.data(), payload.size(), base_, pieces);
  } else if (std::ranges::equal(values, payload.last(length))) {
    scatter(payload.data(), length, base_, pieces);
  }
}

char* Target::answer(int origin, std::size_t length) {
  const auto untold = untold_misses_.extract(origin);
  return roster_.tell(origin, {.kind = Kind::answer,
                               .effect = untold ? untold.mapped() : Effect::none,
                               .fetches = roster_.exchange().is_attended(),
                               .detail = untold ? MPI_ERR_RMA_RANGE : MPI_SUCCESS,
                               .payload_length = static_cast<std::uint32_t>(length)});
}

void Target::refuse(int origin, int error) {
  untold_misses_.erase(origin);
  roster_.tell(origin, {.kind = Kind::answer, .detail = error});
}

void Target::lock(int origin, Mode mode, int attempt) {
  lock_.request(origin, mode, Clock::now(), attempt);
  decide_on_waiters();
}

void Target::unlock(int origin) {
  lock_.release(origin, Clock::now());
  answer(origin);
  decide_on_waiters();
}

/// The neighbours' claims are barred before they are looked at.
Verdict Target::share(BatchNumber batch, Body cover) {
  if (lock_.use() == Use::exclusive) return Verdict::busy;
  shares_.add(batch, cover);
  decide_on_waiters();
  if (use_by_neighbours() != Use::exclusive) return Verdict::granted;
  shares_.remove(batch);
  return Verdict::busy;
}

/// A spoiled lock is barred before the claim that has kept the neighbours out is cleared.
void Target::lose(int origin) {
  const Neighbours& neighbours = roster_.neighbours();
  std::optional<NearLock> near;
  if (const Neighbour* lost = neighbours.find(origin))
    near.emplace(neighbours.own()->header, lost->place);
  lock_.lose(origin, near ? near->use() : Use::none);
  shares_.lose(origin);
  decide_on_waiters();
  if (near) near->clear();
}

Use Target::use_by_neighbours() const {
  const Neighbours& neighbours = roster_.neighbours();
  Use most = Use::none;
  for (const auto& each : neighbours.all()) {
    if (!roster_[each->rank].lost)
      most = std::max(most, NearLock(neighbours.own()->header, each->place).use());
  }
  return most;
}

void Target::decide_on_waiters() {
  if (const Neighbour* own = roster_.neighbours().own())
    NearLock::bar(own->header, std::max(lock_.use(), shares_.use()));
  if (!has_waiters()) return;
  const auto now = Clock::now();
  if (now - lock_.start_of_longest_wait() >= BatchShares::patience) shares_.recall();
  const Use outside = std::max(use_by_neighbours(), shares_.use());
  for (const auto [origin, verdict] : lock_.decide(now, outside)) {
    roster_.tell(origin, {.kind = Kind::verdict, .detail = static_cast<std::int32_t>(verdict)});
  }
}

}  // namespace orrery::mpi::osc
