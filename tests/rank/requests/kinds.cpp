#include "rank/requests/kinds.hpp"

namespace orrery::conformance {
namespace {

constexpr Tag tag{1};
constexpr Operator either{Element::uint64, Reduction::bitwise_or};

/// One member's block is the whole buffer, and the other's is empty.
std::array<Part, 2> all_for(Rank member, const Side& side) {
  std::array<Part, 2> parts{Part{}, Part{side.bytes.size(), 0}};
  parts.at(member.value) = {0, side.bytes.size()};
  return parts;
}

std::span<std::byte> bytes_if(bool wanted, const Side& side) {
  return wanted ? side.bytes : std::span<std::byte>{};
}

Request message(Side& side) {
  return side.is_source ? side.group.send(side.other(), tag, side.bytes)
                        : side.group.receive(side.other(), tag, side.bytes);
}

Request synchronous_message(Side& side) {
  return side.is_source ? side.group.send_synchronous(side.other(), tag, side.bytes)
                        : side.group.receive(side.other(), any_tag, side.bytes);
}

Request strided_message(Side& side) {
  return side.is_source
             ? send_strided(side.group, side.other(), tag, side.bytes, side.layout.value())
             : receive_strided(side.group, side.other(), tag, side.bytes, side.layout.value());
}

void make_layout(Side& side) {
  const std::size_t half = side.bytes.size() / 2;
  side.layout = must(Layout::listed(std::array{Block{half, half}, Block{0, half}}));
}

void claim_message(Side& side) {
  if (side.is_source) {
    side.claimed_send = message(side);
  } else {
    side.claim = must(side.group.claim(side.other(), tag, forever));
  }
}

Request claimed_message(Side& side) {
  return side.is_source ? std::move(side.claimed_send) : std::move(side.claim).receive(side.bytes);
}

Request probe(Side& side) {
  return side.is_source ? side.group.send(side.other(), tag, {})
                        : side.group.start_probe(side.other(), tag);
}

Request access(Side& side) {
  return side.is_source ? side.group.write(side.others_bytes, side.bytes)
                        : side.group.read(side.others_bytes, side.bytes);
}

Request strided_access(Side& side) {
  const Layout& layout = side.layout.value();
  return side.is_source ? write_strided(side.group, side.others_bytes, layout, side.bytes, layout)
                        : read_strided(side.group, side.others_bytes, layout, side.bytes, layout);
}

/// The items need no memory here, as the heap may be empty.
template <typename Item>
std::span<const Item> items_of(const Side& side) {
  constexpr std::size_t item_bytes = 512;
  static std::array<Item, longest_buffer / item_bytes> items;
  const std::span used = std::span{items}.first(side.bytes.size() / item_bytes);
  for (Remote place = side.others_bytes; Item & item : used) {
    item = {place, side.bytes.subspan(place.offset, item_bytes)};
    place.offset += item_bytes;
  }
  return used;
}

Request list(Side& side) {
  return side.is_source ? write_many(side.group, items_of<WriteItem>(side))
                        : read_many(side.group, items_of<ReadItem>(side));
}

Request atomic(Side& side) {
  return side.is_source ? side.group.fetch_add(side.others_bytes, 1)
                        : side.group.load(side.others_bytes);
}

Request barrier(Side& side) {
  return side.group.start_barrier();
}

Request broadcast(Side& side) {
  return side.group.start_broadcast(source, side.bytes);
}

Request reduce(Side& side) {
  return side.group.start_reduce(target, side.bytes, side.bytes, either);
}

Request allreduce(Side& side) {
  return side.group.start_allreduce(side.bytes, side.bytes, either);
}

Request reduce_scatter(Side& side) {
  return side.group.start_reduce_scatter({side.bytes, all_for(target, side)},
                                         bytes_if(!side.is_source, side), either);
}

Request scan(Side& side) {
  return side.group.start_scan(side.bytes, side.bytes, either);
}

Request exclusive_scan(Side& side) {
  return side.group.start_exclusive_scan(side.bytes, side.bytes, either);
}

Request gather(Side& side) {
  return side.group.start_gather(target, bytes_if(side.is_source, side),
                                 {side.bytes, all_for(source, side)});
}

Request scatter(Side& side) {
  return side.group.start_scatter(source, {side.bytes, all_for(target, side)},
                                  bytes_if(!side.is_source, side));
}

Request allgather(Side& side) {
  return side.group.start_allgather(bytes_if(side.is_source, side),
                                    {side.bytes, all_for(source, side)});
}

Request alltoall(Side& side) {
  const std::array<Part, 2> all = all_for(side.other(), side);
  const std::array<Part, 2> none{};
  return side.group.start_alltoall({bytes_if(side.is_source, side), side.is_source ? all : none},
                                   {bytes_if(!side.is_source, side), side.is_source ? none : all});
}

Request sparse_exchange(Side& side) {
  const Parcel parcel{side.other(), side.bytes};
  return side.group.start_sparse_exchange({&parcel, side.is_source ? 1U : 0U}, side.parcels);
}

using Family = Kind::Family;

constexpr std::array kinds{
    Kind{"message", Family::message, message},
    Kind{"synchronous message", Family::message, synchronous_message},
    Kind{"strided message", Family::message, strided_message, true, make_layout},
    Kind{"claimed message", Family::message, claimed_message, true, claim_message},
    Kind{"probe", Family::message, probe, false},
    Kind{"barrier", Family::collective, barrier, false},
    Kind{"broadcast", Family::collective, broadcast},
    Kind{"reduce", Family::collective, reduce},
    Kind{"allreduce", Family::collective, allreduce},
    Kind{"reduce-scatter", Family::collective, reduce_scatter},
    Kind{"scan", Family::collective, scan},
    Kind{"exclusive scan", Family::collective, exclusive_scan},
    Kind{"gather", Family::collective, gather},
    Kind{"scatter", Family::collective, scatter},
    Kind{"allgather", Family::collective, allgather},
    Kind{"alltoall", Family::collective, alltoall},
    Kind{"sparse exchange", Family::collective, sparse_exchange},
    Kind{"access", Family::access, access},
    Kind{"strided access", Family::access, strided_access, true, make_layout},
    Kind{"list", Family::access, list},
    Kind{"atomic", Family::access, atomic, false},
};

}  // namespace

std::span<const Kind> all_kinds() {
  return kinds;
}

}  // namespace orrery::conformance
