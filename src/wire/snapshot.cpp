#include "wire/snapshot.hpp"

#include <algorithm>

namespace orrery::wire {
namespace {

template <Plain Record>
void put_list(std::vector<std::byte>& bytes, const std::vector<Record>& records) {
  const std::uint64_t count = records.size();
  for (const ByteView part : {bytes_of(count), std::as_bytes(std::span{records})}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
}

template <Plain Record>
bool take_list(ByteView& bytes, std::vector<Record>& records) {
  const auto count = take<std::uint64_t>(bytes);
  if (!count || *count > bytes.size() / sizeof(Record)) return false;
  records.resize(*count);
  for (Record& record : records) record = *take<Record>(bytes);
  return true;
}

}  // namespace

std::vector<std::byte> Snapshot::encode() const {
  std::vector<std::byte> bytes(bytes_of(header).begin(), bytes_of(header).end());
  put_list(bytes, endpoints);
  put_list(bytes, links);
  put_list(bytes, operations);
  put_list(bytes, messages);
  put_list(bytes, losses);
  put_list(bytes, pace.ranks);
  put_list(bytes, pace.links);
  bytes.insert(bytes.end(), bytes_of(pace.stolen).begin(), bytes_of(pace.stolen).end());
  return bytes;
}

Outcome<Snapshot> Snapshot::decode(ByteView bytes) {
  const auto header = take<SnapshotHeader>(bytes);
  Snapshot snapshot{header.value_or(SnapshotHeader{})};
  const bool whole = header && take_list(bytes, snapshot.endpoints) &&
                     take_list(bytes, snapshot.links) && take_list(bytes, snapshot.operations) &&
                     take_list(bytes, snapshot.messages) && take_list(bytes, snapshot.losses) &&
                     take_list(bytes, snapshot.pace.ranks) && take_list(bytes, snapshot.pace.links);
  if (!whole || bytes.size() != sizeof(Share))
    return failure("the agent's census has the wrong length");
  snapshot.pace.stolen = *take<Share>(bytes);

  const auto stray = [&](const auto& record) {
    return record.slot.value >= snapshot.endpoints.size();
  };
  if (std::ranges::any_of(snapshot.operations, stray) ||
      std::ranges::any_of(snapshot.messages, stray) ||
      std::ranges::any_of(snapshot.losses, stray) ||
      std::ranges::any_of(snapshot.pace.ranks, stray)) {
    return failure("the agent's census names an endpoint that it doesn't have");
  }
  return snapshot;
}

}  // namespace orrery::wire
