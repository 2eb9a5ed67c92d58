// A detector writes from a ring of buffers, with no copy. A viewer follows the run, and reads one row
// of each frame. Set CHUNKCAST_CLUSTER, and run `detector RUN`.
#include <chunkcast.hpp>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdio>
#include <future>
#include <mutex>
#include <vector>

const int FRAMES = 100;
const size_t WIDTH = 512, HEIGHT = 512;
using Frame = std::vector<uint16_t>;

class Ring {
public:
    explicit Ring(size_t count) : frames_(count, Frame(WIDTH * HEIGHT)) {
        for (Frame &frame : frames_) free_.push_back(&frame);
    }

    Frame *take() {
        std::unique_lock<std::mutex> lock(mutex_);
        has_free_.wait(lock, [this] { return !free_.empty(); });
        Frame *frame = free_.back();
        free_.pop_back();
        return frame;
    }

    void give_back(Frame *frame) {
        std::lock_guard<std::mutex> lock(mutex_);
        free_.push_back(frame);
        has_free_.notify_one();
    }

private:
    std::vector<Frame> frames_;
    std::vector<Frame *> free_;
    std::mutex mutex_;
    std::condition_variable has_free_;
};

// Returns how many frames are stored.
int acquire(const std::string &run) {
    Ring ring(16);
    std::atomic<int> stored(0);
    chunkcast::Client client;
    for (int index = 0; index < FRAMES; index++) {
        Frame *frame = ring.take();
        std::fill(frame->begin(), frame->end(), index);
        char name[16];
        std::snprintf(name, sizeof name, "/%06d", index);
        client.put_async(run + name, frame->data(), frame->size() * sizeof(uint16_t),
                         [&, frame, index](chunkcast_status status, const char *error) {
                             if (status == CHUNKCAST_OK) {
                                 stored++;
                             } else {
                                 // The frame is still whole. A real program would now save it elsewhere.
                                 std::fprintf(stderr, "frame %d: %s\n", index, error);
                             }
                             ring.give_back(frame);
                         });
    }
    client.wait();
    return stored;
}

// Returns how many frames had the right pixels.
int view(const std::string &run) {
    chunkcast::Client client;
    chunkcast::Follower follower = client.follow(run + "/");
    chunkcast_commit commit;
    Frame row(WIDTH);
    const size_t row_bytes = WIDTH * sizeof(uint16_t);
    int right = 0;
    for (int seen = 0; seen < FRAMES && follower.next(commit, 30000); seen++) {
        client.get_range(commit.id, HEIGHT / 2 * row_bytes, row.data(), row_bytes);
        right += row == Frame(WIDTH, std::stoi(commit.id + run.size() + 1));
    }
    return right;
}

int main(int argc, char **argv) try {
    const std::string run = argc > 1 ? argv[1] : "example";
    std::future<int> viewer = std::async(std::launch::async, view, run);
    int stored = acquire(run), viewed = viewer.get();
    std::printf("%d frames stored, %d viewed\n", stored, viewed);
    return stored == FRAMES && viewed == FRAMES ? 0 : 1;
} catch (const chunkcast::Error &error) {
    std::fprintf(stderr, "%s\n", error.what());
    return error.status();
}
