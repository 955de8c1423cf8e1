// The checkpoint folder, as one process of one job uses it. Each checkpoint is a folder in it,
// which gets its final name only once all its files are synced.
//
// A lock keeps a second job out. But locks can lapse, and a process of an older generation may wake
// at any line. So safety rests on the order of `Name`s: nobody writes under another's name, and
// nobody removes a name that is greater than the one that it writes. See
// journal/checkpoints-on-disk.md.
#pragma once

#include <mutex>

#include "team/disk/shard_file.hpp"

namespace orrery::team::disk {

inline constexpr std::string_view partial_suffix = ".partial";
inline constexpr std::string_view damaged_suffix = ".damaged";

class Folder {
 public:
  Folder(std::filesystem::path path, std::uint64_t job) : path_(std::move(path)), job_(job) {}

  struct Claim {
    Name name;                ///< Of its series and number only.
    std::vector<Name> whole;  ///< The checkpoints that it has found, the newest first.
    bool was_used = false;
  };

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::uint64_t job() const { return job_; }
  [[nodiscard]] std::filesystem::path path_of(Name name, std::string_view suffix = "") const;

  // Slot 0 calls these for its generation.
  /// Only a team that has not used the folder yet `may_take_over` from another job.
  Tried<Claim> claim(bool may_take_over);
  /// Makes a place for a checkpoint, and room. The name's claim must be the latest, and 0 stands
  /// for whichever that is. `safe_step` is that of a good checkpoint, or 0.
  Tried<Name> begin(Name name, std::uint64_t safe_step, bool keeps_older);
  /// If it succeeds, whoever claims the folder next finds the checkpoint.
  Tried<> commit(const Stamp& stamp);
  /// A damaged checkpoint stays until a later one is whole, or needs the room.
  void set_aside(Name name) const;
  /// Removes what is partial up to that name, and the earlier checkpoints from before `safe_step`,
  /// but for the newest of those if it `keeps_older`. What it can't remove is tried next time.
  void prune(Name name, std::uint64_t safe_step, bool keeps_older) const;

  // Every slot calls these.
  /// Whether this machine sees that claim.
  Tried<> check_shared(Name claim);
  /// Keeps other jobs out for as long as this process lives.
  Tried<> hold();

 private:
  struct Listing;
  [[nodiscard]] Tried<Listing> list() const;
  Tried<Name> own_claim(std::uint64_t number = 0);
  [[nodiscard]] bool is_unclaimed() const;
  [[nodiscard]] std::filesystem::path path_of_claim(Name claim, std::uint64_t job) const;
  Tried<> await_other_jobs();

  std::filesystem::path path_;
  std::uint64_t job_;
  std::mutex mutex_;  ///< For `lock_`, as a generation may start while the last still writes.
  Descriptor lock_;
  std::atomic<bool> has_seen_claim_ = false;
};

}  // namespace orrery::team::disk
