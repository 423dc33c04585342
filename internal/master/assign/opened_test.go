package assign

import (
	"reflect"
	"testing"

	"github.com/terntables/tern/internal/meta/catalog"
)

func TestASlowSearchDealsNoRowThatWasOpenedMeanwhile(t *testing.T) {
	row := func(start string, version uint64) (r catalog.Outline) {
		r.Table, r.Range.Start, r.Version = 7, []byte(start), version
		return r
	}
	found := func() []catalog.Outline { return []catalog.Outline{row("a", 1), row("b", 3), row("c", 1)} }
	var o opened
	o.forget()
	o.add([]catalog.Outline{row("a", 1), row("b", 1)})
	if got := o.without(found()); !reflect.DeepEqual(got, found()[1:]) {
		t.Errorf("it deals %v, and not the row that is an orphan again and the one that nobody opened", got)
	}
	o.forget()
	if got := o.without(found()); !reflect.DeepEqual(got, found()) {
		t.Errorf("the next search deals only %v", got)
	}
}
