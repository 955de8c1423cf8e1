#include "rank/memory/arena.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <valgrind/memcheck.h>

#include <algorithm>

#include "base/settings.hpp"
#include "ipc/heir_mark.hpp"
#include "ipc/page_changes.hpp"
#include "rank/api/errors.hpp"

namespace orrery::rank {
namespace {

std::atomic<Arena*> current_arena = nullptr;

std::uint64_t alignment_for(std::size_t length) {
  return length < page_bytes ? cache_line_bytes : page_bytes;
}

/// The kernel locks the file's mappings while it punches, and an agent needs that lock to map or
/// unmap the arena. So a large hole is punched in pieces that take a few milliseconds each.
bool punch_hole(const Descriptor& file, std::uint64_t start, std::uint64_t end) {
  constexpr std::uint64_t piece_bytes = 32 * mebibyte;
  while (start < end) {
    const std::uint64_t next = std::min(round_up(start + 1, piece_bytes), end);
    if (::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(start), static_cast<off_t>(next - start)) != 0) {
      return false;
    }
    start = next;
  }
  return true;
}

/// Valgrind's search for leaks would otherwise read, and so allocate, every page of the arena.
/// Without valgrind, these two do nothing.
void hide_from_valgrind(ByteSpan memory) {
  VALGRIND_MAKE_MEM_NOACCESS(memory.data(), memory.size());
}

void show_to_valgrind(ByteSpan memory) {
  VALGRIND_MAKE_MEM_DEFINED(memory.data(), memory.size());
}

/// Maps a part of the file where it belongs, if the file starts at `start` and nothing else is
/// there.
bool map_part(const Descriptor& file, std::byte* start, std::uint64_t offset, std::uint64_t length,
              int rights) {
  void* part =
      ::mmap(start + offset, length, rights, MAP_SHARED | MAP_NORESERVE | MAP_FIXED_NOREPLACE,
             file.get(), static_cast<off_t>(offset));
  // A core dump would touch, and so allocate, every page of a sparse file.
  if (part != MAP_FAILED) ::madvise(part, length, MADV_DONTDUMP);
  return part != MAP_FAILED;
}

/// Under `ulimit -v`, addresses that are reserved are taken from the program. So only the page of
/// the mark is mapped, and the range is chosen far from where the kernel puts anything, and below
/// any that this process has inherited.
std::unique_ptr<Arena> create_unreserved_arena(Descriptor& file, const Arena* inherited) {
  constexpr std::uint64_t alignment = 2 * mebibyte;
  const std::uint64_t length = length_of(file).value_or(0);
  void* usual = ::mmap(nullptr, page_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (usual == MAP_FAILED) return nullptr;
  ::munmap(usual, page_bytes);
  std::uintptr_t end = reinterpret_cast<std::uintptr_t>(usual) / 4;
  if (inherited != nullptr)
    end = std::min(end, reinterpret_cast<std::uintptr_t>(inherited->bytes().data()));
  if (length <= page_bytes || length >= end / 2) return nullptr;
  auto* start = reinterpret_cast<std::byte*>((end - length) / alignment * alignment);
  const std::uint64_t last_page = (length - 1) / ::getpagesize() * ::getpagesize();
  if (!map_part(file, start, last_page, length - last_page, PROT_NONE)) return nullptr;
  return std::make_unique<Arena>(std::move(file), Mapping({start, length}), last_page);
}

/// Settles for less than `length` where address space or the size of a file is limited, and never
/// grows beyond half of the address space.
Outcome<std::unique_ptr<Arena>> create_arena(std::uint64_t length, const Arena* inherited) {
  for (length = std::min(length, address_space_limit() / 2);; length /= 2) {
    const auto create = [&](std::uint64_t for_mark) {
      return create_shared_memory("orrery-arena", round_up(length, page_bytes) + for_mark);
    };
    // A limit may allow just this length, and the mark's page then comes out of it.
    auto file = create(page_bytes);
    if (!file && length > page_bytes) file = create(0);
    if (file && address_space_limit() != UINT64_MAX) {
      if (auto arena = create_unreserved_arena(*file, inherited)) return arena;
    }
    auto mapping = file.and_then(Mapping::reserve_for);
    if (mapping) return std::make_unique<Arena>(std::move(*file), std::move(*mapping), 0);
    if (length <= mebibyte) return tl::unexpected(mapping.error());
  }
}

}  // namespace

Result<Arena*> Arena::of_this_process(Operation operation) {
  Arena* known = current_arena.load();
  if (known != nullptr && !known->fork_guard_.inherited()) return known;
  occupy_closed_streams();
  const auto settings = Settings::from_environment();
  if (!settings) return error(operation, Cause::bad_setting, settings.error());
  // Any older arena was marked by the process that replaced it with this one.
  if (const auto marked = known != nullptr ? known->mark_as_inherited() : Outcome<>{}; !marked)
    return error(operation, Cause::system, marked.error());
  auto made = create_arena(settings->allocator_bytes, known);
  if (!made) return error(operation, Cause::system, made.error());
  if (settings->network != NetworkName::native) {
    if (const auto opened = (*made)->open_last_page(); !opened)
      return error(operation, Cause::system, opened.error());
    (*made)->counts_holes_ = true;
  }
  return current_arena.compare_exchange_strong(known, made->get()) ? made->release() : known;
}

Arena::Arena(Descriptor file, Mapping mapping, std::uint64_t unmapped_bytes)
    : file_(std::move(file)),
      mapping_(std::move(mapping)),
      unmapped_bytes_(unmapped_bytes),
      ranges_(bytes().size()) {
  hide_from_valgrind(bytes());
}

Outcome<> Arena::open_last_page() {
  const ByteSpan all = mapping_.bytes();
  const ByteSpan page = all.last((all.size() - 1) % ::getpagesize() + 1);
  if (::mprotect(page.data(), page.size(), PROT_READ | PROT_WRITE) != 0)
    return system_failure("open the allocator's page of marks");
  return {};
}

/// The child may have closed the file, so this goes through the mapping.
Outcome<> Arena::mark_as_inherited() {
  return open_last_page().map([&] { ipc::heir_mark_in(mapping_.bytes()).store(1); });
}

bool Arena::free_pages(std::uint64_t start, std::uint64_t end) {
  const bool punched = punch_hole(file_, start, end);
  if (counts_holes_) ipc::PageChanges(mapping_.bytes()).note(start, end - start);
  return punched;
}

ByteSpan Arena::take(std::size_t length) {
  if (length == 0 || length > bytes().size()) return {};
  const std::uint64_t alignment = alignment_for(length);
  reclaim();
  const std::lock_guard lock(mutex_);
  const auto start = ranges_.take(round_up(length, alignment), alignment);
  if (!start) return {};
  if (const std::uint64_t end = *start + round_up(length, alignment); !open_up_to(end)) {
    ranges_.give_back({*start, end});
    return {};
  }
  show_to_valgrind(bytes().subspan(*start, round_up(length, alignment)));
  in_use_.add(bytes().subspan(*start, length));
  return bytes().subspan(*start, length);
}

/// `mlockall` brings in every page to which a process has a right. So the rights reach little
/// further than anything has been handed out.
bool Arena::open_up_to(std::uint64_t end) {
  constexpr std::uint64_t step_bytes = 2 * mebibyte;
  if (end <= open_bytes_) return true;
  const ByteSpan more =
      bytes().first(std::min(round_up(end, step_bytes), bytes().size())).subspan(open_bytes_);
  const std::uint64_t unmapped_end = std::min(open_bytes_ + more.size(), unmapped_bytes_);
  if (open_bytes_ < unmapped_end &&
      !map_part(file_, bytes().data(), open_bytes_, unmapped_end - open_bytes_, PROT_NONE))
    return false;
  if (::mprotect(more.data(), more.size(), PROT_READ | PROT_WRITE) != 0) return false;
  hide_from_valgrind(more);
  open_bytes_ += more.size();
  return true;
}

void Arena::give_back(ByteSpan memory) {
  Arena* arena = current_arena.load();
  if (memory.empty() || arena->fork_guard_.inherited()) return;
  const ByteSpan all = arena->bytes();
  if (std::less{}(memory.data(), all.data()) || std::less{}(&all.back(), memory.data())) return;
  // A region over it doesn't keep its pages, only its addresses.
  if (AllocationsInUse::Entry* exposed = arena->in_use_.free(memory)) {
    arena->clear(memory);
    arena->in_use_.let_go(*exposed, AllocationsInUse::User::request);
  }
  arena->reclaim();
}

void Arena::reclaim() {
  for (ByteSpan memory = in_use_.take_unused(); !memory.empty(); memory = in_use_.take_unused())
    clear_and_free(memory);
}

void Arena::clear(ByteSpan memory) {
  const auto start = static_cast<std::uint64_t>(memory.data() - bytes().data());
  if (!free_pages(start, start + memory.size())) std::ranges::fill(memory, std::byte{});
}

void Arena::clear_and_free(ByteSpan memory) {
  const auto start = static_cast<std::uint64_t>(memory.data() - bytes().data());
  const std::uint64_t end = start + round_up(memory.size(), alignment_for(memory.size()));
  const std::lock_guard lock(mutex_);
  const auto free = ranges_.give_back({start, end});

  // A hole reads as zeroes. It takes in the pages at either end if the rest of them is free too.
  const std::uint64_t page_start = start / page_bytes * page_bytes;
  const std::uint64_t page_end = round_up(end, page_bytes);
  const std::uint64_t hole_start = page_start >= free.start ? page_start : start;
  const std::uint64_t hole_end = page_end <= free.end ? page_end : end;
  const bool frees_a_page = round_up(hole_start, page_bytes) + page_bytes <= hole_end;
  if (!frees_a_page || !free_pages(hole_start, hole_end)) {
    std::ranges::fill(bytes().subspan(start, end - start), std::byte{});
  }
  hide_from_valgrind(bytes().subspan(start, end - start));
}

}  // namespace orrery::rank

namespace orrery {

Result<Allocation> Allocation::create(std::size_t length) {
  return rank::within_memory(Operation::allocate, [&]() -> Result<Allocation> {
    const auto arena = rank::Arena::of_this_process(Operation::allocate);
    if (!arena) return tl::unexpected(arena.error());
    Allocation allocation;
    allocation.bytes_ = (*arena)->take(length);
    if (allocation.bytes_.size() == length) return allocation;
    return rank::error(
        Operation::allocate, Cause::try_again,
        fmt::format("no {} bytes are free of the {} that ORRERY_ALLOCATOR_BYTES gave{}", length,
                    (*arena)->bytes().size(),
                    address_space_limit() != UINT64_MAX ? ", within `ulimit -v`" : ""));
  });
}

Allocation::Allocation(Allocation&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}

Allocation& Allocation::operator=(Allocation&& other) noexcept {
  rank::Arena::give_back(std::exchange(bytes_, std::exchange(other.bytes_, {})));
  return *this;
}

Allocation::~Allocation() {
  rank::Arena::give_back(bytes_);
}

}  // namespace orrery
