// The order in which a session takes its agent's reports.
//
// It is the ring's order, except while the progress thread copies a payload without the session's
// lock. That may take as long as a page takes to come in, so other threads go on taking reports.
// Those that must not overtake the payload are held, and come first once it is in place.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "ipc/ring.hpp"
#include "rank/session/holdback.hpp"

namespace orrery::rank {

inline bool is_completion(ByteView record) {
  return static_cast<wire::ReportKind>(record.front()) == wire::ReportKind::completion;
}

/// It is used under the session's lock.
class ReportReader {
 public:
  explicit ReportReader(ipc::Ring& ring) : ring_(&ring), reader_(ring) {}

  /// The next report, or nothing. It stays where it is until the next call of any function here.
  ByteView next() { return !holdback_ && resumed_.empty() ? reader_.read() : next_unusual(); }
  [[nodiscard]] bool ready() const { return reader_.ready() || !resumed_.empty(); }
  /// A word that is not 0 once `ready` holds. Any thread may poll it, without the lock.
  [[nodiscard]] std::uint32_t* word_to_poll() const;
  /// Gives the agent back the room of all that has been read. Returns how much that was.
  std::uint64_t release();
  [[nodiscard]] std::uint64_t unreleased_bytes() const { return reader_.position() - released_; }
  /// For looking at what is yet to be read.
  [[nodiscard]] const ipc::RingReader& ring_reader() const { return reader_; }

  void begin_placing(const wire::CompletionReport& report) { holdback_.emplace(report); }
  void end_placing();
  /// For an agent that is lost. What is held is dropped, as if it had never been written.
  void drop_held();
  /// For its successor, whose ring is at the same address.
  void start_over();

 private:
  using Records = std::list<std::vector<std::byte>>;

  ByteView next_unusual();
  bool must_wait(ByteView record);

  ipc::Ring* ring_;
  ipc::RingReader reader_;
  std::uint64_t released_ = 0;
  std::optional<Holdback> holdback_;  ///< While a payload is being placed.
  Records held_;
  Records resumed_;               ///< These were held, and come before the ring's.
  std::vector<std::byte> taken_;  ///< The last of those.
};

}  // namespace orrery::rank
