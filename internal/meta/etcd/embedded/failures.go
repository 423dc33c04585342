package embedded

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/base/freespace"
)

// spareBytes is what a new member needs beside its log and its database.
const spareBytes = 16 << 20

// waitReason is why a member has not started, with a summary that names no path, address or node.
type waitReason struct {
	error
	summary string
}

// Summarized returns why with the words that Summary is to give for it.
func Summarized(why error, summary string) error { return waitReason{why, summary} }

// Summary says why a member waits, in words that any caller may hear. It is given what MemberConfig.Waiting was.
func Summary(why error) string {
	if reason, ok := errors.AsType[waitReason](why); ok {
		return reason.summary
	}
	return "it cannot catch up from the other masters yet"
}

// checkRoom fails unless the disk has room for new data, beside what the member has. etcd panics if it cannot create its log.
func (c MemberConfig) checkRoom() error {
	var stat unix.Statfs_t
	if unix.Statfs(filepath.Dir(c.Dir), &stat) != nil {
		return nil //nolint:nilerr // etcd will say what is wrong with the folder.
	}
	free := freespace.Of(&stat)
	needed := wal.SegmentSizeBytes + spareBytes
	if database, err := os.Stat(datadir.ToBackendFileName(c.Dir)); err == nil {
		needed += 2 * database.Size() // The leader's snapshot, and its growth.
	}
	if free >= needed {
		return nil
	}
	return waitReason{
		fmt.Errorf("the disk of %s is full: it has %d MiB free, and etcd needs %d MiB. This master goes on as soon as there is room", c.Dir, free>>20, needed>>20),
		"its disk is full",
	}
}
