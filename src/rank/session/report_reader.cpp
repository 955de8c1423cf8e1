#include "rank/session/report_reader.hpp"

#include "rank/api/errors.hpp"

namespace orrery::rank {

std::uint32_t* ReportReader::word_to_poll() const {
  static std::uint32_t always_ready = 1;
  return resumed_.empty() ? &ring_->word_at(reader_.position()) : &always_ready;
}

std::uint64_t ReportReader::release() {
  reader_.release();
  return reader_.position() - std::exchange(released_, reader_.position());
}

void ReportReader::end_placing() {
  holdback_.reset();
  resumed_.splice(resumed_.begin(), held_);
}

void ReportReader::drop_held() {
  held_.clear();
  if (holdback_) holdback_->forget_source();
}

void ReportReader::start_over() {
  reader_ = ipc::RingReader(*ring_);
  released_ = 0;
}

ByteView ReportReader::next_unusual() {
  while (!resumed_.empty() && must_wait(resumed_.front()))
    held_.splice(held_.end(), resumed_, resumed_.begin());
  if (!resumed_.empty()) {
    taken_ = std::move(resumed_.front());
    resumed_.pop_front();
    return taken_;
  }
  for (;;) {
    const ipc::RingReader before = reader_;
    const ByteView record = reader_.read();
    if (record.empty() || !must_wait(record)) return record;
    if (found_memory_for([&] { held_.emplace_back(record.begin(), record.end()); })) continue;
    // It then waits in the ring, with all that follows it.
    reader_ = before;
    return {};
  }
}

bool ReportReader::must_wait(ByteView record) {
  if (!holdback_) return false;
  return is_completion(record) ? holdback_->holds(take<wire::CompletionReport>(record).value())
                               : holdback_->holds(take<wire::PeerReport>(record).value());
}

}  // namespace orrery::rank
