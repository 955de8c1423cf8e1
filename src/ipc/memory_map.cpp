#include "ipc/memory_map.hpp"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <numeric>

#include "base/proc_files.hpp"

namespace orrery::ipc {
namespace {

/// The argument of PROCMAP_QUERY, which the build's headers may be too old to have.
struct Query {
  std::uint64_t size = sizeof(Query);
  std::uint64_t wanted_rights = 0;
  std::uint64_t address = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t rights = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t offset = 0;
  std::uint64_t inode = 0;
  std::array<std::uint64_t, 4> unused{};
};
constexpr unsigned long query_request = _IOWR('f', 17, Query);

/// About 700 mappings. From here, reading the text costs about as much as the copy that it saves.
constexpr std::size_t long_text_bytes = 64 * kibibyte;

/// By `Use`: its bit in a query, and its letter in the text, with that letter's place.
struct Right {
  std::uint64_t bit;
  char letter;
  std::size_t place;
};
constexpr std::array<Right, 3> rights{{{1, 'r', 0}, {2, 'w', 1}, {8, 's', 3}}};

constexpr std::uint64_t bit_of(Use use) {
  return rights.at(static_cast<std::size_t>(use)).bit;
}

std::uint64_t rights_for(const MemoryMap::Wanted& wanted) {
  const Use* use = std::get_if<Use>(&wanted);
  return use != nullptr ? bit_of(*use)
                        : bit_of(Use::read) | bit_of(Use::write) | bit_of(Use::share);
}

bool shows(const Query& mapping, const MemoryMap::Wanted& wanted) {
  const SharedFile* file = std::get_if<SharedFile>(&wanted);
  return file == nullptr ||
         (mapping.inode == file->inode && mapping.start - mapping.offset == file->address);
}

FilePlace place_in(const Query& mapping, std::uint64_t address) {
  if ((mapping.rights & bit_of(Use::share)) == 0) return {MemoryMap::no_file, address};
  return {mapping.inode, mapping.offset + (address - mapping.start)};
}

/// Takes the first field off the line, with the character that ends it.
std::string_view take_field(std::string_view& line, char end = ' ') {
  const std::string_view field = line.substr(0, line.find(end));
  line.remove_prefix(std::min(field.size() + 1, line.size()));
  return field;
}

bool read_number(std::string_view field, std::uint64_t& number, int base) {
  return std::from_chars(field.begin(), field.end(), number, base).ec == std::errc{};
}

/// What a query would give, from a line such as "7f0000-7f1000 rw-p 00000000 00:00 0".
std::optional<Query> parse(std::string_view line) {
  Query listed;
  const std::string_view start = take_field(line, '-');
  const std::string_view end = take_field(line);
  const std::string_view letters = take_field(line);
  const std::string_view offset = take_field(line);
  take_field(line);
  if (!read_number(start, listed.start, 16) || !read_number(end, listed.end, 16) ||
      letters.size() != 4 || !read_number(offset, listed.offset, 16) ||
      !read_number(take_field(line), listed.inode, 10)) {
    return std::nullopt;
  }
  for (const Right& right : rights) {
    if (letters[right.place] == right.letter) listed.rights |= right.bit;
  }
  return listed;
}

/// Takes the lines up to that mapping's off the text, which may have other lines in between.
std::optional<Query> skip_to_mapping(std::string_view& text, std::uint64_t address) {
  while (!text.empty()) {
    const auto listed = parse(take_field(text, '\n'));
    if (listed && listed->start <= address && address < listed->end) return listed;
  }
  return std::nullopt;
}

std::optional<Query> own_mapping_at(std::uint64_t address) {
  const auto map = MemoryMap::of_this_process();
  if (Query query{.address = address}; ::ioctl(map.file().get(), query_request, &query) == 0)
    return query;
  const std::string text = proc::text_of(map.file());
  std::string_view rest = text;
  return skip_to_mapping(rest, address);
}

/// Whether that page of this process is a userfaultfd's or a device's. Nothing if the kernel won't
/// say.
std::optional<bool> has_other_source(std::uint64_t address) {
  const std::string text = proc::text_of(proc::open("/proc/self/smaps"));
  std::string_view rest = text;
  skip_to_mapping(rest, address);
  const std::size_t start = rest.find("VmFlags:");
  if (start == std::string_view::npos) return std::nullopt;
  rest.remove_prefix(start);
  for (std::string_view flags = take_field(rest, '\n'); !flags.empty();) {
    const std::string_view flag = take_field(flags);
    if (flag == "um" || flag == "uw" || flag == "ui" || flag == "io" || flag == "pf") return true;
  }
  return false;
}

/// The same, and true in doubt. A sure yes is remembered, since such a mapping may have many pages
/// to come. One that is out of date lets a page past the file's end through, and refuses no sound
/// page.
bool is_lazy(const Query& mapping) {
  static constinit std::array<std::atomic<std::uint64_t>, 256> known{};
  constexpr std::uint64_t odd = 0x9e3779b97f4a7c15;
  const std::uint64_t digest =
      ((mapping.inode * odd + mapping.start) * odd + mapping.end) * odd | 1;
  if (std::ranges::any_of(known, [&](const auto& one) { return one.load() == digest; }))
    return true;
  if (const auto answer = has_other_source(mapping.start); answer != true)
    return !answer.has_value();
  static constinit std::atomic<std::size_t> next = 0;
  known[next++ % known.size()] = digest;
  return true;
}

/// Asks `mremap` to grow the pages in place, by so much that it can't: they would run over the main
/// thread's stack. It says EFAULT unless they are one mapping, and else that they meet a limit.
std::optional<bool> is_one_mapping(std::uint64_t start, std::uint64_t length) {
  static const std::uint64_t top_of_stack = ::getauxval(AT_EXECFN);
  if (start >= top_of_stack || length >= top_of_stack - start) return std::nullopt;
  if (::syscall(SYS_mremap, start, length, top_of_stack, 0L, 0L) != -1) return std::nullopt;
  if (errno == ENOMEM || errno == EAGAIN) return true;
  return errno == EFAULT ? std::optional{false} : std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> bytes_in_first_mapping(wire::Extent memory) {
  static const auto page = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const std::uint64_t lead = memory.address % page;
  const std::uint64_t all = (lead + memory.length + page - 1) / page;
  // A binary search that tries all pages first. The first `inside` are in it, and `beyond` are not.
  std::uint64_t inside = 0;
  for (std::uint64_t beyond = all + 1, pages = all; beyond - inside > 1;
       pages = std::midpoint(inside, beyond)) {
    const auto answer = is_one_mapping(memory.address - lead, pages * page);
    if (!answer) return std::nullopt;
    (*answer ? inside : beyond) = pages;
  }
  // A mapping that can never grow, such as a device's, gives EFAULT for any length.
  if (inside == 0) return std::nullopt;
  return std::min(inside * page - lead, memory.length);
}

MemoryMap MemoryMap::of_this_process() {
  return MemoryMap(proc::open("/proc/self/maps"));
}

SharedFile SharedFile::at(std::uint64_t address, const Descriptor& file) {
  struct stat status {};
  return {address, ::fstat(file.get(), &status) == 0 ? status.st_ino : 0};
}

std::optional<std::uint64_t> MemoryMap::ask_for_first_mapping(wire::Extent memory, Use use) const {
  Query query{.wanted_rights = bit_of(use), .address = memory.address};
  if (::ioctl(file_.get(), query_request, &query) != 0)
    return errno == ENOENT ? std::optional<std::uint64_t>{0} : std::nullopt;
  return std::min(query.end - memory.address, memory.length);
}

std::vector<wire::Extent> MemoryMap::mappings_of_others(std::string_view name,
                                                        std::uint64_t inode) const {
  std::vector<wire::Extent> found;
  const std::string text = read_text();
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view line = take_field(rest, '\n');
    if (line.find(name) == std::string_view::npos) continue;
    if (const auto listed = parse(line); listed && listed->inode != inode)
      found.push_back({listed->start, listed->end - listed->start});
  }
  return found;
}

FilePlace MemoryMap::ask_for_place(std::uint64_t address) const {
  Query query{.address = address};
  if (::ioctl(file_.get(), query_request, &query) != 0) return {unknown_file, address};
  return place_in(query, address);
}

FilePlace MemoryMap::look_up_place(std::uint64_t address) const {
  const std::string text = read_text();
  std::string_view rest = text;
  const auto listed = skip_to_mapping(rest, address);
  return listed ? place_in(*listed, address) : FilePlace{unknown_file, address};
}

std::optional<std::uint64_t> MemoryMap::end_of_lazy_mapping(std::uint64_t address) try {
  const std::optional<Query> mapping = own_mapping_at(address);
  if (!mapping) return UINT64_MAX;
  return mapping->inode == 0 || is_lazy(*mapping) ? std::optional{mapping->end} : std::nullopt;
} catch (const std::bad_alloc&) {
  return UINT64_MAX;
}

std::string MemoryMap::read_text() const {
  const std::lock_guard only_one(reading_->mutex);
  std::string text = proc::text_of(file_, true);
  if (!text.empty()) reading_->found_long = text.size() > long_text_bytes;
  return text;
}

std::optional<bool> MemoryMap::ask(wire::Extent memory, const Wanted& wanted) const {
  for (std::uint64_t next = memory.address; next - memory.address < memory.length;) {
    Query query{.wanted_rights = rights_for(wanted), .address = next};
    if (::ioctl(file_.get(), query_request, &query) != 0)
      return errno == ENOENT ? std::optional{false} : std::nullopt;
    if (!shows(query, wanted)) return false;
    next = query.end;
  }
  return true;
}

std::optional<bool> MemoryMap::look_up(wire::Extent memory, const Wanted& wanted) const {
  const std::string text = read_text();
  if (text.empty()) return std::nullopt;
  std::uint64_t next = memory.address;
  for (std::string_view rest = text; next - memory.address < memory.length;) {
    const auto listed = parse(take_field(rest, '\n'));
    if (!listed || listed->start > next) return false;
    if (listed->end <= next) continue;
    if ((rights_for(wanted) & ~listed->rights) != 0 || !shows(*listed, wanted)) return false;
    next = listed->end;
  }
  return true;
}

}  // namespace orrery::ipc
