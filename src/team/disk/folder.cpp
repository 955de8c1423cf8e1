#include "team/disk/folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cinttypes>
#include <set>
#include <thread>

#include "base/secret.hpp"
#include "base/time.hpp"

namespace orrery::team::disk {
namespace {

namespace fs = std::filesystem;
using enum Trouble::Kind;

/// The processes of a job that has just been killed take a moment to go.
constexpr Duration wait_for_other_jobs = 5s;

Tried<> sync_folder(const fs::path& path) {
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::fsync(folder.get()) != 0) return refusal("sync", path);
  return {};
}

Tried<> create_durably(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0 || !path.has_relative_path()) return {};
  return create_durably(path.parent_path()).and_then([&]() -> Tried<> {
    if (::mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) return refusal("create", path);
    return sync_folder(path.parent_path());
  });
}

Tried<std::vector<fs::directory_entry>> entries_of(const fs::path& path) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator next(path, error); next != end(next); next.increment(error)) {
    entries.push_back(*next);
  }
  if (error) return refusal("list", path, error.value());
  return entries;
}

std::vector<fs::directory_entry> shard_files_in(const fs::path& path) {
  auto entries = entries_of(path).value_or(std::vector<fs::directory_entry>());
  std::erase_if(entries, [](const auto& entry) { return !is_shard_file(entry.path().filename()); });
  return entries;
}

/// Whatever else somebody has put there stays, and so does the folder then.
void remove_checkpoint(const fs::path& path) {
  // A link stands for files that somebody keeps elsewhere.
  if (std::error_code ignored; fs::is_symlink(path, ignored)) return (void)::unlink(path.c_str());
  for (const fs::directory_entry& file : shard_files_in(path)) ::unlink(file.path().c_str());
  ::rmdir(path.c_str());
}

/// Each job's processes share one byte of the lock file.
struct flock range_of(std::uint64_t job, short type) {
  return {.l_type = type, .l_start = static_cast<off_t>((job >> 2) + 1), .l_len = 1};
}

}  // namespace

/// All in ascending order.
struct Folder::Listing {
  std::map<Name, std::uint64_t> jobs_by_claim;
  std::set<Name> whole;
  std::set<Name> partial;
  std::set<Name> damaged;
};

fs::path Folder::path_of(Name name, std::string_view suffix) const {
  return path_ / fmt::format("orrery-{:08x}-{}-{}-step-{}{}", name.series, name.claim,
                             name.generation, name.step, suffix);
}

fs::path Folder::path_of_claim(Name claim, std::uint64_t job) const {
  return path_ / fmt::format("orrery-{:08x}-{}-job-{:016x}", claim.series, claim.claim, job);
}

Tried<Folder::Listing> Folder::list() const {
  return entries_of(path_).map([&](const std::vector<fs::directory_entry>& entries) {
    Listing listing;
    for (const fs::directory_entry& entry : entries) {
      // A name is ours only if its numbers give the very same name again.
      const std::string text = entry.path().filename();
      Name name;
      std::uint64_t job = 0;
      // NOLINTBEGIN(cert-err34-c)
      std::sscanf(text.c_str(), "orrery-%" SCNx64 "-%" SCNu64 "-%" SCNu64 "-step-%" SCNu64,
                  &name.series, &name.claim, &name.generation, &name.step);
      std::sscanf(text.c_str(), "orrery-%*x-%*u-job-%" SCNx64, &job);
      // NOLINTEND(cert-err34-c)
      if (entry.path() == path_of_claim(name, job)) listing.jobs_by_claim[name] = job;
      if (entry.path() == path_of(name)) listing.whole.insert(name);
      if (entry.path() == path_of(name, partial_suffix)) listing.partial.insert(name);
      if (entry.path() == path_of(name, damaged_suffix)) listing.damaged.insert(name);
    }
    return listing;
  });
}

Tried<> Folder::hold() {
  const std::lock_guard guard(mutex_);
  if (lock_) return {};
  const fs::path path = path_ / "orrery-lock";
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  auto own = range_of(job_, F_RDLCK);
  if (!file || ::fcntl(file.get(), F_OFD_SETLK, &own) != 0) return refusal("lock", path);
  lock_ = std::move(file);
  return {};
}

/// Of two jobs that come at once, at least one sees the other's lock, and steps back for a while.
Tried<> Folder::await_other_jobs() {
  if (const std::lock_guard guard(mutex_); lock_) lock_ = {};  // Its file may have been removed.
  for (const Instant deadline = Clock::now() + wait_for_other_jobs; Clock::now() < deadline;) {
    if (auto held = hold(); !held) return held;
    const std::lock_guard guard(mutex_);
    const off_t own = range_of(job_, F_RDLCK).l_start;
    std::array<struct flock, 2> others{
        {{.l_type = F_WRLCK, .l_len = own}, {.l_type = F_WRLCK, .l_start = own + 1}}};
    for (struct flock& range : others) {
      if (::fcntl(lock_.get(), F_OFD_GETLK, &range) != 0) return refusal("test the lock of", path_);
    }
    if (others[0].l_type == F_UNLCK && others[1].l_type == F_UNLCK) return {};
    lock_ = {};
    std::this_thread::sleep_for(random_value<std::uint8_t>() * 1ms);
  }
  return trouble(other,
                 "{} is in use by another job; end that job's processes, or remove orrery-lock "
                 "there to take the folder from it",
                 path_.string());
}

Tried<Name> Folder::own_claim(std::uint64_t number) {
  return list().and_then([&](const Listing& listing) -> Tried<Name> {
    if (listing.jobs_by_claim.empty())
      return trouble(other, "{} has been emptied, or is not shared", path_.string());
    const auto [claim, job] = *listing.jobs_by_claim.rbegin();
    has_seen_claim_ = true;
    if (job == job_ && (number == 0 || number == claim.claim)) return claim;
    return trouble(other, "{} has been taken over by another {}", path_.string(),
                   job == job_ ? "generation" : "job");
  });
}

/// As after a purge of old files, or after somebody has removed the folder. A process that has
/// never seen a claim may be on a machine that lacks the shared file system.
bool Folder::is_unclaimed() const {
  const auto listing = list();
  if (!listing) return has_seen_claim_ && listing.error().kind == damaged;
  return listing->jobs_by_claim.empty() && (has_seen_claim_ || !listing->whole.empty());
}

Tried<Folder::Claim> Folder::claim(bool may_take_over) {
  const auto is_free = may_take_over || is_unclaimed()
                           ? create_durably(path_).and_then([&] { return await_other_jobs(); })
                           : own_claim().map([](Name /*claim*/) {});
  const auto listing = is_free.and_then([&] { return list(); });
  if (!listing) return tl::unexpected(listing.error());
  std::set<Name> names = listing->whole;
  names.insert(listing->partial.begin(), listing->partial.end());
  for (const auto& [name, job] : listing->jobs_by_claim) names.insert(name);
  if (names.empty()) names.insert({.series = random_value<std::uint32_t>()});
  const Name last = *names.rbegin();
  if (names.begin()->series != last.series) {
    return trouble(other,
                   "{} mixes two computations, orrery-{:08x}-* and orrery-{:08x}-*; move one away",
                   path_.string(), names.begin()->series, last.series);
  }

  const Name name{last.series, last.claim + 1};
  const fs::path mark = path_of_claim(name, job_);
  if (!Descriptor(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666))) {
    return refusal("create", mark);
  }
  // Whoever commits from now on sees the mark, and whatever came before is in this listing. Its
  // name is synced here too, as its writer may have been killed just before it could do that.
  const auto found = list();
  const auto synced = found.and_then([&](const Listing& /*found*/) { return sync_folder(path_); });
  if (!synced) return tl::unexpected(synced.error());
  for (const auto& [earlier, job] : listing->jobs_by_claim) {
    ::unlink(path_of_claim(earlier, job).c_str());
  }
  return Claim{name, {found->whole.rbegin(), found->whole.rend()}, last.claim > 0};
}

Tried<> Folder::check_shared(Name claim) {
  has_seen_claim_ = ::access(path_of_claim(claim, job_).c_str(), F_OK) == 0;
  if (has_seen_claim_) return {};
  return trouble(other, "{} is not the folder that rank 0 has; all machines must share it",
                 path_.string());
}

Tried<Name> Folder::begin(Name name, std::uint64_t safe_step, bool keeps_older) {
  auto own = own_claim(name.claim);
  if (!own && is_unclaimed()) {
    own = claim(true).map(&Claim::name);
    if (own)
      say(fmt::format("files of this job have vanished from {}; writing there anew",
                      path_.string()));
  }
  return own.and_then([&](Name latest) -> Tried<Name> {
    name = {latest.series, latest.claim, name.generation, name.step};
    prune(name, safe_step, keeps_older);
    const fs::path path = path_of(name, partial_suffix);
    if (::mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) return refusal("create", path);
    return name;
  });
}

Tried<> Folder::commit(const Stamp& stamp) {
  const fs::path partial = path_of(stamp.name, partial_suffix);
  const fs::path whole = path_of(stamp.name);
  if (auto synced = sync_folder(partial); !synced) return synced;
  if (::rename(partial.c_str(), whole.c_str()) != 0) return refusal("rename", partial);
  // A successor may be reading it by now, so it stays, but doesn't count.
  if (const auto own = own_claim(stamp.name.claim); !own) return tl::unexpected(own.error());
  auto synced = sync_folder(path_);
  if (synced && shard_files_in(whole).size() < stamp.shard_count) {
    synced = trouble(other, "files of {} have been removed", partial.string());
  }
  if (!synced) ::rename(whole.c_str(), partial.c_str());
  return synced;
}

void Folder::set_aside(Name name) const {
  ::rename(path_of(name).c_str(), path_of(name, damaged_suffix).c_str());
}

void Folder::prune(Name name, std::uint64_t safe_step, bool keeps_older) const {
  Listing listing = list().value_or(Listing());
  const auto is_earlier = [&](Name old) { return old.series == name.series && old <= name; };
  for (const Name old : listing.damaged) {
    if (is_earlier(old) && (!keeps_older || safe_step == name.step)) {
      remove_checkpoint(path_of(old, damaged_suffix));
    }
  }
  for (auto old = listing.whole.rbegin(); old != listing.whole.rend(); ++old) {
    if (!is_earlier(*old) || old->step >= safe_step) continue;
    if (std::exchange(keeps_older, false)) continue;
    if (::rename(path_of(*old).c_str(), path_of(*old, partial_suffix).c_str()) != 0) continue;
    listing.partial.insert(*old);
  }
  for (const Name old : listing.partial) {
    if (is_earlier(old)) remove_checkpoint(path_of(old, partial_suffix));
  }
}

}  // namespace orrery::team::disk
