#include "core/copy_queue.hpp"

#include "base/prefetch.hpp"
#include "core/endpoint/endpoint.hpp"

namespace orrery::core {
namespace {

/// Buffers up to this long are kept for the next copy, and this many of them in an idle queue.
constexpr std::size_t longest_buffer_kept = wire::inline_limit;
constexpr std::size_t idle_buffers_kept = 256;

std::uint64_t key_of_line(wire::PeerId peer, bool is_access) {
  return std::uint64_t{peer.packed()} << 1 | (is_access ? 1 : 0);
}

}  // namespace

std::uint64_t CopyQueue::Entry::weight() const {
  return sizeof(wire::AccessFrame) + (copy.kind == Copy::Kind::write ? length : 0);
}

void CopyQueue::read(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory) {
  add(endpoint, {{.kind = Copy::Kind::read, .address = memory.address}, order, memory.length});
}

ByteSpan CopyQueue::write(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory) {
  return make_room(add(
      endpoint, {{.kind = Copy::Kind::write, .address = memory.address}, order, memory.length}));
}

void CopyQueue::write(Endpoint& endpoint, const CopyOrder& order, wire::Extent memory,
                      SharedBytes bytes) {
  const Copy copy{
      .kind = Copy::Kind::write, .address = memory.address, .bytes = {bytes.get(), memory.length}};
  entries_[add(endpoint, {copy, order, memory.length})].long_bytes = std::move(bytes);
}

void CopyQueue::update(Endpoint& endpoint, const CopyOrder& order, const Atomic& atomic) {
  add(endpoint,
      {{.kind = Copy::Kind::update, .address = atomic.word.address, .atomic = atomic}, order});
}

std::vector<PoolIndex> CopyQueue::cancel(Endpoint& endpoint, const CopyClient& client,
                                         Chosen chosen) {
  EndpointCopies& copies = endpoint.copies;
  std::vector<PoolIndex> tokens;
  for (PoolIndex line = copies.turns_.front(); line != no_index; line = lines_[line].next)
    cancel_in(lines_[line], client, chosen, tokens);
  if (!tokens.empty()) drop_empty_lines(copies);
  return tokens;
}

std::vector<PoolIndex> CopyQueue::cancel_accesses(Endpoint& endpoint, const CopyClient& client,
                                                  wire::PeerId peer) {
  std::vector<PoolIndex> tokens;
  const auto found = endpoint.copies.lines_.find(key_of_line(peer, true));
  if (found == endpoint.copies.lines_.end()) return tokens;
  const auto all = [](PoolIndex) { return true; };
  cancel_in(lines_[found->second], client, all, tokens);
  drop_empty_lines(endpoint.copies);
  return tokens;
}

std::vector<PoolIndex> CopyQueue::in_flight(const Endpoint& endpoint,
                                            const CopyClient& client) const {
  std::vector<PoolIndex> tokens;
  for (const PoolIndex index : endpoint.copies.in_flight_) {
    if (entries_[index].order.client == &client) tokens.push_back(entries_[index].order.token);
  }
  return tokens;
}

std::uint64_t CopyQueue::bytes_of_accesses(const Endpoint& endpoint, wire::PeerId peer) const {
  const auto found = endpoint.copies.lines_.find(key_of_line(peer, true));
  return found != endpoint.copies.lines_.end() ? lines_[found->second].weight : 0;
}

/// An error or an event may have to wait for a batch, unless that has only remote reads. So those
/// share a batch with each other alone, and any other batch is for one peer.
CopyBatch* CopyQueue::begin_batch(Instant now, std::size_t most_remote_reads) {
  if (ready_.empty()) return nullptr;
  EndpointCopies& copies = *ready_.front();
  ready_.erase(ready_.begin());
  copies.is_listed_ = false;
  copies.began_at_ = now;
  copies.session = *copies.owner_->session;
  copies.copies.clear();
  std::uint64_t bytes = 0;
  const Entry& first = entries_[lines_[copies.turns_.front()].entries.front()];
  copies.is_of_remote_reads = first.is_remote_read();
  copies.batch_limit_ = std::min(
      copies.batch_limit_, copies.is_of_remote_reads ? most_remote_reads : most_copies_in_a_batch);
  if (copies.is_of_remote_reads) {
    while (!copies.turns_.empty() && take_turn(copies, bytes, true)) continue;
  } else {
    if (first.order.is_access) copies.writer_ = first.order.peer;
    take_turn(copies, bytes, false);
  }
  return &copies;
}

Endpoint& CopyQueue::end_batch(CopyBatch& batch, Instant now) {
  auto& copies = static_cast<EndpointCopies&>(batch);
  Endpoint& endpoint = *copies.owner_;
  copies.batch_limit_ = now - copies.began_at_ >= slow_after ? 1 : 2 * copies.batch_limit_;
  copies.writer_.reset();
  std::swap(ended_, copies.in_flight_);
  for (std::size_t place = 0; place < ended_.size(); ++place) {
    // Another core may have made the copies.
    if (place + 1 < ended_.size()) {
      const ByteView next = batch.copies[place + 1].bytes;
      prefetch_bytes(next.first(std::min(next.size(), longest_buffer_kept)));
    }
    const CopyOrder& order = entries_[ended_[place]].order;
    order.client->copied(endpoint, order.token, batch.copies[place]);
    remove(ended_[place]);
  }
  ended_.clear();
  list(copies);
  return endpoint;
}

SharedBytes CopyQueue::share_bytes_of(const Copy& ended) const {
  const auto found = std::ranges::find(ended_, ended.bytes.data(), [&](PoolIndex index) {
    return entries_[index].long_bytes.get();
  });
  return found != ended_.end() ? entries_[*found].long_bytes : nullptr;
}

void CopyQueue::trim() {
  long_buffers_.trim();
  if (!entries_.empty() || buffers_.size() <= idle_buffers_kept) return;
  entries_ = {};
  buffers_ = {};
}

PoolIndex CopyQueue::add(Endpoint& endpoint, const Entry& entry) {
  EndpointCopies& copies = endpoint.copies;
  copies.owner_ = &endpoint;
  const std::uint64_t key = key_of_line(entry.order.peer, entry.order.is_access);
  const auto [found, is_new] = copies.lines_.try_emplace(key);
  if (is_new) {
    found->second = lines_.add({key});
    copies.turns_.push(lines_, found->second);
  }
  const PoolIndex index = entries_.add(entry);
  buffers_.grow_to(index + 1);
  Line& line = lines_[found->second];
  line.entries.push(entries_, index);
  line.weight += entry.weight();
  list(copies);
  return index;
}

ByteSpan CopyQueue::make_room(PoolIndex index) {
  Entry& entry = entries_[index];
  if (entry.length > longest_buffer_kept) {
    entry.long_bytes = long_buffers_.take(entry.length);
    return entry.copy.bytes = {entry.long_bytes.get(), entry.length};
  }
  std::vector<std::byte>& buffer = buffers_[index];
  if (buffer.size() < entry.length) buffer.resize(entry.length);
  return entry.copy.bytes = ByteSpan{buffer}.first(entry.length);
}

void CopyQueue::remove(PoolIndex index) {
  entries_[index].long_bytes.reset();
  entries_.remove(index);
}

void CopyQueue::list(EndpointCopies& copies) {
  if (copies.is_in_flight() || copies.turns_.empty()) return;
  if (!std::exchange(copies.is_listed_, true)) ready_.push_back(&copies);
}

/// Moves copies from the line whose turn it is into the batch. False if it could move none.
bool CopyQueue::take_turn(EndpointCopies& copies, std::uint64_t& bytes, bool of_remote_reads) {
  Line& line = lines_[copies.turns_.front()];
  const std::size_t before = copies.in_flight_.size();
  while (!line.entries.empty() && copies.in_flight_.size() < copies.batch_limit_ &&
         bytes < most_bytes_in_a_batch &&
         entries_[line.entries.front()].is_remote_read() == of_remote_reads) {
    const PoolIndex index = line.entries.pop(entries_);
    Entry& entry = entries_[index];
    // A read takes no memory while it waits.
    if (entry.copy.kind == Copy::Kind::read) make_room(index);
    line.weight -= entry.weight();
    bytes += entry.length;
    copies.in_flight_.push_back(index);
    copies.copies.push_back(entry.copy);
  }
  if (copies.in_flight_.size() == before) return false;
  const PoolIndex turn = copies.turns_.pop(lines_);
  if (line.entries.empty()) {
    copies.lines_.erase(line.key);
    lines_.remove(turn);
  } else {
    copies.turns_.push(lines_, turn);
  }
  return true;
}

void CopyQueue::cancel_in(Line& line, const CopyClient& client, Chosen chosen,
                          std::vector<PoolIndex>& tokens) {
  for (PoolQueue all = std::exchange(line.entries, {}); !all.empty();) {
    const PoolIndex index = all.pop(entries_);
    const Entry& entry = entries_[index];
    if (entry.order.client != &client || !chosen(entry.order.token)) {
      line.entries.push(entries_, index);
      continue;
    }
    tokens.push_back(entry.order.token);
    line.weight -= entry.weight();
    remove(index);
  }
}

void CopyQueue::drop_empty_lines(EndpointCopies& copies) {
  for (PoolQueue all = std::exchange(copies.turns_, {}); !all.empty();) {
    const PoolIndex line = all.pop(lines_);
    if (lines_[line].entries.empty()) {
      copies.lines_.erase(lines_[line].key);
      lines_.remove(line);
    } else {
      copies.turns_.push(lines_, line);
    }
  }
  if (copies.turns_.empty() && std::exchange(copies.is_listed_, false)) std::erase(ready_, &copies);
}

}  // namespace orrery::core
