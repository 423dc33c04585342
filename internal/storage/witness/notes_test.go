package witness

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

type progress = [registry.Copies]int64

func segment(seq int) storefmt.Name {
	return storefmt.Segment(ids.File{Volume: 3, Writer: 7, Seq: uint64(seq)}, ids.CatalogGroup)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, folder disk.FS) *Book {
	t.Helper()
	book := New(folder, registry.New(memkv.New()), 0, func(_ any, failures ...error) error { return errors.Join(failures...) })
	must(t, book.Load(t.Context()))
	return book
}

func bytesOn(d *disk.Memory) (files int, size int64) {
	entries, _ := d.Mount().List()
	for _, e := range entries {
		size += e.Bytes
	}
	return len(entries), size
}

// Each round ends in a power cut. Before that the disk fails for a while, and the journal is replaced several times.
func TestNotesThatWereKeptOutlastFailedSyncsAndPowerCuts(t *testing.T) {
	random, d, kept := testkit.Rand(t), disk.NewMemory(), notes{}
	for round := range int64(6) {
		book := open(t, d.Mount())
		for name, synced := range kept {
			if got, err := book.Of(name); err != nil || got[0] < synced[0] || got[2] < synced[2] {
				t.Fatalf("of %v, %v was kept and %v is left", name, synced, got)
			}
		}
		count := 2*fileBytes/recordBytes + random.IntN(100)
		failsAt := count - random.IntN(20)
		for i := range count {
			if d.Fail(nil); i >= failsAt && i < failsAt+3 {
				d.Fail(syscall.EIO)
			}
			bytes := round<<20 + int64(i)
			if name, synced := segment(random.IntN(50)), (progress{bytes, 0, bytes}); book.Keep(t.Context(), name, synced) == nil {
				kept.add(name, synced)
			} else if i < failsAt || i >= failsAt+3 {
				t.Fatalf("note %d was refused by a disk that works", i)
			}
		}
		if _, size := bytesOn(d); size > 2*fileBytes {
			t.Fatalf("50 notes take %d bytes", size)
		}
		d.Fail(nil)
		d.Crash(random)
	}
}

type countedSyncs struct {
	disk.FS
	syncs *atomic.Int32
}

type countedFile struct {
	disk.File
	syncs *atomic.Int32
}

func (c countedSyncs) Edit(name string) (disk.File, error) {
	f, err := c.FS.Edit(name)
	return countedFile{f, c.syncs}, err
}

func (c countedFile) Sync() error {
	c.syncs.Add(1)
	return c.File.Sync()
}

func TestNotesThatComeDuringASyncShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, syncs := disk.NewMemory(), new(atomic.Int32)
		book, resume := open(t, countedSyncs{d.Mount(), syncs}), d.Stall()
		var keeping sync.WaitGroup
		for i := range 100 {
			keeping.Go(func() {
				if err := book.Keep(t.Context(), segment(i), progress{1, 2, 3}); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		resume()
		keeping.Wait()
		d.Crash(nil)
		if found := open(t, d.Mount()).held; len(found) != 100 || syncs.Load() > 2 {
			t.Errorf("%d of 100 notes are left, and they took %d syncs", len(found), syncs.Load())
		}
	})
}

// Cluster version 2 kept each note as the name of a file.
func TestNotesOfEarlierVersionsAreReadAndLeaveNoFileOnceHandedIn(t *testing.T) {
	d := disk.NewMemory()
	for _, name := range []string{"witness.100.0.90.3-7-12.log1", "witness.80.5.95.3-7-12.log1", "witness.1.2.3.3-7-12.sorted"} {
		_, err := d.Mount().Edit(name)
		must(t, err)
	}
	must(t, open(t, d.Mount()).Keep(t.Context(), segment(13), progress{1, 2, 3}))
	d.Crash(nil)
	book := open(t, d.Mount())
	if want := (notes{segment(12): {100, 5, 95}, segment(13): {1, 2, 3}}); !maps.Equal(book.held, want) {
		t.Errorf("the notes are %v, not %v", book.held, want)
	}
	must(t, book.HandIn(t.Context()))
	must(t, book.HandIn(t.Context()))
	if files, _ := bytesOn(d); files != 1 || len(book.held) > 0 {
		t.Errorf("%d files and %d notes are left, where one file is no note", files, len(book.held))
	}
}

func TestGolden(t *testing.T) {
	want, got := notes{segment(12): {1 << 33, 0, 4096}}, notes{}
	golden := testkit.Golden(t, "testdata/witness.1.notes", encode(want, 0))
	if must(t, decode(golden, got)); !maps.Equal(got, want) || !bytes.Equal(golden, encode(want, 0)) {
		t.Errorf("the file has %v", got)
	}
}

// Whatever is in one record's place, and after the last, the others are read.
func FuzzDamagedJournal(f *testing.F) {
	f.Add([]byte(nil))
	f.Add(make([]byte, recordBytes+1))
	f.Add([]byte(strings.Repeat("\xff", 3*recordBytes)))
	f.Fuzz(func(t *testing.T, damage []byte) {
		hole, got := make([]byte, recordBytes), notes{}
		copy(hole, damage)
		err := decode(slices.Concat(hole, encode(notes{segment(1): {1, 2, 3}}, 0), damage), got)
		if (err == nil || errors.Is(err, errDamaged)) && got[segment(1)][2] < 3 {
			t.Errorf("the notes are %v", got)
		}
	})
}

// B493. One checksum in 256 ends as a torn note does.
func TestBugADamagedNotePassesForTorn(t *testing.T) {
	for synced := range int64(4096) {
		record := encode(notes{segment(1): {synced, synced}}, recordBytes)
		found := notes{}
		if must(t, decode(record, found)); found[segment(1)][0] != synced {
			t.Fatalf("a note of %d bytes reads as %v", synced, found)
		}
		if record[24] ^= 1; decode(record, notes{}) == nil {
			t.Fatalf("the damage to a note of %d bytes is not noticed", synced)
		}
	}
}
