// mpi_random SEED ROUNDS THREADS: random messages of nested types, in every mode, on communicators
// that come and go. Every rank draws the same plan, and plays its part of it.
#include <array>
#include <deque>
#include <random>
#include <thread>

#include "program.hpp"

namespace {

using namespace program;

class Dice {
 public:
  explicit Dice(unsigned seed) : engine_(seed) {}
  int below(int limit) { return static_cast<int>(engine_() % static_cast<unsigned>(limit)); }

 private:
  std::mt19937 engine_;
};

/// A type of ints, and where they lie as worked out here. It spans from 0 to its extent.
struct Layout {
  MPI_Datatype type = MPI_INT;
  Ints places{0};
  int extent = 1;

  [[nodiscard]] int ints() const { return static_cast<int>(places.size()); }
  [[nodiscard]] int place_of(int index) const {
    return index / ints() * extent + places[index % ints()];
  }
  void free() {
    if (type != MPI_INT) MPI_Type_free(&type);
  }
};

/// Some blocks, with or without gaps, in rising or falling order.
Layout draw_layout(Dice& dice, int depth) {
  if (depth == 0) return {};
  Layout inner = draw_layout(dice, depth - 1);
  const int blocks = 1 + dice.below(3);
  const int length = 1 + dice.below(3);
  const int stride = length + dice.below(2);
  const int start = dice.below(2);
  const int way = dice.below(3);
  Ints starts;
  for (int block = 0; block < blocks; ++block) {
    starts.push_back(way == 0 ? block * stride
                              : start + (way == 1 ? block : blocks - 1 - block) * stride);
  }
  Layout outer{.places = {}, .extent = (start + blocks * stride) * inner.extent};
  for (const int first : starts) {
    for (int index = 0; index < length * inner.ints(); ++index) {
      outer.places.push_back(first * inner.extent + inner.place_of(index));
    }
  }
  MPI_Datatype bare;
  way == 0 ? MPI_Type_vector(blocks, length, stride, inner.type, &bare)
           : MPI_Type_create_indexed_block(blocks, length, starts.data(), inner.type, &bare);
  MPI_Type_create_resized(bare, 0, outer.extent * MPI_Aint{sizeof(int)}, &outer.type);
  MPI_Type_commit(&outer.type);
  MPI_Type_free(&bare);
  inner.free();
  return outer;
}

/// One side's buffer for a message of `ints` numbers from `first`.
struct Buffer {
  Buffer(Dice& dice, int ints, int first) : layout(draw_layout(dice, dice.below(4))) {
    count = (ints + layout.ints() - 1) / layout.ints();
    memory.assign(static_cast<std::size_t>(count) * layout.extent + 1, -1);
    filled = memory;
    for (int index = 0; index < ints; ++index) filled[layout.place_of(index)] = first + index;
  }

  Layout layout;
  int count;
  Ints memory;
  Ints filled;
};

struct Message {
  int from;
  int to;
  int tag;
  bool tag_is_unique;
  int first;
  unsigned seed;
};

class Round {
 public:
  explicit Round(MPI_Comm comm) : comm_(comm) {}

  void send(const Message& message) {
    Dice dice(message.seed);
    Buffer& buffer = buffers_.emplace_back(dice, ints_of(message), message.first);
    buffer.memory = buffer.filled;
    constexpr std::array calls{MPI_Isend,     MPI_Issend,     MPI_Ibsend,
                               MPI_Send_init, MPI_Ssend_init, MPI_Bsend_init};
    const int way = dice.below(calls.size());
    calls[way](buffer.memory.data(), buffer.count, buffer.layout.type, message.to, message.tag,
               comm_, &requests_.emplace_back());
    if (way >= 3) MPI_Start(&requests_.back());
    buffer.layout.free();
  }

  /// The receives of one sender's messages are posted in order, so any tag will do.
  void receive(const Message& message) {
    Dice dice(~message.seed);
    Buffer& buffer = buffers_.emplace_back(dice, ints_of(message), message.first);
    const bool wild = dice.below(2) == 0;
    const int from = wild && message.tag_is_unique ? MPI_ANY_SOURCE : message.from;
    const int tag = wild && !message.tag_is_unique ? MPI_ANY_TAG : message.tag;
    const int way = dice.below(5);
    MPI_Message claimed = MPI_MESSAGE_NULL;
    MPI_Status status;
    if (way == 0) MPI_Mprobe(from, tag, comm_, &claimed, &status);
    for (int found = 0; way == 1 && found == 0;) {
      MPI_Improbe(from, tag, comm_, &found, &claimed, &status);
    }
    if (way == 2) MPI_Probe(from, tag, comm_, &status);
    if (way <= 2) check(status, message);

    void* memory = buffer.memory.data();
    MPI_Request* request = &requests_.emplace_back();
    if (way <= 1) {
      MPI_Imrecv(memory, buffer.count, buffer.layout.type, &claimed, request);
    } else {
      (way == 3 ? MPI_Recv_init : MPI_Irecv)(memory, buffer.count, buffer.layout.type, from, tag,
                                             comm_, request);
    }
    if (way == 3) MPI_Start(request);
    buffer.layout.free();
    received_.emplace_back(requests_.size() - 1, message);
  }

  void finish() {
    std::vector<MPI_Status> statuses(requests_.size());
    MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), statuses.data());
    for (const auto& [index, message] : received_) check(statuses[index], message);
    for (const Buffer& buffer : buffers_) CHECK(buffer.memory == buffer.filled);
    for (MPI_Request& request : requests_) {
      if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    }
  }

 private:
  /// A whole number of the sender's items.
  static int ints_of(const Message& message) {
    Dice dice(message.seed);
    Layout layout = draw_layout(dice, dice.below(4));
    layout.free();
    return Dice(message.seed + 1).below(1 << message.seed % 18) / layout.ints() * layout.ints();
  }

  static void check(const MPI_Status& status, const Message& message) {
    int ints = 0;
    MPI_Get_count(&status, MPI_INT, &ints);
    CHECK(status.MPI_SOURCE == message.from && status.MPI_TAG == message.tag);
    CHECK(ints == ints_of(message));
  }

  MPI_Comm comm_;
  std::deque<Buffer> buffers_;
  std::vector<MPI_Request> requests_;
  std::vector<std::pair<std::size_t, Message>> received_;
};

MPI_Comm draw_communicator(Dice& dice, MPI_Comm parent, bool may_bridge) {
  const int parts = 1 + dice.below(3);
  const int order = dice.below(2) == 0 ? rank : -rank;
  if (dice.below(3) == 0 && may_bridge) return bridge(parent, 1 + dice.below(size - 1));
  MPI_Comm comm;
  MPI_Comm_split(parent, rank % parts, order, &comm);
  return comm;
}

/// The plan for the messages from one group to another, which may be the same.
std::vector<Message> draw_messages(unsigned seed, int senders, int receivers, int& last_tag) {
  Dice dice(seed);
  std::vector<Message> messages(3 * (senders + receivers));
  for (Message& message : messages) {
    message = {dice.below(senders), dice.below(receivers),
               dice.below(3),       dice.below(2) == 0,
               dice.below(1 << 30), static_cast<unsigned>(dice.below(1 << 30))};
    if (message.tag_is_unique) message.tag = ++last_tag;
  }
  return messages;
}

void play(MPI_Comm comm, unsigned seed, int first_tag) {
  int own = 0;
  int near = 0;
  int inter = 0;
  MPI_Comm_rank(comm, &own);
  MPI_Comm_size(comm, &near);
  MPI_Comm_test_inter(comm, &inter);
  int far = near;
  if (inter != 0) MPI_Comm_remote_size(comm, &far);
  Round round(comm);
  int tag = first_tag;
  for (const Message& message : draw_messages(seed, near, far, tag)) {
    if (message.from == own) round.send(message);
  }
  tag = first_tag;
  for (const Message& message : draw_messages(seed, far, near, tag)) {
    if (message.to == own) round.receive(message);
  }
  round.finish();
}

/// Open MPI itself can't free intercommunicators in several threads at once.
void run(MPI_Comm parent, unsigned seed, int rounds, bool alone) {
  constexpr int rounds_per_communicator = 3;
  Dice dice(seed);
  for (int round = 0; round < rounds; round += rounds_per_communicator) {
    MPI_Comm comm = draw_communicator(dice, parent, alone);
    for (int turn = 1; turn <= rounds_per_communicator; ++turn) {
      play(comm, dice.below(1 << 30), turn * 100'000);
    }
    MPI_Comm_free(&comm);
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const int seed = std::atoi(arguments[1]);
  const int rounds = std::atoi(arguments[2]);
  const int thread_count = std::atoi(arguments[3]);
  begin(thread_count > 1);
  constexpr int space = 64 << 20;
  static void* const attached = std::malloc(space);
  MPI_Buffer_attach(attached, space);
  std::vector<std::jthread> threads;
  for (int thread = 1; thread < thread_count; ++thread) {
    MPI_Comm parent;
    MPI_Comm_dup(world, &parent);
    threads.emplace_back(run, parent, seed * 100 + thread, rounds, false);
  }
  run(world, seed * 100, rounds, thread_count == 1);
  threads.clear();
  CHECK(MPI_Finalize() == MPI_SUCCESS);
  std::puts("done");
}
