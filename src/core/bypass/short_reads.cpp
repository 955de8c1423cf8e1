#include "core/bypass/short_reads.hpp"

namespace orrery::core {
namespace {

/// An owner that takes longer is computing or far away, and the agents would do as well.
constexpr Duration patience = 250us;
/// It may have as much to read from this endpoint.
constexpr Duration patience_per_byte = 4ns;
/// A reader that computes takes only a few answers at each tick, though none of them is late.
constexpr Duration longest_lap = 4ms;
constexpr std::size_t most_in_line = 256;
/// So much is asked for at once, or three reads if that is more. The answers then fit into a ring.
constexpr std::uint64_t most_asked_bytes = 48 * kibibyte;

std::uint64_t footprint_of(const wire::AccessCommand& read) {
  return wire::PairRing::footprint(read.buffer.length);
}

}  // namespace

bool ShortReads::read(const wire::AccessCommand& command, Ask ask) {
  Line& line = lines_[command.peer];
  if (line.reads.size() == most_in_line || !line.backoff.may_try()) return false;
  // No serial is used twice, even if the line is forgotten.
  if (line.reads.empty()) line.first_serial = reads_so_far_;
  ++reads_so_far_;
  line.reads.push_back(command);
  ask_more(line, ask);
  if (line.asked == 0) {
    line.reads.clear();
    return false;
  }
  if (line.reads.size() == 1) busy_.push_back(&line);
  publish();
  return true;
}

void ShortReads::ask_more(Line& line, Ask ask) {
  for (; line.asked < line.reads.size(); ++line.asked) {
    const wire::AccessCommand& next = line.reads[line.asked];
    const wire::ReadRequest request{next.key, next.offset, next.buffer.length};
    if ((line.asked >= 3 && line.asked_bytes + footprint_of(next) > most_asked_bytes) ||
        !ask({line.first_serial + line.asked}, bytes_of(request))) {
      return;
    }
    line.asked_bytes += footprint_of(next);
  }
}

bool ShortReads::take_answer(wire::PeerId owner, Incarnation incarnation, Tag serial,
                             ByteView bytes, Ask ask) {
  const auto found = lines_.find(owner);
  if (found == lines_.end()) return false;
  Line& line = found->second;
  if (line.asked == 0 || serial.value < line.first_serial) return false;
  const wire::AccessCommand read = line.reads.front();
  const bool is_answered = serial.value == line.first_serial && bytes.size() == read.buffer.length;
  if (is_answered) {
    line.reads.erase(line.reads.begin());
    --line.asked;
    line.asked_bytes -= footprint_of(read);
    ++line.first_serial;
    line.moved_at.reset();
    line.backoff.note_success();
    words_.note_message();
    host_.complete_read({.protocol = Protocol::eager,
                         .request = read.request,
                         .peer = owner,
                         .address = read.buffer.address,
                         .incarnation = incarnation,
                         .length = bytes.size()},
                        bytes);
    ask_more(line, ask);
  } else {
    line.backoff.note_setback();
  }
  if (!is_answered || line.asked == 0) repeat(line);
  publish();
  return is_answered;
}

void ShortReads::expire(Instant now) {
  for (Line* line : busy_) {
    if (!line->moved_at) line->moved_at = now;
    const bool is_late =
        now - *line->moved_at >
        patience + static_cast<Duration::rep>(line->asked_bytes) * patience_per_byte;
    if (line->first_serial >= line->first_after_lap) {
      line->first_after_lap = line->first_serial + line->reads.size();
      line->lap_began_at = now;
    }
    const bool is_unanswered = std::exchange(line->is_overdue, is_late) && is_late;
    if (is_unanswered) line->backoff.note_setback();
    if (is_unanswered || now - line->lap_began_at > longest_lap) repeat(*line);
  }
  publish();
}

void ShortReads::repeat_all() {
  for (Line* line : busy_) repeat(*line);
  publish();
}

void ShortReads::forget(wire::PeerId owner) {
  if (!awaits(owner)) lines_.erase(owner);
}

void ShortReads::repeat(Line& line) {
  for (const wire::AccessCommand& read : line.reads) host_.submit(bytes_of(read));
  line.reads.clear();
  line.asked = line.asked_bytes = 0;
  line.moved_at.reset();
}

void ShortReads::publish() {
  std::erase_if(busy_, [](const Line* line) { return line->reads.empty(); });
  words_.set_has_reads(!busy_.empty());
}

wire::Extent ShortReads::locate(ByteView request) {
  words_.note_message();
  ++requests_seen_;
  const auto read = take<wire::ReadRequest>(request).value_or(wire::ReadRequest{});
  const auto region = readable_regions_.find(read.key);
  if (region == readable_regions_.end() || read.length > longest ||
      !region->second.holds(read.offset, read.length)) {
    return {};
  }
  const wire::Extent part = region->second.part(read.offset, read.length);
  return host_.is_resident(part) ? part : wire::Extent{};
}

}  // namespace orrery::core
