// The writer of crates/series/examples/series_speed.rs in C++: `series CLUSTER FRAMES FRAME_BYTES`.
#include <chunkcast.hpp>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <random>
#include <vector>

const size_t RING_BYTES = 256000000;

int main(int argc, char **argv) {
    if (argc != 4) return std::fputs("give CLUSTER FRAMES FRAME_BYTES\n", stderr), 2;
    size_t frames = std::stoul(argv[2]), size = std::stoul(argv[3]), stored = 0;
    std::vector<uint64_t> words(RING_BYTES / 8);
    std::generate(words.begin(), words.end(), std::mt19937_64());
    const char *ring = reinterpret_cast<const char *>(words.data());
    chunkcast::Options options;
    options.cluster = argv[1];
    options.timeout_ms = 60000;
    chunkcast::Series series = chunkcast::Client(options).create_series(
        "speed-" + std::to_string(std::random_device()()), "{\"shape\": [" + std::to_string(size) + "]}");
    chunkcast::Writer writer = series.writer([&](const chunkcast_answers &answers) {
        if (answers.status == CHUNKCAST_OK) stored += answers.count;
    });

    auto began = std::chrono::steady_clock::now();
    for (size_t number = 0; number < frames; number++) {
        writer.put(0, number, ring + number % (RING_BYTES / size) * size, size);
    }
    writer.flush();
    double rate = stored / std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
    std::printf("write: %.0f frames/s, %.0f MB/s\n", rate, rate * size / 1e6);
}
