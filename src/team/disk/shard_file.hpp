// One shard of a checkpoint as a file: a header, and then the bytes. docs/recovery.md describes the
// format, and tests/team/format-1 is a sample that every later version must read.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>

#include "team/disk/trouble.hpp"
#include "team/shard_store.hpp"

namespace orrery::team::disk {

/// Which checkpoint it is. Within a series, whatever a stale process makes compares less than
/// the work of those who have replaced it.
struct Name {
  std::uint64_t series = 0;  ///< Random, and the same for all jobs of one computation.
  std::uint64_t claim = 0;   ///< Grows whenever a generation starts from the folder.
  std::uint64_t generation = 0;
  std::uint64_t step = 0;
  friend auto operator<=>(Name, Name) = default;
};

/// What all the files of a checkpoint say alike.
struct Stamp {
  Name name;
  std::uint64_t job = 0;
  std::uint64_t shard_count = 0;
  std::array<char, 32> program{};  ///< The name of slot 0's, cut or filled with zeros.
  friend bool operator==(const Stamp&, const Stamp&) = default;
};

/// A file is abandoned within a few megabytes of when this is set.
using Abandon = const std::atomic<bool>&;

/// Succeeds once the file is synced. Its entry in the folder is not yet.
Tried<> write_shard(const std::filesystem::path& folder, const Stamp& stamp, Slot index,
                    ByteView bytes, Abandon abandon);
/// That of the first shard.
Tried<Stamp> read_stamp(const std::filesystem::path& folder, Name name);
Tried<SharedShard> read_shard(const std::filesystem::path& folder, const Stamp& stamp, Slot index,
                              Abandon abandon);

bool is_shard_file(const std::string& name);

}  // namespace orrery::team::disk
