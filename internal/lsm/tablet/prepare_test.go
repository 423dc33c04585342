package tablet

import (
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

func TestBugADeleteOfVersionsReadsOnlyItsColumns(t *testing.T) {
	r := newRig(t, 1<<20)
	few := schema.Rule{MaxVersions: 1}
	tab := Open(r.env, keys.Range{}, Contents{Families: schema.Families{{Name: "a", Rule: few}, {Name: "f"}, {Name: "z", Rule: few}}})
	r.apply(tab, put("row", "a", "q", 5, "v"), put("row", "z", "q", 7, "v"))
	for i := range 300 {
		c := hugeCell("row", i, 10_000)
		c.Qualifier = fmt.Append(nil, i)
		r.apply(tab, c)
	}
	r.flush(tab)
	data := r.files[0].data
	data[len(data)/2] ^= 1 // A read of the whole row fails here.
	r.env.cache.Forget(r.files[0].name)

	deletion := func(family string, from, until int64) cell.Cell {
		return cell.Deletion([]byte("row"), []byte(family), []byte("q"), from, until)
	}
	v := tab.View(Latest)
	defer v.Close()
	got, err := v.Prepare(t.Context(), []cell.Cell{deletion("a", 5, 6), deletion("z", 7, 8)})
	want := []cell.Cell{deletion("a", 0, 5), deletion("a", 5, 6), deletion("z", 0, 7), deletion("z", 7, 8)}
	if r.check(err); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the write is %v, and not %v", got, want)
	}
}
