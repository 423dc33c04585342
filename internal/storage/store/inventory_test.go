package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// B431.
func TestBugAVolumeIsListedInOneReply(t *testing.T) {
	const count, pages, stride = 8000, 8, 24
	held := takeInventory(nil)
	for i := range uint64(count) {
		held.put(storefmt.Sorted(ids.File{Volume: 1, Writer: 7, Seq: i * stride}), 1)
	}
	listed := map[storefmt.Name]bool{}
	for page := range uint64(pages) {
		entries := held.list(&storerpc.ListRequest{Volume: 1, Pages: storerpc.AllPages()[page*storerpc.Pages/pages:][:storerpc.Pages/pages]})
		if len(entries) > 2*count/pages {
			t.Errorf("page %d has %d of %d files", page, len(entries), count)
		}
		for _, e := range entries {
			listed[e.Name] = true
		}
	}
	if len(listed) != count {
		t.Errorf("%d of %d files are listed", len(listed), count)
	}
}

// The model is a plain map, which is walked for every answer.
func TestTheRunningSumsAreThoseOfTheFiles(t *testing.T) {
	for seed := range uint64(10) {
		r, held, model := rand.New(rand.NewPCG(seed, 0)), takeInventory(nil), map[storefmt.Name]storerpc.Entry{}
		someName := func() storefmt.Name {
			return storefmt.Sorted(ids.File{Volume: ids.Volume(1 + r.IntN(2)), Writer: 1, Seq: r.Uint64N(1 << seed)})
		}
		for step := range 2000 {
			switch name := someName(); r.IntN(3) {
			case 0:
				model[name] = storerpc.Entry{Name: name, Bytes: r.Int64N(1 << seed)}
				held.put(name, model[name].Bytes)
			case 1:
				delete(model, name)
				held.borrow(-held.remove(name))
			default:
				e, found := model[name]
				if e.Damaged = r.IntN(2) == 0; found {
					model[name] = e
				}
				held.judge(name, func() (bool, bool) { return e.Damaged, true })
			}
			if step%20 == 0 {
				compareWithModel(t, held, model, someName())
			}
		}
	}
}

func compareWithModel(t *testing.T, held *inventory, model map[storefmt.Name]storerpc.Entry, arriving storefmt.Name) {
	t.Helper()
	var largest, used int64
	var pages [storerpc.Pages]storerpc.PageSum
	volume, except, listed := arriving.File.Volume, storerpc.NewFilter(len(model)), map[storerpc.Entry]bool{}
	holding := storerpc.Holding{Volume: volume}
	for name, e := range model {
		if largest, used = max(largest, e.Bytes), used+e.Bytes; name.File.Volume == volume {
			p := &pages[storerpc.PageOf(name.File)]
			p.Files, p.Digest, p.Unsound = p.Files+1, p.Digest+storerpc.Hash(name.File, e.Bytes), p.Unsound || e.Damaged
			holding.Files, holding.Bytes = holding.Files+1, holding.Bytes+e.Bytes
			except.Add(storerpc.Hash(name.File, e.Bytes&^1)) // So half are there at another length.
		}
	}
	pages[storerpc.PageOf(arriving.File)].Unsound = true
	var sums []storerpc.PageSum
	for i, p := range pages {
		if p.Page = uint8(i); p.Files > 0 || p.Unsound {
			sums = append(sums, p)
		}
	}
	if got := held.sums(volume, map[storefmt.Name]bool{arriving: true}); !slices.Equal(got, sums) {
		t.Fatalf("the sums are %v, and should be %v", got, sums)
	}
	if got, _, _ := held.bytes(); got != used || held.largestSorted() != largest || slices.Contains(held.holdings(), holding) != (holding.Files > 0) {
		t.Fatalf("%d bytes, the largest %d, in %v; should be %d, %d and %v", got, held.largestSorted(), held.holdings(), used, largest, holding)
	}
	for _, e := range held.list(&storerpc.ListRequest{Volume: volume, Pages: storerpc.AllPages(), Except: except}) {
		if listed[e] = true; model[e.Name] != e {
			t.Fatalf("%v is listed, and should be %v", e, model[e.Name])
		}
	}
	for name, e := range model {
		if want := name.File.Volume == volume && (e.Damaged || !except.Has(storerpc.Hash(name.File, e.Bytes))); listed[e] != want {
			t.Fatalf("that %v is listed should be %v", e, want)
		}
	}
}

// BenchmarkFullInventory has a node's files at full size: 8 volumes of 68,000. A page is the most that is done under the lock.
func BenchmarkFullInventory(b *testing.B) {
	var entries []disk.Entry
	except := storerpc.NewFilter(68_000)
	for i := range 8 * 68_000 {
		f, bytes := ids.File{Volume: ids.Volume(1 + i%8), Writer: ids.Incarnation(rand.IntN(6000)), Seq: uint64(i)}, 12e6+rand.Int64N(1e6)
		if entries = append(entries, disk.Entry{Name: storefmt.Sorted(f).String(), Bytes: bytes}); f.Volume == 1 {
			except.Add(storerpc.Hash(f, bytes))
		}
	}
	v := takeInventory(entries)
	for name, work := range map[string]func(){
		"start":    func() { takeInventory(entries) },
		"holdings": func() { v.holdings() },
		"largest":  func() { v.largest = -1; v.largestSorted() },
		"sums":     func() { v.sums(1, nil) },
		"page":     func() { v.appendPage(nil, 1, 0) },
		"sift":     func() { v.list(&storerpc.ListRequest{Volume: 1, Pages: storerpc.AllPages(), Except: except}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
