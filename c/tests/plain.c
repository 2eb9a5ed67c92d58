/* The header is C, and pkg-config's flags are enough to link the static library. */
#include <chunkcast.h>

int main(void) {
    chunkcast_options options = {0};
    chunkcast_client *client;
    options.timeout_ms = 60000;
    return chunkcast_connect(&options, &client) || chunkcast_put(client, "plain/0", "from C", 6) ||
           chunkcast_close(client);
}
