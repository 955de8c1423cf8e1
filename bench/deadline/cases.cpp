#include "bench/deadline/cases.hpp"

#include <algorithm>
#include <limits>

#include "bench/harness/random.hpp"

namespace orrery::bench {
namespace {

constexpr std::uint64_t word_bytes = 8;
constexpr int probe_count = 500;
constexpr double slow_receiver_delay = 0.2;

/// Most traffic goes from the first machine to the second. The last is the slow receiver's, so it
/// is the one to give a slower link. With too few machines or ranks, roles fall together.
class Author {
 public:
  Author(const Options& options, const Capacity& capacity)
      : options_(options), capacity_(capacity), layout_(options.layout), random_(options.seed) {}

  /// Every machine sends a halo to every other. The receives are posted only when the case starts,
  /// since a receive that names a peer may open a connection to it.
  Case first_contact() {
    for (int from = 0; from < layout_.machines; ++from) {
      for (int to = 0; to < layout_.machines; ++to) {
        if (from == to) continue;
        add({.group = "halos",
             .source = rank(from, 0),
             .target = rank(to, 0),
             .length = 4 * kibibyte,
             .receive_at = std::numeric_limits<double>::min(),
             .first_contact = true});
      }
    }
    return finish("first_contact");
  }

  Case lone() {
    add({"block", sender_, receiver_, megabytes(256)});
    return finish("lone");
  }

  Case local() {
    add({"block", sender_, rank(0, -1), megabytes(256)});
    return finish("local");
  }

  /// The halos and the 8 MB blocks are between the very ranks that the large blocks are.
  Case behind_blocks() {
    for (int count = 0; count < 8; ++count) add({"blocks", sender_, receiver_, megabytes(256)});
    const double span = seconds_for(8 * megabytes(256), sender_, receiver_);
    add_halos("halos", sender_, receiver_, span);
    add_reads(rank(0, -1), rank(1, -1), span);
    for (const double share : {0.0, 0.3, 0.6}) {
      add({"8_mb", sender_, receiver_, megabytes(8), share * span});
    }
    return finish("behind_blocks");
  }

  /// One of the senders also has a batch of 8 MB blocks, each of which is due a full share.
  Case many_senders() {
    const std::uint64_t total = megabytes(1024);
    const int first = layout_.machines > 1 ? layout_.ranks_per_machine : 1;
    const int senders = layout_.ranks() - first;
    for (int source = first; source < layout_.ranks(); ++source) {
      add({"blocks", source, rank(0, source), total / senders});
    }
    const double span = seconds_for(total, receiver_, sender_);
    add_halos("halos", receiver_, sender_, span);
    add_reads(rank(1, -1), rank(0, -1), span);
    for (int count = 0; count < 8; ++count) {
      add({"8_mb", receiver_, sender_, megabytes(8), span / 8});
    }
    return finish("many_senders");
  }

  Case many_receivers() {
    const std::uint64_t total = megabytes(512);
    const int receivers = std::max(layout_.machines - 1, 1);
    for (int machine = 1; machine <= receivers; ++machine) {
      add({"blocks", sender_, rank(machine, -1), total / receivers});
    }
    add_halos("halos", sender_, receiver_, seconds_for(total, sender_, receiver_));
    return finish("many_receivers");
  }

  /// The slow one posts late, and is sent more than its budget for unexpected payload meanwhile.
  Case slow_receiver() {
    const int slow = rank(-1, -1);
    const int beside = rank(-1, 0);
    add({"slow", sender_, slow, megabytes(64), 0, slow_receiver_delay});
    for (std::size_t count = 0; count < options_.scaled(256); ++count) {
      add({"slow", sender_, slow, 64 * kibibyte, 0, slow_receiver_delay});
    }
    const double span = 2 * slow_receiver_delay;
    for (const double share : {0.0, 0.55}) {
      if (receiver_ != slow) add({"fast", sender_, receiver_, megabytes(64), share * span});
      if (beside != slow) add({"fast", sender_, beside, megabytes(8), share * span});
    }
    if (receiver_ != slow) add_halos("halos", sender_, receiver_, span);
    if (beside != slow) add_halos("halos", sender_, beside, span);
    return finish("slow_receiver");
  }

  /// The stream takes two fifths of the link, and goes on for longer than the block should.
  Case stream() {
    const std::uint64_t block = megabytes(256);
    add({"block", sender_, receiver_, block});
    for (std::uint64_t sent = 0; sent < block;) {
      const std::uint64_t length = random_.log_uniform(4 * kibibyte, 64 * kibibyte);
      add({"small", rank(0, -1), rank(1, -1), length, 2.5 * seconds_for(sent, sender_, receiver_)});
      sent += length;
    }
    return finish("stream");
  }

  /// Each of these would go eagerly if it were alone, and the halos are matched after them.
  Case behind_burst() {
    const std::size_t count = options_.scaled(1024);
    for (std::size_t index = 0; index < count; ++index) {
      add({"burst", sender_, receiver_, 64 * kibibyte});
    }
    add_halos("halos", sender_, receiver_, seconds_for(count * 64 * kibibyte, sender_, receiver_));
    return finish("behind_burst");
  }

 private:
  /// Negative numbers count from the end.
  [[nodiscard]] int rank(int machine, int place) const {
    const auto wrap = [](int number, int limit) { return (number + limit) % limit; };
    return wrap(machine, layout_.machines) * layout_.ranks_per_machine +
           wrap(place, layout_.ranks_per_machine);
  }
  [[nodiscard]] std::uint64_t megabytes(std::uint64_t count) const {
    return options_.scaled(count * mebibyte, page_bytes);
  }
  [[nodiscard]] double seconds_for(std::uint64_t bytes, int source, int target) const {
    return static_cast<double>(bytes) / capacity_.between(source, target);
  }

  void add(Transfer transfer) {
    transfer.length -= transfer.length % word_bytes;
    transfers_.push_back(transfer);
  }
  void add_halos(std::string_view group, int source, int target, double span) {
    for (int index = 0; index < probe_count; ++index) {
      add({group, source, target, random_.log_uniform(16, 4096), span * index / probe_count});
    }
  }
  void add_reads(int owner, int reader, double span) {
    for (int index = 0; index < probe_count; ++index) {
      add({.group = "reads",
           .source = owner,
           .target = reader,
           .length = random_.log_uniform(64, 4096),
           .receive_at = span * index / probe_count,
           .read = true});
    }
  }
  Case finish(std::string_view name) {
    std::ranges::stable_sort(transfers_, {}, &Transfer::send_at);
    return {name, std::exchange(transfers_, {})};
  }

  const Options& options_;
  const Capacity& capacity_;
  const Layout layout_;
  const int sender_ = 0;
  const int receiver_ = layout_.machines > 1 ? rank(1, 0) : rank(0, 1);
  Random random_;
  std::vector<Transfer> transfers_;
};

}  // namespace

std::vector<Case> deadline_cases(const Options& options, const Capacity& capacity) {
  Author author(options, capacity);
  std::vector<Case> cases{author.lone(),           author.behind_blocks(), author.many_senders(),
                          author.many_receivers(), author.slow_receiver(), author.stream(),
                          author.behind_burst()};
  const Layout layout = options.layout;
  if (layout.machines > 1 && layout.ranks_per_machine > 1) cases.push_back(author.local());
  if (layout.machines > 1) cases.insert(cases.begin(), author.first_contact());
  if (!options.only.empty()) {
    std::erase_if(cases, [&](const Case& each) { return each.name != options.only; });
  }
  return cases;
}

}  // namespace orrery::bench
