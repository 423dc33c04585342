package witness

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// countedReads also fails those that concern a log of the catalog.
type countedReads struct {
	kv.Store
	reads atomic.Int64
}

func (c *countedReads) Get(ctx context.Context, key string) (kv.Entry, error) {
	if c.reads.Add(1); strings.HasSuffix(key, "/1") {
		return kv.Entry{}, errors.New("etcd does not answer")
	}
	return c.Store.Get(ctx, key)
}

func (c *countedReads) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	entries, revision, err := c.Store.List(ctx, prefix)
	c.reads.Add(int64(len(entries)))
	return entries, revision, err
}

// beginLog returns what closes a new log's open segment, if it has one, and opens another.
func beginLog(t *testing.T, reg *registry.Registry) (roll func(seq uint64) storefmt.Name) {
	lease, err := reg.NewLease(t.Context(), time.Hour)
	must(t, err)
	t.Cleanup(lease.Release)
	server, err := reg.Join(t.Context(), lease, "writer", "nowhere")
	must(t, err)
	var last *registry.Segment
	return func(seq uint64) storefmt.Name {
		next := registry.Segment{File: ids.File{Volume: 1, Writer: server.Incarnation, Seq: seq}}
		prepared, err := reg.PrepareRoll(t.Context(), ids.Log{Writer: server.Incarnation})
		must(t, err)
		must(t, prepared.Commit(t.Context(), last, next))
		next.Closed, last = true, &next
		return storefmt.Segment(next.File, next.Group)
	}
}

// B276, and B1331: so did each record of another log.
func TestBugEachOldNoteCostsReadsOfTheRegistry(t *testing.T) {
	etcd, book := &countedReads{Store: memkv.New()}, open(t, disk.NewMemory().Mount())
	book.registry = registry.New(etcd)
	for range 100 {
		beginLog(t, book.registry)(1)
	}
	current := beginLog(t, book.registry)(1000)
	next, old, forgotten := current, current, current
	next.File.Seq, forgotten.File.Writer = 1001, 999
	for seq := range uint64(1000) {
		old.File.Seq, forgotten.File.Seq = seq, seq
		book.held[old], book.held[forgotten] = progress{1, 1}, progress{1, 1}
	}
	book.held[current], book.held[next] = progress{5, 5}, progress{5, 5}
	etcd.reads.Store(0)
	if must(t, book.HandIn(t.Context())); etcd.reads.Load() > 100 {
		t.Errorf("two notes that matter took %d reads", etcd.reads.Load())
	}
	for _, name := range []storefmt.Name{current, next} {
		known, err := book.registry.AddProgress(t.Context(), registry.Segment{File: name.File}, registry.Progress{})
		if must(t, err); known.Synced != (progress{5, 5}) {
			t.Errorf("of %v, the registry knows %v", name, known.Synced)
		}
	}
}

func TestANoteThatCannotBeHandedInHoldsUpNoOther(t *testing.T) {
	book := open(t, disk.NewMemory().Mount())
	book.registry = registry.New(&countedReads{Store: memkv.New()})
	name := beginLog(t, book.registry)(1)
	book.held[name] = progress{5, 5}
	for seq := range handInAtOnce - 1 {
		book.held[segment(seq)] = progress{1, 1}
	}
	failure := book.HandIn(t.Context())
	known, err := book.registry.AddProgress(t.Context(), registry.Segment{File: name.File}, registry.Progress{})
	if must(t, err); failure == nil || known.Synced != (progress{5, 5}) {
		t.Errorf("the registry knows %v after the error %v", known.Synced, failure)
	}
}

// B215.
func TestADamagedNoteIsADoubtWhileItsSegmentMayBeOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, reg := disk.NewMemory(), registry.New(memkv.New())
		roll := beginLog(t, reg)
		name := roll(1)
		must(t, open(t, d.Mount()).Keep(t.Context(), name, progress{5, 5}))
		d.Damage(func(_ string, data []byte) []byte { data[24] ^= 4; return data })
		book := New(d.Mount(), reg, 0, func(_ any, failures ...error) error { return errors.Join(failures...) })
		_ = book.Load(t.Context())
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { book.KeepHandingIn(ctx) })
		for i, doubt := range []bool{true, true, false} {
			time.Sleep(time.Minute)
			_, err := book.Of(name)
			if files, _ := bytesOn(d); (err != nil) != doubt || (files > 0) != doubt {
				t.Errorf("after %d rolls there are %d files, and the error %v", i, files, err)
			}
			name = roll(uint64(i + 2))
		}
	})
}

// B364.
func TestBugNotesThatReadAsZerosAreNoDoubt(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"all is zeros":             func(data []byte) []byte { return make([]byte, len(data)) },
		"the last note is zeros":   func(data []byte) []byte { clear(data[recordBytes : 2*recordBytes]); return data },
		"its end is zeros":         func(data []byte) []byte { clear(data[recordBytes+8:]); return data },
		"the file is empty":        func([]byte) []byte { return nil },
		"the last note is cut off": func(data []byte) []byte { return data[:recordBytes] },
		"the first note is cut":    func(data []byte) []byte { return data[:8] },
	} {
		d := disk.NewMemory()
		book := open(t, d.Mount())
		must(t, book.Keep(t.Context(), segment(1), progress{5, 5}))
		must(t, book.Keep(t.Context(), segment(1), progress{9, 9}))
		d.Damage(func(_ string, data []byte) []byte { return harm(data) })
		if New(d.Mount(), nil, 0, nil).Load(t.Context()) == nil {
			t.Errorf("%s, and the witness does not know", name)
		}
	}
}

// A recovery would wait for an absent machine.
func TestAPowerCutDuringANoteIsNoDoubt(t *testing.T) {
	random := testkit.Rand(t)
	synctest.Test(t, func(t *testing.T) {
		for i := range 300 {
			d := disk.NewMemory()
			book := open(t, d.Mount())
			for seq := range i % 10 {
				must(t, book.Keep(t.Context(), segment(seq), progress{5, 5}))
			}
			resume := d.Stall()
			go func() { _ = book.Keep(t.Context(), segment(10), progress{9, 9}) }()
			synctest.Wait()
			d.Crash(random)
			resume()
			if found := open(t, d.Mount()).held; len(found) < i%10 {
				t.Fatalf("%d of %d notes are left", len(found), i%10)
			}
		}
	})
}

// B670.
func TestBugNotesThatAreDamagedWhileHeldAreNotRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, reg := disk.NewMemory(), registry.New(memkv.New())
		name := beginLog(t, reg)(1)
		book := New(d.Mount(), reg, time.Hour, func(_ any, failures ...error) error { return errors.Join(failures...) })
		must(t, book.Load(t.Context()))
		must(t, book.Keep(t.Context(), name, progress{5, 5}))
		d.Damage(func(_ string, data []byte) []byte { data[24] ^= 4; return data })
		ctx, cancel := context.WithTimeout(t.Context(), 2*scrubEvery)
		defer cancel()
		book.KeepHandingIn(ctx)
		if got, err := open(t, d.Mount()).Of(name); err != nil || got != (progress{5, 5}) {
			t.Errorf("the next run finds %v, and the error %v", got, err)
		}
	})
}
