// layout.hpp: each call gives its buffer a packed address, and makes the ordinary call with that.
#include "orrery/layout.hpp"

#include "rank/collective/group_state.hpp"
#include "rank/layout/access_list.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

template <typename Make>
Result<Layout> make_layout(Make make) {
  return within_memory(Operation::allocate, [&]() -> Result<Layout> {
    const LayoutState::Made made = make();
    if (!made) return error(Operation::allocate, made.error());
    return LayoutHandles::layout(*made);
  });
}

LayoutState::Made make_subarray(std::size_t element_bytes, std::span<const Axis> axes) {
  std::int64_t array_bytes = 0;
  bool overflows = __builtin_add_overflow(element_bytes, 0, &array_bytes);
  Block first{0, element_bytes};
  for (auto axis = axes.rbegin(); axis != axes.rend(); ++axis) {
    if (!wire::Extent{0, axis->size}.holds(axis->start, axis->count))
      return tl::unexpected(
          Refusal{Cause::bad_argument, "the subarray reaches past an axis's end"});
    first.offset += axis->start * array_bytes;
    overflows |= __builtin_mul_overflow(array_bytes, axis->size, &array_bytes);
  }
  if (overflows)
    return tl::unexpected(Refusal{Cause::bad_argument, "the array is larger than any memory"});

  LayoutState::Made made = LayoutState::listed({&first, 1});
  std::uint64_t stride = element_bytes;
  for (auto axis = axes.rbegin(); axis != axes.rend() && made; stride *= axis++->size)
    made = (*made)->repeated(axis->count, static_cast<std::int64_t>(stride));
  return made;
}

Session& session_of(const Group& group) {
  return Handles::group_state(group).session();
}

Request refuse(Session& session, Operation operation, Rank peer, Refusal refusal) {
  return Handles::request(session.refuse({.operation = operation, .peer = peer}, refusal));
}

/// What the operation does to its local buffer.
Use use_in(Operation operation) {
  return operation == Operation::receive || operation == Operation::read ? Use::write : Use::read;
}

template <typename Post>
Request post_packed(Session& session, Operation operation, Rank peer, ByteView array,
                    const Layout& layout, Post post) {
  const auto buffer = PackedBuffer::bind(array, layout, use_in(operation));
  return buffer ? post(buffer->bytes) : refuse(session, operation, peer, buffer.error());
}

/// Why one access of a list would be refused, which must be known before any is posted.
Refusal check_access(const Group& group, Operation operation, const ListedAccess& access) {
  if (!Handles::group_state(group).has(access.place.owner)) return {Cause::bad_rank};
  if (is_mapped(session_of(group).memory_map(), access.bytes, use_in(operation))) return {};
  return operation == Operation::read ? unwritable_buffer : unreadable_data;
}

Request access_blocks(const Group& group, Operation operation, Remote place, const Layout& remote,
                      ByteView array, const Layout& layout) {
  Session& session = session_of(group);
  return post_packed(session, operation, place.owner, array, layout, [&](ByteSpan bytes) {
    const LayoutState::Pointer& blocks = LayoutHandles::state(remote);
    Refusal refusal = check_access(group, operation, {place, bytes});
    if (blocks->size() != bytes.size())
      refusal = {Cause::bad_argument, "the two layouts differ in size"};
    if (place.offset > UINT64_MAX - blocks->high()) refusal = {Cause::out_of_bounds};
    if (!refusal && operation == Operation::write) refusal = check_overlap(*blocks);
    if (refusal) return refuse(session, operation, place.owner, refusal);
    if (blocks->is_contiguous()) {
      place.offset += blocks->low();
      return operation == Operation::read ? group.read(place, bytes) : group.write(place, bytes);
    }
    try {
      AccessPlan plan{operation, {{place, bytes}}, blocks};
      if (is_packed(bytes.data())) plan.hold = BindingHold(extent_of(bytes).address);
      return start_accesses(group, std::move(plan));
    } catch (const std::bad_alloc&) {
      return refuse(session, operation, place.owner, out_of_memory);
    }
  });
}

template <typename Item>
Request access_many(const Group& group, Operation operation, std::span<const Item> items) {
  try {
    std::vector<ListedAccess> list;
    list.reserve(items.size());
    for (const auto& [place, bytes] : items) {
      list.push_back({place, {const_cast<std::byte*>(bytes.data()), bytes.size()}});
      if (const Refusal refusal = check_access(group, operation, list.back()))
        return refuse(session_of(group), operation, place.owner, refusal);
    }
    return start_accesses(group, {operation, std::move(list)});
  } catch (const std::bad_alloc&) {
    return refuse(session_of(group), operation, no_rank, out_of_memory);
  }
}

}  // namespace
}  // namespace orrery::rank

namespace orrery {

using rank::LayoutState;
using rank::post_packed;
using rank::session_of;

Result<Layout> Layout::strided(std::size_t count, std::size_t length, std::ptrdiff_t stride,
                               std::size_t offset) {
  return listed(std::array{Block{offset, length}}).and_then([&](const Layout& first) {
    return first.repeated(count, stride);
  });
}

Result<Layout> Layout::listed(std::span<const Block> blocks) {
  return rank::make_layout([&] { return LayoutState::listed(blocks); });
}

Result<Layout> Layout::subarray(std::size_t element_bytes, std::span<const Axis> axes) {
  return rank::make_layout([&] { return rank::make_subarray(element_bytes, axes); });
}

Result<Layout> Layout::repeated(std::size_t count, std::ptrdiff_t stride) const {
  return rank::make_layout([&] { return state_->repeated(count, stride); });
}

std::size_t Layout::size() const {
  return state_->size();
}

std::size_t Layout::extent() const {
  return state_->high();
}

Request send_strided(const Group& group, Rank to, Tag tag, ConstBytes array, const Layout& layout,
                     SendOptions options) {
  return post_packed(session_of(group), Operation::send, to, array, layout,
                     [&](ByteSpan data) { return group.send(to, tag, data, options); });
}

Request send_synchronous_strided(const Group& group, Rank to, Tag tag, ConstBytes array,
                                 const Layout& layout, SendOptions options) {
  return post_packed(session_of(group), Operation::send, to, array, layout,
                     [&](ByteSpan data) { return group.send_synchronous(to, tag, data, options); });
}

Result<> send_buffered_strided(const Group& group, Rank to, Tag tag, ConstBytes array,
                               const Layout& layout, SendOptions options) {
  const auto data = rank::PackedBuffer::bind(array, layout, rank::Use::read);
  if (!data) return rank::error(Operation::send, data.error(), to);
  return group.send_buffered(to, tag, data->bytes, options);
}

Request receive_strided(const Group& group, Rank from, TagFilter filter, Bytes array,
                        const Layout& layout) {
  return post_packed(session_of(group), Operation::receive, from, array, layout,
                     [&](ByteSpan buffer) { return group.receive(from, filter, buffer); });
}

Request receive_strided(Claim& claim, Bytes array, const Layout& layout) {
  const rank::RequestState* probe = rank::Handles::probe_of(claim);
  if (probe == nullptr) return {};
  return post_packed(*probe->session, Operation::receive, claim.message().peer, array, layout,
                     [&](ByteSpan buffer) { return std::move(claim).receive(buffer); });
}

Request read_strided(const Group& group, Remote source, Bytes array, const Layout& layout) {
  return post_packed(session_of(group), Operation::read, source.owner, array, layout,
                     [&](ByteSpan buffer) { return group.read(source, buffer); });
}

Request write_strided(const Group& group, Remote target, ConstBytes array, const Layout& layout) {
  return post_packed(session_of(group), Operation::write, target.owner, array, layout,
                     [&](ByteSpan data) { return group.write(target, data); });
}

Request read_strided(const Group& group, Remote source, const Layout& remote, Bytes array,
                     const Layout& layout) {
  return rank::access_blocks(group, Operation::read, source, remote, array, layout);
}

Request write_strided(const Group& group, Remote target, const Layout& remote, ConstBytes array,
                      const Layout& layout) {
  return rank::access_blocks(group, Operation::write, target, remote, array, layout);
}

Request read_many(const Group& group, std::span<const ReadItem> reads) {
  return rank::access_many(group, Operation::read, reads);
}

Request write_many(const Group& group, std::span<const WriteItem> writes) {
  return rank::access_many(group, Operation::write, writes);
}

}  // namespace orrery
