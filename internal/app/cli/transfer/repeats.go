package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
)

const (
	// A ledger is cut by hash into parts, so that one fits in memory: about 200 MB for an import of a billion cells.
	ledgerParts = 256
	// Each part goes to a temporary file in blocks. So a ledger holds 32 MiB, and needs no file for two million cells.
	ledgerBlockBytes = 128 << 10
	ledgerEntryBytes = 16
	// An entry's second word has the line's number above this many bits of the value's hash.
	valueBits = 24

	maxExamples = 10
)

// Repeats counts the cells that a later line has written over, having the same key, column and timestamp.
type Repeats struct {
	Same, Replaced int64      // By the same value, and by another.
	Examples       [][2]int64 // The earlier and the later line of the first few that were replaced.
	// Unchecked is how many of the last cells could not be compared.
	Unchecked    int64
	WhyUnchecked error
}

// fingerprint is a cell less its row.
type fingerprint struct {
	column, value uint64 // Hashes.
	timestamp     tern.Timestamp
	from, to      int32 // Its mutations, among its line's.
}

// ledger lists the cells that an import has written, to find the repeats among them at the end, however far apart they are.
type ledger struct {
	seed  maphash.Seed // With the choice of a part it gives 72 bits, which makes a false repeat unlikely even among a billion cells.
	parts [ledgerParts]struct {
		held    []byte
		spilled []int64 // Where its blocks are in the file.
	}
	file    *os.File
	size    int64
	endless bool // The input may be, so the file takes at most half of the free space.
	found   Repeats
}

func newLedger(endless bool) *ledger { return &ledger{seed: maphash.MakeSeed(), endless: endless} }

func (b *ledger) close() {
	if b.file != nil {
		_ = b.file.Close() // It has no name.
	}
}

func (b *ledger) add(l *line) {
	var version uint64 // A hash of the row and the timestamp, which most lines have once.
	for i, c := range l.prints {
		if b.found.WhyUnchecked != nil {
			b.found.Unchecked++
			continue
		}
		if i == 0 || c.timestamp != l.prints[i-1].timestamp {
			version = maphash.Comparable(b.seed, l.row^maphash.Comparable(b.seed, c.timestamp))
		}
		part := &b.parts[(l.row+c.column+uint64(c.timestamp))*0x9e3779b97f4a7c15>>56%ledgerParts] // Fibonacci hashing.
		part.held = binary.LittleEndian.AppendUint64(part.held, version^c.column)
		part.held = binary.LittleEndian.AppendUint64(part.held, uint64(l.first)<<valueBits|c.value>>(64-valueBits))
		if len(part.held) < ledgerBlockBytes {
			continue
		}
		if b.found.WhyUnchecked = b.spill(part.held); b.found.WhyUnchecked == nil {
			part.held, part.spilled, b.size = part.held[:0], append(part.spilled, b.size), b.size+ledgerBlockBytes
		}
	}
}

func (b *ledger) spill(block []byte) (err error) {
	if b.file == nil {
		if b.file, err = os.CreateTemp("", "tern-import-"); err == nil {
			err = os.Remove(b.file.Name())
		}
	}
	var disk syscall.Statfs_t
	if err == nil && b.endless && syscall.Fstatfs(int(b.file.Fd()), &disk) == nil && uint64(b.size) > disk.Bavail*uint64(disk.Bsize) {
		err = errors.New("it has taken half of the free space")
	}
	if err == nil {
		_, err = b.file.WriteAt(block, b.size)
	}
	if err != nil {
		return fmt.Errorf("their list found no room where TMPDIR says (%w)", err)
	}
	return nil
}

// repeats is called once, after the last add.
func (b *ledger) repeats(ctx context.Context) (Repeats, error) {
	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for i := range b.parts {
		workers.Go(func() error {
			entries, err := b.readPart(ctx, i)
			found := repeatsAmong(entries)
			mu.Lock()
			defer mu.Unlock()
			b.found.Same, b.found.Replaced = b.found.Same+found.Same, b.found.Replaced+found.Replaced
			b.found.Examples = firstExamples(append(b.found.Examples, found.Examples...))
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return Repeats{}, fmt.Errorf("all lines have been written, but not compared for repeats: %w", err)
	}
	return b.found, nil
}

// readPart returns the entries in the order of their lines.
func (b *ledger) readPart(ctx context.Context, i int) (entries [][2]uint64, _ error) {
	part := &b.parts[i]
	entries = make([][2]uint64, 0, (len(part.spilled)*ledgerBlockBytes+len(part.held))/ledgerEntryBytes)
	decode := func(block []byte) {
		for entry := range slices.Chunk(block, ledgerEntryBytes) {
			entries = append(entries, [2]uint64{binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[8:])})
		}
	}
	var block []byte
	for _, at := range part.spilled {
		block = slices.Grow(block[:0], ledgerBlockBytes)[:ledgerBlockBytes]
		if _, err := b.file.ReadAt(block, at); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
		decode(block)
	}
	decode(part.held)
	return entries, nil
}

// mayRepeat leaves out most of the entries whose cell occurs once, by two bitmaps that fit the processor's cache where a map would not.
func mayRepeat(entries [][2]uint64) [][2]uint64 {
	words := uint64(1) << bits.Len(uint(len(entries)/4))
	marks := make([]struct{ once, twice uint64 }, words)
	for _, entry := range entries {
		word, bit := &marks[entry[0]/64&(words-1)], uint64(1)<<(entry[0]%64)
		word.once, word.twice = word.once|bit, word.twice|word.once&bit
	}
	return slices.DeleteFunc(entries, func(entry [2]uint64) bool { return marks[entry[0]/64&(words-1)].twice>>(entry[0]%64)&1 == 0 })
}

func repeatsAmong(entries [][2]uint64) (found Repeats) {
	entries = mayRepeat(entries)
	latest := make(map[uint64]uint64, len(entries))
	for _, entry := range entries {
		earlier, repeated := latest[entry[0]]
		latest[entry[0]] = entry[1]
		if repeated && (earlier^entry[1])%(1<<valueBits) == 0 {
			found.Same++
		} else if repeated {
			if found.Replaced++; len(found.Examples) < maxExamples {
				found.Examples = append(found.Examples, [2]int64{int64(earlier >> valueBits), int64(entry[1] >> valueBits)})
			}
		}
	}
	return found
}

func firstExamples(lines [][2]int64) [][2]int64 {
	slices.SortFunc(lines, func(a, b [2]int64) int { return cmp.Or(cmp.Compare(a[1], b[1]), cmp.Compare(a[0], b[0])) })
	lines = slices.Compact(lines)
	return lines[:min(len(lines), maxExamples)]
}
