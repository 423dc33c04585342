"""Writes rows.txt: the tidy rows of docs/developing/workload.md, worked out apart from the Go code."""
import hashlib
import struct

M = (1 << 64) - 1


def mix(x):
    x = (x + 0x9E3779B97F4A7C15) & M
    x = ((x ^ (x >> 30)) * 0xBF58476D1CE4E5B9) & M
    x = ((x ^ (x >> 27)) * 0x94D049BB133111EB) & M
    return x ^ (x >> 31)


def period(devices, device):
    return 1000 if devices // 2 <= device < devices // 2 + devices // 100 else 20000


def row(seed, devices, device, n):
    b, p = mix(seed ^ mix(device)), period(devices, device)
    t, h = 1_800_000_000_000 + n * p + b % p, mix(b ^ n)
    value = struct.pack(
        "<10Q", b & 15, n,
        ((b >> 8) & 0xFFFFFF) + 250 * n + (h & 127),
        ((b >> 16) & 0x3FFFFFFF) + 40 * n + ((h >> 8) & 1023),
        ((b >> 32) & 0x3FFFFFFF) + 55 * n + ((h >> 18) & 1023),
        (h >> 28) & 127, ((h >> 35) & 0xFFFF) % 360, 1000 - (n // 8) % 1000,
        800 + ((h >> 51) & 63), mix(h))
    return t, struct.pack(">QQ", device, t), value


for seed, device, n in [(1, 0, 0), (1, 9999, 4319), (1, 10000, 86399), (1, 10199, 8001), (1, 10200, 7), (M, 19999, 1 << 20)]:
    t, key, value = row(seed, 20000, device, n)
    print(seed, device, n, t * 1000, key.hex(), value.hex())

# Then a digest of all that each writer sends in the first minute, in order.
for writer in range(16):
    rows = sorted(row(1, 20000, d, n) for d in range(20000) if mix(d) % 16 == writer
                  for n in range(60000 // period(20000, d)))
    print("writer", writer, hashlib.sha256(b"".join(k + v for _, k, v in rows)).hexdigest()[:16])
