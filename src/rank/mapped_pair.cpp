#include "rank/mapped_pair.hpp"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <cerrno>

#include "rank/page_check.hpp"
#include "transport/local/local_socket.hpp"
#include "wire/attach.hpp"

namespace orrery::rank {
namespace {

/// The other rank of the pair.
struct Peer {
  Mapping status;
  Descriptor doorbell;
};

class MappedPair : public core::PairLink {
 public:
  MappedPair(wire::PairMemory memory, Peer peer)
      : PairLink(memory, *reinterpret_cast<const wire::RankStatus*>(peer.status.bytes().data())),
        peer_(std::move(peer)) {}

  bool can_read_peer() final {
    std::uint64_t nonce = 0;
    const wire::Extent into{reinterpret_cast<std::uintptr_t>(&nonce), sizeof(nonce)};
    return read_peer(peer_status().nonce_address, into) == Cause::none &&
           nonce == peer_status().nonce;
  }

  /// It names the peer's progress thread, whose end is what tells of the peer's death.
  Cause read_peer(std::uint64_t from, wire::Extent into) final {
    const iovec here{reinterpret_cast<void*>(into.address), into.length};
    const iovec there{reinterpret_cast<void*>(from), into.length};
    const auto thread = static_cast<pid_t>(peer_status().live_thread());
    const ssize_t count = ::process_vm_readv(thread, &here, 1, &there, 1, 0);
    if (count == static_cast<ssize_t>(into.length)) return Cause::none;
    if (count < 0 && errno != EFAULT && errno != ESRCH) return Cause::system;
    return is_usable({static_cast<const std::byte*>(here.iov_base), into.length}, Use::write)
               ? Cause::message_withdrawn
               : Cause::bad_buffer;
  }

 private:
  void ring_doorbell() final { ::eventfd_write(peer_.doorbell.get(), 1); }

  Peer peer_;
};

class SendingPair final : public MappedPair {
 public:
  SendingPair(Mapping mapping, std::size_t capacity, Peer peer)
      : MappedPair({mapping.bytes().data(), capacity}, std::move(peer)),
        mapping_(std::move(mapping)) {
    ::madvise(mapping_.bytes().data(), mapping_.bytes().size(), MADV_DONTFORK);
  }

  void watch(std::uint32_t&) override {}

 private:
  Mapping mapping_;
};

class ReceivingPair final : public MappedPair {
 public:
  ReceivingPair(IncomingRings& rings, std::size_t place, std::size_t capacity, Peer peer)
      : MappedPair({rings.memory_at(place), capacity}, std::move(peer)),
        rings_(rings),
        place_(place) {}
  ReceivingPair(const ReceivingPair&) = delete;
  ReceivingPair& operator=(const ReceivingPair&) = delete;
  ~ReceivingPair() override { rings_.close(place_); }

  void watch(std::uint32_t& word) override { rings_.watch(place_, word); }

 private:
  IncomingRings& rings_;
  const std::size_t place_;
};

}  // namespace

std::unique_ptr<core::PairLink> map_pair(const Descriptor& socket, const wire::PairReport& report,
                                         IncomingRings& incoming) {
  using Packet = wire::PairDescriptors;
  Packet packet;
  auto files = transport::receive_packet(socket, writable_bytes_of(packet));
  if (!files || files->size() != Packet::count) return nullptr;
  auto status = Mapping::of_shared_memory_to_read((*files)[Packet::status]);
  if (!status) return nullptr;
  Peer peer{std::move(*status), std::move((*files)[Packet::doorbell])};

  const Descriptor& memory = (*files)[Packet::memory];
  if (report.sends != 0) {
    auto mapping = Mapping::of_shared_memory(memory);
    if (!mapping) return nullptr;
    return std::make_unique<SendingPair>(std::move(*mapping), report.capacity, std::move(peer));
  }
  const auto place = incoming.open(memory, wire::PairMemory::bytes_for(report.capacity));
  if (!place) return nullptr;
  return std::make_unique<ReceivingPair>(incoming, *place, report.capacity, std::move(peer));
}

}  // namespace orrery::rank
