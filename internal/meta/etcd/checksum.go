package etcd

import (
	"bytes"
	"fmt"
	"hash/crc32"

	"github.com/terntables/tern/internal/base/errs"
)

// etcd checksums its log, but not its database, from which it would serve a flipped
// bit as the truth. And it takes a log that has been cut short for one that a crash
// has torn. So each value carries a checksum of itself and its key, and a member
// reads all its data through before it starts from it.

// sumBytes follow a value: a space and eight hex digits, so that it stays readable.
const sumBytes = 9

func sum(key string, value []byte) []byte {
	return fmt.Appendf(nil, " %08x", crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value))
}

// WithSum returns a value as it is stored under a key.
func WithSum(key string, value []byte) string { return string(value) + string(sum(key, value)) }

// WithoutSum undoes WithSum. It fails with errs.Corrupt if the checksum is wrong.
func WithoutSum(key string, stored []byte) ([]byte, error) {
	value := stored[:max(0, len(stored)-sumBytes)]
	if !bytes.Equal(stored[len(value):], sum(key, value)) {
		return nil, errs.New(errs.Corrupt, "etcd key %q fails its checksum", key)
	}
	return value, nil
}
