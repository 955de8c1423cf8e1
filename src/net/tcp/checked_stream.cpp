#include "net/tcp/checked_stream.hpp"

#include <fmt/format.h>

#include <atomic>

#include "os/socket.hpp"
#include "os/warnings.hpp"

namespace orrery::net {

namespace {

using wire::RecordHeader;

/// A connection starts with short records, so that some get through even on a noisy link.
std::size_t longest_record(std::uint64_t number) {
  constexpr std::uint64_t doublings = 4;
  return wire::record_limit >> (doublings - std::min(number, doublings));
}

}  // namespace

std::size_t CheckedWriter::send(const Descriptor& socket, ByteView bytes) {
  drain(socket);
  std::size_t taken = 0;
  while (taken < bytes.size() && !backed_up()) {
    const ByteView content =
        bytes.subspan(taken, std::min(bytes.size() - taken, longest_record(count_)));
    const auto header = RecordHeader::of(content, seed_ + static_cast<std::uint32_t>(count_++));
    const std::array parts{bytes_of(header), content};
    // Otherwise the end of each record would leave as a short segment of its own.
    const int flags = taken + content.size() < bytes.size() ? MSG_MORE : 0;
    std::size_t sent = os::send_parts(socket, parts, flags).value_or(0);
    for (const ByteView part : parts) {
      if (sent < part.size()) unsent_.append(part.subspan(sent));
      sent -= std::min(sent, part.size());
    }
    taken += content.size();
  }
  return taken;
}

void CheckedWriter::drain(const Descriptor& socket) {
  if (!backed_up()) return;
  unsent_.drop_front(os::send_some(socket, unsent_.bytes()).value_or(0));
  unsent_.trim(4 * kibibyte);
}

bool CheckedReader::unwrap(ByteQueue& buffer, std::size_t checked) {
  const ByteSpan all = buffer.bytes();
  std::size_t start = 0;  // Of the content that has passed, which is `checked` bytes long.
  std::size_t next = checked;
  while (const auto length = check_record(all.subspan(next))) {
    // A header lies between the two stretches of content. The shorter one moves to close the gap.
    const std::size_t content = next + sizeof(RecordHeader);
    if (checked <= *length) {
      std::memmove(all.data() + content - checked, all.data() + start, checked);
      start = content - checked;
    } else {
      std::memmove(all.data() + start + checked, all.data() + content, *length);
    }
    checked += *length;
    next = content + *length;
  }
  unfinished_.clear();
  if (!damaged_) unfinished_.append(all.subspan(next));
  buffer.drop_back(all.size() - start - checked);
  buffer.drop_front(start);
  return !damaged_;
}

/// The length of the content of the record that `bytes` start with, if that is whole and sound.
std::optional<std::size_t> CheckedReader::check_record(ByteView bytes) {
  const auto header = take<RecordHeader>(bytes);
  if (!header || damaged_) return std::nullopt;
  damaged_ = !header->has_sound_length() || header->length > wire::record_limit;
  if (damaged_ || header->length > bytes.size()) return std::nullopt;
  damaged_ = !header->matches(bytes.first(header->length), number_++);
  return damaged_ ? std::nullopt : std::optional<std::size_t>{header->length};
}

void warn_of_damage(wire::MachineId machine, std::string_view remark) {
  static std::atomic<std::size_t> total = 0;
  if (const std::size_t count = ++total; std::has_single_bit(count)) {
    os::warn(fmt::format("damaged bytes from machine {} will be sent again ({} so far){}",
                         machine.value, count, remark));
  }
}

}  // namespace orrery::net
