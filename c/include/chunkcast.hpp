// chunkcast.h for C++11: handles that free themselves, exceptions, and any callable as a callback.
// That header says what each call promises.
#ifndef CHUNKCAST_HPP
#define CHUNKCAST_HPP

#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include "chunkcast.h"

namespace chunkcast {

class Error : public std::runtime_error {
public:
    Error(chunkcast_status status, const char *words) : std::runtime_error(words), status_(status) {}
    chunkcast_status status() const noexcept { return status_; }
    bool is_transient() const noexcept { return chunkcast_is_transient(status_); }

private:
    chunkcast_status status_;
};

namespace detail {

inline void check(chunkcast_status status) {
    if (status != CHUNKCAST_OK) throw Error(status, chunkcast_last_error());
}

struct Free {
    void operator()(chunkcast_client *client) const noexcept { chunkcast_close(client); }
    void operator()(chunkcast_follower *follower) const noexcept { chunkcast_follower_free(follower); }
    void operator()(chunkcast_hold *hold) const noexcept { chunkcast_hold_free(hold); }
    void operator()(chunkcast_series *series) const noexcept { chunkcast_series_free(series); }
    void operator()(chunkcast_frames *frames) const noexcept { chunkcast_frames_free(frames); }
    void operator()(chunkcast_worker *worker) const noexcept { chunkcast_worker_close(worker); }
};

template <typename Callback>
void call_once(void *context, chunkcast_status status, const char *error) noexcept {
    std::unique_ptr<Callback> callback(static_cast<Callback *>(context));
    (*callback)(status, error);
}

template <typename Callback>
void answer(void *context, const chunkcast_answers *answers) noexcept {
    (*static_cast<Callback *>(context))(*answers);
}

// Keeps a writer's callback until its last answer.
struct CloseWriter {
    std::shared_ptr<void> callback;
    void operator()(chunkcast_writer *writer) const noexcept { chunkcast_writer_close(writer); }
};

} // namespace detail

struct Options : chunkcast_options {
    Options() noexcept : chunkcast_options() {}
};

class Bytes {
public:
    Bytes() noexcept : bytes_() {}
    Bytes(Bytes &&other) noexcept : Bytes() { std::swap(bytes_, other.bytes_); }
    Bytes &operator=(Bytes other) noexcept {
        std::swap(bytes_, other.bytes_);
        return *this;
    }
    ~Bytes() { chunkcast_bytes_free(&bytes_); }

    const uint8_t *data() const noexcept { return bytes_.data; }
    size_t size() const noexcept { return bytes_.size; }
    const uint8_t *begin() const noexcept { return data(); }
    const uint8_t *end() const noexcept { return data() + size(); }

private:
    friend class Client;
    friend class Series;
    chunkcast_bytes bytes_;
};

using Hold = std::unique_ptr<chunkcast_hold, detail::Free>;

class Follower {
public:
    // False if there is no further commit after `timeout_ms`.
    bool next(chunkcast_commit &commit, int32_t timeout_ms = -1) {
        chunkcast_status status = chunkcast_follower_next(handle_.get(), timeout_ms, &commit);
        if (status == CHUNKCAST_NOTHING_NEW) return false;
        detail::check(status);
        return true;
    }

private:
    friend class Client;
    explicit Follower(chunkcast_follower *handle) noexcept : handle_(handle) {}
    std::unique_ptr<chunkcast_follower, detail::Free> handle_;
};

// Its destructor waits until every frame is answered.
class Writer {
public:
    void put(uint16_t module, uint64_t number, const void *data, size_t size, uint64_t tag = 0) {
        detail::check(chunkcast_writer_put(handle_.get(), module, number, data, size, tag));
    }

    void flush() { detail::check(chunkcast_writer_flush(handle_.get())); }

private:
    friend class Series;
    Writer(chunkcast_writer *handle, detail::CloseWriter close) noexcept : handle_(handle, close) {}
    std::unique_ptr<chunkcast_writer, detail::CloseWriter> handle_;
};

class Frames {
public:
    // False if none has come after `timeout_ms`, or the series has ended.
    bool next(chunkcast_frame &frame, int32_t timeout_ms = -1) {
        chunkcast_status status = chunkcast_frames_next(handle_.get(), timeout_ms, &frame);
        has_ended_ = status == CHUNKCAST_ENDED;
        if (has_ended_ || status == CHUNKCAST_NOTHING_NEW) return false;
        detail::check(status);
        return true;
    }

    bool has_ended() const noexcept { return has_ended_; }

private:
    friend class Series;
    explicit Frames(chunkcast_frames *handle) noexcept : handle_(handle) {}
    std::unique_ptr<chunkcast_frames, detail::Free> handle_;
    bool has_ended_ = false;
};

// Its destructor flushes and leaves the group.
class Worker {
public:
    // False if there is none after `timeout_ms`, or the work has ended.
    bool next(chunkcast_delivery &delivery, int32_t timeout_ms = -1) {
        chunkcast_status status = chunkcast_worker_next(handle_.get(), timeout_ms, &delivery);
        has_ended_ = status == CHUNKCAST_ENDED;
        if (has_ended_ || status == CHUNKCAST_NOTHING_NEW) return false;
        detail::check(status);
        return true;
    }

    void ack(uint64_t ticket) { detail::check(chunkcast_worker_ack(handle_.get(), ticket)); }
    void flush() { detail::check(chunkcast_worker_flush(handle_.get())); }
    bool has_ended() const noexcept { return has_ended_; }

private:
    friend class Client;
    explicit Worker(chunkcast_worker *handle) noexcept : handle_(handle) {}
    std::unique_ptr<chunkcast_worker, detail::Free> handle_;
    bool has_ended_ = false;
};

class Series {
public:
    std::string description() const { return chunkcast_series_description(handle_.get()); }

    // If `callback(const chunkcast_answers &)` throws, the program ends.
    template <typename Callback>
    Writer writer(Callback callback) {
        detail::CloseWriter close{std::make_shared<Callback>(std::move(callback))};
        chunkcast_writer *writer = nullptr;
        detail::check(chunkcast_writer_open(handle_.get(), detail::answer<Callback>,
                                            close.callback.get(), &writer));
        return Writer(writer, close);
    }

    void end(uint64_t frames) { detail::check(chunkcast_series_end(handle_.get(), frames)); }

    Bytes get(uint16_t module, uint64_t number) {
        Bytes bytes;
        detail::check(chunkcast_series_get(handle_.get(), module, number, &bytes.bytes_));
        return bytes;
    }

    uint64_t newest() {
        uint64_t number = 0;
        detail::check(chunkcast_series_newest(handle_.get(), &number));
        return number;
    }

    Frames follow(uint64_t from = 0) {
        chunkcast_frames *frames = nullptr;
        detail::check(chunkcast_series_follow(handle_.get(), from, &frames));
        return Frames(frames);
    }

private:
    friend class Client;
    explicit Series(chunkcast_series *handle) noexcept : handle_(handle) {}
    std::unique_ptr<chunkcast_series, detail::Free> handle_;
};

// Its destructor waits for every callback. So declare it after whatever they and their buffers need,
// and never destroy it in a callback.
class Client {
public:
    explicit Client(const Options &options = Options()) {
        chunkcast_client *client = nullptr;
        detail::check(chunkcast_connect(&options, &client));
        handle_.reset(client);
    }

    void put(const std::string &id, const void *data, size_t size) {
        detail::check(chunkcast_put(handle(), id.c_str(), data, size));
    }

    // Borrows `data` until `callback(chunkcast_status, const char *error)`, unless it throws.
    // If the callback throws, the program ends.
    template <typename Callback>
    void put_async(const std::string &id, const void *data, size_t size, Callback callback) {
        std::unique_ptr<Callback> context(new Callback(std::move(callback)));
        detail::check(chunkcast_put_async(handle(), id.c_str(), data, size,
                                          detail::call_once<Callback>, context.get()));
        context.release();
    }

    void wait() { detail::check(chunkcast_wait(handle())); }

    Bytes get(const std::string &id) {
        Bytes bytes;
        detail::check(chunkcast_get(handle(), id.c_str(), &bytes.bytes_));
        return bytes;
    }

    size_t get_range(const std::string &id, uint64_t offset, void *buffer, size_t length) {
        size_t size = 0;
        detail::check(chunkcast_get_range(handle(), id.c_str(), offset, buffer, length, &size));
        return size;
    }

    chunkcast_info stat(const std::string &id) {
        chunkcast_info info;
        detail::check(chunkcast_stat(handle(), id.c_str(), &info));
        return info;
    }

    Hold hold(const std::string &run) {
        chunkcast_hold *taken = nullptr;
        detail::check(chunkcast_hold_run(handle(), run.c_str(), &taken));
        return Hold(taken);
    }

    Follower follow(const std::string &prefix, uint64_t from = CHUNKCAST_OLDEST) {
        chunkcast_follower *follower = nullptr;
        detail::check(chunkcast_follow(handle(), prefix.c_str(), from, &follower));
        return Follower(follower);
    }

    Worker join_group(const std::string &run, const std::string &group,
                      const chunkcast_group_options &options = chunkcast_group_options()) {
        chunkcast_worker *worker = nullptr;
        detail::check(chunkcast_group_join(handle(), run.c_str(), group.c_str(), &options, &worker));
        return Worker(worker);
    }

    Series create_series(const std::string &run, const std::string &description) {
        chunkcast_series *series = nullptr;
        detail::check(chunkcast_series_create(handle(), run.c_str(), description.c_str(), &series));
        return Series(series);
    }

    Series open_series(const std::string &run) {
        chunkcast_series *series = nullptr;
        detail::check(chunkcast_series_open(handle(), run.c_str(), &series));
        return Series(series);
    }

    chunkcast_client *handle() const noexcept { return handle_.get(); }

private:
    std::unique_ptr<chunkcast_client, detail::Free> handle_;
};

} // namespace chunkcast
#endif
