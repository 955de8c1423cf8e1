#include "bench/larkspur/tree_walk.hpp"

namespace orrery::bench {
namespace {

std::uint64_t offset_of(Node node, const Options& options) {
  return node.index * options.variations.largest_node_bytes;
}

}  // namespace

TreeWalk::TreeWalk(Run& run, ReadWatch* watch)
    : run_(run),
      watch_(watch),
      tree_memory_(run.buffer()),
      tree_(tree_memory_.resize(Plan::node_count(run.options) *
                                run.options.variations.largest_node_bytes)),
      landing_memory_(run.buffer()),
      chains_(run.options.variations.chains) {
  run_.backend.expose(tree_);
}

TreeWalk::~TreeWalk() {
  run_.backend.withdraw();
}

void TreeWalk::prepare(const Plan& plan, int step) {
  plan_ = &plan;
  step_ = step;
  for (Node node{run_.rank, 0}; node.index < Plan::node_count(run_.options); ++node.index) {
    pattern_of(node).fill(tree_.subspan(offset_of(node, run_.options), plan.length_of(node)));
  }
  run_.backend.publish();

  reads_per_chain_ = Plan::reads_per_chain(run_.options);
  if (run_.options.variations.fresh_buffers) landing_memory_.release();
  landing_ = landing_memory_.resize(
      chains_.size() * reads_per_chain_ *
      round_up(run_.options.variations.largest_node_bytes, alignof(std::max_align_t)));
  if (run_.options.variations.untouched_pages) landing_memory_.drop_pages();
  for (std::vector<Read>& reads : chains_) {
    reads.clear();
    reads.reserve(reads_per_chain_);
  }
}

void TreeWalk::start() {
  unfinished_chains_ = chains_.size();
  if (watch_ != nullptr) watch_->end_look();
  for (Slot chain = 0; chain < chains_.size(); ++chain) post(chain, 0);
}

void TreeWalk::advance(Patience patience) {
  if (finished()) return;
  for (const Slot chain : run_.backend.collect(slots(), patience)) {
    if (watch_ != nullptr) watch_->note_end(chain, chains_[chain].back().node.owner);
    if (chains_[chain].size() == reads_per_chain_) {
      --unfinished_chains_;
    } else {
      ByteView node = chains_[chain].back().bytes;
      post(chain, *take<std::uint64_t>(node));
    }
  }
  if (watch_ != nullptr) watch_->end_look();
}

void TreeWalk::post(Slot chain, std::uint64_t link) {
  std::vector<Read>& reads = chains_[chain];
  const Node node =
      plan_->follow(run_.rank, static_cast<int>(chain), static_cast<int>(reads.size()), link);
  const std::uint64_t length = plan_->length_of(node);
  const ByteSpan bytes = carve(landing_, round_up(length, alignof(std::max_align_t))).first(length);
  reads.push_back({node, bytes});
  if (watch_ != nullptr) watch_->note_post(chain);
  run_.backend.read(chain, node.owner, offset_of(node, run_.options), bytes);
}

void TreeWalk::verify() {
  for (const std::vector<Read>& reads : chains_) {
    for (const auto& [node, bytes] : reads) run_.verify(bytes, pattern_of(node), "a tree node");
  }
}

Pattern TreeWalk::pattern_of(Node node) const {
  return run_.pattern(step_, node.owner, node.index);
}

}  // namespace orrery::bench
