#include "ipc/rank_memory.hpp"

#include <algorithm>
#include <cerrno>
#include <thread>

#include "ipc/death_mark.hpp"
#include "ipc/heir_mark.hpp"
#include "wire/layout.hpp"

namespace orrery::ipc {
namespace {

constexpr std::size_t pieces_per_call = Fuse::piece_limit - 1;
/// A page that the rank has brought in may be evicted again before it is copied.
constexpr int tries_for_a_page = 16;

iovec remote(std::uint64_t address, std::size_t length) {
  return {reinterpret_cast<void*>(address), length};  // NOLINT(performance-no-int-to-ptr)
}

iovec local(ByteView bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

}  // namespace

std::optional<RankMemory> RankMemory::open(Parts parts, bool try_cross_memory) {
  RankMemory memory(std::move(parts), try_cross_memory);
  return memory.find_way_in() ? std::optional{std::move(memory)} : std::nullopt;
}

bool RankMemory::find_way_in() const {
  // A kernel that won't skip the first piece of a fuse must show that now, before the rank sets it.
  if (std::uint32_t unset = 0; parts_.death_mark != nullptr)
    parts_.death_mark->front().word.compare_exchange_strong(unset, parts_.process);
  std::array<std::byte, 1> probe{};
  const auto works = [&] {
    return read(parts_.guard_address, probe) && write(parts_.guard_address, probe);
  };
  return works() || (std::atomic_ref(cross_memory_).exchange(false) && works());
}

std::byte* RankMemory::in_arena(wire::Extent memory) const {
  const wire::Extent arena{parts_.arena_file.address, parts_.arena->bytes().size()};
  const std::uint64_t offset = memory.address - arena.address;
  return arena.holds(offset, memory.length) ? parts_.arena->bytes().data() + offset : nullptr;
}

std::byte* RankMemory::shared_by_query(wire::Extent memory) const {
  std::byte* view = in_arena(memory);
  if (view == nullptr) return nullptr;
  return parts_.map.ask(memory, parts_.arena_file).value_or(false) ? view : nullptr;
}

std::byte* RankMemory::shared(wire::Extent memory) const {
  std::byte* view = in_arena(memory);
  if (view == nullptr) return nullptr;
  auto answer = parts_.map.ask(memory, parts_.arena_file);
  if (!answer && !parts_.map.is_long()) answer = parts_.map.look_up(memory, parts_.arena_file);
  return answer.value_or(false) ? view : nullptr;
}

bool RankMemory::may_be_inherited(std::uint64_t address) const {
  if (!other_arenas_)
    other_arenas_ = parts_.map.mappings_of_others("/memfd:orrery-arena", parts_.arena_file.inode);
  return std::ranges::any_of(*other_arenas_, [&](const wire::Extent& arena) {
    return address - arena.address < arena.length;
  });
}

bool RankMemory::may_have_heir() const {
  const ByteSpan arena = parts_.arena->bytes();
  return arena.empty() || heir_mark_in(arena).load() != 0;
}

/// Through a layered file system, other files than the arena may go by two inodes.
bool RankMemory::may_share(std::uint64_t address, std::uint64_t file) const {
  if (file == MemoryMap::no_file) return false;
  const bool is_no_arena = file != MemoryMap::unknown_file && file != parts_.arena_file.inode;
  if (is_no_arena && shared({address, 1}) != nullptr) return false;
  return has_right({address, 1}, Use::share);
}

bool RankMemory::read(std::uint64_t address, ByteSpan into) const {
  if (into.empty()) return true;
  if (wire::is_packed(address)) return copy_packed(address, into, Use::read);
  if (goes_across()) {
    if (has_died()) return false;
    if (copy_across(&RankMemory::read_by_id, address, into)) return !has_died();
    if (goes_across() && !is_write_only({address, into.size()})) return false;
  }
  if (const std::byte* source = shared({address, into.size()})) {
    copy_bytes(into.data(), {source, into.size()});
    return true;
  }
  return copy_through_file({address, into.size()}, Use::read, [&](std::size_t done) {
    return ::pread(parts_.memory_file.get(), &into[done], into.size() - done,
                   static_cast<off_t>(address + done));
  });
}

bool RankMemory::write(std::uint64_t address, ByteView bytes) const {
  if (bytes.empty()) return true;
  if (wire::is_packed(address))
    return copy_packed(address, {const_cast<std::byte*>(bytes.data()), bytes.size()}, Use::write);
  if (goes_across()) {
    if (has_died()) return false;
    if (copy_across(&RankMemory::write_by_id, address, bytes)) return true;
    if (goes_across()) return false;
  }
  if (std::byte* target = shared({address, bytes.size()})) {
    copy_bytes(target, bytes);
    return true;
  }
  return copy_through_file({address, bytes.size()}, Use::write, [&](std::size_t done) {
    if (const auto count = storer_ ? storer_(address + done, bytes.subspan(done)) : std::nullopt)
      return *count;
    return ::pwrite(parts_.memory_file.get(), &bytes[done], bytes.size() - done,
                    static_cast<off_t>(address + done));
  });
}

/// The file stops at a page that userfaultfd has yet to fill, so the rank is asked for that one.
template <typename Call>
bool RankMemory::copy_through_file(wire::Extent memory, Use use, Call call) const {
  const auto lives = [this] { return !has_died() && has_guard(); };
  std::size_t done = 0;
  for (int tries = 0; done < memory.length;) {
    const wire::Extent rest = memory.part(done, memory.length - done);
    if (!has_right(rest, use) && !(use == Use::read && is_write_only(rest))) return false;
    if (const ssize_t count = call(done); count > 0) {
      done += static_cast<std::size_t>(count);
      tries = 0;
    } else if (++tries > tries_for_a_page || !parts_.pager.bring_in(rest, use, lives)) {
      return false;
    }
  }
  return true;
}

/// The rank itself can read such memory, as the processor has no right to write alone. The file
/// can too, but a call by id can't.
bool RankMemory::is_write_only(wire::Extent memory) const {
  return !has_right(memory, Use::read) && has_right(memory, Use::write);
}

bool RankMemory::has_guard() const {
  std::byte probe{};
  return ::pread(parts_.memory_file.get(), &probe, 1, static_cast<off_t>(parts_.guard_address)) ==
         1;
}

void RankMemory::copy_all(std::span<Piece> pieces, Use use) const {
  while (!pieces.empty()) {
    const std::size_t count = goes_across() ? copy_some(pieces, use) : 0;
    if (Piece& first = pieces.front(); count == 0) {
      first.copied =
          use == Use::read ? read(first.address, first.bytes) : write(first.address, first.bytes);
    }
    pieces = pieces.subspan(std::max<std::size_t>(count, 1));
  }
}

/// The kernel sets the mark before the id can pass to another process, or to another program.
bool RankMemory::has_died() const {
  return parts_.death_mark != nullptr && DeathMark::is_on(*parts_.death_mark);
}

/// The kernel stops at the first piece that fails. So the guard goes first, for what the death mark
/// can't cover: a thread that loses its core within the call, or a rank whose mark is not set up.
template <typename Call>
bool RankMemory::copy_across(Call call, std::uint64_t address, ByteView bytes) const {
  std::array<std::byte, 1> guard{};
  const std::array here{local(guard), local(bytes)};
  const std::array there{remote(parts_.guard_address, 1), remote(address, bytes.size())};
  const ssize_t count = (this->*call)(here, there);
  // The main thread may have ended, or the rank may have made itself undumpable. The file still
  // works then, and can lead to no other process.
  if (count < 0 && (errno == ESRCH || errno == EPERM) && parts_.memory_file)
    std::atomic_ref(cross_memory_).store(false);
  return count == 1 + std::ssize(bytes);
}

ssize_t RankMemory::read_by_id(Pieces here, Pieces there) const {
  return ::process_vm_readv(parts_.process, here.data(), here.size(), there.data(), there.size(),
                            0);
}

ssize_t RankMemory::write_by_id(Pieces here, Pieces there) const {
  const auto call = [&](const iovec* list, std::size_t length) {
    return ::process_vm_writev(parts_.process, here.data(), here.size(), list, length, 0);
  };
  if (parts_.death_mark == nullptr) return call(there.data(), there.size());
  const std::size_t fuse = take_fuse();
  const ssize_t count = call((*parts_.death_mark)[fuse].put_before(there), there.size() + 1);
  std::atomic_ref(fuse_taken_[fuse]).store(false, std::memory_order_release);
  return count;
}

/// Only other writes to this very rank can keep it waiting.
std::size_t RankMemory::take_fuse() const {
  for (;; std::this_thread::sleep_for(std::chrono::microseconds(50))) {
    for (std::size_t fuse = 0; fuse < fuse_taken_.size(); ++fuse) {
      if (!std::atomic_ref(fuse_taken_[fuse]).exchange(true, std::memory_order_acquire))
        return fuse;
    }
  }
}

/// How many pieces from the front were copied whole.
std::size_t RankMemory::copy_some(std::span<Piece> pieces, Use use) const {
  std::array<std::byte, 1> guard{};
  std::array<iovec, pieces_per_call + 1> here;
  std::array<iovec, pieces_per_call + 1> there;
  here[0] = local(guard);
  there[0] = remote(parts_.guard_address, 1);
  pieces = pieces.first(std::min(pieces.size(), pieces_per_call));
  pieces = {pieces.begin(), std::ranges::find_if(pieces, wire::is_packed, &Piece::address)};
  if (pieces.empty()) return 0;
  std::size_t locals = 1;
  std::size_t remotes = 1;
  std::uint64_t end = 0;
  for (const Piece& piece : pieces) {
    here[locals++] = local(piece.bytes);
    // Each remote piece costs a walk of the page tables, so neighbours are merged.
    if (remotes > 1 && piece.address == end) {
      there[remotes - 1].iov_len += piece.bytes.size();
    } else {
      there[remotes++] = remote(piece.address, piece.bytes.size());
    }
    end = piece.address + piece.bytes.size();
  }
  if (has_died()) return 0;
  const auto call = use == Use::read ? &RankMemory::read_by_id : &RankMemory::write_by_id;
  ssize_t left = (this->*call)({here.data(), locals}, {there.data(), remotes}) - 1;
  // No fuse stops a read, so its bytes may be those of a process that has inherited the id.
  if (use == Use::read && has_died()) return 0;
  std::size_t count = 0;
  for (; count < pieces.size() && left >= std::ssize(pieces[count].bytes); ++count) {
    left -= std::ssize(pieces[count].bytes);
    pieces[count].copied = true;
  }
  return count;
}

}  // namespace orrery::ipc
