package wal_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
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

// A program that cleans up whatever is called *.log* runs while the nodes do. The seal finds the log in doubt, as it
// should. Then the nodes are restarted. That must not turn the log into an empty one.
func TestBugSealHidesAMissingSegment(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.writer.Close()
	name := storefmt.Segment(f.segments()[0].File, f.log.Group).String()
	for _, n := range f.Nodes {
		f.must(n.Disk.Mount().Remove(name))
	}
	f.declareDead()
	f.wantKind(f.trySeal(), errs.Corrupt)

	for _, n := range f.Nodes {
		n.Kill()
		n.Start()
	}
	if err := f.trySeal(); err == nil {
		t.Fatalf("%d records were acknowledged, and the log was sealed at record %d with no error", f.writer.Durable(), f.segments()[0].Last)
	}
}

// withoutDataLog times out when it is asked for the segments of a data log, which therefore cannot be fenced.
type withoutDataLog struct{ kv.Store }

func (s withoutDataLog) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	if strings.Contains(prefix, "/segments/") && strings.HasSuffix(prefix, fmt.Sprintf("/%d/", ids.DataGroup)) {
		time.Sleep(300 * time.Millisecond)
		return nil, 0, errFlaky
	}
	return s.Store.List(ctx, prefix)
}

// B40. A drop passes over a server that is only in doubt. The catalog's log says nothing of the other, which may be on other nodes.
func TestBugOneLogInDoubtCountsAsTheFenceOfBoth(t *testing.T) {
	f := start(t, 3, large)
	f.write(1)
	log, client := ids.Log{Writer: f.log.Writer, Group: ids.CatalogGroup}, f.Client()
	writer, err := wal.Open(f.ctx, wal.Config{
		Log: log, Files: client, Creator: client.NewCreator(log.Writer), Registry: f.Registry, SegmentBytes: large, Logger: slog.New(slog.DiscardHandler),
	})
	f.must(err)
	f.must(writer.Wait(f.ctx, writer.Append(payload(1))))
	writer.Close()
	f.writer.Close()
	segments, err := wal.Segments(f.ctx, f.Registry, log)
	f.must(err)
	for _, n := range f.Nodes {
		n.Kill()
		_ = n.Disk.Mount().Remove(storefmt.Segment(segments[0].File, log.Group).String()) // The third may not have it.
		n.Start()
	}
	f.declareDead()
	if err := wal.Seal(f.ctx, registry.New(withoutDataLog{f.etcd}), f.Client(), log.Writer); err == nil || wal.OnlyInDoubt(err) {
		t.Errorf("before the data log is fenced: %v", err)
	}
	err = f.trySeal()
	if f.wantKind(err, errs.Corrupt); !wal.OnlyInDoubt(err) {
		t.Errorf("after it has been: %v", err)
	}
}
