/* The C interface of chunkcast. chunkcast.hpp wraps it for C++.
 *
 * Threads may share a client. Strings are UTF-8, end with a zero byte, and are copied. A function
 * writes its results only if it returns CHUNKCAST_OK, but a failed read may have used its buffer.
 * The library installs no signal handler, and its threads block signals.
 * After fork, the child gets CHUNKCAST_BAD_INPUT from its parent's handles.
 */
#ifndef CHUNKCAST_H
#define CHUNKCAST_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The numbers from 0 up are the exit codes of the `chunkcast` command. Releases may add more. */
typedef int32_t chunkcast_status;
enum {
    CHUNKCAST_ENDED = -2, /* these two come only from followers */
    CHUNKCAST_NOTHING_NEW = -1,
    CHUNKCAST_OK = 0,
    CHUNKCAST_OTHER = 1,
    CHUNKCAST_BAD_INPUT = 2,
    CHUNKCAST_NOT_FOUND = 3,
    CHUNKCAST_UNAVAILABLE = 4,
    CHUNKCAST_NO_MAJORITY = 5,
    CHUNKCAST_BUSY = 6,
    CHUNKCAST_CONFLICT = 7,
    CHUNKCAST_RETIRED = 8,
    CHUNKCAST_DENIED = 9,
    CHUNKCAST_SEALED = 10,
    CHUNKCAST_OVER_QUOTA = 11
};

/* Whether the call may succeed later. A write that ends so may still take effect. Writing the same
 * bytes under the same ID settles it. */
bool chunkcast_is_transient(chunkcast_status status);

/* Why this thread's last failed call failed. It is valid until the thread's next call. */
const char *chunkcast_last_error(void);

const char *chunkcast_version(void);

/* Connecting */

typedef struct chunkcast_client chunkcast_client;

/* Zero it first. A field that is zero takes its default. */
typedef struct chunkcast_options {
    const char *cluster;      /* the cluster file; $CHUNKCAST_CLUSTER */
    const char *key;          /* $CHUNKCAST_KEY, or the admin's, writer's or reader's of the cluster */
    const char *host;         /* a place in a local cluster, such as "writer:0"; $CHUNKCAST_HOST */
    uint32_t timeout_ms;      /* how long each call keeps trying; 10,000 */
    uint32_t rate_limit_mbit; /* a bound on all that is sent, repairs included; none */
    uint32_t hash_threads;    /* at most 256; one for each core, up to 8 */
    uint32_t fanout;          /* 1 sends three unicast copies, where multicast does not arrive */
    uint64_t reserved[8];
} chunkcast_options;

/* `options` may be NULL. It does not wait for the cluster: the calls do. */
chunkcast_status chunkcast_connect(const chunkcast_options *options, chunkcast_client **client);

/* Waits for every callback, and frees the client. Writes that callbacks start meanwhile are refused.
 * No other thread may be using the client. NULL is allowed. */
chunkcast_status chunkcast_close(chunkcast_client *client);

/* Writing */

/* CHUNKCAST_OK means that the bytes are verified and fsynced on three servers. They may have any size,
 * and are not copied up to 64 MiB. Writing them again is harmless; others get CHUNKCAST_CONFLICT. */
chunkcast_status chunkcast_put(chunkcast_client *client, const char *id, const void *data, size_t size);

/* Tells how a write has ended. `error` is "" for CHUNKCAST_OK, and valid until the callback returns.
 *
 * A client's callbacks run one at a time, in any order, on a thread of its own. They may call any
 * function but chunkcast_wait and chunkcast_close, and must not throw or longjmp. */
typedef void (*chunkcast_callback)(void *context, chunkcast_status status, const char *error);

#define CHUNKCAST_MAX_OPEN_WRITES 1048576

/* Starts a chunkcast_put and returns at once.
 *
 * After CHUNKCAST_OK, `callback` is called exactly once, perhaps before this returns. Until then the
 * library reads `data`, which must stay in place and unchanged. From then on it never touches it.
 * After any other status it has not taken `data`, and calls nothing. That is CHUNKCAST_BUSY while
 * CHUNKCAST_MAX_OPEN_WRITES callbacks are owed. */
chunkcast_status chunkcast_put_async(chunkcast_client *client, const char *id, const void *data,
                                     size_t size, chunkcast_callback callback, void *context);

/* Waits until the callbacks of all writes started so far have returned. Only they tell of failures. */
chunkcast_status chunkcast_wait(chunkcast_client *client);

/* Reading. Every byte is verified. */

typedef struct chunkcast_bytes {
    const uint8_t *data;
    size_t size;
    void *owner; /* the library's */
} chunkcast_bytes;

/* The bytes are valid until chunkcast_bytes_free, even if the client is closed. They have no
 * particular alignment. */
chunkcast_status chunkcast_get(chunkcast_client *client, const char *id, chunkcast_bytes *bytes);

/* Zeroes `bytes`. It does nothing for NULL, or if they are zero already. */
void chunkcast_bytes_free(chunkcast_bytes *bytes);

/* Like pread: fetches `length` bytes from `offset` on, or as many as there are, and sets `size` to
 * their number. A read that fails may have filled a part of `buffer`. */
chunkcast_status chunkcast_get_range(chunkcast_client *client, const char *id, uint64_t offset,
                                     void *buffer, size_t length, size_t *size);

typedef struct chunkcast_info {
    uint64_t size;
    uint8_t digest[32]; /* BLAKE3 */
} chunkcast_info;

chunkcast_status chunkcast_stat(chunkcast_client *client, const char *id, chunkcast_info *info);

/* Until a hold is freed, `chunkcast tier` seals neither its run nor any run around that, however long
 * the puts pause. It may outlive its client. A series' writer needs none. */
typedef struct chunkcast_hold chunkcast_hold;

chunkcast_status chunkcast_hold_run(chunkcast_client *client, const char *run, chunkcast_hold **hold);

/* NULL is allowed. */
void chunkcast_hold_free(chunkcast_hold *hold);

/* Following */

/* Gives each ID under a prefix once, in the order of commit. It is for one thread at a time, and may
 * outlive its client. */
typedef struct chunkcast_follower chunkcast_follower;

typedef struct chunkcast_commit {
    uint64_t cursor; /* where another follower would go on from. It never expires */
    bool may_repeat; /* `recover` has lost the cursor's exact place, so earlier IDs may come again */
    char id[257];
} chunkcast_commit;

#define CHUNKCAST_OLDEST UINT64_C(0xfffffffffffffffe)
#define CHUNKCAST_NEWEST UINT64_C(0xffffffffffffffff)

/* `from` is CHUNKCAST_OLDEST, CHUNKCAST_NEWEST for what commits after this call, or a cursor. */
chunkcast_status chunkcast_follow(chunkcast_client *client, const char *prefix, uint64_t from,
                                  chunkcast_follower **follower);

/* CHUNKCAST_NOTHING_NEW if the cluster has no further commit after `timeout_ms`. A negative timeout
 * waits for ever, through elections and cuts. It may be called again after any status. */
chunkcast_status chunkcast_follower_next(chunkcast_follower *follower, int32_t timeout_ms,
                                         chunkcast_commit *commit);

/* NULL is allowed. */
void chunkcast_follower_free(chunkcast_follower *follower);

/* Series: numbered frames with a write-once description. Small frames share chunks, so that a million
 * a second are possible. Each handle below may outlive the one that it was made from, and each
 * function that frees one allows NULL. Threads may share a series or a writer. */

typedef struct chunkcast_series chunkcast_series;

/* `description` is JSON, such as {"dtype": "uint16", "shape": [32, 64], "modules": 2}, or {} for frames
 * of any bytes. Every writer may create the series. Another description gets CHUNKCAST_CONFLICT. */
chunkcast_status chunkcast_series_create(chunkcast_client *client, const char *run,
                                         const char *description, chunkcast_series **series);
chunkcast_status chunkcast_series_open(chunkcast_client *client, const char *run,
                                       chunkcast_series **series);
void chunkcast_series_free(chunkcast_series *series);

/* JSON, which is valid until the series is freed. */
const char *chunkcast_series_description(const chunkcast_series *series);

chunkcast_status chunkcast_series_get(chunkcast_series *series, uint16_t module, uint64_t number,
                                      chunkcast_bytes *bytes);

/* The highest number of a frame that has all its modules, or CHUNKCAST_NOT_FOUND. */
chunkcast_status chunkcast_series_newest(chunkcast_series *series, uint64_t *number);

/* Says, once and for ever, how many frames the detector made. Late frames can still fill gaps. */
chunkcast_status chunkcast_series_end(chunkcast_series *series, uint64_t frames);

typedef struct chunkcast_writer chunkcast_writer;

typedef struct chunkcast_ticket {
    uint64_t number;
    uint64_t tag;
    const uint8_t *data; /* a failed frame as it was put, to be kept elsewhere. Otherwise NULL */
    size_t size;
} chunkcast_ticket;

/* Frames whose writes have ended alike. */
typedef struct chunkcast_answers {
    const chunkcast_ticket *frames;
    size_t count;
    const char *error;
    chunkcast_status status;
    uint16_t module;
} chunkcast_answers;

/* `answers` is valid until this returns. A writer's callbacks run one at a time on a thread of its
 * own. They must not throw or longjmp, and a call on any handle is refused there. */
typedef void (*chunkcast_answers_callback)(void *context, const chunkcast_answers *answers);

chunkcast_status chunkcast_writer_open(chunkcast_series *series, chunkcast_answers_callback callback,
                                       void *context, chunkcast_writer **writer);

/* Copies one module's part of a frame, so `data` is free when it returns. It waits while the writer's
 * memory is full. After CHUNKCAST_OK, and only then, the frame is answered exactly once, with `tag`. */
chunkcast_status chunkcast_writer_put(chunkcast_writer *writer, uint16_t module, uint64_t number,
                                      const void *data, size_t size, uint64_t tag);

/* Waits until every frame is answered. Returns the first failure of any frame since the last flush.
 * A thread that has put frames gets that failure even if another thread's flush has had it. */
chunkcast_status chunkcast_writer_flush(chunkcast_writer *writer);

/* Flushes, and frees the writer even if a frame has failed. */
chunkcast_status chunkcast_writer_close(chunkcast_writer *writer);

/* Gives each frame once, when it has all its modules. A late frame comes late, and holds up no other.
 * It is for one thread at a time. */
typedef struct chunkcast_frames chunkcast_frames;

typedef struct chunkcast_frame {
    uint64_t number;
    const chunkcast_bytes *modules; /* the follower's, and valid until its next call */
    size_t count;
} chunkcast_frame;

/* Follows the frames numbered `from` and up. */
chunkcast_status chunkcast_series_follow(chunkcast_series *series, uint64_t from,
                                         chunkcast_frames **frames);

/* CHUNKCAST_NOTHING_NEW if none has come after `timeout_ms`, which is for ever if it is negative.
 * CHUNKCAST_ENDED if the series has ended, and the frames that are missing have had the client's
 * timeout to come. It may be called again after any status. */
chunkcast_status chunkcast_frames_next(chunkcast_frames *frames, int32_t timeout_ms,
                                       chunkcast_frame *frame);
void chunkcast_frames_free(chunkcast_frames *frames);

/* Groups: workers that share a run. Each chunk, or each frame if the run is a series, goes to one worker.
 * What that worker has not acknowledged when it leaves or dies goes to another. The cluster keeps the
 * progress, and a reader's key is enough. */

/* It may outlive its client. One thread at a time takes deliveries, and any may acknowledge them. */
typedef struct chunkcast_worker chunkcast_worker;

/* Zero it first. A field that is zero takes its default. */
typedef struct chunkcast_group_options {
    uint32_t only_new;    /* 1: a group that does not exist yet passes over all that is committed */
    uint32_t patience_ms; /* a worker that is silent for so long is taken for dead; 10,000 */
    uint64_t reserved[4];
} chunkcast_group_options;

/* Its pointers are valid until the worker's next delivery. */
typedef struct chunkcast_delivery {
    uint64_t ticket;
    const char *id;  /* of a chunk or file. NULL for a frame of a series */
    uint64_t number; /* these three are for such a frame */
    const chunkcast_bytes *modules;
    size_t count;
    bool redelivered; /* another worker may have done some or all of the work */
} chunkcast_delivery;

/* Joins the run's group of this name, or founds it. `options` may be NULL. */
chunkcast_status chunkcast_group_join(chunkcast_client *client, const char *run, const char *group,
                                      const chunkcast_group_options *options, chunkcast_worker **worker);

/* CHUNKCAST_NOTHING_NEW if there is none after `timeout_ms`, which is for ever if it is negative.
 * CHUNKCAST_ENDED if the run is sealed or the series has ended, and nothing is left to deal. It may be
 * called again after any status. */
chunkcast_status chunkcast_worker_next(chunkcast_worker *worker, int32_t timeout_ms,
                                       chunkcast_delivery *delivery);

/* Says that a delivery is dealt with. It does not wait. */
chunkcast_status chunkcast_worker_ack(chunkcast_worker *worker, uint64_t ticket);

/* Waits until the cluster has every acknowledgement. CHUNKCAST_CONFLICT if the worker was taken for dead
 * since the last flush, so that others repeat some of its work. It has joined again. */
chunkcast_status chunkcast_worker_flush(chunkcast_worker *worker);

/* Flushes, leaves the group, and frees the worker even if that fails. NULL is allowed. */
chunkcast_status chunkcast_worker_close(chunkcast_worker *worker);

#ifdef __cplusplus
}
#endif
#endif
