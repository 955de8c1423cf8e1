#include "mpi/osc/lookout.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "mpi/modex.hpp"
#include "mpi/osc/open_mpi.hpp"
#include "wire/contexts.hpp"

namespace orrery::mpi::osc {
namespace {

constexpr const char* address_key = "orrery.lookout.address";

/// A program that makes no window must not fail for this.
void complain(const Error& error) {
  opal_output(0, "orrery: making a window may wait for a lost rank: %s", error.message().c_str());
}

ProcessName name_of(int rank) {
  return std::bit_cast<ProcessName>(
      opal_process_name_t{OMPI_PROC_MY_NAME->jobid, static_cast<opal_vpid_t>(rank)});
}

}  // namespace

/// A rank without an endpoint publishes something all the same, so that nobody waits for it.
std::unique_ptr<Lookout> Lookout::open() {
  auto endpoint = Endpoint::open();
  publish(address_key, (endpoint ? endpoint->address() : Address{}).bytes);
  if (endpoint) return std::unique_ptr<Lookout>(new Lookout(std::move(*endpoint)));
  complain(endpoint.error());
  return nullptr;
}

void Lookout::meet_the_world() {
  std::vector<Address> addresses;
  for (int rank = 0; rank < world_size(); ++rank) {
    Address address{};
    const auto bytes = look_up(address_key, rank);
    if (bytes && bytes->size() == sizeof(address))
      std::memcpy(&address, bytes->data(), sizeof(address));
    if (address == Address{}) continue;
    addresses.push_back(address);
    names_.push_back(name_of(rank));
  }
  auto world = endpoint_.group(wire::fabric_notice_context, addresses);
  if (!world) return complain(world.error());
  world_ = std::move(*world);
  take_events();
}

Lookout::Presence Lookout::worst_of(std::span<const ProcessName> names) {
  const std::scoped_lock held(mutex_);
  if (world_) take_events();
  Presence worst = Presence::here;
  if (absent_.empty()) return worst;
  for (const ProcessName name : names) {
    const auto found = absent_.find(name);
    if (found != absent_.end()) worst = std::max(worst, found->second);
  }
  return worst;
}

void Lookout::take_events() {
  while (const auto event = endpoint_.next_event()) {
    endpoint_.acknowledge(*event);
    const Rank rank = world_->rank_of(*event);
    if (rank == no_rank) continue;
    if (event->change == PeerChange::lost) {
      const bool died = event->cause == Cause::peer_died;
      absent_[names_[rank.value]] = died ? Presence::dead : Presence::missing;
    } else {
      absent_.erase(names_[rank.value]);
    }
  }
  if (!watch_.valid() || watch_.test()) watch_ = world_->receive(any_source, any_tag, {});
}

}  // namespace orrery::mpi::osc
