// Stands in for libasound where `default` leads straight to a sound card, by the kernel's rules:
// capture begins with snd_pcm_start, or with one read of at least the start threshold. A read of a
// stream that stands still fails with EIO, which the kernel gives only after a wait.
//
// Its microphone hears 400 Hz. After half a second it overruns, and from then on hears 1,000 Hz.

#include <errno.h>
#include <math.h>
#include <stdint.h>

enum { CAPTURE = 1 };
enum { PREPARED = 2, RUNNING, XRUN };
enum { RATE = 16000, OVERRUN_AT = RATE / 2 };

static int state;
static unsigned long threshold, captured;

void *snd_lib_error_set_local(void *handler) { return 0; }
int snd_pcm_close(void *pcm) { return 0; }
int snd_pcm_state(void *pcm) { return state; }

int snd_pcm_open(void **pcm, const char *name, int direction, int mode) {
    *pcm = &state;
    return direction == CAPTURE ? 0 : -ENOENT;
}

int snd_pcm_set_params(void *pcm, int format, int access, unsigned channels, unsigned rate,
                       int resample, unsigned buffer_us) {
    state = PREPARED, captured = 0, threshold = rate / 1000 * buffer_us / 1000;
    return 0;
}

int snd_pcm_start(void *pcm) {
    if (state != PREPARED) return -EBADFD;
    state = RUNNING;
    return 0;
}

int snd_pcm_recover(void *pcm, int error, int silent) {
    if (error != -EPIPE) return error;
    state = PREPARED;
    return 0;
}

int snd_pcm_delay(void *pcm, long *samples) {
    *samples = 0;
    return 0;
}

long snd_pcm_readi(void *pcm, int16_t *samples, unsigned long count) {
    if (state == PREPARED && count >= threshold) state = RUNNING;
    if (state != RUNNING) return state == XRUN ? -EPIPE : -EIO;
    int hertz = captured < OVERRUN_AT ? 400 : 1000;
    for (unsigned long at = 0; at < count; at++)
        samples[at] = 12000 * sin(2 * M_PI * hertz * captured++ / RATE);
    if (captured == OVERRUN_AT) state = XRUN;
    return count;
}
