package late

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/prefetch"
)

// A History has the last few generations of written rows, in at most 6 MiB. One ends when it is full or old, so a busy
// server remembers about 300,000 rows or 49,000 calls, and a quiet one 15 s. An older attempt is refused as if its rows had been written.
const (
	generations    = 4
	generationLife = 5 * time.Second
	// A generation is small unless the one before it needed more. It is full when a quarter of its slots are left.
	fewSlots, manySlots = 1 << 11, 1 << 17
	// maxWriters is also the mask for the index in a slot.
	maxWriters = 1<<14 - 1
)

// Row is the hash of a table and a row key. Two rows with the same hash only cost a refusal.
type Row uint64

var rowSeed = maphash.MakeSeed()

// RowOf is valid within this process.
func RowOf(table ids.Table, key []byte) Row {
	return Row(maphash.Bytes(rowSeed, key) + uint64(table)*0x9e3779b97f4a7c15) // Which spreads the table over all the bits.
}

// History remembers who has lately written each row. The zero value is ready. It is not safe for concurrent use.
type History struct {
	generations []*generation // Oldest first.
	forgotten   writers       // Of all before those.
}

// generation is a hash table with linear probing. A map would take five times the memory.
type generation struct {
	began   time.Duration
	all     writers
	slots   []uint64  // Zero, or the upper bits of a Row and an index in writers.
	writers []writers // The first is zero. The rows of one call share one, unless they have been written before.
	rows    int
}

// slot returns that of a row, which is zero if the row has none yet.
func (g *generation) slot(row Row) *uint64 {
	for i := uint64(row) >> 32; ; i++ {
		slot := &g.slots[i&uint64(len(g.slots)-1)]
		if *slot == 0 || *slot&^maxWriters == uint64(row)&^maxWriters {
			return slot
		}
	}
}

func (g *generation) of(row Row) writers { return g.writers[*g.slot(row)&maxWriters] }

func (g *generation) full() bool { return g.rows >= len(g.slots)/4*3 || len(g.writers) > maxWriters }

// add returns the rows for which there is no room.
func (g *generation) add(rows []Row, sender uint64, made time.Duration) []Row {
	g.all = g.all.with(sender, made)
	for ; len(rows) > 0 && !g.full(); rows = rows[1:] {
		const ahead = 12
		prefetch.Line(prefetch.Of(&g.slots[uint64(rows[min(ahead, len(rows)-1)])>>32&uint64(len(g.slots)-1)]))
		slot := g.slot(rows[0])
		if *slot == 0 {
			g.rows++
		}
		w := g.writers[*slot&maxWriters].with(sender, made)
		if len(g.writers) == 1 || w != g.writers[len(g.writers)-1] {
			g.writers = append(g.writers, w)
		}
		*slot = uint64(rows[0])&^maxWriters | uint64(len(g.writers)-1)
	}
	return rows
}

// writers sums up some writes, by the times at which they are known to have been made already.
type writers struct {
	sender uint64        // Of the latest.
	latest time.Duration // Zero if there is none.
	others time.Duration // The latest of any other sender's.
}

func (w writers) with(sender uint64, made time.Duration) writers {
	switch {
	case sender == w.sender:
		w.latest = max(w.latest, made)
	case made > w.latest:
		w = writers{sender, made, w.latest}
	default:
		w.others = max(w.others, made)
	}
	return w
}

func (w writers) latestBesides(sender uint64) time.Duration {
	if sender == w.sender {
		return w.others
	}
	return w.latest
}

// Add notes a write that is being committed, unless it might undo one that another sender made after its own
// had died. Then it returns a refusal. The caller must let no other write come between this and the commit.
func (h *History) Add(t *Turn, rows []Row) error {
	if t == nil {
		return nil
	}
	// A place that has not lapsed has kept other senders' later writes off the rows.
	if t.wanted != 0 && t.place == nil && h.writtenSince(t.wanted, t.sender, rows) {
		return t.refuse()
	}
	for len(rows) > 0 {
		rows = h.current(t.came).add(rows, t.sender, t.made)
	}
	return nil
}

func (h *History) writtenSince(since time.Duration, sender uint64, rows []Row) bool {
	return h.forgotten.latestBesides(sender) > since || slices.ContainsFunc(h.generations, func(g *generation) bool {
		return g.all.latestBesides(sender) > since &&
			slices.ContainsFunc(rows, func(row Row) bool { return g.of(row).latestBesides(sender) > since })
	})
}

func (h *History) current(now time.Duration) *generation {
	size := fewSlots
	if n := len(h.generations); n > 0 {
		last := h.generations[n-1]
		if !last.full() && now-last.began < generationLife {
			return last
		}
		if last.full() || last.rows > fewSlots/2 {
			size = manySlots
		}
	}
	next := &generation{began: now, writers: make([]writers, 1)}
	if len(h.generations) == generations {
		oldest := h.generations[0]
		h.forgotten = h.forgotten.with(oldest.all.sender, oldest.all.latest)
		h.forgotten.others = max(h.forgotten.others, oldest.all.others)
		h.generations = slices.Delete(h.generations, 0, 1)
		if len(oldest.slots) == size {
			clear(oldest.slots)
			next.slots, next.writers = oldest.slots, oldest.writers[:1]
		}
	}
	if next.slots == nil {
		next.slots = make([]uint64, size)
	}
	h.generations = append(h.generations, next)
	return next
}
