#include "rank/memory/pair_mappings.hpp"

#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "ipc/channel.hpp"
#include "ipc/local_socket.hpp"

namespace orrery::rank {
namespace {

/// Where a channel has the word that the kernel marks at its rank's death.
constexpr std::size_t death_offset = offsetof(ipc::Channel, rank_death) + offsetof(ipc::Fuse, word);

static_assert(offsetof(ipc::Channel, is_waiting) < death_offset &&
              offsetof(ipc::Channel, tests_until) < death_offset);

class Outgoing final : public core::PairMemory {
 public:
  /// Of the receiver's channel, it maps only the front, and only for reading.
  static std::unique_ptr<Outgoing> map(const Descriptor& ring_file, const Descriptor& channel) {
    auto ring = Mapping::of_shared_memory(ring_file);
    if (!ring) return nullptr;
    const std::size_t length = round_up(death_offset + sizeof(std::uint32_t), ::getpagesize());
    void* start = ::mmap(nullptr, length, PROT_READ, MAP_SHARED, channel.get(), 0);
    if (start == MAP_FAILED) return nullptr;
    return std::make_unique<Outgoing>(std::move(*ring),
                                      Mapping({static_cast<std::byte*>(start), length}));
  }

  Outgoing(Mapping ring, Mapping front)
      : ring_(std::move(ring)),
        front_(std::move(front)),
        death_(
            *reinterpret_cast<const std::atomic<std::uint32_t>*>(&front_.bytes()[death_offset])) {
    keep_private(ring_.bytes());
    keep_private(front_.bytes());
  }

  [[nodiscard]] std::byte* start() const override { return ring_.bytes().data(); }
  /// The word holds a thread's id from when the receiver's watchdog runs, until the kernel marks
  /// it.
  [[nodiscard]] bool peer_is_alive() const override {
    return (death_.load(std::memory_order_relaxed) & FUTEX_TID_MASK) != 0;
  }
  [[nodiscard]] bool peer_is_attentive() const override {
    return reinterpret_cast<const ipc::Channel*>(front_.bytes().data())->has_waiter();
  }

 private:
  Mapping ring_;
  Mapping front_;
  const std::atomic<std::uint32_t>& death_;
};

}  // namespace

void keep_private(ByteSpan bytes) {
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP})
    ::madvise(bytes.data(), bytes.size(), advice);
}

/// The call is raw because ThreadSanitizer takes `mmap` for a write, which would race with polls.
bool map_over(ByteSpan bytes, const Descriptor& file, bool may_write) {
  const int kind = file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS;
  return ::syscall(SYS_mmap, bytes.data(), bytes.size(), PROT_READ | (may_write ? PROT_WRITE : 0),
                   kind | MAP_FIXED, file.get(), 0L) != -1;
}

/// Packets of rings that the agent could give to only one end lie in front of the right one.
std::vector<Descriptor> receive_files(const Descriptor& socket, std::uint64_t serial) {
  pollfd waiting{socket.get(), POLLIN};
  while (TEMP_FAILURE_RETRY(::poll(&waiting, 1, 0)) > 0) {
    wire::PairPacket packet;
    auto files = ipc::receive_packet(socket, writable_bytes_of(packet));
    if (!files) break;
    if (packet.serial == serial) return std::move(*files);
  }
  return {};
}

class PairMappings::Incoming final : public core::PairMemory {
 public:
  explicit Incoming(Place& place) : place_(place) { place_.is_used = true; }
  Incoming(const Incoming&) = delete;
  Incoming& operator=(const Incoming&) = delete;
  ~Incoming() override {
    map_over(place_.mapping.bytes(), {}, false);
    place_.is_used = false;
  }

  [[nodiscard]] std::byte* start() const override { return place_.mapping.bytes().data(); }

 private:
  Place& place_;
};

std::unique_ptr<core::PairMemory> PairMappings::map(const Descriptor& socket,
                                                    const wire::PairNotice& notice) {
  const std::vector<Descriptor> files = receive_files(socket, notice.number);
  if (files.size() != 2) return nullptr;
  if (notice.is_for_sender()) return Outgoing::map(files[0], files[1]);
  auto memory = map_incoming(files[0], wire::PairRing::bytes_for(notice.capacity));
  if (memory && pools_.add(notice.peer, notice.incarnation, files[1]))
    wire::PairRing(memory->start(), notice.capacity).header().reads_pool = 1;
  return memory;
}

std::unique_ptr<core::PairMemory> PairMappings::map_incoming(const Descriptor& file,
                                                             std::size_t length) {
  auto place = std::ranges::find_if(places_, [&](const Place& each) {
    return !each.is_used && each.mapping.bytes().size() == length;
  });
  if (place == places_.end()) {
    auto mapping = Mapping::reserve_for(file);
    if (!mapping) return nullptr;
    places_.push_back({std::move(*mapping)});
    place = std::prev(places_.end());
  }
  auto incoming = std::make_unique<Incoming>(*place);
  if (!map_over(place->mapping.bytes(), file, true)) return nullptr;
  keep_private(place->mapping.bytes());
  return incoming;
}

}  // namespace orrery::rank
