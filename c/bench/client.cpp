// python/bench/rust_client.rs in C++: `client write|read CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT` prints
// the seconds that it took.
#include <chunkcast.hpp>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <semaphore.h>
#include <thread>
#include <vector>

const size_t MAX_READING_THREADS = 64;

static std::string id_of(size_t index) {
    char id[32];
    std::snprintf(id, sizeof id, "run/%08zu", index);
    return id;
}

int main(int argc, char **argv) {
    if (argc != 7) return std::fputs("give write|read CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT\n", stderr), 2;
    bool reads = *++argv == std::string("read");
    size_t frames = std::stoul(argv[2]), size = std::stoul(argv[3]);
    std::vector<std::vector<uint8_t>> ring(std::stoul(argv[5]), std::vector<uint8_t>(size));
    for (size_t first = 0; first < ring.size(); first++) {
        std::iota(ring[first].begin(), ring[first].end(), first);
    }
    sem_t room;
    sem_init(&room, 0, std::stoul(argv[4]));
    chunkcast::Options options;
    options.cluster = argv[1];
    options.timeout_ms = 60000;
    chunkcast::Client client(options);
    client.put("warm-up", ring[0].data(), size);

    auto ended = [&](chunkcast_status status, const char *error) {
        if (status != CHUNKCAST_OK) throw chunkcast::Error(status, error);
        sem_post(&room);
    };
    auto began = std::chrono::steady_clock::now();
    std::vector<std::thread> readers(reads ? std::min(std::stoul(argv[4]), MAX_READING_THREADS) : 0);
    auto read = [&](size_t index) {
        for (; index < frames; index += readers.size()) {
            if (client.get(id_of(index)).end()[-1] != ring[index % ring.size()].back()) std::abort();
        }
    };
    for (size_t first = 0; first < readers.size(); first++) readers[first] = std::thread(read, first);
    for (std::thread &reader : readers) reader.join();
    for (size_t index = 0; index < frames && !reads; index++) {
        sem_wait(&room);
        client.put_async(id_of(index), ring[index % ring.size()].data(), size, ended);
    }
    client.wait();
    std::printf("%f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
}
