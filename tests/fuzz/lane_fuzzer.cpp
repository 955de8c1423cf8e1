// Bulk connections from a holder of the secret, with and without checksums.
#include <map>

#include "fuzz/input.hpp"
#include "fuzz/pretended_memory.hpp"
#include "net/bulk/bulk_lanes.hpp"
#include "os/socket.hpp"
#include "os/socket_pair.hpp"

namespace orrery::fuzz {
namespace {

constexpr wire::MachineId peer{1};
constexpr std::uint32_t seed = 0;
constexpr std::size_t slice_count = 6;
constexpr std::byte filling{0xab};

/// Half are in the arena, and each has untouched memory on both sides.
wire::Extent target_of(std::size_t slice) {
  const std::uint64_t base = slice % 2 == 0 ? 0 : PretendedMemory::arena_address;
  return {base + page_bytes * (2 * slice + 1), 1 + 800 * slice};
}

template <Plain Head>
void append(std::vector<std::byte>& bytes, const Head& head) {
  bytes.insert(bytes.end(), bytes_of(head).begin(), bytes_of(head).end());
}

wire::SourceState source_state(Input& input) {
  using enum wire::SourceState;
  return input.one_in(8) ? input.among({unreadable, exiting}) : intact;
}

/// The checksums are right for whatever is said, until the caller spoils the bytes.
std::vector<std::byte> forge_slice(Input& input, std::size_t slice) {
  wire::SliceHeader header{{slice}, static_cast<std::uint32_t>(target_of(slice).length)};
  input.spoil(writable_bytes_of(header), 8);
  const std::vector body(std::min<std::size_t>(header.length, 2 * page_bytes), filling);
  wire::SliceTrailer trailer{.source = source_state(input),
                             .sum = checksum(body, static_cast<std::uint32_t>(header.slice.value))};
  input.spoil(writable_bytes_of(trailer.source));
  std::vector<std::byte> bytes;
  append(bytes, wire::Sealed<wire::SliceHeader>::of(header, seed));
  bytes.insert(bytes.end(), body.begin(), body.end());
  append(bytes, wire::Sealed<wire::SliceTrailer>::of(trailer, seed));
  return bytes;
}

/// A third of the slices are of writes, some in the arena and some not.
bool is_guarded(std::size_t slice) {
  return slice % 3 == 2;
}

using Outcomes = std::map<std::uint64_t, Cause>;

void check_memory(const ipc::RankMemory& memory, bool checked, const Outcomes& landed) {
  static std::array<std::byte, 2 * PretendedMemory::bytes> all;
  require(
      memory.read(0, ByteSpan{all}.first(PretendedMemory::bytes)) &&
          memory.read(PretendedMemory::arena_address, ByteSpan{all}.last(PretendedMemory::bytes)),
      "the memory can be read");
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const ByteSpan target =
        ByteSpan{all}.subspan(target_of(slice).address, target_of(slice).length);
    const auto is_all = [&](std::byte byte) {
      return std::ranges::count(target, byte) == std::ssize(target);
    };
    if (landed.contains(slice) && landed.at(slice) == Cause::none) {
      require(!checked || is_all(filling), "a slice that succeeds has no damaged byte");
    } else {
      require(!is_guarded(slice) || is_all(std::byte{0}), "a write that fails stores nothing");
    }
    std::memset(target.data(), 0, target.size());
  }
  static const decltype(all) zeroes{};
  require(std::memcmp(all.data(), zeroes.data(), all.size()) == 0, "only targets are written");
}

}  // namespace

void run(Input input) {
  const bool checked = input.one_in(2);
  const ipc::RankMemory memory = PretendedMemory{}.open();
  // The only core is the control thread's, so all turns are taken on this thread.
  ipc::Cores cores(wire::CoreLayout::spare, ipc::CoreSet(1));
  net::BulkLanes bulk_lanes(cores, {}, checked);
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const core::SliceJob job{.slice = {slice},
                             .memory = target_of(slice),
                             .registered = input.one_in(2),
                             .guarded = is_guarded(slice)};
    bulk_lanes.board().expect(peer, {job, &memory});
  }
  test::SocketPair sockets;
  bulk_lanes.accepted(peer, std::move(sockets.near), seed);

  for (int round = 0; round < 12 && !input.empty(); ++round) {
    const std::size_t slice = input.below(slice_count + 1);
    auto bytes = forge_slice(input, slice);
    input.spoil(bytes);
    const std::size_t split = std::min(bytes.size(), input.below(40));
    for (const ByteView part : {ByteView{bytes}.first(split), ByteView{bytes}.subspan(split)}) {
      os::send_some(sockets.far, part);
      bulk_lanes.workers().dispatch();
      while (bulk_lanes.workers().has_backlog()) bulk_lanes.workers().work_here(128 * kibibyte);
    }
  }

  std::vector<net::Event> events;
  bulk_lanes.board().take_events(events);
  Outcomes landed;
  for (const net::Event& event : events) {
    require(event.kind != net::Event::Kind::landed ||
                (event.number < slice_count && landed.emplace(event.number, event.cause).second),
            "only an expected slice lands, and only once");
  }
  check_memory(memory, checked, landed);
}

}  // namespace orrery::fuzz
