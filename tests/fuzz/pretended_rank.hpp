// One real RankEngine, behind a host that checks all that the engine asks of it.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/rank_engine.hpp"

namespace orrery::fuzz {

/// A pair's memory. Its size is exact, so that the sanitizer sees an access past its end.
class PairFile {
 public:
  explicit PairFile(std::uint32_t capacity)
      : bytes_(static_cast<std::byte*>(
                   ::operator new(wire::PairMemory::bytes_for(capacity), alignment)),
               wire::PairMemory::bytes_for(capacity)),
        capacity_(capacity) {
    std::memset(bytes_.data(), 0, bytes_.size());
  }
  PairFile(const PairFile&) = delete;
  PairFile& operator=(const PairFile&) = delete;
  ~PairFile() { ::operator delete(bytes_.data(), alignment); }

  ByteSpan bytes() { return bytes_; }
  wire::PairMemory memory() { return {bytes_.data(), capacity_}; }

 private:
  static constexpr std::align_val_t alignment{alignof(wire::PairHeader)};

  ByteSpan bytes_;
  std::uint32_t capacity_;
};

/// Aborts if the engine touches a byte outside the buffers of unfinished requests, or completes a
/// request twice. A buffer is freed when its request completes.
class PretendedRank final : core::RankHost, core::PairOpener {
 public:
  using Record = std::vector<std::byte>;

  struct Request {
    bool sends = false;
    wire::PeerId peer;
    Record buffer;
    std::optional<wire::CompletionReport> completion;
    bool intact = false;  ///< Whether the buffer then held the bytes that the completion names.
  };
  struct HandedRing {
    std::shared_ptr<PairFile> file;
    PretendedRank* peer;
  };

  explicit PretendedRank(wire::PeerId self);

  /// The message's immediate data is the request's number, which also determines its bytes.
  wire::RequestId send(wire::PeerId peer, std::uint64_t length, bool synchronous = false);
  wire::RequestId receive(wire::PeerId source, std::uint64_t length);
  /// Gives the engine its reports, and polls it once.
  void poll();

  const wire::PeerId id;
  std::deque<Request> requests;  ///< By number. None is used twice.
  std::deque<Record> commands;
  std::deque<Record> reports;
  std::deque<HandedRing> handed_rings;  ///< One for each PairReport that grants a ring.
  wire::RankStatus status{.thread = 1};
  wire::Usage usage{};
  /// Is called whenever the engine calls out, as another process may run at any time.
  std::function<void()> meanwhile = [] {};
  core::RankEngine engine;

 private:
  class Link;

  /// The part of an unfinished request's buffer that lies there, if there is one.
  std::optional<ByteSpan> find(wire::Extent memory, bool of_send);
  wire::Extent begin(bool sends, wire::PeerId peer, std::uint64_t length);

  void complete(const wire::CompletionReport& report) override;
  void announce(const wire::PeerReport&) override {}
  void submit(ByteView command) override { commands.emplace_back(command.begin(), command.end()); }
  void forward(const wire::SendCommand& command) override { submit(bytes_of(command)); }
  std::optional<ByteView> readable(wire::Extent memory) override;
  std::optional<ByteSpan> writable(wire::Extent memory) override;
  [[nodiscard]] bool is_rank(wire::PeerId) const override { return true; }
  [[nodiscard]] Instant coarse_now() const override { return {}; }
  std::unique_ptr<core::PairLink> open(const wire::PairReport& report) override;
};

}  // namespace orrery::fuzz
