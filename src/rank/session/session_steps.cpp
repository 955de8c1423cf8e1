// What the steps of collectives need beyond ordinary requests.
#include "rank/collective/farewell_relay.hpp"
#include "rank/session/session.hpp"

namespace orrery::rank {

bool Session::may_outlast_death(const Intent& step) const {
  return is_in_grace() && step.peer != any_source &&
         peers_.is_sound_since(step.members->table.peer_of(step.peer), step.group_made_at);
}

std::optional<std::uint64_t> Session::closure_of(Context context) {
  if (!reports_.has_heard_of_closing()) return std::nullopt;
  const Lock held(lock_);
  return reports_.closure_of(context);
}

void Session::pass_on_earlier_farewell(Context context) {
  if (!reports_.has_heard_of_closing()) return;
  const Lock held(lock_);
  if (reports_.closure_of(context)) reports_.note_farewell(context);
}

/// A context that this endpoint has closed itself has had its own farewells.
bool Session::pass_farewells_on() {
  constexpr std::size_t batch = 64;
  if (!reports_.has_farewells()) return true;
  const std::unique_lock only_one(membership_mutex_, std::try_to_lock);
  if (!only_one) return false;
  const auto is_large = [](const Members* members) { return needs_relays(*members); };
  const bool has_large_group = std::ranges::any_of(enrolled_.members, is_large);
  for (const Context context : reports_.take_farewells(has_large_group ? batch : SIZE_MAX)) {
    if (!has_large_group || closed_.find(context)) continue;
    found_memory_for([&] {
      std::vector<const Members*> groups;
      for (const Members* members : enrolled_.members) {
        if (is_current(*members) &&
            members->contexts.contains({context.value ^ wire::private_contexts}))
          groups.push_back(members);
      }
      if (!pass_farewell_on(context, std::move(groups))) reports_.note_farewell(context);
    });
  }
  return !reports_.has_farewells();
}

/// An endpoint that is short of requests leaves the rest to the other members.
bool Session::pass_farewell_on(Context context, std::vector<const Members*> groups) {
  const std::uint64_t value = reports_.closure_of(context).value_or(0);
  const auto blame = wire::blame_of_farewell(value);
  const wire::GroupSize size = wire::size_in_farewell(value);
  if (!blame || size == wire::GroupSize::small) return true;
  if (size == wire::GroupSize::large_part) std::erase(groups, world_);
  for (const wire::PeerId peer : next_to_hear(groups, job_.machines.front().job, blame->witness)) {
    wire::AccessCommand command{.mode = wire::AccessMode::close_context,
                                .peer = peer,
                                .key = {context.value},
                                .operand = value};
    if (!commands_.has_room(sizeof(command))) return false;
    make_spare_requests();
    if (requests_.in_use() >= ordinary_request_limit || requests_.spare() <= spare_requests) break;
    submit({.operation = Operation::probe}, command, {}).owner = Owner::nobody;
  }
  return true;
}

bool Session::shares_pool_with(const Intent& intent) {
  const Lock held(lock_);
  return reports_.pairs() != nullptr && is_current(*intent.members) &&
         reports_.pairs()->sender().shares_pool_with(intent.members->table.peer_of(intent.peer));
}

std::shared_ptr<NeighbourPool> Session::pool_of(const Intent& intent) {
  const Lock held(lock_);
  return reports_.neighbour_pools().find(intent.members->table.peer_of(intent.peer));
}

void Session::wake_neighbour(const Intent& intent) {
  const Lock held(lock_);
  if (reports_.pairs() != nullptr && is_current(*intent.members))
    reports_.pairs()->sender().wake(intent.members->table.peer_of(intent.peer));
}

}  // namespace orrery::rank
