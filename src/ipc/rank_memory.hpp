// The agent's way into one rank's memory, which needs no help from the application.
#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <functional>

#include "base/descriptor.hpp"
#include "ipc/fuse.hpp"
#include "ipc/memory_map.hpp"
#include "ipc/pager_line.hpp"

namespace orrery::ipc {

/// Memory is reached by process_vm_readv and process_vm_writev, or once those are denied, through
/// a `Storer` and the /proc/PID/mem that the rank opened itself. The allocator's arena is mapped
/// here too, but the rank may have mapped other pages over its own view of that. Every access looks
/// the pages up anew. Any thread may call, and may be kept for as long as a page of the rank, or
/// the lock on its address space, takes.
class RankMemory {
 public:
  struct Parts {
    pid_t process = 0;
    std::uint64_t guard_address = 0;
    /// All the endpoints of a process share it.
    std::shared_ptr<Mapping> arena = std::make_shared<Mapping>();
    SharedFile arena_file;  ///< Where the rank has mapped it.
    Mapping send_pool;
    std::uint64_t pool_address = 0;  ///< Where the rank has mapped that.
    std::uint64_t layout_directory = 0;
    Descriptor memory_file;
    MemoryMap map;  ///< That file ignores the pages' rights, so they are looked up here.
    Fuses* death_mark = nullptr;
    PagerLine pager{nullptr};
  };

  /// One of several reads, or several writes, that share a system call.
  struct Piece {
    std::uint64_t address;
    ByteSpan bytes;
    bool copied = false;
  };

  /// Has the rank itself copy up to `packing_bytes` from or to a packed address. After false, any
  /// part may have been copied.
  using Packer = std::function<bool(std::uint64_t address, ByteSpan bytes, Use use)>;
  static constexpr std::size_t packing_bytes = 256 * kibibyte;
  /// Has the rank itself store the start of `bytes`, and returns how many it could. Nothing if no
  /// thread of the rank is at hand.
  using Storer = std::function<std::optional<ssize_t>(std::uint64_t address, ByteView bytes)>;

  RankMemory(Parts parts, bool try_cross_memory)
      : parts_(std::move(parts)), cross_memory_(try_cross_memory) {}
  /// Tries the guard. False if there is no way in.
  [[nodiscard]] bool find_way_in() const;
  /// Both at once. Nothing if there is no way in.
  static std::optional<RankMemory> open(Parts parts, bool try_cross_memory);

  /// The agent's own view of memory in the arena. Null unless the kernel says that the rank has
  /// those very pages now, with all rights. The answer holds for operations that began before it.
  [[nodiscard]] std::byte* shared(wire::Extent memory) const;
  /// The same for one system call, and always null before Linux 6.11.
  [[nodiscard]] std::byte* shared_by_query(wire::Extent memory) const;

  /// The bytes of a copy that the library has made. Empty unless the memory lies wholly in the send
  /// pool. It never waits.
  [[nodiscard]] ByteView pooled(wire::Extent memory) const {
    const ByteView pool = parts_.send_pool.bytes();
    const std::uint64_t offset = memory.address - parts_.pool_address;
    const bool inside = wire::Extent{0, pool.size()}.holds(offset, memory.length);
    return inside ? pool.subspan(offset, memory.length) : ByteView{};
  }

  [[nodiscard]] bool is_in_arena(wire::Extent memory) const { return in_arena(memory) != nullptr; }
  [[nodiscard]] const std::shared_ptr<Mapping>& arena() const { return parts_.arena; }
  [[nodiscard]] pid_t process() const { return parts_.process; }
  /// With its share of the arena.
  [[nodiscard]] std::size_t mapped_bytes() const {
    return parts_.arena->bytes().size() / parts_.arena.use_count() +
           parts_.send_pool.bytes().size();
  }

  /// This session's own opening of /proc/PID/mem, if the rank could make one.
  [[nodiscard]] const Descriptor& memory_file() const { return parts_.memory_file; }
  [[nodiscard]] FilePlace ask_for_place(std::uint64_t address) const {
    return parts_.map.ask_for_place(address);
  }
  [[nodiscard]] FilePlace look_up_place(std::uint64_t address) const {
    return parts_.map.look_up_place(address);
  }
  /// The inode of memory that is `shared`.
  [[nodiscard]] std::uint64_t arena_file() const { return parts_.arena_file.inode; }
  [[nodiscard]] std::uint64_t arena_address() const { return parts_.arena_file.address; }
  /// Whether another process's arena lay there at the first such call, as its parent's does in a
  /// forked child. Only one thread may call at a time.
  [[nodiscard]] bool may_be_inherited(std::uint64_t address) const;
  /// False only if no other process can have exposed a part of the arena. It may touch a page.
  [[nodiscard]] bool may_have_heir() const;
  /// False only if that byte can't be one whose place in another process has the inode `file`.
  [[nodiscard]] bool may_share(std::uint64_t address, std::uint64_t file) const;

  /// Before any other thread uses this memory. Without one, short blocks are slow to copy.
  void use_packer(Packer packer) { packer_ = std::move(packer); }
  /// The same. Without one, a write through the file can pass an `mprotect`.
  void use_storer(Storer storer) { storer_ = std::move(storer); }

  /// These three also take packed addresses (wire/layout.hpp). A courier that is late may repeat a
  /// write to a fine-grained one until its request ends, so such a write must never be corrected by
  /// another.
  [[nodiscard]] bool read(std::uint64_t address, ByteSpan into) const;
  [[nodiscard]] bool write(std::uint64_t address, ByteView bytes) const;
  /// Reads them all, or writes them all, in order. One that fails does so alone.
  void copy_all(std::span<Piece> pieces, Use use) const;

  /// Asks after a failed access whether the whole process is gone. It loses its memory some time
  /// before its handle and its socket say so. Its death mark may fail an access earlier still,
  /// while the file leads to the guard.
  [[nodiscard]] bool is_gone() const {
    std::array<std::byte, 1> probe{};
    if (!read(parts_.guard_address, probe) || has_died()) std::atomic_ref(found_gone_).store(true);
    return was_found_gone();
  }
  [[nodiscard]] bool was_found_gone() const { return std::atomic_ref(found_gone_).load(); }

  /// Unlike `is_gone`, this makes no system call.
  [[nodiscard]] bool has_died() const;

  /// For the end of the rank's session. No other thread may be using this memory.
  /// The arena is empty unless this is its last user.
  Mapping take_arena() {
    const auto arena = std::move(parts_.arena);
    return arena.use_count() == 1 ? std::move(*arena) : Mapping{};
  }
  Mapping take_send_pool() { return std::move(parts_.send_pool); }

 private:
  using Pieces = std::span<const iovec>;

  /// Null unless the memory lies wholly in the arena's range.
  [[nodiscard]] std::byte* in_arena(wire::Extent memory) const;
  [[nodiscard]] bool goes_across() const { return std::atomic_ref(cross_memory_).load(); }
  [[nodiscard]] bool has_right(wire::Extent memory, Use use) const {
    return parts_.map.allows(memory, use).value_or(true);
  }
  template <typename Call>
  bool copy_across(Call call, std::uint64_t address, ByteView local) const;
  template <typename Call>
  bool copy_through_file(wire::Extent memory, Use use, Call call) const;
  [[nodiscard]] bool is_write_only(wire::Extent memory) const;
  [[nodiscard]] bool has_guard() const;
  ssize_t read_by_id(Pieces here, Pieces there) const;
  ssize_t write_by_id(Pieces here, Pieces there) const;
  [[nodiscard]] std::size_t take_fuse() const;
  std::size_t copy_some(std::span<Piece> pieces, Use use) const;
  [[nodiscard]] bool copy_packed(std::uint64_t address, ByteSpan bytes, Use use) const;

  Parts parts_;
  Packer packer_;
  Storer storer_;
  mutable bool cross_memory_;
  mutable bool found_gone_ = false;
  mutable std::optional<std::vector<wire::Extent>> other_arenas_;
  mutable std::array<bool, std::tuple_size_v<Fuses>> fuse_taken_{};
};

}  // namespace orrery::ipc
