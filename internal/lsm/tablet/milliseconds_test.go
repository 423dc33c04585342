package tablet

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func TestOnlyAPutThatMayMeetAFinerTimestampNeedsARead(t *testing.T) {
	r := newRig(t, 1<<20)
	tab := Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "f"}}})
	check := func(what string, tab *Tablet, firstWithout int64) {
		t.Helper()
		for at := int64(0); at < 12_000; at += 1000 {
			testkit.Equal(t, what, tab.NeedsAlign(new(put("other", "f", "q", at, "v"))), at < firstWithout)
		}
	}
	r.apply(tab, put("a", "f", "q", 9000, "v"))
	check("with whole milliseconds", tab, 0)
	r.apply(tab, put("a", "f", "q", 3456, "v"))
	check("in a memtable", tab, 4000)
	check("after a split", tab.Split([]keys.Range{{}}, []Contents{tab.Contents()})[0], 4000)

	tab = Open(r.env, keys.Range{}, tab.Contents())
	r.apply(tab, put("a", "f", "q", 9000, "v"), put("a", "f", "q", 3456, "v"))
	r.flush(tab)
	check("in a file", Open(r.env, keys.Range{}, tab.Contents()), 4000)

	old := tab.Contents()
	old.Slices = slices.Clone(old.Slices)
	old.Slices[0].FinerUntil = 0
	recovered := Open(r.env, keys.Range{}, Contents{Families: old.Families})
	recovered.Install(old, nil)
	check("in a file of an earlier version", recovered, 9000)
}
