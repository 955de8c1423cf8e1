#include "transport/local/memory_map.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <string>

namespace orrery::transport {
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

/// By `Use`: its bit in a query, and its letter in the text, with that letter's place.
struct Right {
  std::uint64_t bit;
  char letter;
  std::size_t place;
};
constexpr std::array<Right, 3> rights{{{1, 'r', 0}, {2, 'w', 1}, {8, 's', 3}}};

const Right& right_to(Use use) {
  return rights.at(static_cast<std::size_t>(use));
}

struct Listed {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  bool allowed = false;
};

/// From a line such as "7f0000-7f1000 rw-p ...".
std::optional<Listed> parse(std::string_view line, Use use) {
  Listed listed;
  for (std::uint64_t* number : {&listed.start, &listed.end}) {
    const auto [next, failure] = std::from_chars(line.begin(), line.end(), *number, 16);
    if (failure != std::errc{} || line.end() - next < 5) return std::nullopt;
    line = {next + 1, line.end()};
  }
  listed.allowed = line[right_to(use).place] == right_to(use).letter;
  return listed;
}

/// Empty if it can't be read.
std::string text_of(const Descriptor& file) {
  std::string text;
  for (std::array<char, page_bytes> piece;;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(file.get(), piece.data(), piece.size(), std::ssize(text)));
    if (count <= 0) return count == 0 ? text : std::string();
    text.append(piece.data(), count);
  }
}

}  // namespace

MemoryMap MemoryMap::of_this_process() {
  return MemoryMap(Descriptor(::open("/proc/self/maps", O_RDONLY | O_CLOEXEC)));
}

std::optional<bool> MemoryMap::ask(wire::Extent memory, Use use) const {
  for (std::uint64_t next = memory.address; next - memory.address < memory.length;) {
    Query query{.wanted_rights = right_to(use).bit, .address = next};
    if (::ioctl(file_.get(), query_request, &query) != 0)
      return errno == ENOENT ? std::optional{false} : std::nullopt;
    next = query.end;
  }
  return true;
}

std::optional<bool> MemoryMap::shares(wire::Extent memory, std::uint64_t inode,
                                      std::uint64_t file_start) const {
  for (std::uint64_t next = memory.address; next - memory.address < memory.length;) {
    Query query{.wanted_rights = right_to(Use::share).bit, .address = next};
    if (::ioctl(file_.get(), query_request, &query) != 0)
      return errno == ENOENT ? std::optional{false} : std::nullopt;
    if (query.inode != inode || query.start - query.offset != file_start) return false;
    next = query.end;
  }
  return true;
}

std::optional<bool> MemoryMap::look_up(wire::Extent memory, Use use) const {
  const std::lock_guard only_one(*reading_);
  const std::string text = text_of(file_);
  if (text.empty()) return std::nullopt;
  std::uint64_t next = memory.address;
  for (std::string_view rest = text; next - memory.address < memory.length;) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
    const auto listed = parse(line, use);
    if (!listed || listed->start > next) return false;
    if (listed->end <= next) continue;
    if (!listed->allowed) return false;
    next = listed->end;
  }
  return true;
}

}  // namespace orrery::transport
