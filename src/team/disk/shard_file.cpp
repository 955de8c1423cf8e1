#include "team/disk/shard_file.hpp"

#include <fcntl.h>

#include <bit>

#include "base/checksum.hpp"

namespace orrery::team::disk {
namespace {

using enum Trouble::Kind;

/// A piece is still in the cache when it is copied after its sum, or summed after its read.
constexpr std::size_t piece_bytes = 256 * kibibyte;
/// One write is long enough to keep a disk or a server busy.
constexpr std::size_t stretch_bytes = 8 * mebibyte;
constexpr std::string_view file_prefix = "shard-";

/// Every version keeps the first two fields and the last in their places.
struct Header {
  std::array<char, 8> magic{'O', 'R', 'R', 'E', 'R', 'Y', 'C', 'P'};
  std::uint64_t version = 1;
  Stamp stamp;
  std::uint64_t index = 0;
  std::uint64_t length = 0;
  std::uint64_t unused = 0;
  std::uint32_t data_sum = 0;
  std::uint32_t own_sum = 0;

  [[nodiscard]] std::uint32_t sum() const {
    return checksum(bytes_of(*this).first(sizeof(Header) - sizeof(own_sum)));
  }
};
static_assert(sizeof(Header) == 128 && std::endian::native == std::endian::little);

struct File {
  File(const std::filesystem::path& folder, Slot index, int flags)
      : path(folder / fmt::format("{}{}", file_prefix, index)),
        descriptor(::open(path.c_str(), flags | O_CLOEXEC, 0666)) {}

  /// `call` is pread or pwrite.
  Tried<> move(const char* verb, auto call, auto bytes, std::size_t offset) const {
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t count =
          call(descriptor.get(), &bytes[done], bytes.size() - done, offset + done);
      if (count < 0 && errno != EINTR) return refusal(verb, path);
      if (count == 0) return trouble(damaged, "{} is cut short", path);
      done += std::max<ssize_t>(count, 0);
    }
    return {};
  }

  [[nodiscard]] Tried<Header> read_header(Name name, Slot index) const {
    if (!descriptor) return refusal("open", path);
    Header header;
    const auto read = move("read", ::pread, writable_bytes_of(header), 0);
    if (!read) return tl::unexpected(read.error());
    if (header.magic != Header().magic) return trouble(damaged, "{} is no checkpoint file", path);
    if (header.own_sum != header.sum()) return trouble(damaged, "{} has a damaged header", path);
    if (header.version != Header().version) {
      return trouble(other, "{} is in format {}, which needs a later Orrery", path, header.version);
    }
    if (header.stamp.name != name || header.index != index || header.stamp.shard_count == 0) {
      return foreign();
    }
    return header;
  }

  [[nodiscard]] tl::unexpected<Trouble> foreign() const {
    return trouble(damaged, "{} is a foreign file, of another checkpoint or rank", path);
  }
  /// For aligned writes. The page cache costs more than all the rest, in time and in memory. A file
  /// system that can't bypass it refuses, and loses nothing.
  void bypass_cache(bool bypasses) const {
    ::fcntl(descriptor.get(), F_SETFL, bypasses ? O_DIRECT : 0);
  }
  /// Nobody will read these pages, which would crowd out the program's.
  void uncache() const { ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED); }

  std::string path;
  Descriptor descriptor;
};

}  // namespace

Tried<> write_shard(const std::filesystem::path& folder, const Stamp& stamp, Slot index,
                    ByteView bytes, Abandon abandon) {
  const File file(folder, index, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.descriptor) return refusal("create", file.path);
  Header header{.stamp = stamp, .index = index, .length = bytes.size()};
  const auto buffer = ShardMemory::of_system(stretch_bytes);
  if (!buffer) return refusal("find the memory for", file.path, ENOMEM);
  for (std::size_t offset = 0, filled = sizeof(header); !bytes.empty();
       offset += std::exchange(filled, 0)) {
    if (abandon) return trouble(revoked, "");
    while (filled < stretch_bytes && !bytes.empty()) {
      const ByteView piece =
          bytes.first(std::min({bytes.size(), piece_bytes, stretch_bytes - filled}));
      header.data_sum = checksum(piece, header.data_sum);
      copy_bytes(&buffer->bytes()[filled], piece);
      filled += piece.size();
      bytes = bytes.subspan(piece.size());
    }
    file.bypass_cache(filled == stretch_bytes);
    auto written = file.move("write", ::pwrite, buffer->bytes().first(filled), offset);
    if (!written) return written;
  }
  file.bypass_cache(false);
  header.own_sum = header.sum();
  if (auto written = file.move("write", ::pwrite, bytes_of(header), 0); !written) return written;
  if (::fsync(file.descriptor.get()) != 0) return refusal("sync", file.path);
  file.uncache();
  return {};
}

Tried<Stamp> read_stamp(const std::filesystem::path& folder, Name name) {
  const File file(folder, 0, O_RDONLY | O_NONBLOCK);
  return file.read_header(name, 0).map([](const Header& header) { return header.stamp; });
}

Tried<SharedShard> read_shard(const std::filesystem::path& folder, const Stamp& stamp, Slot index,
                              Abandon abandon) {
  const File file(folder, index, O_RDONLY | O_NONBLOCK);
  const auto header = file.read_header(stamp.name, index);
  if (!header) return tl::unexpected(header.error());
  if (header->stamp != stamp) return file.foreign();
  auto memory = ShardMemory::of_system(std::max<std::size_t>(header->length, 1));
  if (!memory) return refusal("find the memory for", file.path, ENOMEM);
  auto shard = std::make_shared<StoredShard>(
      StoredShard{{stamp.name.step, 0, header->length}, std::move(*memory)});
  std::uint32_t sum = 0;
  for (std::size_t done = 0; done < header->length; done += piece_bytes) {
    if (abandon) return trouble(revoked, "");
    const ByteSpan piece =
        shard->bytes().subspan(done, std::min(header->length - done, piece_bytes));
    const auto read = file.move("read", ::pread, piece, sizeof(Header) + done);
    if (!read) return tl::unexpected(read.error());
    sum = checksum(piece, sum);
  }
  if (sum != header->data_sum)
    return trouble(damaged, "{} is damaged: its checksum is wrong", file.path);
  file.uncache();
  return shard;
}

bool is_shard_file(const std::string& name) {
  return name.starts_with(file_prefix) && name.size() > file_prefix.size() &&
         name.find_first_not_of("0123456789", file_prefix.size()) == std::string::npos;
}

}  // namespace orrery::team::disk
