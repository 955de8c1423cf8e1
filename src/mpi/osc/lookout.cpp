#include "mpi/osc/lookout.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "mpi/modex.hpp"
#include "mpi/open_mpi.hpp"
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
  incoming_.resize(names_.size());
  take_events();
}

Lookout::Presence Lookout::worst_of(std::span<const ProcessName> names) {
  const std::scoped_lock held(mutex_);
  if (world_) take_events();
  Presence worst = Presence::here;
  for (const ProcessName name : names) {
    worst = std::max(worst, presence_of(name));
    const auto cuts = given_up_by_.find(name);
    if (cuts == given_up_by_.end()) continue;
    if (std::ranges::any_of(names, [&](ProcessName other) { return cuts->second.contains(other); }))
      return Presence::gone;
  }
  return worst;
}

Lookout::Presence Lookout::presence_of(ProcessName name) const {
  const auto found = absent_.find(name);
  return found != absent_.end() ? found->second : Presence::here;
}

void Lookout::note_cut(ProcessName name) {
  const std::scoped_lock held(mutex_);
  has_news_ |= world_ && given_up_.insert(name).second;
}

void Lookout::tell_of_cuts() {
  const std::scoped_lock held(mutex_);
  if (std::exchange(has_news_, false)) {
    for (Rank rank{0}; rank.value < world_->size(); ++rank.value) {
      if (rank != world_->rank()) notices_.try_emplace(rank);
    }
  }
  if (notices_.empty()) return;
  take_events();
  for (auto entry = notices_.begin(); entry != notices_.end();) {
    entry = deliver(entry->first, entry->second) ? notices_.erase(entry) : std::next(entry);
  }
}

/// One that has been given up hears of that from the exchange.
bool Lookout::deliver(Rank to, Notice& notice) {
  if (notice.send.valid()) {
    if (!notice.send.test()) return false;
    const auto outcome = std::exchange(notice.send, {}).wait();
    if (!outcome) return outcome.error().cause == Cause::peer_left;
    if (notice.given_up.size() == given_up_.size()) return true;
  }
  const Presence presence = presence_of(names_[to.value]);
  if (presence == Presence::gone || given_up_.contains(names_[to.value])) return true;
  if (presence == Presence::missing) return false;
  notice.given_up.assign(given_up_.begin(), given_up_.end());
  notice.send = world_->send(to, Tag{0}, std::span(notice.given_up));
  return false;
}

void Lookout::take_events() {
  while (const auto event = endpoint_.next_event()) {
    endpoint_.acknowledge(*event);
    const Rank rank = world_->rank_of(*event);
    if (rank == no_rank) continue;
    if (event->change == PeerChange::lost) {
      const bool died = event->cause == Cause::peer_died;
      absent_[names_[rank.value]] = died ? Presence::gone : Presence::missing;
    } else {
      absent_.erase(names_[rank.value]);
    }
  }
  if (watch_.valid() && !watch_.test()) return;
  if (watch_.valid()) take_notice();
  watch_ = world_->receive(any_source, any_tag, std::span(incoming_));
}

void Lookout::take_notice() {
  const auto notice = watch_.wait();
  if (!notice || notice->peer == no_rank) return;
  const auto names = std::span(incoming_).first(notice->length / sizeof(ProcessName));
  given_up_by_[names_[notice->peer.value]].insert(names.begin(), names.end());
}

}  // namespace orrery::mpi::osc
