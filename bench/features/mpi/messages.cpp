#include "bench/features/mpi/mpi_features.hpp"

namespace orrery::bench {
namespace {

using Send = decltype(&MPI_Send);
using Receive = void (*)(Values, int from);

void receive(Values values, int from) {
  MPI_Recv(values.data(), count_of(values), MPI_DOUBLE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void receive_after_probe(Values values, int /*from*/) {
  MPI_Status status;
  MPI_Probe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
  receive(values, status.MPI_SOURCE);
}

/// Returns the source, if there is a message.
std::optional<int> look_for_message(int tag) {
  MPI_Status status;
  int found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &found, &status);
  return found != 0 ? std::optional(status.MPI_SOURCE) : std::nullopt;
}

void receive_after_looks(Values values, int from) {
  while (!look_for_message(0)) {
  }
  receive(values, from);
}

void receive_claimed(Values values, int /*from*/) {
  MPI_Message message{};
  MPI_Mprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(values.data(), count_of(values), MPI_DOUBLE, &message, MPI_STATUS_IGNORE);
}

void ping_pong(Survey& survey, std::string_view name, Send send, Receive take) {
  survey.feature(name, some_lengths, [&](std::size_t count) {
    const auto operate = [&](std::size_t at) {
      if (!survey.leads) take(survey.received(at, count), survey.mate);
      send(survey.sent(at, count).data(), static_cast<int>(count), MPI_DOUBLE, survey.mate, 0,
           MPI_COMM_WORLD);
      if (survey.leads) take(survey.received(at, count), survey.mate);
    };
    survey.time(
        {count, operate,
         [&](std::size_t at) { survey.expect(survey.received(at, count), survey.mate, at); }, 2});
  });
}

/// Every repetition uses the first one's values.
void start_again(Survey& survey, std::size_t count) {
  std::array<MPI_Request, 2> requests{};
  const Values in = survey.received(0, count);
  MPI_Recv_init(in.data(), count_of(in), MPI_DOUBLE, survey.previous, 0, MPI_COMM_WORLD,
                requests.data());
  MPI_Send_init(survey.sent(0, count).data(), count_of(in), MPI_DOUBLE, survey.next, 0,
                MPI_COMM_WORLD, &requests[1]);
  const auto operate = [&](std::size_t) {
    MPI_Startall(requests.size(), requests.data());
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
  };
  survey.time({count, operate, [&](std::size_t) { survey.expect(in, survey.previous, 0); }});
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

/// Each rank sends to the next, but doesn't know who sends to it. The tags of two exchanges in a
/// row differ, as a rank may be in the second before another has left the first.
void exchange_sparsely(Survey& survey, std::size_t count) {
  int tag = 0;
  const auto operate = [&](std::size_t at) {
    const Values in = survey.received(at, count);
    MPI_Request request{};
    MPI_Issend(survey.sent(at, count).data(), count_of(in), MPI_DOUBLE, survey.next, tag ^= 1,
               MPI_COMM_WORLD, &request);
    for (const bool is_in_barrier : {false, true}) {
      if (is_in_barrier) MPI_Ibarrier(MPI_COMM_WORLD, &request);
      for (int is_over = 0; is_over == 0; MPI_Test(&request, &is_over, MPI_STATUS_IGNORE)) {
        if (const auto from = look_for_message(tag))
          MPI_Recv(in.data(), count_of(in), MPI_DOUBLE, *from, tag, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE);
      }
    }
  };
  survey.time({count, operate, [&](std::size_t at) {
                 survey.expect(survey.received(at, count), survey.previous, at);
               }});
}

/// The blocks have from 1 to 24 values, and as long gaps.
void exchange_listed_blocks(Survey& survey, std::size_t count) {
  std::vector<int> lengths;
  std::vector<int> starts;
  std::size_t span = 0;
  for (Random random(count); span < 2 * count; span += 2 * std::size_t(lengths.back())) {
    lengths.push_back(1 + random.below(24));
    starts.push_back(static_cast<int>(span));
  }
  MPI_Datatype type{};
  MPI_Type_indexed(static_cast<int>(lengths.size()), lengths.data(), starts.data(), MPI_DOUBLE,
                   &type);
  MPI_Type_commit(&type);
  const auto operate = [&](std::size_t at) {
    MPI_Sendrecv(survey.sent(at, span).data(), 1, type, survey.mate, 0,
                 survey.received(at, span).data(), 1, type, survey.mate, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  };
  survey.time({span, operate, [&](std::size_t at) {
                 for (std::size_t block = 0; block < starts.size(); ++block)
                   survey.expect(survey.received(at + starts[block], lengths[block]), survey.mate,
                                 at + starts[block]);
               }});
  MPI_Type_free(&type);
}

void cancel_a_receive(Survey& survey) {
  MPI_Request request{};
  MPI_Status status;
  int is_cancelled = 0;
  MPI_Irecv(nullptr, 0, MPI_DOUBLE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  survey.expect(is_cancelled != 0);
}

}  // namespace

void survey_mpi_messages(Survey& survey) {
  ping_pong(survey, "send", MPI_Send, receive);
  ping_pong(survey, "ssend", MPI_Ssend, receive);
  ping_pong(survey, "probe", MPI_Send, receive_after_probe);
  ping_pong(survey, "iprobe", MPI_Send, receive_after_looks);
  ping_pong(survey, "mprobe", MPI_Send, receive_claimed);
  std::vector<char> attached(32 * mebibyte);
  int length = static_cast<int>(attached.size());
  MPI_Buffer_attach(attached.data(), length);
  ping_pong(survey, "bsend", MPI_Bsend, receive);
  void* start = nullptr;
  MPI_Buffer_detach(&start, &length);

  survey.feature("persistent", some_lengths, std::bind_front(start_again, std::ref(survey)));
  survey.feature("sparse_exchange", short_lengths,
                 std::bind_front(exchange_sparsely, std::ref(survey)));
  survey.feature("listed_blocks", {5'000, 100'000, 1'000'000, 10'000'000},
                 std::bind_front(exchange_listed_blocks, std::ref(survey)));
  survey.feature("cancel", one_value, [&](std::size_t) {
    survey.time({1, [&](std::size_t) { cancel_a_receive(survey); }});
  });
  survey.feature("vain_iprobe", one_value, [&](std::size_t) {
    survey.time({1, [&](std::size_t) { survey.expect(!look_for_message(0)); }});
  });
}

}  // namespace orrery::bench
