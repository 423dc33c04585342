package tablet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/scanreply"
	"github.com/terntables/tern/internal/tabletserver/update"
)

const (
	// unchargedBytes is what a call may hold beyond its room: its ordinary blocks and windows, and a compressor.
	unchargedBytes = 6 << 20
	// grantedBytes keeps the fuzzer small. A call that asks for more is refused, as on a busy server.
	grantedBytes = 96 << 20
	storedBytes  = 16 << 20
)

// meter compares the live heap with the room that a call has been given. It looks before
// each grant, which is when the call has the least to spare, and while the call scans and answers.
type meter struct {
	*testing.T
	mu           sync.Mutex
	before, room int64
	looks        int64
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// look measures, but ever less often.
func (m *meter) look(always bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.looks++; m.Failed() || !always && m.looks > 8 && m.looks&(m.looks-1) != 0 {
		return
	}
	if held := liveHeap() - m.before; held > m.room+unchargedBytes {
		m.Errorf("the call holds %d KiB, and has been given room for %d KiB", held>>10, m.room>>10)
	}
}

func (m *meter) reserve(bytes int64) error {
	m.look(bytes > 1<<20)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.room+bytes > grantedBytes {
		return errs.New(errs.Busy, "no room")
	}
	m.room += bytes
	return nil
}

type meteredCursor struct {
	block.Cursor
	meter *meter
}

func (c meteredCursor) Next() (block.Span, error) {
	span, err := c.Cursor.Next()
	c.meter.look(err != nil)
	return span, err
}

// swelling reads a filter from the front of a script, a letter for each part. It has the parts that take memory.
func swelling(script *string, depth int) filter.Tree {
	if *script == "" || depth == 0 {
		return filter.Tree{}
	}
	letter := (*script)[0]
	*script = (*script)[1:]
	of := func(op filter.Op, parts int) filter.Tree {
		tree := filter.Tree{Op: op}
		for range parts {
			tree.Parts = append(tree.Parts, swelling(script, depth-1))
		}
		return tree
	}
	pattern := func(text string) filter.Tree { return filter.Tree{Op: filter.QualifierRegex, Text: []byte(text)} }
	switch letter % 16 {
	case 'a' % 16:
		return of(filter.Chain, 2)
	case 'b' % 16:
		return of(filter.Interleave, 2)
	case 'c' % 16:
		return of(filter.Condition, 3)
	case 'd' % 16: // 64 copies.
		tree := filter.Tree{Op: filter.Chain}
		for range 6 {
			tree.Parts = append(tree.Parts, filter.Tree{Op: filter.Interleave, Parts: make([]filter.Tree, 2)})
		}
		return tree
	case 'e' % 16:
		return filter.Tree{Op: filter.BlockAll}
	case 'f' % 16:
		return filter.Tree{Op: filter.Label, Text: []byte("label")}
	case 'g' % 16:
		return filter.Tree{Op: filter.Sink}
	case 'h' % 16:
		return filter.Tree{Op: filter.StripValue}
	case 'i' % 16:
		return pattern(strings.Repeat("[a-z0-9]{0,1000}", 30))
	case 'j' % 16:
		return pattern(strings.Repeat(`\pL?`, 150))
	case 'k' % 16:
		return pattern(strings.Repeat("(.?)", 300))
	case 'l' % 16:
		return filter.Tree{Op: filter.Interleave, Parts: make([]filter.Tree, 1000)}
	}
	return filter.Tree{}
}

// FuzzCallsAreChargedForWhatTheyHold stores a row of some shape in up to four layers, and reads, tests or changes it.
func FuzzCallsAreChargedForWhatTheyHold(f *testing.F) {
	const file, memtable, packed, files = 0, 1, 2, 3
	const read, predicate, modify = 0, 1, 2
	scripts := map[string]bool{} // Of the seeds.
	seed := func(sizeBits, countBits, place, call uint8, noisy bool, script string) {
		scripts[script] = true
		f.Add(sizeBits, countBits, place, call, noisy, script)
	}
	for place := range uint8(4) {
		seed(23, 0, place, read, true, "") // One large cell.
	}
	seed(21, 2, files, read, false, "f")
	seed(16, 8, file, read, true, "c0ee")        // A wide row, held whole.
	seed(0, 17, packed, predicate, true, "cee")  // So, with tiny cells.
	seed(12, 0, memtable, read, true, "adadbf0") // Copies.
	seed(0, 0, memtable, read, true, "adadadbbbeeee")
	seed(0, 0, memtable, read, true, "i")
	seed(0, 0, memtable, read, true, "j")
	seed(20, 4, file, modify, true, "")

	f.Fuzz(func(t *testing.T, sizeBits, countBits, place, call uint8, noisy bool, script string) {
		size := 1 << (sizeBits % 24)
		count := min(1<<(countBits%18), storedBytes/size)
		r := newRig(t, 0)
		tab := r.open(schema.Rule{})
		defer tab.Close()
		var steps []wire.Step
		layers := 1
		if place%4 == files {
			layers = 4
		}
		noise := rand.NewChaCha8([32]byte{})
		for layer := range layers {
			var cells []cell.Cell
			for i := layer; i < count; i += layers {
				c := put("row", "f", fmt.Sprint(i), 1, "")
				if c.Value = make([]byte, size); noisy {
					_, _ = noise.Read(c.Value)
				}
				if cells = append(cells, c); len(steps) < 100 {
					steps = append(steps, wire.Step{Family: c.Family, Qualifier: c.Qualifier, Append: []byte("more")})
				}
			}
			if len(cells) > 0 {
				r.apply(tab, cells...)
			}
			if place%4 == packed {
				r.pack(tab, r.pos)
			} else if place%4 != memtable {
				r.flush(tab)
			}
		}
		request := &wire.ReadRequest{Ranges: keys.Set{keys.Single([]byte("row"))}}
		seeded := scripts[script]
		if script != "" {
			request.Filter = new(swelling(&script, 8))
		}
		v := tab.View(Latest)
		defer v.Close()

		m := &meter{T: t, before: liveHeap()}
		account := &charge.Account{Reserve: m.reserve}
		ctx, cancel := context.WithTimeout(charge.To(t.Context(), account), 3*time.Second) // Patterns can be slow.
		defer cancel()
		program, err := filter.Compile(ctx, request.Filter)
		if err != nil && seeded {
			t.Fatal("the filter of a seed does not compile:", err)
		} else if err != nil { // The fuzzer makes some that are beyond the limits.
			return
		}
		cells := meteredCursor{v.Scan(ctx, request.Ranges, ScanOptions{Once: true}), m}
		defer cells.Close()
		var changed []cell.Cell
		switch call % 3 {
		case read:
			err = scanreply.Stream(cells, request, program, keys.Range{}, nil, func(*wire.Chunk) error { m.look(false); return nil })
		case predicate:
			_, err = update.Matches(cells, program)
		case modify:
			changed, err = update.Modify(cells, []byte("row"), steps, 1, account)
		}
		m.look(true)
		t.Logf("%d KiB of room: %v", m.room>>10, err)
		runtime.KeepAlive([]any{program, changed, r})
	})
}
