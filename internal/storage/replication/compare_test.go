package replication

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// someListing is a full one, with its sums. Nodes are out of reach, empty or nearly so, and copies are in every state.
func someListing(r *rand.Rand, count int) *volumeListing {
	vl := &volumeListing{nodes: make([]*files.Node, registry.Copies+r.IntN(3))}
	for i := range vl.nodes {
		l, emptied := listing{entries: map[storefmt.Name]storerpc.Entry{}}, i >= registry.Copies != (r.IntN(6) == 0)
		var pages [storerpc.Pages]storerpc.PageSum
		faultEvery := 1 + count<<r.IntN(5)/2
		for seq := range count {
			e := storerpc.Entry{Name: storefmt.Sorted(ids.File{Volume: 1, Writer: 1, Seq: uint64(seq)}), Bytes: 100}
			fault := r.IntN(faultEvery * 4)
			if emptied != (fault == 0) {
				continue
			}
			if e.Damaged, e.Writing = fault == 1, fault == 2; fault == 3 {
				e.Bytes--
			}
			p := &pages[storerpc.PageOf(e.Name.File)]
			p.Page, p.Files, p.Digest = storerpc.PageOf(e.Name.File), p.Files+1, p.Digest+storerpc.Hash(e.Name.File, e.Bytes)
			l.entries[e.Name], p.Unsound = e, p.Unsound || e.Damaged || e.Writing
		}
		if l.sums = slices.DeleteFunc(pages[:], func(p storerpc.PageSum) bool { return p.Files == 0 }); r.IntN(5) == 0 {
			l = listing{err: errDown}
		}
		vl.listings = append(vl.listings, l)
	}
	return vl
}

// The model is the full listing. Every file on a page that is left out must have the verdicts of the representative, or be counted as deferred.
func TestWhatIsNotListedIsAlikeOrDeferred(t *testing.T) {
	var deferring, sparing int
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		vl, catchingUp := someListing(r, []int{1, 30, 500, 4000}[seed%4]), r.IntN(2) == 0
		pages := vl.choosePages([registry.Copies]bool{catchingUp, catchingUp, catchingUp})
		stand, alike, others := vl.representative(1), 0, 0
		for _, s := range vl.subjects(vl.present(), nil) {
			switch {
			case slices.Contains(pages, storerpc.PageOf(s.name.File)):
			case len(stand) == 1 && slices.Equal(s.copies, stand[0].copies) && !s.uneven:
				alike++
			case vl.deferred == 0 || s.count(Damaged, Arriving) > 0:
				t.Fatalf("seed %d: %v is left out, and its copies are %v", seed, s.name, s.copies)
			default:
				others++
			}
		}
		if vl.deferred == 0 && alike != vl.alike || vl.deferred > 0 && (!catchingUp || others == 0) {
			t.Fatalf("seed %d: %d are said to be alike and %d deferred, but %d and %d were left out", seed, vl.alike, vl.deferred, alike, others)
		}
		deferring, sparing = deferring+min(vl.deferred, 1), sparing+vl.alike/3500
	}
	if deferring == 0 || sparing == 0 {
		t.Errorf("%d listings deferred some files, and %d left out nearly all", deferring, sparing)
	}
}
