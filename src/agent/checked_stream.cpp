#include "agent/checked_stream.hpp"

#include <fmt/format.h>

#include <atomic>

#include "agent/warnings.hpp"
#include "base/invariant.hpp"
#include "os/socket.hpp"

namespace orrery::agent {
namespace {

using wire::RecordHeader;

/// A control stream has a writer for each machine, so its records are kept small.
constexpr std::size_t control_record_bytes = 64 * kibibyte;

bool is_plausible(const RecordHeader& header) {
  return header.has_sound_length() && header.length <= wire::record_limit;
}

}  // namespace

ByteSpan CheckedWriter::begin(std::size_t length) {
  ORRERY_INVARIANT(!backed_up() && length <= wire::record_limit);
  return unsent_.extend(sizeof(RecordHeader) + length).subspan(sizeof(RecordHeader));
}

void CheckedWriter::seal() {
  const ByteView content = unsent_.bytes().subspan(sizeof(RecordHeader));
  copy_bytes(unsent_.bytes().data(), bytes_of(RecordHeader::of(content, count_++)));
}

std::optional<std::size_t> CheckedWriter::drain(const Descriptor& socket) {
  if (!backed_up()) return 0;
  const auto sent = os::send_some(socket, unsent_.bytes());
  unsent_.drop_front(sent.value_or(0));
  return sent;
}

std::size_t CheckedWriter::send(const Descriptor& socket, ByteView bytes) {
  std::size_t taken = 0;
  for (drain(socket); taken < bytes.size() && !backed_up(); drain(socket)) {
    const ByteSpan content = begin(std::min(bytes.size() - taken, control_record_bytes));
    copy_bytes(content.data(), bytes.subspan(taken, content.size()));
    seal();
    taken += content.size();
  }
  return taken;
}

std::optional<std::size_t> CheckedReader::receive(const Descriptor& socket) {
  ByteView bytes = unread_.bytes();
  const auto header = take<RecordHeader>(bytes);
  ORRERY_INVARIANT(!header || (is_plausible(*header) && header->length > bytes.size()));
  const std::size_t missing = (header ? header->length : sizeof(RecordHeader)) - bytes.size();
  const auto count = os::receive_some(socket, unread_.extend(missing));
  unread_.drop_back(missing - count.value_or(0));
  return count;
}

std::optional<ByteView> CheckedReader::next() {
  ByteView bytes = unread_.bytes();
  const auto header = take<RecordHeader>(bytes);
  if (!header || corrupt_) return std::nullopt;
  corrupt_ = !is_plausible(*header);
  if (corrupt_ || header->length > bytes.size()) return std::nullopt;
  const ByteView content = bytes.first(header->length);
  corrupt_ = !header->matches(content, count_++);
  if (corrupt_) return std::nullopt;
  unread_.drop_front(sizeof(RecordHeader) + content.size());
  return content;
}

void warn_of_corruption(wire::MachineId machine) {
  static std::atomic<std::size_t> total = 0;
  if (const std::size_t count = ++total; std::has_single_bit(count)) {
    warn(fmt::format("damaged bytes from machine {} will be sent again ({} so far)", machine.value,
                     count));
  }
}

}  // namespace orrery::agent
