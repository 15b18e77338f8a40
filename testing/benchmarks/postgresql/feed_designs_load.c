// Usage: feed_designs_load CONNECTION_INFO ROW_COUNT SECOND_COUNT OUTPUT_FILE
// The load of feed_designs.py: repeats one second of 10,000 Poisson arrivals from a spinning thread.
// OUTPUT_FILE receives the scheduled time and the latency of each write, as int64 nanoseconds.
#include <libpq-fe.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>

enum { SESSION_COUNT = 90, WRITES_PER_SECOND = 10000 };

static long read_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static int compare_longs(const void *left, const void *right) {
  return (*(long *)left > *(long *)right) - (*(long *)left < *(long *)right);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5) return 2;
  long row_count = atol(arguments[2]), write_count = atol(arguments[3]) * WRITES_PER_SECOND;
  long offsets[WRITES_PER_SECOND], pending[SESSION_COUNT];
  long (*samples)[2] = memset(malloc(write_count * 16), 1, write_count * 16);
  for (int index = 0; index < WRITES_PER_SECOND; index++) offsets[index] = drand48() * 1e9;
  qsort(offsets, WRITES_PER_SECOND, sizeof(long), compare_longs);

  PGconn *sessions[SESSION_COUNT];
  int idle[SESSION_COUNT], idle_count = 0, selector = epoll_create1(0);
  for (int index = 0; index < SESSION_COUNT; index++) {
    sessions[index] = PQconnectdb(arguments[1]);
    PQclear(PQprepare(sessions[index], "upsert",
        "INSERT INTO t VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET document = excluded.document", 0, NULL));
    struct epoll_event event = {.events = EPOLLIN, .data.u32 = index};
    epoll_ctl(selector, EPOLL_CTL_ADD, PQsocket(sessions[index]), &event);
    idle[idle_count++] = index;
  }

  long start = read_nanos(), next = 0;
  while (next < write_count || idle_count < SESSION_COUNT) {
    long due = start + next / WRITES_PER_SECOND * 1000000000L + offsets[next % WRITES_PER_SECOND];
    if (next < write_count && idle_count > 0 && read_nanos() >= due) {
      char key[32], document[512];
      long rank = pow(1 + drand48() * (pow(row_count, 0.2) - 1), 5);  // Zipf with exponent 0.8.
      sprintf(key, "key-%ld", rank * 104729 % row_count);
      sprintf(document, "{\"id\":\"%s\",\"version\":%ld,\"owner\":\"user-1\",\"readers\":[\"a\",\"b\"],"
          "\"title\":\"a title\",\"body\":\"%0200d\"}", key, next, 0);
      int index = idle[--idle_count];
      samples[next][0] = due;
      pending[index] = next++;
      PQsendQueryPrepared(sessions[index], "upsert", 2, (const char *[]){key, document}, NULL, NULL, 0);
    }
    struct epoll_event event;
    if (epoll_wait(selector, &event, 1, 0) != 1) continue;
    PGconn *session = sessions[event.data.u32];
    if (!PQconsumeInput(session)) return 1;
    if (PQisBusy(session)) continue;
    for (PGresult *result = PQgetResult(session); result; result = PQgetResult(session)) {
      if (PQresultStatus(result) != PGRES_COMMAND_OK) return 1;
      PQclear(result);
    }
    long *sample = samples[pending[event.data.u32]];
    sample[1] = read_nanos() - sample[0];
    idle[idle_count++] = event.data.u32;
  }
  FILE *output = fopen(arguments[4], "w");
  return fwrite(samples, 16, write_count, output) != (size_t)write_count || fclose(output);
}
