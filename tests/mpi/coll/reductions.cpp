// The reductions: what each rank passes, and what a plain loop over the ranks makes of that.
#include <map>
#include <mutex>

#include "mpi/coll/call.hpp"

namespace program {
namespace {

/// Each word is a function x -> ax + b of 16 bits. Composing those doesn't commute.
Word compose(Word first, Word second) {
  const Word factor = (second >> 16) | 1;
  return ((first >> 16 | 1) * factor) << 16 | (((first & 0xffff) * factor + second) & 0xffff);
}

Word add(Word first, Word second) {
  return first + second;
}

/// How an operator learns where the words of a datatype lie.
std::mutex items_mutex;
std::map<MPI_Datatype, Item> items;

template <Word (*combine)(Word, Word)>
void user_function(void* left, void* right, int* count, MPI_Datatype* type) {
  const std::scoped_lock held(items_mutex);
  const Item& item = items.at(*type);
  for (long index = 0; index < *count; ++index) {
    for (const long place : item.places) {
      Word& result = static_cast<Word*>(right)[index * item.extent + place];
      result = combine(static_cast<Word*>(left)[index * item.extent + place], result);
    }
  }
}

/// The operator and the datatype of one call.
class Reduction {
 public:
  /// No rank has more than `most_units` times `units()` items in a buffer.
  Reduction(Call& call, int most_units) : call_(call), kind_(Kind(call.shared.between(0, 3))) {
    if (kind_ == Kind::maxloc) words_ = 3, op_ = MPI_MAXLOC;
    if (is_users()) {
      words_ = call.shared.one_in(10) ? 0 : draw_divisor(call.shared, call.unit);
      const bool commutes = kind_ == Kind::own_sum;
      MPI_Op_create(commutes ? user_function<add> : user_function<compose>, commutes, &op_);
    }
    units_ = call.unit / (is_users() ? std::max(words_, 1) : 1);
    item_ = kind_ == Kind::maxloc ? Item{MPI_LONG_INT, {0, 1, 2}, 4} : Item{};
    if (is_users()) item_ = draw_item(call.own, words_, most_units * units_);
    const std::scoped_lock held(items_mutex);
    items[item_.type] = item_;
  }
  Reduction(const Reduction&) = delete;
  /// A collective that is under way keeps what it needs.
  ~Reduction() {
    if (is_users()) MPI_Op_free(&op_);
    if (item_.is_derived) MPI_Type_free(&item_.type);
  }

  [[nodiscard]] int units() const { return units_; }
  [[nodiscard]] MPI_Datatype type() const { return item_.type; }
  [[nodiscard]] MPI_Op op() const { return op_; }

  /// Sets out this rank's terms.
  void contribute(int count) {
    Buffer& buffer = call_.in_place ? call_.in : call_.out;
    buffer.lay_out(borrowed_item(), {count});
    buffer.fill(0, terms_of(call_.on.self(), count));
  }

  /// Expects `wanted` items from `first` on, of the result of the first `peers` ranks.
  void expect(int peers, int count, int first, int wanted) {
    if (!call_.in_place) call_.in.lay_out(borrowed_item(), {wanted});
    if (peers == 0) return call_.in.ignore_from(0);
    Words total = terms_of(call_.on.peer(0), count);
    for (int peer = 1; peer < peers; ++peer) fold(total, terms_of(call_.on.peer(peer), count));
    const auto begin = total.begin() + first * words_;
    call_.in.expect(0, Words(begin, begin + wanted * words_));
    call_.in.ignore_from(wanted * words_);
  }

 private:
  enum class Kind { sum, maxloc, own_sum, composition };

  [[nodiscard]] bool is_users() const { return kind_ >= Kind::own_sum; }
  [[nodiscard]] Item borrowed_item() const { return {item_.type, item_.places, item_.extent}; }

  [[nodiscard]] Words terms_of(int member, int count) const {
    Words terms = call_.content(member, 0, count * words_);
    // Small values make ties, which the location decides.
    for (std::size_t at = 0; kind_ == Kind::maxloc && at < terms.size(); at += 3) {
      terms[at] >>= 30, terms[at + 1] = 0, terms[at + 2] >>= 8;
    }
    return terms;
  }

  void fold(Words& total, const Words& next) const {
    for (std::size_t at = 0; at < total.size(); at += kind_ == Kind::maxloc ? 3 : 1) {
      if (kind_ != Kind::maxloc) {
        total[at] = (kind_ == Kind::composition ? compose : add)(total[at], next[at]);
      } else if (std::pair(next[at], total[at + 2]) > std::pair(total[at], next[at + 2])) {
        std::copy_n(&next[at], 3, &total[at]);
      }
    }
  }

  Call& call_;
  Kind kind_;
  MPI_Op op_ = MPI_SUM;
  int words_ = 1;
  int units_ = 1;
  Item item_;
};

void reduce(Call& call) {
  Reduction reduction(call, 3);
  int count = reduction.units() * call.shared.between(0, 3);
  const int root = call.draw_root();
  if (call.is_leaf) reduction.contribute(count);
  if (call.is_root) reduction.expect(call.on.peers, count, 0, count);
  if (root == MPI_PROC_NULL && call.own.one_in(2)) count = 0;
  call.make(FORMS(Reduce, reduce), call.source(), call.in.base(), count, reduction.type(),
            reduction.op(), root);
}

/// Every rank gets the whole result of the first `peers` ranks.
void reduce_at_all(Call& call, int peers, auto... forms) {
  Reduction reduction(call, 3);
  const int count = reduction.units() * call.shared.between(0, 3);
  reduction.contribute(count);
  reduction.expect(peers, count, 0, count);
  call.make(forms..., call.source(), call.in.base(), count, reduction.type(), reduction.op());
}

template <Form form>
void reduce_scatter(Call& call) {
  const Communicator& on = call.on;
  // Both groups of an intercommunicator must have the same total.
  const int total_units = call.shared.between(0, 2) * on.size * (on.is_inter ? on.peers : 1);
  call.unit = std::min(call.unit, on.size * on.peers > 16 ? 60 : 18'000);
  Reduction reduction(call, total_units);
  const int total = total_units * reduction.units();
  Ints& counts = call.shares;
  reduction.contribute(total);
  counts.assign(on.size, total / on.size);
  Dice group(call.mix(on.side, 0));
  for (int move = 0; form == Form::varying && move < on.size; ++move) {
    int& from = counts[group.between(0, on.size - 1)];
    const int moved = group.one_in(2) ? from : group.between(0, from);
    from -= moved;
    counts[group.between(0, on.size - 1)] += moved;
  }
  const int first = std::accumulate(counts.begin(), counts.begin() + on.rank, 0);
  reduction.expect(on.peers, total, first, counts[on.rank]);
  if (form == Form::plain) {
    call.make(FORMS(Reduce_scatter_block, reduce_scatter_block), call.source(), call.in.base(),
              counts[0], reduction.type(), reduction.op());
  } else {
    call.make(FORMS(Reduce_scatter, reduce_scatter), call.source(), call.in.base(), counts.data(),
              reduction.type(), reduction.op());
  }
}

}  // namespace

std::vector<Collective> reductions() {
  const auto allreduce = [](Call& call) {
    reduce_at_all(call, call.on.peers, FORMS(Allreduce, allreduce));
  };
  const auto scan = [](Call& call) { reduce_at_all(call, call.on.rank + 1, FORMS(Scan, scan)); };
  const auto exscan = [](Call& call) { reduce_at_all(call, call.on.rank, FORMS(Exscan, exscan)); };
  return {{"reduce", reduce},
          {"allreduce", allreduce},
          {"reduce_scatter", reduce_scatter<Form::varying>},
          {"reduce_scatter_block", reduce_scatter<Form::plain>},
          {.name = "scan", .make = scan, .needs_one_group = true},
          {.name = "exscan", .make = exscan, .needs_one_group = true}};
}

}  // namespace program
