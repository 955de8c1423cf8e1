// How the members of a communicator agree on a new window.
#include <unistd.h>

#include <algorithm>

#include "mpi/osc/module.hpp"

namespace orrery::mpi::osc {
namespace {

/// What a member tells the others.
struct Card {
  Address address;
  WindowNumber window = 0;
  std::size_t size = 0;
  int unit = 0;
  int error = MPI_SUCCESS;
  std::size_t span = 0;  ///< What it takes up of a shared window.
  bool wants_own_pages = false;
};

Card prepare(Service* service, Module& module, Wish& wish) {
  Card card{.size = wish.size,
            .unit = wish.unit,
            .span = wish.size,
            .wants_own_pages = wish.wants_own_pages};
  if (service == nullptr) return {.error = MPI_ERR_OTHER};
  if (wish.flavor == MPI_WIN_FLAVOR_ALLOCATE) {
    module.memory = Mapping::of_own_memory(wish.size);
    if (!module.memory) return {.error = MPI_ERR_NO_MEM};
    wish.base = module.memory->start();
  }
  if (wish.wants_own_pages) {
    const auto page = static_cast<std::size_t>(::getpagesize());
    card.span = (wish.size + page - 1) / page * page;
  }
  const Service::Lock held = service->lock();
  card.address = service->exchange().address();
  card.window = service->new_number();
  return card;
}

int gather_cards(MPI_Comm comm, const Card& own, std::vector<Card>& cards) {
  cards.resize(ompi_comm_size(comm));
  const int error =
      comm->c_coll->coll_allgather(&own, sizeof(own), MPI_BYTE, cards.data(), sizeof(own), MPI_BYTE,
                                   comm, comm->c_coll->coll_allgather_module);
  if (error != MPI_SUCCESS) return error;
  return std::ranges::max(cards, {}, &Card::error).error;
}

/// Returns the worst of the members' errors, once all have come this far.
int agree(MPI_Comm comm, int own_error) {
  int worst = MPI_SUCCESS;
  const int error = comm->c_coll->coll_allreduce(&own_error, &worst, 1, MPI_INT, MPI_MAX, comm,
                                                 comm->c_coll->coll_allreduce_module);
  return error != MPI_SUCCESS ? error : worst;
}

int share_memory(MPI_Comm comm, const std::vector<Card>& cards, Module& module) {
  std::size_t length = 0;
  for (const Card& card : cards) length += card.span;
  const bool makes_file = ompi_comm_rank(comm) == 0;
  FileName name = makes_file ? make_shared_file(length) : FileName{};
  int error = comm->c_coll->coll_bcast(name.data(), name.size(), MPI_BYTE, 0, comm,
                                       comm->c_coll->coll_bcast_module);
  if (error == MPI_SUCCESS) {
    module.memory = Mapping::of_file(name, length);
    error = agree(comm, module.memory ? MPI_SUCCESS : MPI_ERR_NO_MEM);
  }
  if (makes_file) ::unlink(name.data());
  if (error != MPI_SUCCESS) return error;
  for (char* start = module.memory->start(); const Card& card : cards) {
    module.shared_parts.push_back(
        {card.wants_own_pages && card.size == 0 ? nullptr : start, card.size, card.unit});
    start += card.span;
  }
  return MPI_SUCCESS;
}

int open_window(Service& service, const std::vector<Card>& cards, int own_rank, const Wish& wish,
                Module& module) {
  std::vector<Address> addresses(cards.size());
  std::ranges::transform(cards, addresses.begin(), &Card::address);
  const Service::Lock held = service.lock();
  const auto peers = service.exchange().meet(addresses);
  if (!peers) {
    opal_output(0, "orrery: cannot make a window: %s", peers.error().message().c_str());
    return MPI_ERR_OTHER;
  }
  std::vector<Member> members;
  members.reserve(cards.size());
  for (const Card& card : cards) {
    members.push_back({(*peers)[members.size()], card.window, card.size, card.unit});
  }
  module.window.emplace(service, Roster(service.exchange(), std::move(members), own_rank),
                        wish.base, wish.flavor);
  return MPI_SUCCESS;
}

}  // namespace

tl::expected<std::unique_ptr<Module>, int> create_module(Service* service, MPI_Comm comm,
                                                         Wish& wish) {
  auto module = std::make_unique<Module>();
  const int own_rank = ompi_comm_rank(comm);
  std::vector<Card> cards;
  if (const int error = gather_cards(comm, prepare(service, *module, wish), cards)) {
    return tl::unexpected(error);
  }
  if (wish.flavor == MPI_WIN_FLAVOR_SHARED) {
    if (const int error = share_memory(comm, cards, *module)) return tl::unexpected(error);
    wish.base = module->shared_parts[own_rank].start;
  }
  // Nobody sends a record before all have the window.
  if (const int error = agree(comm, open_window(*service, cards, own_rank, wish, *module))) {
    if (module->window) module->window->close(false);
    return tl::unexpected(error);
  }
  return module;
}

}  // namespace orrery::mpi::osc
