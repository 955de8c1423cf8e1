#include "mpi/osc/near_lock.hpp"

#include <algorithm>

namespace orrery::mpi::osc {
namespace {

// A claim has one of the first two bits. If it has the third, a ticket lies above that.
constexpr std::uint32_t shares = 1;
constexpr std::uint32_t excludes = 2;
constexpr std::uint32_t waits = 4;
constexpr std::uint32_t ticket_unit = 8;

std::uint32_t bit_of(Mode mode) {
  return mode == Mode::exclusive ? excludes : shares;
}

/// Tickets wrap.
bool is_earlier(std::uint32_t claim, std::uint32_t other) {
  return static_cast<std::int32_t>(claim - other) < 0;
}

}  // namespace

bool NearLock::request(Mode mode) {
  claim() = bit_of(mode);
  if (!is_behind(bit_of(mode)) && !is_barred(mode)) return true;
  claim() = header_.tickets.fetch_add(ticket_unit) | waits | bit_of(mode);
  return false;
}

bool NearLock::has_turn(Mode mode) {
  if (is_barred(mode) || is_behind(claim().load(std::memory_order_relaxed))) return false;
  claim() = bit_of(mode);
  if (!is_barred(mode)) return true;
  // Others may have seen it in force, so it can't have its old ticket back.
  claim() = header_.tickets.fetch_add(ticket_unit) | waits | bit_of(mode);
  return false;
}

bool NearLock::is_barred(Mode mode) const {
  return (header_.barred_claims & bit_of(mode)) != 0;
}

bool NearLock::release(Mode mode) {
  clear();
  return is_barred(mode);
}

void NearLock::bar(Header& header, Use use) {
  const std::uint32_t barred = use == Use::none     ? 0
                               : use == Use::shared ? excludes
                                                    : excludes | shares;
  if (header.barred_claims != barred) header.barred_claims = barred;
}

Use NearLock::use() const {
  const std::uint32_t value = claim();
  return value == excludes ? Use::exclusive : value == shares ? Use::shared : Use::none;
}

bool NearLock::is_behind(std::uint32_t own) const {
  return std::ranges::any_of(header_.claims(), [&](const Header::Claim& each) {
    const std::uint32_t other = each;
    if (other == 0 || &each == &claim() || ((own | other) & excludes) == 0) return false;
    return (own & other & waits) == 0 || is_earlier(other, own);
  });
}

}  // namespace orrery::mpi::osc
