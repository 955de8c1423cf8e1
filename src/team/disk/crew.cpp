#include "team/disk/crew.hpp"

namespace orrery::team::disk {
namespace {

using enum Trouble::Kind;

decltype(Stamp::program) own_program() {
  decltype(Stamp::program) name{};
  std::string_view(program_invocation_short_name).copy(name.data(), name.size() - 1);
  return name;
}

tl::unexpected<Trouble> broken(const Error& error) {
  return trouble(revoked, "{}", error.message());
}

}  // namespace

Tried<> Crew::share(const Tried<>& own) const {
  if (!own && own.error().kind == revoked) return own;
  Rank first{own ? group_.size() : group_.rank().value};
  const auto found = group_.allreduce(std::span(&first.value, 1), Reduction::minimum);
  if (!found) return broken(found.error());
  if (first.value == group_.size()) return {};
  struct {
    Trouble::Kind kind{};
    std::array<char, 2047> text{};
  } news;
  if (!own) {
    news.kind = own.error().kind;
    own.error().text.copy(news.text.data(), news.text.size() - 1);
  }
  if (const auto told = group_.broadcast(first, std::span(&news, 1)); !told)
    return broken(told.error());
  return trouble(news.kind, "{}", news.text.data());
}

template <Plain Value>
Tried<Value> Crew::from_leader(auto make) const {
  Tried<Value> value = leads() ? make() : Value{};
  return share(value.map([](const Value& /*value*/) {})).and_then([&]() -> Tried<Value> {
    const auto told = group_.broadcast(Rank{0}, std::span(&*value, 1));
    return told ? value : broken(told.error());
  });
}

Tried<std::pair<std::uint64_t, std::uint64_t>> Crew::compare(std::uint64_t step) {
  std::array<std::uint64_t, 3> values{~step, step, safe_step};
  const auto done = group_.allreduce(std::span(values), Reduction::maximum);
  if (!done) return broken(done.error());
  safe_step = values[2];
  return std::pair(~values[0], values[1]);
}

Tried<Shards> Crew::resume(Folder& folder, bool has_used_folder) {
  const auto used = compare(has_used_folder ? 1 : 0);
  if (!used) return tl::unexpected(used.error());
  const std::uint64_t least_step = std::max(safe_step.load(), view_->base.label.step);
  const bool is_first = used->second == 0 && least_step == 0;
  Folder::Claim claim;
  const auto claimed = from_leader<Name>([&] {
    return folder.claim(is_first).map(
        [&](Folder::Claim own) { return (claim = std::move(own)).name; });
  });
  const auto held = claimed.and_then([&](Name name) {
    return share(folder.check_shared(name).and_then([&] { return folder.hold(); }));
  });
  if (!held) return tl::unexpected(held.error());
  last_name = *claimed;

  std::erase_if(claim.whole, [&](Name name) { return name.step < least_step; });
  std::string last_damage;
  for (std::size_t tries = 0; true; ++tries) {
    const auto name = from_leader<Name>(
        [&]() -> Tried<Name> { return tries < claim.whole.size() ? claim.whole[tries] : Name{}; });
    if (!name) return tl::unexpected(name.error());
    if (name->step == 0) break;
    auto shards = read(folder, *name);
    if (shards) safe_step = name->step;
    if (shards && leads() && (is_first || tries > 0)) {
      for (const Name bad : std::span(claim.whole).first(tries)) folder.set_aside(bad);
      say(fmt::format("resuming from step {}, in {}", name->step, folder.path_of(*name).string()));
    }
    if (shards || shards.error().kind != damaged) return shards;
    last_damage = ": " + shards.error().text;
    if (leads())
      say(fmt::format("passing over the checkpoint of step {}{}", name->step, last_damage));
  }
  if (least_step > 0) {
    return trouble(other, "{} has lost the confirmed step {}{}", folder.path().string(), least_step,
                   last_damage);
  }
  if (!last_damage.empty()) {
    return trouble(other, "{} has no good checkpoint, and must be emptied to start afresh{}",
                   folder.path().string(), last_damage);
  }
  if (is_first && claim.was_used) {
    say(fmt::format("starting afresh, as {} has no whole checkpoint", folder.path().string()));
  }
  return Shards();
}

Tried<Shards> Crew::read(const Folder& folder, Name name) {
  const std::filesystem::path path = folder.path_of(name);
  const auto stamp = from_leader<Stamp>([&] {
    return read_stamp(path, name).and_then([&](Stamp found) -> Tried<Stamp> {
      if (found.job == folder.job() || found.program == own_program()) return found;
      found.program.back() = '\0';
      return trouble(
          other,
          "{} was saved by a program named '{}', and this is '{}'; start it through a link "
          "of that name if it is the same, and otherwise give it another folder",
          path.string(), found.program.data(), own_program().data());
    });
  });
  if (!stamp) return tl::unexpected(stamp.error());
  Shards shards;
  Tried<> own;
  const Checkpoint checkpoint{.shard_count = static_cast<std::uint32_t>(stamp->shard_count)};
  for (const ShardId id : view_->dealt_to(group_.rank().value, checkpoint)) {
    own = read_shard(path, *stamp, id.slot, is_dismissed).map([&](SharedShard shard) {
      shards.emplace_back(id.slot, std::move(shard));
    });
    if (!own) break;
  }
  return share(own).map([&] { return std::move(shards); });
}

Tried<> Crew::write(Folder& folder, std::uint64_t step, std::uint32_t shard_count,
                    const Shards& shards) {
  const auto stamp = from_leader<Stamp>([&] {
    // With no copies, a later generation may have started from before this step.
    const std::uint64_t claim = view_->shape.storage == Storage::disk ? last_name.claim : 0;
    return folder.begin({0, claim, view_->number, step}, safe_step, keeps_older)
        .map([&](Name name) {
          return Stamp{last_name = name, folder.job(), shard_count, own_program()};
        });
  });
  if (!stamp) return tl::unexpected(stamp.error());
  Tried<> own = folder.hold();
  for (const auto& [index, shard] : shards) {
    if (!own) break;
    own = write_shard(folder.path_of(stamp->name, partial_suffix), *stamp, index, shard->bytes(),
                      is_dismissed);
  }
  // Slot 0 learns it first, whoever goes as soon as it has heard.
  const auto commit = [&] { return folder.commit(*stamp).map([&] { safe_step = step; }); };
  return share(own).and_then([&] { return share(leads() ? commit() : Tried<>()); });
}

}  // namespace orrery::team::disk
