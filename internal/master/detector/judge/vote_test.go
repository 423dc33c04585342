package judge

import (
	"maps"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
)

// The simulation has three servers. These have ten, and server 1 has the catalog.
func TestWhoIsCutOff(t *testing.T) {
	type id = ids.Incarnation
	apart := func(side ...id) func(from, to id) bool {
		return func(from, to id) bool {
			return from != Leader && slices.Contains(side, from) != slices.Contains(side, to)
		}
	}
	for name, c := range map[string]struct {
		missed func(from, to id) bool
		want   []id
	}{
		"one that nobody can call":       {func(_, to id) bool { return to == 5 }, []id{5}},
		"one that can call nobody":       {func(from, _ id) bool { return from == 5 }, []id{5}},
		"a master that can call nobody":  {func(from, _ id) bool { return from == Leader }, nil},
		"nobody can call anybody":        {func(from, _ id) bool { return from != Leader }, nil},
		"a rack":                         {apart(4, 5, 6, 7), []id{4, 5, 6, 7}},
		"a rack that has the catalog":    {apart(1, 2, 3, 4), []id{1, 2, 3, 4}},
		"the catalog and one more":       {func(_, to id) bool { return to == 1 || to == 7 }, []id{1, 7}},
		"two that miss a sound third":    {func(from, to id) bool { return to == 5 && (from == 6 || from == Leader) }, nil},
		"one that misses just the first": {func(from, to id) bool { return from == 9 && to == 1 }, []id{9}},
	} {
		r := Round{Servers: 10, Catalogers: map[id]bool{1: true}, Missed: map[Probe]bool{}}
		for to := id(1); to <= 10; to++ {
			for from := range id(11) {
				if behind := (from + 10 - to) % 10; from == Leader || from != to && (behind <= 4 || to == 1) {
					r.Missed[Probe{from, to}] = c.missed(from, to)
				}
			}
		}
		if got := slices.Sorted(maps.Keys(r.judge())); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are cut off, want %v", name, got, c.want)
		}
	}
}

// In a large cluster every server may have a part of the catalog, and then each side
// of a cut misses some.
func TestOnlyOneSideOfACutThroughTheCatalogIsCutOff(t *testing.T) {
	type id = ids.Incarnation
	for name, c := range map[string]struct{ side, other, want []id }{
		"one link":     {[]id{2}, []id{5}, []id{5}},
		"one from two": {[]id{1}, []id{3, 4}, []id{1}},
		"two halves":   {[]id{1, 3, 5}, []id{2, 4, 6}, []id{2, 4, 6}},
	} {
		r := Round{Servers: 6, Catalogers: map[id]bool{}, Missed: map[Probe]bool{}}
		across := func(a, b id) bool { return slices.Contains(c.side, a) && slices.Contains(c.other, b) }
		for to := id(1); to <= 6; to++ {
			r.Catalogers[to] = true
			for from := range id(7) {
				if from != to {
					r.Missed[Probe{from, to}] = across(from, to) || across(to, from)
				}
			}
		}
		if got := slices.Sorted(maps.Keys(r.judge())); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are cut off, want %v", name, got, c.want)
		}
	}
}
