#include "rank/collective/topology.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace orrery::rank {
namespace {

int index_of(std::span<const int> members, int member) {
  return static_cast<int>(std::ranges::lower_bound(members, member) - members.begin());
}

/// The first of each of `pairs` pairs of speakers has no place, and is stood for by the second.
struct Places {
  explicit Places(std::size_t speakers)
      : count(static_cast<int>(std::bit_floor(speakers))),
        pairs(static_cast<int>(speakers) - count) {}

  [[nodiscard]] bool paired(int speaker) const { return speaker < 2 * pairs; }
  [[nodiscard]] int of(int speaker) const {
    return paired(speaker) ? speaker / 2 : speaker - pairs;
  }
  [[nodiscard]] int speaker_at(int place) const {
    return place < pairs ? 2 * place + 1 : place + pairs;
  }

  int count;
  int pairs;
};

}  // namespace

Topology Topology::across(std::span<const wire::MachineId> machines, int self) {
  const int size = static_cast<int>(machines.size());
  std::vector<bool> has_speaker(std::ranges::max(machines).value + 1);
  std::vector<int> speakers;
  std::vector<int> beside;
  for (int member = 0; member < size; ++member) {
    const wire::MachineId machine = machines[member];
    if (machine == machines[self]) beside.push_back(member);
    if (!has_speaker[machine.value]) speakers.push_back(member);
    has_speaker[machine.value] = true;
  }
  if (speakers.size() == 1) return flat(size, self);

  Topology meeting(size);
  meeting.join_tree(beside, self);
  if (!meeting.parent_) meeting.join_speakers(speakers, self, widest_team);
  return meeting;
}

Topology Topology::flat(int size, int self) {
  std::vector<int> members(size);
  std::iota(members.begin(), members.end(), 0);
  Topology meeting(size);
  meeting.join_speakers(members, self, 2);
  return meeting;
}

/// A member's parent is at its own index less the lowest bit.
void Topology::join_tree(std::span<const int> members, int self) {
  const int index = index_of(members, self);
  for (int bit = 1; (index & bit) == 0 && index + bit < std::ssize(members); bit *= 2) {
    children_.push_back(members[index + bit]);
  }
  if (index > 0) parent_ = members[index & (index - 1)];
}

void Topology::join_speakers(std::span<const int> speakers, int self, int team_size) {
  const Places places(speakers.size());
  const int index = index_of(speakers, self);
  if (places.paired(index) && index % 2 == 0) {
    parent_ = speakers[index + 1];
    return;
  }
  if (places.paired(index)) children_.push_back(speakers[index - 1]);

  const int place = places.of(index);
  const auto member_at = [&](int other) { return speakers[places.speaker_at(other)]; };
  for (int bit = 1; bit < places.count; bit *= 2) partners_.push_back(member_at(place ^ bit));
  for (int stride = 1; stride < places.count; stride *= team_size) {
    const int width = std::min(team_size, places.count / stride);
    const int first = place & ~((width - 1) * stride);
    std::vector<int>& team = teams_.emplace_back();
    for (int seat = 0; seat < width; ++seat) team.push_back(member_at(first + seat * stride));
  }
}

}  // namespace orrery::rank
