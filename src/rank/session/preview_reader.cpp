#include "rank/session/preview_reader.hpp"

namespace orrery::rank {

void PreviewReader::begin(std::uint64_t position) {
  scanned_ = std::max(scanned_.load(), position);
  // An earlier shortage may have left copies of records that have since been read in order.
  given_ = std::max(given_, position);
  channel_.wants_previews.store(1);
}

ByteView PreviewReader::read() {
  while (true) {
    // The copy is looked at first, so that the report ring then shows all that was put there
    // before.
    ipc::RingReader copies(channel_.previews, copies_read_);
    copies.release();
    ByteView copy = copies.read();
    ipc::RingReader reports(channel_.reports, scanned_);
    if (const ByteView record = reports.read(); !record.empty()) {
      if (try_to_give(record, scanned_.exchange(reports.position()))) return record;
      continue;
    }
    if (copy.empty()) return {};
    copies_read_ = copies.position();
    const auto preview = take<wire::Preview>(copy).value();
    if (try_to_give(copy, preview.position)) return copy;
  }
}

bool PreviewReader::try_to_give(ByteView record, std::uint64_t position) {
  if (position < given_ || !wire::has_preview(record)) return false;
  given_ = position + 1;
  return true;
}

}  // namespace orrery::rank
