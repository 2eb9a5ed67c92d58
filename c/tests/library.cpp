// What chunkcast.h promises, on a cluster of `chunkcast dev up`. scripts/test-c runs it.
#include <chunkcast.hpp>

#include <dirent.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cassert>
#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <thread>
#include <vector>

using chunkcast::Client;
using std::to_string;

static Client connect(uint32_t timeout_ms = 60000, uint32_t rate_limit_mbit = 0) {
    chunkcast::Options options;
    options.timeout_ms = timeout_ms;
    options.rate_limit_mbit = rate_limit_mbit;
    return Client(options);
}

static chunkcast_status status_of(const std::function<void()> &call) try {
    call();
    return CHUNKCAST_OK;
} catch (const chunkcast::Error &error) {
    return error.status();
}

static void dev(const std::string &verb, const std::string &rest = "") {
    std::string line = "\"$CHUNKCAST_BIN\" dev " + verb + " cluster " + rest;
    assert(system(line.c_str()) == 0);
}

// The sanitizers cannot see into the library, so each callback makes its buffer's pages unreadable.
// Returns how many writes ended in each status. Frame N is filled with the byte N.
static std::map<chunkcast_status, int> put_guarded(Client client, const std::string &run, int count,
                                                   size_t size) {
    std::map<chunkcast_status, int> ends;
    for (int index = 0; index < count; index++) {
        void *data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memset(data, index, size);
        client.put_async(run + to_string(index), data, size,
                         [=, &ends](chunkcast_status status, const char *error) {
                             assert(mprotect(data, size, PROT_NONE) == 0);
                             assert(madvise(data, size, MADV_DONTNEED) == 0);
                             assert((status == CHUNKCAST_OK) == (*error == 0));
                             ends[status]++;
                         });
    }
    client.wait();
    return std::map<chunkcast_status, int>(ends);
}

static void assert_holds(Client &client, const std::string &run, int count, size_t size) {
    for (int index = 0; index < count; index++) {
        chunkcast::Bytes bytes = client.get(run + to_string(index));
        assert(bytes.size() == size && !memcmp(bytes.data(), std::string(size, index).data(), size));
    }
}

static void a_buffer_is_not_touched_after_its_callback() {
    Client client = connect();
    for (size_t size : {1, 4000, 300000, 4000000, 70000000}) {
        int count = std::min<size_t>(300, 1 + 20000000 / size);
        std::string run = "lent/" + to_string(size) + "/";
        assert(put_guarded(connect(), run, count, size)[CHUNKCAST_OK] == count);
        assert_holds(client, run, count, size);
    }
    assert(put_guarded(connect(), "lent/1/", 5, 2000000)[CHUNKCAST_CONFLICT] == 5);
}

static void a_buffer_is_not_touched_after_a_timeout_in_mid_transfer() {
    for (uint32_t timeout_ms : {20, 60, 200}) {
        assert(put_guarded(connect(timeout_ms, 50), "late/", 4, 8000000)[CHUNKCAST_OK] == 0);
        for (auto end : put_guarded(connect(timeout_ms), "late/", 8, 8000000)) {
            assert(end.first == CHUNKCAST_OK || chunkcast_is_transient(end.first));
        }
    }
}

// Whether a sending lane has packets of a write just as it ends is chance, so this takes many tries.
static void a_buffer_is_not_touched_after_a_timeout_while_the_lanes_are_busy() {
    for (uint32_t round = 0; round < 60; round++) {
        put_guarded(connect(5 + round), "busy/", 12, 3000000);
    }
}

static void ranges_are_cut_at_the_end() {
    Client client = connect();
    std::string data;
    while (data.size() < 1000000) data += to_string(data.size());
    client.put("range/0", data.data(), data.size());
    assert(client.stat("range/0").size == data.size());
    for (size_t offset : {size_t(0), size_t(500001), data.size() - 7, data.size(), SIZE_MAX}) {
        std::vector<char> buffer(4000);
        size_t size = client.get_range("range/0", offset, buffer.data(), buffer.size());
        assert(std::string(buffer.data(), size) == data.substr(std::min(offset, data.size()), 4000));
    }
    client.put("range/empty", nullptr, 0);
    assert(client.get("range/empty").size() == 0 && client.stat("range/empty").digest[0] == 0xaf);
    assert(client.get_range("range/0", 0, nullptr, 0) == 0);
    assert(status_of([&] { client.get("range/none"); }) == CHUNKCAST_NOT_FOUND);
}

static void bad_input_gets_an_error_and_no_callback() {
    Client client = connect();
    chunkcast_client *handle = client.handle();
    auto refuses = [](chunkcast_status status, const char *words) {
        return status == CHUNKCAST_BAD_INPUT && strstr(chunkcast_last_error(), words);
    };
    chunkcast_callback never = [](void *, chunkcast_status, const char *) { abort(); };
    assert(refuses(chunkcast_put_async(nullptr, "a", "", 0, never, nullptr), "`client` is NULL"));
    assert(refuses(chunkcast_put_async(handle, nullptr, "", 0, never, nullptr), "`id` is NULL"));
    assert(refuses(chunkcast_put_async(handle, "", "", 0, never, nullptr), "empty"));
    assert(refuses(chunkcast_put_async(handle, "\xff", "", 0, never, nullptr), "UTF-8"));
    assert(refuses(chunkcast_put_async(handle, "a", nullptr, 1, never, nullptr), "NULL"));
    assert(refuses(chunkcast_put_async(handle, "a", "", SIZE_MAX, never, nullptr), "negative"));
    assert(refuses(chunkcast_put_async(handle, "a", "", 0, nullptr, nullptr), "`callback`"));
    assert(refuses(chunkcast_get(handle, "a", nullptr), "`bytes`"));
    chunkcast_hold *hold;
    assert(refuses(chunkcast_hold_run(handle, "", &hold), "empty"));
    assert(connect().hold("outlives/its/client"));
    assert(refuses(chunkcast_follower_next(nullptr, 0, nullptr), "`follower`"));
    chunkcast::Options options;
    options.key = "none.key";
    assert(chunkcast_connect(&options, &handle) == CHUNKCAST_DENIED);
    options.cluster = "none.toml";
    assert(refuses(chunkcast_connect(&options, &handle), "none.toml"));
    options.reserved[7] = 1;
    assert(refuses(chunkcast_connect(&options, &handle), "`reserved`"));
    assert(handle == client.handle() && chunkcast_close(nullptr) == CHUNKCAST_OK);
    chunkcast_bytes_free(nullptr);
    chunkcast_follower_free(nullptr);
    chunkcast_hold_free(nullptr);
}

static void a_callback_may_read_and_write_but_not_wait() {
    int calls = 0;
    Client client = connect();
    client.put_async("inner/0", "zero", 4, [&](chunkcast_status, const char *) {
        client.put("inner/1", "one", 3);
        assert(client.get("inner/0").size() == 4);
        assert(chunkcast_wait(client.handle()) == CHUNKCAST_BAD_INPUT);
        assert(chunkcast_close(client.handle()) == CHUNKCAST_BAD_INPUT);
        client.put_async("inner/2", "two", 3, [&](chunkcast_status, const char *) { calls++; });
    });
    client.wait();
    client.wait();
    assert(calls == 1);
}

static void closing_waits_for_the_writes_of_all_threads() {
    std::atomic<int> stored(0);
    {
        Client client = connect();
        auto write = [&](std::string run) {
            for (int index = 0; index < 500; index++) {
                client.put_async(run + to_string(index), "frame", 5,
                                 [&](chunkcast_status status, const char *) { stored += !status; });
            }
        };
        std::thread other(write, "closing/a/");
        write("closing/b/");
        other.join();
    }
    assert(stored == 1000);
}

static void a_follower_resumes_and_outlives_its_client() {
    Client client = connect();
    client.put("followed/0", "", 0);
    chunkcast::Follower all = connect().follow("followed/");
    chunkcast::Follower newer = client.follow("followed/", CHUNKCAST_NEWEST);
    chunkcast_commit commit;
    assert(!newer.next(commit, 30));
    assert(all.next(commit) && !strcmp(commit.id, "followed/0") && !commit.may_repeat);
    chunkcast::Follower resumed = client.follow("followed/", commit.cursor);
    std::string longest = "followed/" + std::string(247, 'x');
    client.put(longest, "", 0);
    for (chunkcast::Follower *follower : {&all, &newer, &resumed}) {
        assert(follower->next(commit) && commit.id == longest && !follower->next(commit, 0));
    }
}

static void each_frame_of_a_series_is_answered_once_and_followed_with_all_its_modules() {
    const uint32_t FRAMES = 20000;
    const char *description = R"({"dtype": "uint32", "shape": [2], "modules": 2})";
    chunkcast::Series series = connect().create_series("series", description);
    assert(status_of([&] { series.newest(); }) == CHUNKCAST_NOT_FOUND);
    chunkcast::Frames frames = connect().open_series("series").follow();
    chunkcast_frame frame;
    assert(!frames.next(frame, 0) && !frames.has_ended());

    std::vector<int> answered(2 * FRAMES), followed(FRAMES);
    {
        chunkcast::Writer writer = series.writer([&](const chunkcast_answers &answers) {
            assert(answers.status == CHUNKCAST_OK);
            assert(status_of([&] { series.newest(); }) == CHUNKCAST_BAD_INPUT);
            for (size_t at = 0; at < answers.count; at++) {
                assert(answers.frames[at].tag == 2 * answers.frames[at].number + answers.module);
                answered[answers.frames[at].tag]++;
            }
        });
        auto write = [&](uint16_t module) {
            for (uint32_t number = 0; number < FRAMES; number++) {
                uint32_t pixels[] = {module, number};
                writer.put(module, number, pixels, sizeof pixels, 2 * number + module);
            }
        };
        std::thread other(write, 0);
        write(1);
        other.join();
    }
    assert(answered == std::vector<int>(2 * FRAMES, 1));
    series.end(FRAMES);
    while (frames.next(frame)) {
        uint32_t pixels[] = {1, uint32_t(frame.number)};
        assert(frame.count == 2 && frame.modules[1].size == 8 && !memcmp(frame.modules[1].data, pixels, 8));
        followed[frame.number]++;
    }
    assert(frames.has_ended() && followed == std::vector<int>(FRAMES, 1));
    assert(series.newest() == FRAMES - 1 && series.get(0, 17).data()[4] == 17);
}

static void workers_share_frames_and_take_over_what_one_leaves() {
    Client client = connect();
    chunkcast_delivery left;
    assert(client.join_group("series", "spots").next(left) && !left.redelivered);
    std::vector<std::atomic<int>> dealt(20000);
    auto work = [&] {
        chunkcast::Worker worker = connect().join_group("series", "spots");
        for (chunkcast_delivery it; worker.next(it); worker.ack(it.ticket)) {
            uint32_t pixels[] = {1, uint32_t(it.number)};
            assert(!it.id && it.count == 2 && !memcmp(it.modules[1].data, pixels, 8));
            assert(it.redelivered || it.number != left.number);
            dealt[it.number]++;
        }
        assert(worker.has_ended());
    };
    std::thread other(work);
    work();
    other.join();
    for (auto &count : dealt) assert(count == 1);

    chunkcast::Worker worker = client.join_group("followed", "spots");
    assert(worker.next(left) && !strcmp(left.id, "followed/0") && left.count == 0);
    assert(status_of([&] { client.join_group("followed", ""); }) == CHUNKCAST_BAD_INPUT);
}

static void a_series_refuses_other_frames_and_descriptions() {
    Client client = connect();
    assert(status_of([&] { client.create_series("series", "{}"); }) == CHUNKCAST_CONFLICT);
    assert(status_of([&] { client.create_series("other", "{"); }) == CHUNKCAST_BAD_INPUT);
    assert(status_of([&] { client.open_series("other"); }) == CHUNKCAST_NOT_FOUND);
    chunkcast::Series series = client.open_series("series");
    assert(series.description().find("uint32") != std::string::npos);
    std::vector<chunkcast_status> ends;
    chunkcast::Writer writer = series.writer([&](const chunkcast_answers &it) {
        assert(it.count == 1 && it.frames[0].size == 8 && !memcmp(it.frames[0].data, "8 others", 8));
        ends.push_back(it.status);
    });
    assert(status_of([&] { writer.put(0, 17, "short", 5); }) == CHUNKCAST_BAD_INPUT);
    assert(status_of([&] { writer.put(0, 17, nullptr, 8); }) == CHUNKCAST_BAD_INPUT);
    writer.put(0, 17, "8 others", 8);
    assert(status_of([&] { writer.flush(); }) == CHUNKCAST_CONFLICT);
    assert(ends == std::vector<chunkcast_status>{CHUNKCAST_CONFLICT});
}

static void assert_only_this_thread_takes_signals() {
    DIR *threads = opendir("/proc/self/task");
    int blocking = 0;
    while (dirent *thread = readdir(threads)) {
        if (thread->d_name[0] == '.') continue;
        std::ifstream status(std::string("/proc/self/task/") + thread->d_name + "/status");
        for (std::string line; getline(status, line);) {
            if (line.rfind("SigBlk:", 0) != 0) continue;
            bool blocks = stoull(line.substr(7), nullptr, 16) >> (SIGPIPE - 1) & 1;
            assert(blocks == (atoi(thread->d_name) != getpid()));
            blocking += blocks;
        }
    }
    closedir(threads);
    assert(blocking >= 3);
}

static void an_evicted_run_is_sealed_and_reads_from_its_archive() {
    Client client = connect();
    assert(put_guarded(connect(), "old/", 3, 4000)[CHUNKCAST_OK] == 3);
    for (std::string step : {"archive old tape", "evict old --yes"}) {
        assert(system(("\"$CHUNKCAST_BIN\" " + step).c_str()) == 0);
        auto ends = put_guarded(connect(), "old/", 4, 4000);
        assert(ends[CHUNKCAST_OK] == 3 && ends[CHUNKCAST_SEALED] == 1);
        assert(status_of([&] { client.put("old/0", "other", 5); }) == CHUNKCAST_CONFLICT);
        assert(status_of([&] { client.get("old/3"); }) == CHUNKCAST_NOT_FOUND);
        assert_holds(client, "old/", 3, 4000);
    }
    // The first read of an archive starts threads.
    Client reader = connect();
    assert_holds(reader, "old/", 3, 4000);
    assert_only_this_thread_takes_signals();
    assert(truncate("tape/old/1", 3999) == 0);
    assert(status_of([&] { client.get("old/1"); }) == CHUNKCAST_UNAVAILABLE);
}

static void a_forked_child_is_refused_and_harms_nothing() {
    Client client = connect();
    chunkcast::Follower follower = client.follow("forked/");
    chunkcast_commit commit;
    pid_t child = fork();
    if (child == 0) {
        alarm(60);
        _exit(chunkcast_put(client.handle(), "forked/0", "", 0) + chunkcast_close(client.handle()));
    }
    int ending = 0;
    assert(waitpid(child, &ending, 0) == child && WEXITSTATUS(ending) == 2 * CHUNKCAST_BAD_INPUT);
    client.put("forked/0", "parent", 6);
    assert(follower.next(commit));
}

static void its_threads_block_signals_and_the_callers_does_not() {
    Client client = connect();
    client.put("signals/0", "", 0);
    chunkcast::Writer writer = client.create_series("signals", "{}").writer([](const chunkcast_answers &) {});
    assert_only_this_thread_takes_signals();
}

static void writes_ride_out_the_loss_of_the_majority() {
    dev("fault", "partition voters:3");
    std::thread mender([] {
        sleep(3);
        dev("heal");
    });
    assert(put_guarded(connect(), "cut/", 20, 300000)[CHUNKCAST_OK] == 20);
    mender.join();
    Client client = connect();
    assert_holds(client, "cut/", 20, 300000);
}

static void an_empty_key_stands_for_the_variable() {
    setenv("CHUNKCAST_KEY", "cluster/keys/reader.key", 1);
    chunkcast::Options options;
    options.key = "";
    options.timeout_ms = 60000;
    assert(status_of([&] { Client(options).put("empty-key/0", "x", 1); }) == CHUNKCAST_DENIED);
    unsetenv("CHUNKCAST_KEY");
}

static void an_unknown_id_of_a_doubtful_run_is_neither_denied_nor_written() {
    connect().put("doubt/0", "x", 1);
    dev("fault", "kill server:5");
    assert(system("\"$CHUNKCAST_BIN\" recover --yes --force --lost server:5") == 0);
    Client client = connect();
    assert(status_of([&] { client.get("doubt/0"); }) == CHUNKCAST_OK);
    assert(status_of([&] { client.get("doubt/1"); }) == CHUNKCAST_UNAVAILABLE);
    assert(status_of([&] { client.put("doubt/1", "x", 1); }) == CHUNKCAST_UNAVAILABLE);
    assert(strstr(chunkcast_last_error(), "--reopen"));
    assert(system("\"$CHUNKCAST_BIN\" recover --yes --reopen ''") == 0);
    assert(status_of([&] { client.get("doubt/1"); }) == CHUNKCAST_NOT_FOUND);
    client.put("doubt/1", "x", 1);
}

static void calls_work_in_an_exit_handler() {
    static Client client = connect();
    client.put("exit/0", "x", 1);
    atexit([] {
        assert(status_of([] { client.get("exit/0"); }) == CHUNKCAST_OK);
        assert(status_of([] { client.create_series("exit/series", "{}").end(0); }) == CHUNKCAST_OK);
    });
}

#define RUN(test) (puts(#test), fflush(stdout), test(), passed++)

int main() {
    int passed = 0;
    RUN(a_buffer_is_not_touched_after_its_callback);
    RUN(a_buffer_is_not_touched_after_a_timeout_in_mid_transfer);
    RUN(a_buffer_is_not_touched_after_a_timeout_while_the_lanes_are_busy);
    RUN(ranges_are_cut_at_the_end);
    RUN(bad_input_gets_an_error_and_no_callback);
    RUN(a_callback_may_read_and_write_but_not_wait);
    RUN(closing_waits_for_the_writes_of_all_threads);
    RUN(a_follower_resumes_and_outlives_its_client);
    RUN(each_frame_of_a_series_is_answered_once_and_followed_with_all_its_modules);
    RUN(workers_share_frames_and_take_over_what_one_leaves);
    RUN(a_series_refuses_other_frames_and_descriptions);
    RUN(an_evicted_run_is_sealed_and_reads_from_its_archive);
    RUN(a_forked_child_is_refused_and_harms_nothing);
    RUN(its_threads_block_signals_and_the_callers_does_not);
    RUN(writes_ride_out_the_loss_of_the_majority);
    RUN(an_empty_key_stands_for_the_variable);
    RUN(an_unknown_id_of_a_doubtful_run_is_neither_denied_nor_written);
    RUN(calls_work_in_an_exit_handler);
    printf("%d passed, 0 failed\n", passed);
}
