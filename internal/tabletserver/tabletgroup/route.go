package tabletgroup

import (
	"bytes"

	"github.com/terntables/tern/internal/base/prefetch"
	"github.com/terntables/tern/internal/model/keys"
)

// router finds the tablet of a row faster than tablets.index, which takes two cache misses
// for each step of its search. It searches one array of words instead.
type router struct {
	tablets tablets
	// All start keys but the first have prefix. words has the 8 bytes after it of each of those.
	prefix []byte
	words  []uint64
	// ends has the same of each tablet's end key, or zero if that lacks the prefix.
	ends []uint64
}

func newRouter(ts tablets) *router {
	r := &router{tablets: ts}
	if len(ts) < 2 {
		return r
	}
	second, last := ts[1].Keys.Start, ts[len(ts)-1].Keys.Start
	r.prefix = second[:keys.Shared(second, last)]
	r.ends = make([]uint64, len(ts))
	for i, tab := range ts {
		if i > 0 {
			r.words = append(r.words, keys.FirstWord(tab.Keys.Start[len(r.prefix):]))
		}
		if rest, ok := bytes.CutPrefix(tab.Keys.End, r.prefix); ok {
			r.ends[i] = keys.FirstWord(rest)
		}
	}
	return r
}

// cachedTablets is so few that a busy server has them in the processor's cache.
const cachedTablets = 64

// prefetch starts to fetch all the words, if that is quicker than the cache misses of so many searches.
func (r *router) prefetch(searches int) {
	const wordsPerLine, linesPerSearch = 8, 8
	if len(r.words) > cachedTablets && len(r.words) <= searches*linesPerSearch*wordsPerLine {
		for i := 0; i < len(r.words); i += wordsPerLine {
			prefetch.Line(prefetch.Of(&r.words[i]))
			prefetch.Line(prefetch.Of(&r.ends[i]))
		}
	}
}

// index is r.tablets.index.
func (r *router) index(row []byte) int {
	rest, hasPrefix := bytes.CutPrefix(row, r.prefix)
	if !hasPrefix || len(r.words) == 0 {
		return r.tablets.index(row)
	}
	word := keys.FirstWord(rest)
	i := keys.CountBelow(r.words, word)
	if i < len(r.words) && r.words[i] == word {
		// Tablet i starts below the row, unless it is the first. Those up to end may do so.
		end := i + 1
		for step := 1; end < len(r.words) && r.words[end] == word; step *= 2 {
			end = min(end+step, len(r.words))
		}
		i += r.tablets[i+1 : end+1].startingAfter(row)
	}
	if (i == 0 || word >= r.ends[i]) && !r.tablets[i].Keys.Contains(row) {
		return -1
	}
	return i
}
