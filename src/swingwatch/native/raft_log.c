// The pass over a file of etcd's write-ahead log. raft_log.pyi states what it computes.
#include <endian.h>
#include <stdint.h>

#include "kernels.h"

enum { FIELDS = 5, COLUMNS = 9, LENGTH_BYTES = 8, PADDING_SHIFT = 56 };

typedef struct {
    uint64_t numbers[FIELDS];
    long start, stop;  // of its last field of bytes
} Message;

static uint32_t table[8][256];  // the CRC-32C of a byte that is followed by 0 to 7 zeros

__attribute__((constructor)) static void fill_table(void) {
    EACH(byte, 256) {
        uint32_t crc = byte;
        EACH(zeros, 8) {
            EACH(bit, 8) crc = crc >> 1 ^ (crc & 1 ? 0x82F63B78 : 0);
            table[zeros][byte] = crc;
        }
    }
}

INLINE uint64_t word_at(const unsigned char *bytes) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    return le64toh(word);
}

INLINE uint32_t extended(uint32_t crc, const unsigned char *bytes, long count) {
    for (crc = ~crc; count >= 8; count -= 8, bytes += 8) {
        uint64_t word = word_at(bytes) ^ crc;
        crc = 0;
        EACH(k, 8) crc ^= table[7 - k][word >> 8 * k & 0xFF];
    }
    EACH(k, count) crc = crc >> 8 ^ table[0][(crc ^ bytes[k]) & 0xFF];
    return ~crc;
}

INLINE bool varint(const unsigned char *bytes, long *at, long stop, uint64_t *value) {
    *value = 0;
    for (int shift = 0; shift < 64 && *at < stop; shift += 7) {
        *value |= (uint64_t)(bytes[*at] & 0x7F) << shift;
        if (bytes[(*at)++] < 0x80) return true;
    }
    return false;
}

INLINE bool parse(const unsigned char *bytes, long at, long stop, Message *message) {
    *message = (Message){.start = at, .stop = at};
    for (uint64_t tag, value; at < stop;) {
        if (!varint(bytes, &at, stop, &tag) || !varint(bytes, &at, stop, &value)) return false;
        if (tag > 7 && tag % 8 == 0 && tag / 8 < FIELDS) {
            message->numbers[tag / 8] = value;
        } else if (tag > 7 && tag % 8 == 2 && value <= (uint64_t)(stop - at)) {
            message->start = at;
            message->stop = at += value;
        } else {
            return false;
        }
    }
    return true;
}

KERNEL(scan, "bnnI>n", Array content; long at, crc; Array out) {
    NEED(a.at >= 0 && a.out.columns == COLUMNS);
    long at = a.at, count = 0;
    for (uint32_t crc = a.crc; count < a.out.rows && at <= a.content.count - LENGTH_BYTES;) {
        uint64_t header = word_at(a.content.b + at);
        long start = at + LENGTH_BYTES, stop = start + header % (1ULL << PADDING_SHIFT);
        at = stop + (header >> PADDING_SHIFT) % LENGTH_BYTES;
        Message frame, data;
        if (!header || at > a.content.count || !parse(a.content.b, start, stop, &frame)) break;
        parse(a.content.b, frame.start, frame.stop, &data);
        crc = extended(crc, a.content.b + frame.start, frame.stop - frame.start);
        long row[COLUMNS] = {frame.numbers[1], frame.numbers[2], crc,
                             frame.start,      frame.stop,       at,
                             data.numbers[1],  data.numbers[2],  data.numbers[3]};
        memcpy(a.out.i + COLUMNS * count++, row, sizeof row);
        crc = frame.numbers[2];
    }
    return count;
}
