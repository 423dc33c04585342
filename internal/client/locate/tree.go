package locate

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// maxPageEntries bounds what a change copies, and what one look-up refreshes.
const maxPageEntries = 512

// entry is a tablet, or a hole where the tablets are not known. It ends where
// the next entry starts. It has no pointer, so that a million cost the garbage collector nothing.
type entry struct {
	checked moment // When the look-up that gave it began. It is negated once the server has refused it.
	epoch   uint64
	server  uint32 // Its number. Zero in a hole, and in a tablet that has no owner.
	keyEnd  uint32 // Where its first key ends in its page's keys.
	known   bool   // Not a hole.
	refused bool   // By server, which has not been asked yet where it went.
}

// update takes an answer about a tablet that has the entry's bounds, unless the entry is newer.
func (e *entry) update(server uint32, epoch uint64, checked moment) {
	if e.epoch <= epoch {
		*e = entry{checked: checked, epoch: epoch, server: server, keyEnd: e.keyEnd, known: true}
	}
}

// keyedEntry is an entry that is in no page.
type keyedEntry struct {
	entry
	start []byte
}

// tree is a B-tree of two levels whose entries cover all keys exactly, so that
// finding a key never has to look at an end.
type tree struct {
	pages []*page
	index index // Of the pages' first keys.
}

type page struct {
	entries []entry // Never empty.
	keys    []byte  // Their first keys, end to end. Never modified.
	index   index
}

func newPage(entries []keyedEntry) *page {
	size := 0
	for i := range entries {
		size += len(entries[i].start)
	}
	p := &page{entries: make([]entry, len(entries)), keys: make([]byte, 0, size)}
	for i, e := range entries {
		p.keys = append(p.keys, e.start...)
		p.entries[i], p.entries[i].keyEnd = e.entry, uint32(len(p.keys))
	}
	p.index = newIndex(len(entries), p.start)
	return p
}

func (p *page) start(i int) []byte {
	from, to := uint32(0), p.entries[i].keyEnd
	if i > 0 {
		from = p.entries[i-1].keyEnd
	}
	if from == to {
		return nil
	}
	return p.keys[from:to:to]
}

func (p *page) appendEntries(to []keyedEntry, from, end int) []keyedEntry {
	for i := from; i < end; i++ {
		to = append(to, keyedEntry{p.entries[i], p.start(i)})
	}
	return to
}

// spot is the position of an entry.
type spot struct{ page, entry int }

func newTree() tree { return tree{pages: []*page{{entries: []entry{{}}}}} }

func (t *tree) at(s spot) *entry { return &t.pages[s.page].entries[s.entry] }

func (t *tree) start(s spot) []byte { return t.pages[s.page].start(s.entry) }

func (t *tree) find(key []byte) spot {
	one := [1]search{{key: key}}
	t.findEach(one[:])
	return one[0].spot
}

// findEach sets the spot of each search from its key.
func (t *tree) findEach(searches []search) {
	for i := range searches {
		searches[i].in = &t.index
	}
	runTogether(searches)
	for i := range searches {
		s := &searches[i]
		s.spot.page, s.in = s.found, &t.pages[s.found].index
	}
	runTogether(searches)
	for i := range searches {
		searches[i].spot.entry = searches[i].found
	}
}

func (t *tree) findPlace(at Place) spot {
	if at.Before && len(at.Key) == 0 {
		return t.lastOf(len(t.pages) - 1)
	}
	s := t.find(at.Key)
	switch {
	case !at.Before || !bytes.Equal(t.start(s), at.Key):
		return s
	case s.entry == 0:
		return t.lastOf(s.page - 1)
	}
	return spot{s.page, s.entry - 1}
}

func (t *tree) lastOf(page int) spot { return spot{page, len(t.pages[page].entries) - 1} }

func (t *tree) rangeOf(s spot) keys.Range {
	_, end := t.after(s)
	return keys.Range{Start: t.start(s), End: end}
}

// after returns the next entry and its start, which is nil if there is none.
func (t *tree) after(s spot) (next spot, start []byte) {
	if next = (spot{s.page, s.entry + 1}); s == t.lastOf(s.page) {
		if next = (spot{s.page + 1, 0}); next.page == len(t.pages) {
			return s, nil
		}
	}
	return next, t.start(next)
}

// newest returns the highest epoch of the entries that overlap r. It moves s from the entry that holds r's start to that which holds its end.
func (t *tree) newest(s *spot, r keys.Range) (epoch uint64) {
	for {
		epoch = max(epoch, t.at(*s).epoch)
		end := t.rangeOf(*s).End
		order := keys.CompareEnds(end, r.End)
		if order <= 0 && *s != t.lastOf(s.page) {
			s.entry++
		} else if order <= 0 && len(end) > 0 {
			*s = spot{s.page + 1, 0}
		}
		if order >= 0 {
			return epoch
		}
	}
}

// replace puts in entries that cover r. What is left of an entry that r cuts
// becomes a hole, which keeps the epoch so that nothing older can fill it.
func (t *tree) replace(r keys.Range, entries []keyedEntry) {
	first, last := t.find(r.Start), t.findPlace(Place{Key: r.End, Before: true})
	lastPage := t.pages[last.page]
	all := t.pages[first.page].appendEntries(make([]keyedEntry, 0, first.entry+len(entries)+len(lastPage.entries)-last.entry+1), 0, first.entry)
	if !bytes.Equal(t.start(first), r.Start) {
		all = append(all, keyedEntry{entry{epoch: t.at(first).epoch}, t.start(first)})
	}
	all = append(all, entries...)
	if !bytes.Equal(t.rangeOf(last).End, r.End) {
		all = append(all, keyedEntry{entry{epoch: t.at(last).epoch}, r.End})
	}
	all = lastPage.appendEntries(all, last.entry+1, len(lastPage.entries))

	pages := make([]*page, (len(all)+maxPageEntries-1)/maxPageEntries)
	for i := range pages {
		pages[i] = newPage(all[i*len(all)/len(pages) : (i+1)*len(all)/len(pages)])
	}
	t.pages = slices.Replace(t.pages, first.page, last.page+1, pages...)
	if first.page != last.page || len(pages) > 1 {
		t.index.splice(first.page, last.page, len(t.pages), func(i int) []byte { return t.pages[i].start(0) })
	}
}
