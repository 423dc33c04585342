package locate

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

// maxPageEntries bounds what a change copies, and what one look-up refreshes.
const maxPageEntries = 512

// entry is a tablet, or a hole where the tablets are not known. It ends where
// the next entry starts.
type entry struct {
	server  *Server // Nil in a hole, and in a tablet that has no owner.
	checked moment  // When the look-up that gave it began; zero if it is in doubt.
	epoch   uint64
	known   bool // Not a hole.
	refused bool // By server, which has not been asked yet where it went.
	start   []byte
}

// tree is a B-tree of two levels whose entries cover all keys exactly, so that
// finding a key never has to look at an end.
type tree struct {
	pages []page
	index index // Of the pages' first keys.
}

type page struct {
	entries []entry // Never empty.
	index   index
}

// spot is the position of an entry.
type spot struct{ page, entry int }

func newTree() tree { return tree{pages: []page{{entries: []entry{{}}}}} }

func (t *tree) at(s spot) *entry { return &t.pages[s.page].entries[s.entry] }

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
	case !at.Before || !bytes.Equal(t.at(s).start, at.Key):
		return s
	case s.entry == 0:
		return t.lastOf(s.page - 1)
	}
	return spot{s.page, s.entry - 1}
}

func (t *tree) lastOf(page int) spot { return spot{page, len(t.pages[page].entries) - 1} }

func (t *tree) rangeOf(s spot) keys.Range {
	r := keys.Range{Start: t.at(s).start}
	if s != t.lastOf(s.page) {
		r.End = t.at(spot{s.page, s.entry + 1}).start
	} else if s.page+1 < len(t.pages) {
		r.End = t.at(spot{s.page + 1, 0}).start
	}
	return r
}

// newest returns the highest epoch of the entries that overlap r.
func (t *tree) newest(r keys.Range) uint64 {
	var epoch uint64
	for s := t.find(r.Start); s.page < len(t.pages) && keys.Below(t.at(s).start, r.End); s.entry++ {
		epoch = max(epoch, t.at(s).epoch)
		if s == t.lastOf(s.page) {
			s = spot{s.page + 1, -1}
		}
	}
	return epoch
}

// replace puts in entries that cover r. What is left of an entry that r cuts
// becomes a hole, which keeps the epoch so that nothing older can fill it.
func (t *tree) replace(r keys.Range, entries []entry) {
	first, last := t.find(r.Start), t.findPlace(Place{Key: r.End, Before: true})
	var left, right []entry
	if e := t.at(first); !bytes.Equal(e.start, r.Start) {
		left = []entry{{start: e.start, epoch: e.epoch}}
	}
	if !bytes.Equal(t.rangeOf(last).End, r.End) {
		right = []entry{{start: r.End, epoch: t.at(last).epoch}}
	}
	all := slices.Concat(t.pages[first.page].entries[:first.entry], left, entries, right, t.pages[last.page].entries[last.entry+1:])

	pages := make([]page, (len(all)+maxPageEntries-1)/maxPageEntries)
	for i := range pages {
		own := slices.Clone(all[i*len(all)/len(pages) : (i+1)*len(all)/len(pages)])
		pages[i] = page{own, newIndex(len(own), func(i int) []byte { return own[i].start })}
	}
	t.pages = slices.Replace(t.pages, first.page, last.page+1, pages...)
	if first.page != last.page || len(pages) > 1 {
		t.index = newIndex(len(t.pages), func(i int) []byte { return t.pages[i].entries[0].start })
	}
}
