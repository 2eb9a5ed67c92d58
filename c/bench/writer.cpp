// python/bench/rust_writer.rs in C++: `writer CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT` prints the
// seconds that it took.
#include <chunkcast.hpp>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <semaphore.h>
#include <vector>

int main(int argc, char **argv) {
    if (argc != 6) return std::fputs("give CLUSTER FRAMES SIZE IN_FLIGHT DISTINCT\n", stderr), 2;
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
    for (size_t index = 0; index < frames; index++) {
        sem_wait(&room);
        char id[32];
        std::snprintf(id, sizeof id, "run/%08zu", index);
        client.put_async(id, ring[index % ring.size()].data(), size, ended);
    }
    client.wait();
    std::printf("%f\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
}
