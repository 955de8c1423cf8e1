// How the members of a communicator agree on a new window.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "mpi/osc/conference.hpp"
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
  std::optional<Key> key;
  FileHandle beacon;
  std::size_t header = 0;  ///< Its offset in the beacon, if there is one.
  FileHandle file;         ///< Of an allocated part.
};

/// An allocated part moves into a file. Private memory came first, as that is refused if the size
/// is hopeless.
Descriptor offer_file(Module& module, Wish& wish) {
  Descriptor file = create_shared_memory("orrery-window", wish.size).value_or(Descriptor());
  auto mapping = Mapping::of_open_file(file, wish.size);
  if (!mapping) return {};
  module.memory = std::move(mapping);
  wish.base = module.memory->start();
  return file;
}

/// The members that are on this machine, by their places.
std::vector<int> local_members(const Conference& conference) {
  std::vector<int> ranks;
  for (int rank = 0; rank < std::ssize(conference.members()); ++rank) {
    if (rank == conference.own_rank() || conference.is_local(rank)) ranks.push_back(rank);
  }
  return ranks;
}

/// `file` must stay open until all members have the window.
Card prepare(Service* service, const Conference& conference, Module& module, Wish& wish,
             Descriptor& file) {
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
  if (wish.wants_own_pages) card.span = round_up(wish.size, ::getpagesize());
  std::optional<Beacon>& beacon = service->beacon();
  if (beacon && wish.flavor == MPI_WIN_FLAVOR_ALLOCATE) file = offer_file(module, wish);
  card.file = FileHandle::of(file);
  const Service::Lock held = service->lock();
  card.address = service->exchange().address();
  card.window = service->new_number();
  if (beacon) {
    card.beacon = beacon->handle();
    card.header = module.header = beacon->add_header(local_members(conference).size(), card.window);
  }
  // A dynamic window has no base, and a shared one has none yet.
  if (wish.base != nullptr) module.region = service->exchange().expose({wish.base, wish.size});
  if (module.region) card.key = module.region->key();
  return card;
}

int gather_cards(const Conference& conference, const Card& own, std::vector<Card>& cards) {
  cards.resize(conference.members().size());
  if (const int error = conference.gather(std::span(&own, 1), std::span(cards))) return error;
  return std::ranges::max(cards, {}, &Card::error).error;
}

/// Gives every member the file that rank 0 makes. A name would outlive a job that dies meanwhile,
/// so the file has one only if some member may not open rank 0's descriptor, and only until all
/// have.
int share_file(const Conference& conference, std::size_t length, int error, bool by_name,
               Descriptor& file) {
  struct {
    FileHandle handle;
    FileName name{};
  } way;
  if (error == MPI_SUCCESS && conference.own_rank() == 0) {
    file = make_shared_file(length, by_name ? &way.name : nullptr);
    way.handle = FileHandle::of(file);
  }
  const int failure = conference.broadcast(std::as_writable_bytes(std::span(&way, 1)));
  if (error == MPI_SUCCESS) error = failure;
  if (error == MPI_SUCCESS && conference.own_rank() != 0)
    file = by_name ? Descriptor(::open(way.name.data(), O_RDWR | O_CLOEXEC)) : way.handle.open();
  error = conference.agree(error == MPI_SUCCESS && !file ? MPI_ERR_NO_MEM : error);
  if (way.name[0] != 0) ::unlink(way.name.data());
  return error;
}

int share_memory(const Conference& conference, const std::vector<Card>& cards, int error,
                 Module& module) {
  std::size_t length = 0;
  std::size_t own_start = 0;
  const Card& own = cards[conference.own_rank()];
  for (const Card& card : cards) {
    if (&card == &own) own_start = length;
    length += card.span;
  }
  Descriptor file;
  const int outcome = share_file(conference, length, error, false, file);
  // Every member takes each step in any case, as they may differ on an outcome after a loss.
  const bool needs_name = error == MPI_SUCCESS && outcome == MPI_ERR_NO_MEM;
  Descriptor named;
  const int second =
      share_file(conference, length, needs_name ? error : MPI_ERR_NO_MEM, true, named);
  if (needs_name) file = std::move(named);
  error = needs_name ? second : outcome;
  if (error == MPI_SUCCESS) {
    module.memory = Mapping::of_file(file, length, own_start, own.span);
    if (!module.memory) error = MPI_ERR_NO_MEM;
  }
  error = conference.agree(error);
  if (error != MPI_SUCCESS) return error;
  for (char* start = module.memory->start(); const Card& card : cards) {
    module.shared_parts.push_back(
        {card.wants_own_pages && card.size == 0 ? nullptr : start, card.size, card.unit});
    start += card.span;
  }
  return MPI_SUCCESS;
}

Neighbours meet_neighbours(Service& service, const std::vector<Card>& cards,
                           const Conference& conference, const Wish& wish, const Module& module) {
  const int own = conference.own_rank();
  if (cards[own].header == 0) return {};
  const std::vector<int> ranks = local_members(conference);
  const bool is_mappable = cards[own].file || !module.shared_parts.empty();
  Neighbours neighbours(static_cast<int>(cards.size()));
  const Beacon& own_beacon = *service.beacon();
  neighbours.add({own, static_cast<int>(std::ranges::find(ranks, own) - ranks.begin()),
                  cards[own].window, own_beacon, own_beacon.header_at(cards[own].header),
                  is_mappable ? static_cast<char*>(wish.base) : nullptr});
  for (int place = 0; place < std::ssize(ranks); ++place) {
    const int rank = ranks[place];
    const Card& card = cards[rank];
    if (rank == own || card.header == 0) continue;
    const Beacon* beacon = service.find_beacon(conference.members()[rank], card.beacon);
    if (beacon == nullptr || beacon->header_at(card.header).places != ranks.size()) continue;
    auto mapping = card.file ? Mapping::of_open_file(card.file.open(), card.size) : std::nullopt;
    void* base = module.shared_parts.empty() ? nullptr : module.shared_parts[rank].start;
    neighbours.add({rank, place, card.window, *beacon, beacon->header_at(card.header),
                    mapping ? mapping->start() : static_cast<char*>(base), std::move(mapping)});
  }
  return neighbours;
}

int open_window(Service& service, const std::vector<Card>& cards, const Conference& conference,
                const Wish& wish, Module& module) {
  std::vector<Address> addresses(cards.size());
  std::ranges::transform(cards, addresses.begin(), &Card::address);
  Neighbours neighbours = meet_neighbours(service, cards, conference, wish, module);
  const Service::Lock held = service.lock();
  const auto peers = service.exchange().meet(addresses);
  if (!peers) {
    opal_output(0, "orrery: cannot make a window: %s", peers.error().message().c_str());
    return MPI_ERR_OTHER;
  }
  std::vector<Member> members;
  members.reserve(cards.size());
  for (const Card& card : cards) {
    const Peer peer = (*peers)[members.size()];
    service.recognize(peer, conference.members()[members.size()]);
    members.push_back({peer, card.window, card.size, card.unit, card.key});
  }
  module.window.emplace(
      service,
      Roster(service.exchange(), std::move(members), conference.own_rank(), std::move(neighbours)),
      module.region, wish.base, wish.flavor);
  return MPI_SUCCESS;
}

}  // namespace

tl::expected<std::unique_ptr<Module>, int> create_module(Service* service, Lookout* lookout,
                                                         MPI_Comm comm, Wish& wish) {
  auto module = std::make_unique<Module>();
  const Conference conference(service, lookout, comm, wish.made_at);
  if (const int error = conference.enter()) return tl::unexpected(error);
  std::vector<Card> cards;
  Descriptor file;
  int error = gather_cards(conference, prepare(service, conference, *module, wish, file), cards);
  if (wish.flavor == MPI_WIN_FLAVOR_SHARED) {
    error = share_memory(conference, cards, error, *module);
    if (error == MPI_SUCCESS) wish.base = module->shared_parts[conference.own_rank()].start;
  }
  // The exchange's losses are final, so it must not meet a member that the agent still misses.
  if (error == MPI_SUCCESS) error = conference.await_returns();
  if (error == MPI_SUCCESS) error = open_window(*service, cards, conference, wish, *module);
  // Nobody sends a record before all have the window.
  error = conference.agree(error);
  if (error != MPI_SUCCESS) {
    if (module->window) module->window->close(false);
    return tl::unexpected(error);
  }
  module->window->use_rings();
  return module;
}

}  // namespace orrery::mpi::osc
