#include "bench/larkspur/plan.hpp"

#include <algorithm>
#include <numbers>

#include "bench/harness/random.hpp"

namespace orrery::bench {
namespace {

constexpr std::uint64_t smallest_halo_bytes = 16;
/// Of every ten halos or reads, this many cross machines.
constexpr int remote_in_ten = 7;

constexpr double smallest_block_bytes = 8 * mebibyte;
constexpr double largest_block_bytes = 256 * mebibyte;
/// With one full block among each 24 ranks, this Pareto exponent gives a mean of 24 MB.
constexpr double block_tail = 1.4;
constexpr int ranks_per_full_block = 24;

constexpr int nodes_per_rank = 1024;
constexpr std::uint64_t smallest_node_bytes = 64;
constexpr double hot_read_share = 1.0 / 3;

/// With --hot-ranks, one rank in eight is this many times as likely to be sent something.
constexpr int hot_rank_period = 8;
constexpr int hot_rank_factor = 4;

/// These follow the tags of the halos that are received by source.
int any_source_tag(const Variations& variations) {
  return variations.tags;
}

int first_block_tag(const Variations& variations) {
  return variations.tags + 1;
}

/// Keeps the draws for one purpose independent of those for another.
enum class Draw : std::uint8_t { halos, busy, blocks, full_block, silence, node, read, hot };

double draw_block_bytes(Random& random) {
  const double cut_off = std::pow(smallest_block_bytes / largest_block_bytes, block_tail);
  return smallest_block_bytes * std::pow(1 - random.fraction() * (1 - cut_off), -1 / block_tail);
}

/// Which of the three runs of halos between two ranks this one is in.
int run_of(const Message& halo) {
  if (halo.wildcard == Wildcard::source) return 1;
  return halo.late ? 2 : 0;
}

/// Merges the messages of several neighbours, so that all advance at an even pace, each in its own
/// order. Blocks come after all halos.
std::vector<Message> interleave(const std::vector<std::vector<Message>>& streams) {
  std::vector<std::pair<double, Message>> placed;
  for (const std::vector<Message>& stream : streams) {
    for (const Message& message : stream) {
      const double place = (message.index + 0.5) / static_cast<double>(stream.size());
      placed.emplace_back(message.block ? 1 : place, message);
    }
  }
  std::stable_sort(placed.begin(), placed.end(),
                   [](const auto& left, const auto& right) { return left.first < right.first; });
  std::vector<Message> merged(placed.size());
  std::transform(placed.begin(), placed.end(), merged.begin(),
                 [](const auto& entry) { return entry.second; });
  return merged;
}

}  // namespace

Plan::Plan(const Options& options, Layout layout, const Neighbours& neighbours, int step)
    : options_(options), layout_(layout), neighbours_(neighbours), step_(step) {}

template <typename... Numbers>
auto Plan::random(Numbers... subject) const {
  return Random(options_.seed, step_, subject...);
}

std::vector<Message> Plan::sends(int rank) const {
  std::vector<std::vector<Message>> streams(neighbours_.count());
  for (int edge = 0; edge < neighbours_.count(); ++edge) streams[edge] = messages(rank, edge);
  return interleave(streams);
}

std::vector<Message> Plan::receives(int rank) const {
  std::vector<std::vector<Message>> streams(neighbours_.count());
  for (int edge = 0; edge < neighbours_.count(); ++edge) {
    streams[edge] = messages(neighbours_.source(rank, edge), edge);
  }
  std::vector<Message> all = interleave(streams);
  const auto late = std::stable_partition(all.begin(), all.end(),
                                          [](const Message& message) { return !message.late; });
  // A late any-tag receive would otherwise take a halo meant for an any-source one.
  std::stable_partition(
      late, all.end(), [](const Message& message) { return message.wildcard == Wildcard::source; });
  return all;
}

std::vector<Message> Plan::messages(int source, int edge) const {
  std::vector<Message> stream = halos(source, edge);
  for (int tag = first_block_tag(options_.variations); const Block& block : blocks(source)) {
    if (const int pieces = options_.variations.block_pieces; block.edge == edge) {
      stream.insert(
          stream.end(), pieces,
          {.tag = tag, .length = block.length / pieces, .block = true, .late = block.late});
    }
    ++tag;
  }
  for (int index = 0; Message & message : stream) {
    message.source = source;
    message.target = neighbours_.target(source, edge);
    message.index = index++;
  }
  return stream;
}

std::vector<Message> Plan::halos(int source, int edge) const {
  Random draw = random(Draw::halos, source, edge);
  double mean = options_.variations.halos * options_.scale * halo_share(edge);
  if (options_.variations.hot_ranks && neighbours_.target(source, edge) % hot_rank_period == 0) {
    mean *= hot_rank_factor;
  }
  std::vector<Message> stream(draw.round(mean));
  for (Message& halo : stream) {
    halo.length = draw.log_uniform(smallest_halo_bytes, options_.variations.largest_halo_bytes);
    halo.late = draw.chance(options_.variations.late_share);
    if (draw.chance(options_.variations.wildcard_share)) {
      halo.wildcard = draw.chance(0.5) ? Wildcard::source : Wildcard::tag;
    }
    halo.tag = halo.wildcard == Wildcard::source ? any_source_tag(options_.variations)
                                                 : draw.below(options_.variations.tags);
  }
  std::stable_sort(stream.begin(), stream.end(), [](const Message& left, const Message& right) {
    return run_of(left) < run_of(right);
  });
  return stream;
}

/// Among the remote edges, and among the local ones, the n-th busiest carries 1/n of what the
/// busiest does. Which one is the busiest changes with the step.
double Plan::halo_share(int edge) const {
  const bool remote = edge < neighbours_.remote_count();
  const int alike = remote ? neighbours_.remote_count() : neighbours_.local_count();
  const double share_of_kind =
      alike == neighbours_.count() ? 1 : (remote ? remote_in_ten : 10 - remote_in_ten) / 10.0;
  double total = 0;
  for (int place = 1; place <= alike; ++place) total += 1.0 / place;
  const int place = 1 + (edge + random(Draw::busy).below(alike)) % alike;
  return share_of_kind / place / total;
}

std::array<Plan::Block, 3> Plan::blocks(int source) const {
  Random draw = random(Draw::blocks, source);
  std::array<double, 3> bytes{};
  for (double& length : bytes) length = draw_block_bytes(draw);
  const int period = std::min(ranks_per_full_block, layout_.ranks());
  const bool first_thread = step_ % options_.variations.threads == 0;
  if (first_thread && source % period == random(Draw::full_block).below(period)) {
    bytes[draw.below(bytes.size())] = largest_block_bytes;
  }

  // One block stays on the machine, but never one with more than a third of the bytes.
  std::size_t staying = draw.below(bytes.size());
  while (3 * bytes[staying] > bytes[0] + bytes[1] + bytes[2] + 1) staying = (staying + 1) % 3;

  std::array<Block, 3> result;
  for (std::size_t index = 0; Block & block : result) {
    const int remote = neighbours_.remote_count();
    const int local = neighbours_.local_count();
    const bool stays = remote == 0 || (local > 0 && index == staying);
    for (int tries = options_.variations.hot_ranks ? hot_rank_factor : 1; tries > 0; --tries) {
      block.edge = stays ? remote + draw.below(local) : draw.below(remote);
      if (neighbours_.target(source, block.edge) % hot_rank_period == 0) break;
    }
    block.length = options_.scaled(static_cast<std::size_t>(bytes[index++]));
    block.late = draw.chance(late_block_chance(neighbours_.target(source, block.edge)));
  }
  return result;
}

/// Late receives are posted when the silence ends, which may be when the compute does, and no
/// library could hide a block then. A variation therefore gives the late share of the blocks to the
/// half of the ranks that will have a quarter of their compute left.
double Plan::late_block_chance(int target) const {
  const Variations& variations = options_.variations;
  if (!variations.late_blocks_with_slack) return variations.late_share;
  return silence_start(target) < 0.25 ? 2 * variations.late_share : 0;
}

double Plan::silence_start(int rank) const {
  // Multiples of the golden ratio spread evenly, and no two coincide.
  return std::fmod(random(Draw::silence).fraction() + rank * std::numbers::phi, 1) / 2;
}

int Plan::node_count(const Options& options) {
  return static_cast<int>(options.scaled(nodes_per_rank, 4));
}

std::uint64_t Plan::length_of(Node node) const {
  return random(Draw::node, node.owner, node.index)
      .log_uniform(smallest_node_bytes, options_.variations.largest_node_bytes);
}

int Plan::reads_per_chain(const Options& options) {
  return static_cast<int>(options.scaled(options.variations.reads / options.variations.chains));
}

double Plan::remote_reads_per_chain(const Options& options, Layout layout) {
  if (layout.machines == 1) return 0;
  return reads_per_chain(options) * (layout.ranks_per_machine == 1 ? 1 : remote_in_ten / 10.0);
}

Node Plan::follow(int reader, int chain, int depth, std::uint64_t link) const {
  Random draw = random(Draw::read, reader, chain, depth, link);
  const int remote = neighbours_.remote_count();
  const int local = neighbours_.local_count();
  // Counted rather than drawn, so that the share holds for every rank in every step.
  const int turn = depth * options_.variations.chains + chain;
  const bool crosses = local == 0 || (remote > 0 && turn % 10 < remote_in_ten);

  // A rank has three hot targets: one on its own machine, and one along each of two edges.
  const bool hot = draw.chance(hot_read_share);
  const int edge =
      crosses ? draw.below(hot ? std::min(remote, 2) : remote) : remote + draw.below(local);
  int owner = neighbours_.target(reader, edge);
  if (options_.variations.far_reads && crosses && !hot && remote > 0) {
    const int next_machine = reader - layout_.place_of(reader) + layout_.ranks_per_machine;
    const int elsewhere = layout_.ranks() - layout_.ranks_per_machine;
    owner = (next_machine + draw.below(elsewhere)) % layout_.ranks();
  }
  if (hot && hot_rank_beside(owner) != reader) owner = hot_rank_beside(owner);
  return {owner, draw.below(node_count(options_))};
}

int Plan::hot_rank_beside(int rank) const {
  const int machine = layout_.machine_of(rank);
  return machine * layout_.ranks_per_machine +
         random(Draw::hot, machine).below(layout_.ranks_per_machine);
}

}  // namespace orrery::bench
