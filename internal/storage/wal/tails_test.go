package wal_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
)

func harmLogs(n *storetest.Node, harm func([]byte) []byte) {
	n.Disk.Damage(func(name string, data []byte) []byte {
		if strings.Contains(name, ".log") && len(data) > 0 {
			return harm(data)
		}
		return data
	})
}

// awaitProgress waits until the registry has heard that every node has all of the only segment.
func (f *fixture) awaitProgress() {
	f.eventually(func() error {
		known, err := f.Registry.AddProgress(f.ctx, f.segments()[0], registry.Progress{})
		if err == nil && slices.Min(known.Synced[:]) < f.writer.BytesAfter(0) {
			err = errors.New("not yet")
		}
		return err
	})
}

// The first node loses the last record, which the second lacks. The seal's own mends, and restarts, must not hide that.
func TestSignsOfALossOutlastASealAndARestart(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"cut to nothing":  func(data []byte) []byte { return data[:0] },
		"cut in two":      func(data []byte) []byte { return data[:len(data)/2] },
		"zeros":           func(data []byte) []byte { return make([]byte, len(data)) },
		"a flipped bit":   func(data []byte) []byte { data[len(data)-9] ^= 1; return data },
		"a broken header": func(data []byte) []byte { data[len(data)-len(payload(11))-20] ^= 1; return data },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, large)
			f.write(10)
			f.awaitProgress()
			f.Nodes[1].Freeze()
			f.write(1)
			f.cutPowerForGood(func() { harmLogs(f.Nodes[0], harm) })
			for range 2 {
				f.wantKind(f.trySeal(), errs.Corrupt)
				bootOn(f.Nodes[0], f.Nodes[0].Disk)
			}
			f.Nodes[2].Start()
			f.eventually(f.trySeal)
			f.checkLog()
		})
	}
}

// The registry has heard nothing of the segment, so only the first node's high-water mark shows its loss.
func TestAMarkShowsALossOfWhichTheRegistryKnowsNothing(t *testing.T) {
	for name, harm := range map[string]func(f *fixture, before int64){
		"cut in two": func(f *fixture, _ int64) {
			harmLogs(f.Nodes[0], func(data []byte) []byte { return data[:len(data)/2] })
		},
		"a record cut off": func(f *fixture, before int64) {
			harmLogs(f.Nodes[0], func(data []byte) []byte { return data[:before] })
		},
		"a record zeroed": func(f *fixture, before int64) {
			harmLogs(f.Nodes[0], func(data []byte) []byte { clear(data[before:]); return data })
		},
		"the file removed": func(f *fixture, _ int64) {
			folder := f.Nodes[0].Disk.Mount()
			entries, _ := folder.List()
			for _, e := range entries {
				if strings.Contains(e.Name, ".log") {
					f.must(errors.Join(folder.Remove(e.Name), folder.SyncNames()))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, large)
			f.write(10)
			f.settle()
			before := f.writer.BytesAfter(0)
			f.etcd.down.Store(true)
			f.Nodes[1].Freeze()
			f.write(1)
			f.cutPowerForGood(func() { harm(f, before) })
			for range 2 {
				f.wantKind(f.trySeal(), errs.Corrupt)
				bootOn(f.Nodes[0], f.Nodes[0].Disk)
			}
			f.Nodes[2].Start()
			f.eventually(f.trySeal)
			f.checkLog()
		})
	}
}

func TestNoMarkOutlastsItsSegment(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.writer.Close()
	f.declareDead()
	f.must(f.trySeal())
	// An earlier version, or a power cut, removes a segment and leaves its mark.
	folder := f.Nodes[0].Disk.Mount()
	f.must(errors.Join(folder.Remove(storefmt.Segment(f.segments()[0].File, f.log.Group).String()), folder.SyncNames()))
	f.must(wal.Forget(f.ctx, f.Registry, f.log.Writer))
	bootOn(f.Nodes[0], f.Nodes[0].Disk)
	f.eventually(func() error {
		f.must(f.replicationMgr.SweepSegments(f.ctx))
		for _, n := range f.Nodes {
			entries, _ := n.Disk.Mount().List()
			if slices.ContainsFunc(entries, func(e disk.Entry) bool { return strings.Contains(e.Name, ".mark") }) {
				return fmt.Errorf("%s has %v", n.Name, entries)
			}
		}
		return nil
	})
}

func TestWhatWitnessesHaveSaidOutlastsTheirRestart(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.writer.Close()
	for _, n := range f.Nodes {
		harmLogs(n, func(data []byte) []byte { return data[:0] })
	}
	f.declareDead()
	for range 2 {
		f.wantKind(f.trySeal(), errs.Corrupt)
		for _, n := range f.Nodes {
			bootOn(n, n.Disk)
		}
	}
}

func TestTornTailsAreNoDoubtThoughANodeStaysAway(t *testing.T) {
	for round := range 12 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			f := start(t, 3, large)
			random := f.random()
			f.write(10)
			f.awaitProgress()
			var resume []func()
			for _, n := range f.Nodes {
				resume = append(resume, n.Disk.Stall())
			}
			for range 8 { // Each is a write of its own, which the power cut may save, tear or lose.
				f.appendNext()
				f.eventually(func() error {
					for _, n := range f.Nodes {
						entries, _ := n.Disk.Mount().List()
						if !slices.ContainsFunc(entries, func(e disk.Entry) bool { return e.Bytes == f.writer.BytesAfter(0) }) {
							return errors.New("not yet written")
						}
					}
					return nil
				})
			}
			f.writer.Close()
			for i, n := range f.Nodes {
				n.Disk.Crash(random)
				resume[i]()
			}
			f.cutPowerForGood(func() {})
			f.must(f.trySeal())
			f.checkLog()
		})
	}
}

// The first disk undoes its last syncs, which leaves no trace, so the log is sealed without them.
func TestALongerTailThatTurnsUpLateIsKeptAndReported(t *testing.T) {
	for _, more := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(more), func(t *testing.T) {
			f := start(t, 3, large)
			f.write(10)
			f.settle()
			before := map[string][]byte{}
			f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
			f.etcd.down.Store(true)
			f.Nodes[1].Freeze()
			f.write(more)
			f.cutPowerForGood(func() { f.Nodes[0].Disk.Damage(func(name string, _ []byte) []byte { return before[name] }) })
			f.must(f.trySeal())
			f.must(wal.Forget(f.ctx, f.Registry, f.log.Writer))
			f.must(f.replicationMgr.SweepSegments(f.ctx))

			late := f.Nodes[2]
			late.Start()
			var status wire.Status
			var kept string
			sweepUntil := func(tails int) {
				f.eventually(func() error {
					f.must(f.replicationMgr.SweepSegments(f.ctx))
					status, kept = wire.Status{}, ""
					f.replicationMgr.Glance(&status)
					entries, _ := late.Disk.Clone().Mount().List()
					for _, e := range entries {
						if strings.HasSuffix(e.Name, ".kept") {
							kept = e.Name
						}
					}
					entries, _ = late.Disk.Mount().List()
					left, err := f.Registry.Tails(f.ctx)
					if len(left) != tails || slices.ContainsFunc(entries, func(e disk.Entry) bool { return strings.HasSuffix(e.Name, ".log0") }) {
						return fmt.Errorf("the tails are %v, and the node has %v", left, entries)
					}
					return err
				})
			}
			sweepUntil(min(more, 1))
			told := strings.Contains(strings.Join(status.Notes, "\n"), fmt.Sprintf("%d more records", more))
			needed := strings.Contains(strings.Join(status.Needs, "\n"), "some were acknowledged")
			if (kept != "") != (more > 0) || told != (more > 0) || needed != (more > 1) {
				t.Fatalf("the node keeps %q, and the status says %q", kept, status.Notes)
			}
			if more > 0 {
				f.must(late.Disk.Mount().Remove(kept))
				sweepUntil(0)
			}
		})
	}
}

func TestAFailedSealCreatesNoFile(t *testing.T) {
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
		if _, err := n.Disk.Mount().Open(name); err == nil {
			t.Errorf("%s has the file again", n.Name)
		}
	}
}

func TestNothingIsTrimmedFromASuspendedVolume(t *testing.T) {
	f := start(t, 3, small)
	for len(f.segments()) < 3 {
		f.write(10)
	}
	first, own := f.segments()[0], []*disk.Memory{f.Nodes[0].Disk, f.Nodes[1].Disk}
	f.Nodes[2].Kill()
	f.etcd.down.Store(true)
	bootOn(f.Nodes[0], disk.NewMemory())
	bootOn(f.Nodes[1], disk.NewMemory())
	trim := func() error { return f.writer.Trim(f.ctx, first.Last) }
	f.eventually(trim) // Only a trim that does nothing succeeds without etcd.
	f.etcd.down.Store(false)
	if f.must(trim()); f.segments()[0].File != first.File {
		t.Fatal("the first segment has been trimmed")
	}
	bootOn(f.Nodes[0], own[0])
	bootOn(f.Nodes[1], own[1])
	f.Nodes[2].Start()
	f.eventually(func() error {
		if f.must(trim()); f.segments()[0].File == first.File {
			return errors.New("the disks are back, and nothing is trimmed")
		}
		return nil
	})
}

// The first disk undoes this log's last record and its mark, and loses all of another log. That one may be sealed, and its copy mended, first.
func TestBugADiskThatUndoesOneLogIsBelievedForAnother(t *testing.T) {
	for name, mended := range map[string]bool{"the other is open": false, "the other has been mended": true} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, large)
			other, client := *f, f.Client()
			other.log = ids.Log{Writer: f.Join()}
			var err error
			other.writer, err = wal.Open(f.ctx, wal.Config{
				Log: other.log, Files: client, Creator: client.NewCreator(other.log.Writer), Registry: f.Registry, Logger: slog.New(slog.DiscardHandler),
			})
			f.must(err)
			t.Cleanup(other.writer.Close)
			for _, log := range []*fixture{f, &other} {
				log.write(10)
				log.awaitProgress()
			}
			other.writer.Close()
			before := map[string][]byte{}
			f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
			delete(before, storefmt.Segment(other.segments()[0].File, other.log.Group).String())
			f.etcd.down.Store(true)
			f.Nodes[1].Freeze()
			f.write(1)
			f.cutPowerForGood(func() { f.Nodes[0].Disk.Damage(func(name string, _ []byte) []byte { return before[name] }) })
			if mended {
				other.declareDead()
				other.wantKind(other.trySeal(), errs.Corrupt)
				other.eventually(func() error { return wal.SealAtALoss(f.ctx, f.Registry, f.Client(), other.log.Writer, nil) })
			}
			f.wantKind(f.trySeal(), errs.Corrupt)
			f.Nodes[2].Start()
			f.eventually(f.trySeal)
			f.checkLog()
		})
	}
}
