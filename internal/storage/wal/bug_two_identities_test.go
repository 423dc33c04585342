package wal_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/disk"
)

// twoIdentitiesOverlay writes every file of one disk over another, as tar or rsync would.
func twoIdentitiesOverlay(f *fixture, from, to *disk.Memory) {
	source, target := from.Mount(), to.Mount()
	entries, err := source.List()
	f.must(err)
	for _, e := range entries {
		in, err := source.Open(e.Name)
		f.must(err)
		data := make([]byte, e.Bytes)
		_, err = in.ReadAt(data, 0)
		f.must(err)
		_ = target.Remove(e.Name)
		out, err := target.Edit(e.Name)
		f.must(err)
		_, err = out.WriteAt(data, 0)
		f.must(err)
		f.must(out.Sync())
	}
	f.must(target.SyncNames())
}

func twoIdentitiesOn(f *fixture, d *disk.Memory) (names []string) {
	entries, err := d.Mount().List()
	f.must(err)
	for _, e := range entries {
		if strings.HasPrefix(e.Name, "identity.") {
			names = append(names, e.Name)
		}
	}
	return names
}

// The log's last records are on the first node and the third. After a power cut the third stays away, and the first has
// a new disk. An old backup of its folder is unpacked there, and the node finds that to be an old copy. It must
// still know that after a restart, so that the seal waits for the third node.
func TestBugOldCopyIsBelievedAfterARestart(t *testing.T) {
	f := start(t, 3, large)
	old := f.writePastTheSecondNode()
	n := f.Nodes[0]
	f.cutPowerForGood(func() { n.Disk = disk.NewMemory() })
	f.wantKind(f.trySeal(), errs.Corrupt)

	// Identities are random, and the order of their names decides. One try in six goes as it does here.
	own := twoIdentitiesOn(f, old)[0]
	for range 2000 {
		bootOn(n, disk.NewMemory())
		n.Kill()
		twoIdentitiesOverlay(f, old, n.Disk)
		n.Start()
		if now := twoIdentitiesOn(f, n.Disk); len(now) == 1 || slices.Max(now) == own {
			break
		}
	}
	f.wantKind(f.trySeal(), errs.Corrupt)

	bootOn(n, n.Disk)
	if f.trySeal() == nil {
		t.Fatalf("%d records were acknowledged, and the log was sealed at record %d with no error", f.writer.Durable(), f.segments()[0].Last)
	}
}
